package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// journal/inherited-parameter-sets.md has the measurements behind these values.
const (
	// maxSetPacketBytes covers a packet that holds only parameter sets.
	maxSetPacketBytes = 256
	// A scan reads the heads of headBatchSize packets, or rangeConcurrency ranges of whole packets, at a time.
	headBatchSize, rangeConcurrency = 64, 4
	// maxHeadBatchSize is the size to which the batches of an audit grow, so that a held seek waits for few round trips.
	maxHeadBatchSize = 256
	// maxInheritedSetBytes bounds what a manifest holds.
	maxInheritedSetBytes = 1 << 20
)

// summarizeSamples returns the packets of excerpt up to a damaged one. It reads prefixBytes of each, if those reach a slice.
func (s *parameterSearch) summarizeSamples(excerpt *container.Excerpt, prefixBytes int64) ([]inheritance.Packet, error) {
	var packets []inheritance.Packet
	for index, sample := range excerpt.Samples {
		var packet inheritance.Packet
		for _, sample.Size = range slices.Compact([]int64{min(sample.Size, prefixBytes), sample.Size}) {
			payload, err := excerpt.ReadPayload(s.reader, sample)
			if err != nil {
				return packets, reader.IgnoreDamage(err)
			} else if s.visitPacket != nil {
				s.visitPacket(payload)
			}
			if packet = s.SummarizePacket(payload, getSampleTime(excerpt, index), sample.IsKeyframe); packet.HasSlice() {
				break
			}
		}
		packets = append(packets, packet)
	}
	return packets, nil
}

// summarizeIntactSamples reads whole packets, and resumes after each run of damaged samples.
func (s *parameterSearch) summarizeIntactSamples(excerpt container.Excerpt) (packets []inheritance.Packet, _ error) {
	for {
		next, err := s.summarizeSamples(&excerpt, math.MaxInt64)
		if packets = append(packets, next...); err != nil || len(next) == len(excerpt.Samples) {
			return packets, err
		}
		remaining := excerpt.Samples[len(next)+1:]
		isPastDamage := func(index int) bool {
			_, err := excerpt.ReadPayload(s.reader, remaining[index])
			return err == nil || !reader.IsDamage(err) // summarizeSamples repeats the read, and returns any other error.
		}
		// Each failed read can load a whole chunk, so the search is exponential.
		limit := 1
		for limit < len(remaining) && !isPastDamage(limit) {
			limit *= 2
		}
		excerpt.Samples = remaining[sort.Search(min(limit, len(remaining)), isPastDamage):]
	}
}

// summarizeRanges returns every packet of the timestamps from each element of bounds to the next.
func (s *parameterSearch) summarizeRanges(bounds ...time.Duration) (packets []inheritance.Packet, _ error) {
	var group errgroup.Group
	group.SetLimit(rangeConcurrency)
	ranges := make([][]inheritance.Packet, len(bounds)-1)
	for index := range ranges {
		group.Go(func() error {
			search := s.withReader(container.NewReader(s.OpenSource()))
			excerpt, err := search.findExcerpt(bounds[index], bounds[index+1])
			if err == nil {
				ranges[index], err = search.summarizeIntactSamples(*excerpt)
			}
			return reader.IgnoreDamage(err)
		})
	}
	err := group.Wait()
	for _, next := range ranges {
		packets = appendRange(packets, next)
	}
	return packets, err
}

// appendRange omits redundant packets. next can repeat the start of the last GOPs of packets.
func appendRange(packets, next []inheritance.Packet) []inheritance.Packet {
	for index, packet := range slices.Backward(packets) {
		if len(next) > 0 && packet.IsKeyframe && packet.Time == next[0].Time {
			packets = packets[:index]
			break
		}
	}
	for _, packet := range next {
		if len(packets) == 0 || !packet.IsRedundantAfter(packets[len(packets)-1]) {
			packets = append(packets, packet)
		}
	}
	return packets
}

