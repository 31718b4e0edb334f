package ffmpeg

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// sampledPairCount is the number of pairs of close packets that the probe of a large source reads.
const sampledPairCount = 4

// omitSlicelessTimes removes from the FrameTimes of the video those of packets without a picture, which would raise its rate.
// Such a packet lies beside another. The search ends at the first two close frames, so it costs other video at most one read.
func (p *titleProbe) omitSlicelessTimes() error {
	video := p.data.Description.Video
	times, intervals := video.FrameTimes, framegrid.ListIntervals(video.FrameTimes)
	canReadPackets := p.data.GetIndex().HasStream(video.Index) || p.smallTags != nil
	if !container.HasNALUnits(video.Codec) || !canReadPackets || len(intervals) == 0 {
		return nil
	}
	frameDuration := intervals[len(intervals)*3/4] // The nominal rate can have counted such packets.
	var kept []time.Duration
	pairCount, isSampled := 0, false
	for _, instant := range times {
		last := len(kept) - 1
		if last < 0 || !container.IsWithinHalfAFrame(instant-kept[last], frameDuration) {
			kept = append(kept, instant)
			continue
		}
		var slicelessIndex int
		pair := []time.Duration{kept[last], instant}
		if pairCount++; p.needsAllPackets() || pairCount <= sampledPairCount {
			var err error
			if slicelessIndex, err = p.findSlicelessPacket(pair); slicelessIndex < 0 {
				return err
			}
		} else {
			// Each job compares its frames with the grid, and asks for a complete probe if this guess drops one.
			slicelessIndex, isSampled = guessSlicelessPacket(pair, kept[max(last-1, 0)], frameDuration), true
		}
		kept[last] = pair[1-slicelessIndex]
	}
	if pairCount > 0 {
		video.FrameTimes, video.HasSampledTimes = kept, video.HasSampledTimes || isSampled
		probe.AdoptEvenFrameRate(video)
	}
	return nil
}

// guessSlicelessPacket returns the index of the time in pair that lies further from the grid of an earlier frame.
func guessSlicelessPacket(pair []time.Duration, earlier, frameDuration time.Duration) int {
	measureError := func(instant time.Duration) time.Duration {
		distance := instant - earlier
		return (distance - distance.Round(frameDuration)).Abs()
	}
	if measureError(pair[0]) > measureError(pair[1]) {
		return 0
	}
	return 1
}

// findSlicelessPacket returns the index of a timestamp in pair whose packet has no slice, or -1.
func (p *titleProbe) findSlicelessPacket(pair []time.Duration) (int, error) {
	const tolerance = time.Microsecond
	packets, format := container.NewSparseReader(p.source), container.InferPacketFormat(p.data.Description)
	if p.smallTags != nil {
		return p.findSlicelessTag(packets, pair)
	}
	excerpt, err := p.data.GetIndex().FindExcerpt(packets, p.pages.LoadPage, media.TimeRange{
		Stream: &p.data.Description.Video.Stream, Kind: segment.KindVideo, Start: pair[0] - tolerance, End: pair[1] + tolerance,
	})
	if err != nil {
		return -1, reader.IgnoreDamage(err)
	}
	maxBytes := int64(container.PacketPrefixBytes) // Only filler data exceeds that, and a read can cost the download of a chunk.
	if p.needsAllPackets() {
		maxBytes = container.MaxRangeBytes
	}
	packets.PlanReads() // It needs none of the other packets.
	for _, sample := range excerpt.Samples {
		instant := excerpt.Timescale.ConvertToDuration(sample.PTS)
		index := slices.IndexFunc(pair, func(other time.Duration) bool { return (instant - other).Abs() <= tolerance })
		if index < 0 {
			continue
		} else if isSliceless, err := excerpt.IsSlicelessSample(packets, format, sample, maxBytes); err != nil {
			return -1, reader.IgnoreDamage(err)
		} else if isSliceless {
			return index, nil
		}
	}
	return -1, nil
}

// recordSmallTag takes each packet that ffprobe lists. In FLV, offset is that of its tag.
func (p *titleProbe) recordSmallTag(instant time.Duration, offset, size int64) {
	const headerBytes = 16
	if p.data.Description.Format != media.FormatFLV || size > container.PacketPrefixBytes {
		return
	} else if p.smallTags == nil {
		p.smallTags = map[time.Duration][]source.Range{}
	}
	p.smallTags[instant] = append(p.smallTags[instant], source.Range{Start: offset + headerBytes, End: offset + headerBytes + size})
}

// findSlicelessTag is findSlicelessPacket for FLV.
func (p *titleProbe) findSlicelessTag(packets *container.Reader, pair []time.Duration) (int, error) {
	format := container.InferPacketFormat(p.data.Description)
	for index, instant := range pair {
		for _, payload := range p.smallTags[instant] {
			if packet, err := packets.ReadRange(payload.Start, payload.Length()); err != nil {
				return -1, reader.IgnoreDamage(err)
			} else if format.IsSliceless(packet) {
				return index, nil
			}
		}
	}
	return -1, nil
}
