package matroska

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
)

// AdoptBitmapTracks replaces the bitmap subtitle tracks of i by those of a later index. No other track depends on them.
func (i *Index) AdoptBitmapTracks(later *Index) {
	maps.DeleteFunc(i.Tracks, func(_ int, track Track) bool { return track.Subtitles.IsBitmap })
	for streamIndex, track := range later.Tracks {
		if track.Subtitles.IsBitmap {
			i.Tracks[streamIndex] = track
		}
	}
}

// BuildBitmapFile returns a Matroska file with the packets that the pictures of bitmap subtitles in timeRange need,
// and the source timestamp of its time 0. The file is nil if nothing is shown.
func (i *Index) BuildBitmapFile(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (file []byte, start time.Duration, _ error) {
	var blocks []container.Sample
	var packets, selected []subtitles.BitmapPacket
	for searched, isComplete := timeRange, false; !isComplete; {
		excerpt, err := i.findSubtitleExcerpt(reader, loadPage, searched)
		if err != nil {
			return nil, 0, err
		}
		earlier := slices.DeleteFunc(excerpt.Samples, func(block container.Sample) bool {
			return len(blocks) > 0 && block.Offset >= blocks[0].Offset
		})
		if len(earlier) == 0 {
			break
		}
		for _, block := range slices.Backward(earlier) {
			data, err := excerpt.ReadPayload(reader, block)
			if err != nil {
				return nil, 0, err
			}
			packets = slices.Insert(packets, 0, subtitles.BitmapPacket{
				Start: i.Timescale.ConvertToDuration(block.PTS), Duration: i.Timescale.ConvertToDuration(block.Duration),
				Data: slices.Clone(data),
			})
		}
		selected, isComplete = subtitles.SelectBitmapPackets(timeRange.Stream.Codec, packets, timeRange.Start)
		blocks, searched.Start, searched.End = slices.Concat(earlier, blocks), packets[0].Start, packets[0].Start+subtitleMargin
	}
	if len(selected) == 0 {
		return nil, 0, nil
	}
	track := i.Tracks[timeRange.Stream.Index]
	header, err := loadPage(track.HeaderPage)
	if err != nil {
		return nil, 0, err
	}
	blocks, file = blocks[len(blocks)-len(selected):], slices.Clone(header)
	firstTicks := slices.MinFunc(blocks, func(a, b container.Sample) int { return cmp.Compare(a.PTS, b.PTS) }).PTS
	for _, block := range blocks {
		data, err := reader.ReadRange(block.Offset, block.Size)
		if err != nil {
			return nil, 0, err
		}
		// The duration applies to a VobSub packet without a stop command.
		duration := cmp.Or(block.Duration, i.Timescale.ConvertToTicks(timeRange.End+subtitleMargin)-block.PTS)
		group := append(buildElement(idBlock, slices.Concat(buildVarint(track.Number), make([]byte, blockTimestampBytes), data)),
			buildElement(idBlockDuration, buildInteger(duration))...)
		file = append(file, buildElement(idCluster,
			append(buildElement(idTimestamp, buildInteger(block.PTS-firstTicks)), buildElement(idBlockGroup, group)...))...)
	}
	return file, i.Timescale.ConvertToDuration(firstTicks), nil
}