// listHeadExtents returns the keyframes and the small packets before them, up to the first that is over maxBytes from the start.
func (s *parameterSearch) listHeadExtents(pages container.Pages, maxBytes int64) (extents []container.Extent) {
	previous := container.Extent{StartsWithKeyframe: true}
	for extent := range s.Data.GetIndex().ListExtents(pages, &s.video.Stream, s.Source.Size()) {
		if extent.StartsWithKeyframe {
			if !previous.StartsWithKeyframe && previous.Bytes <= maxSetPacketBytes {
				extents = append(extents, previous)
			}
			if extents = append(extents, extent); extent.Offset-extents[0].Offset > maxBytes {
				break
			}
		}
		previous = extent
	}
	return extents
}

// summarizeForProbe returns as many packets as a probe can afford to read, and sets AwaitsAudit if it omits a keyframe.
func (p *titleProbe) summarizeForProbe(ctx context.Context, search *parameterSearch) ([]inheritance.Packet, error) {
	maxFullScanBytes := int64(container.ReadBudgetBytes)
	if p.readsEveryPacket {
		maxFullScanBytes = math.MaxInt64
	}
	video, extents, scanBytes := search.video, search.listHeadExtents(p.pages, maxFullScanBytes), p.source.Size()
	end, margin := video.End, checkedPacketCount*video.SourceFrameDuration
	if len(extents) > 0 {
		last := extents[len(extents)-1]
		end, scanBytes = last.End+margin, last.Offset+last.Bytes-extents[0].Offset
	}
	switch {
	case p.source.Size() <= maxFullScanBytes:
		bounds := make([]time.Duration, 2+max(scanBytes, 0)/remux.MaxFullyInspectedBytes)
		for index := range bounds {
			bounds[index] = video.Start + (end-video.Start)/time.Duration(len(bounds)-1)*time.Duration(index)
		}
		video.HasAllInheritedSets = true
		return search.summarizeReadablePackets(ctx, p.file, extents, bounds)
	case len(extents) == 0:
		return nil, p.sampleUnindexedSets(ctx)
	default:
		// Some encoders replace the container's parameter sets in their first packet, which the probe has read anyway.
		video.AwaitsAudit = true
		first, err := search.readHead(p.source, extents[0])
		if err != nil || len(first) == 0 || !first[0].HasOtherSets(search.ConfiguredSets) {
			return first, err
		}
		return search.summarizeRanges(video.Start, extents[min(len(extents)-1, 2)].Start+margin)
	}
}

// summarizeReadablePackets is summarizeRanges, plus the heads of the keyframes that it skips after a missing chunk.
func (s *parameterSearch) summarizeReadablePackets(
	ctx context.Context, file source.File, extents []container.Extent, bounds []time.Duration,
) ([]inheritance.Packet, error) {
	recorder := &reader.UnreadRecorder{File: file}
	s.OpenSource = func() *io.SectionReader { return source.NewReader(ctx, recorder) }
	packets, err := s.summarizeRanges(bounds...)
	if err != nil || recorder.GetFirstError() == nil {
		return packets, err
	}
	gops := map[time.Duration][]inheritance.Packet{}
	var keyframeTime time.Duration
	for _, packet := range packets {
		if packet.IsKeyframe {
			keyframeTime = packet.Time
		}
		gops[keyframeTime] = append(gops[keyframeTime], packet)
	}
	scan := newHeadScan(ctx, s, file, cmp.Or(file.NewSparseReader(ctx), s.OpenSource()), extents)
	if err = scan.scanExtents(headBatchSize, ctx.Err); err == nil {
		_, err = scan.findChanges(nil) // It authenticates the heads that a change consists of.
	}
	for _, head := range scan.listPackets() {
		if head.IsKeyframe && gops[head.Time] == nil {
			gops[head.Time] = []inheritance.Packet{head}
		}
	}
	packets = nil
	for _, keyframeTime := range slices.Sorted(maps.Keys(gops)) {
		packets = append(packets, gops[keyframeTime]...)
	}
	return packets, err
}

func hasInBandSets(packets []inheritance.Packet) bool {
	return slices.ContainsFunc(packets, func(packet inheritance.Packet) bool { return packet.HasOtherSets(nil) })
}

