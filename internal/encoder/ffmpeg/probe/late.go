package probe

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
)

// firstUnlistedIndex is added to the ID of a stream that has no index, because no header lists it.
const firstUnlistedIndex = 1000

// exhaustiveAnalysisArguments let ffprobe read on until it has found the streams that an FLV header declares.
var exhaustiveAnalysisArguments = []string{"-analyzeduration", "100G", "-probesize", "256M"}

func lacksDeclaredFLVStream(source *io.SectionReader, head *report) (bool, error) {
	const flagsOffset, videoFlag, audioFlag = 4, 1, 4
	if head.Format.Name != media.FormatFLV {
		return false, nil
	}
	flags := []byte{0}
	_, err := source.ReadAt(flags, flagsOffset)
	lacksPackets := func(streamType string) bool {
		return !slices.ContainsFunc(head.Streams, func(stream streamReport) bool {
			stream.setEntries(head.Entries)
			return stream.Type == streamType && len(stream.packets) > 0
		})
	}
	return flags[0]&videoFlag != 0 && lacksPackets("video") || flags[0]&audioFlag != 0 && lacksPackets("audio"), err
}

// markLateStream sets StartOffset of an FLV stream, unless its first packet lies within the first moments of the file.
func (r *report) markLateStream(stream *media.Stream) {
	const maxLead = 500 * time.Millisecond
	if r.Format.Name != media.FormatFLV {
		return
	}
	var times []time.Duration
	for _, entry := range r.Entries {
		if entry.Type == "packet" && entry.DTS != nil {
			times = append(times, time.Duration(*entry.DTS)*time.Millisecond)
		}
		if entry.StreamIndex == stream.Index && len(times) > 0 && slices.Max(times)-times[0] < maxLead {
			return
		}
	}
	stream.StartOffset = stream.FirstPacketOffset
}

// AddLateStream adds the MPEG stream with id, if it is decodable. section starts at startOffset
// of the source, just before the stream, and its timestamps are timestampOffset too low.
func AddLateStream(
	ctx context.Context, runner *process.Runner, description *media.Description, id int64,
	section *io.SectionReader, startOffset int64, timestampOffset time.Duration,
) error {
	// The packet of a slide is complete only when the next one starts, which can be minutes later.
	arguments := []string{
		"-analyzeduration", "100G", "-f", description.Format, "-select_streams", description.FormatSelector(&media.Stream{ID: id}),
	}
	var late *media.Description
	head, err := readHead(ctx, runner, section, arguments...)
	if err == nil {
		head.Programs = nil
		late, err = describeHead(ctx, runner, section, head, arguments)
	}
	if hasSeekFailed(err) || problem.GetCode(err) == problem.UnsupportedMedia {
		return nil
	} else if err != nil {
		return err
	}
	stream := late.ListMediaStreams()[0]
	stream.Index, stream.StartOffset = firstUnlistedIndex+int(id), startOffset
	hasID := func(listed media.ListedStream) bool { return listed.ID == id }
	if listed := slices.IndexFunc(description.Listed, hasID); listed >= 0 {
		stream.Index = description.Listed[listed].Index
	}
	if late.Video != nil {
		late.Video.Start += timestampOffset
	} else {
		late.Audio[0].MoveStart(stream.Start + timestampOffset)
	}
	description.Video, description.Audio = cmp.Or(description.Video, late.Video), append(description.Audio, late.Audio...)
	description.Warnings = listIgnoredStreams(description)
	description.SetOrigin()
	return nil
}