// scanInheritedSets sets the fields of the video that describe its parameter sets.
func (p *titleProbe) scanInheritedSets(ctx context.Context) error {
	video := p.data.Description.Video
	if !p.data.GetIndex().HasStream(video.Index) {
		return p.probeUnindexedSets(ctx)
	}
	search := (&titleReader{Reader: &reader.Reader{
		Data: p.data, Source: p.source, LoadPage: p.pages.LoadPage,
		OpenSource: func() *io.SectionReader { return source.NewReader(ctx, p.file) },
	}}).newParameterSearch(nil)
	if search == nil {
		return nil
	}
	hasOrientationMessage := search.watchOrientationMessages()
	packets, err := p.summarizeForProbe(ctx, search)
	if err == nil && video.HasAllInheritedSets && hasOrientationMessage.Load() {
		video.InheritedOrientations, err = search.withReader(container.NewReader(p.source)).findInheritedOrientations()
	}
	video.InheritedSets = search.FindChanges(nil, packets)
	video.HasInBandSets = video.HasInBandSets || len(video.InheritedSets) > 0 || hasInBandSets(packets)
	if err == nil && video.HasInBandSets && video.Codec == "h264" {
		video.HasOpenGOPs, err = search.withReader(container.NewReader(p.source)).hasOpenGOPs(p.pages)
		video.HasOpenGOPs = video.HasOpenGOPs && (video.AwaitsAudit || !search.mayLackIDR(p.pages, packets))
	}
	if video.InheritedSets.CountBytes() > maxInheritedSetBytes {
		return problem.Errorf(problem.UnsupportedMedia,
			"the keyframes inherit more than %d bytes of parameter sets from earlier packets", maxInheritedSetBytes)
	}
	return err
}

// hasOpenGOPs reports whether the second indexed keyframe or, if that is damaged, the last is no IDR picture.
func (s *parameterSearch) hasOpenGOPs(pages container.Pages) (bool, error) {
	extents := slices.DeleteFunc(s.listHeadExtents(pages, math.MaxInt64),
		func(extent container.Extent) bool { return !extent.StartsWithKeyframe })
	if len(extents) < 2 {
		return false, nil
	}
	found, err := s.readKeyframe(extents[1].Start+media.TimestampPrecision, 1)
	if reader.IsDamage(err) {
		found, err = s.readKeyframe(extents[len(extents)-1].Start+media.TimestampPrecision, 1)
	}
	return err == nil && container.HasNonIDRSlice(found.packets[0], s.video.NALLengthSize), reader.IgnoreDamage(err)
}

// mayLackIDR reports whether packets lacks a keyframe at which another encode can start.
// A keyframe that the index shows after the next packet is open, and so continues its encode.
func (s *parameterSearch) mayLackIDR(pages container.Pages, packets []inheritance.Packet) bool {
	var readTimes []time.Duration
	for _, packet := range packets {
		if packet.IsKeyframe {
			readTimes = append(readTimes, packet.Time)
		}
	}
	slices.Sort(readTimes)
	var previous container.Extent
	for extent := range s.Data.GetIndex().ListExtents(pages, &s.video.Stream, s.Source.Size()) {
		if previous.StartsWithKeyframe && extent.Start > previous.Start && previous.Start > s.video.Start {
			index, _ := slices.BinarySearch(readTimes, previous.Start-media.TimestampPrecision)
			if index < len(readTimes) && readTimes[index] > previous.Start+media.TimestampPrecision {
				return true
			}
		}
		previous = extent
	}
	return false
}

// checkSeeks fails with encoder.ErrNeedsFullProbe if a job would not find the parameter sets that one of packets inherits.
func (s *parameterSearch) checkSeeks(packets []inheritance.Packet) error {
	return s.checkChanges(s.FindChanges(s.video.InheritedSets, packets))
}

// checkChanges fails with encoder.ErrNeedsFullProbe unless changes is empty.
func (s *parameterSearch) checkChanges(changes inheritance.Table) error {
	if len(changes) > 0 {
		return fmt.Errorf("%w: the keyframe at timestamp %s inherits parameter sets", encoder.ErrNeedsFullProbe, changes[0].Time)
	}
	return nil
}
