package ffmpeg

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/segment"
)

// parsedPacketCount covers a keyframe and some P and B frames, whose headers depend on other fields of the PPS.
const parsedPacketCount = 8

// AddPacketRepair implements reader.PacketRepairer.
func (r *titleReader) AddPacketRepair(content *container.Reader, excerpt *container.Excerpt) (inheritsSets bool) {
	video := r.Data.Description.Video
	configuration, _ := r.Data.GetIndex().ReadCodecConfiguration(r.LoadPage, video.Index) // Most codecs have none.
	stream := inheritance.ParseStream(video.Codec, configuration)
	var inheritedSets, knownSets [][]byte
	if stream != nil && len(excerpt.Samples) > 0 {
		inheritedSets = video.InheritedSets.FindChange(getSampleTime(excerpt, 0)).Sets
		knownSets = slices.Concat(stream.ConfiguredSets, inheritedSets)
		if r.mayInheritUnknownSets() {
			knownSets = append(knownSets, r.inspectKeyframes(content, excerpt, stream, knownSets)...)
		}
	}
	needsCheck, pendingSets := video.AwaitsAudit && r.Data.EditedVideo == nil, inheritedSets
	excerpt.ResetRepair = func() { pendingSets = inheritedSets }
	excerpt.RepairPacket = func(payload []byte) []byte {
		if container.AbsorbPadding(payload, video.NALLengthSize); stream == nil {
			return payload
		}
		units := h264.ConvertLengths(payload, stream.LengthSize, h264.LengthSize)
		if needsCheck && stream.SummarizePacket(units, 0, false).HasOtherSets(knownSets) {
			needsCheck = false
			r.gate.startCheck(func() error { return reader.IgnoreDamage(r.checkNextKeyframe(excerpt, stream)) })
		}
		if pendingSets != nil && video.Codec == "h264" {
			units = h264.InsertParameterSets(units, pendingSets)
			payload = h264.ConvertLengths(units, h264.LengthSize, stream.LengthSize)
		} else if pendingSets != nil {
			payload = append(h264.ConvertLengths(h264.JoinUnits(pendingSets), h264.LengthSize, stream.LengthSize), payload...)
		}
		if pendingSets = nil; video.Codec != "h264" || !h264.IsSliceless(units) {
			return payload
		}
		// ffmpeg reports a packet without a picture as a decoding error.
		sets := h264.NewParameterSets(nil)
		sets.AddPacket(units)
		pendingSets = sets.ListUnits()
		return nil
	}
	return inheritedSets != nil
}

// inspectKeyframes tells the gate what a decode of excerpt with initialSets assumes, and which keyframes it has read.
// It returns the parameter sets in those. It leaves read errors to the encode, which meets them in order.
func (r *titleReader) inspectKeyframes(
	content *container.Reader, excerpt *container.Excerpt, stream *inheritance.Stream, initialSets [][]byte,
) (ownSets [][]byte) {
	origin, samples := r.Data.Description.Origin, excerpt.Samples
	start := getSampleTime(excerpt, 0) - origin
	if keyframe, err := readUnits(content, excerpt, stream, samples[0]); err != nil {
		r.assumeKnownSets(seek{instant: start, offset: samples[0].Offset})
		return nil
	} else if r.inspectFirstKeyframe(keyframe, samples[0].Offset, start) && !r.fitsSets(content, excerpt, stream, initialSets) {
		r.assumeNoSetsBetweenKeyframes()
	}
	end := start
	for index, sample := range samples {
		next := excerpt.NextKeyframe
		if index+1 < len(samples) {
			next = &samples[index+1]
		}
		// Like a scan, it reads the keyframe of each GOP, and a small last packet.
		isLastOfGOP := next != nil && next.IsKeyframe
		if sample.IsKeyframe || isLastOfGOP && sample.Size <= container.PacketPrefixBytes {
			packet, err := summarizeHead(content, excerpt, stream, sample)
			if err != nil || !sample.IsKeyframe && packet.HasOtherSets(nil) {
				break
			}
			ownSets = append(ownSets, packet.ListSets()...)
		}
		if isLastOfGOP && ownSets == nil {
			end = excerpt.Timescale.ConvertToDuration(next.PTS) - origin
		}
	}
	r.reportEmptyHeads(start, end)
	return ownSets
}

// readUnits returns the packet of sample with lengths of h264.LengthSize.
func readUnits(
	content *container.Reader, excerpt *container.Excerpt, stream *inheritance.Stream, sample container.Sample,
) ([]byte, error) {
	payload, err := excerpt.ReadPayload(content, sample)
	return h264.ConvertLengths(payload, stream.LengthSize, h264.LengthSize), err
}

// summarizeHead reads the packet of sample up to its first slice.
func summarizeHead(
	content *container.Reader, excerpt *container.Excerpt, stream *inheritance.Stream, sample container.Sample,
) (packet inheritance.Packet, _ error) {
	for _, sample.Size = range []int64{min(sample.Size, container.PacketPrefixBytes), sample.Size} {
		payload, err := readUnits(content, excerpt, stream, sample)
		if packet = stream.SummarizePacket(payload, 0, sample.IsKeyframe); err != nil || packet.HasSlice() {
			return packet, err
		}
	}
	return packet, nil
}

// inspectFirstKeyframe calls assumeKnownSets, and returns true, unless the keyframe in payload has its own parameter sets.
func (r *titleReader) inspectFirstKeyframe(payload []byte, offset int64, instant time.Duration) (needsEarlierSets bool) {
	video := r.Data.Description.Video
	if packet := inheritance.NewByteStream(video.Codec).SummarizePacket(payload, instant, true); packet.HasSlice() &&
		!packet.NeedsEarlierSets() {
		return false
	}
	isOpenGOP := video.Codec == "h264" && container.HasNonIDRSlice(payload, h264.LengthSize)
	r.assumeKnownSets(seek{instant: instant, offset: offset, isOpenGOP: isOpenGOP})
	return true
}

// fitsSets is false if the first packets of H.264 do not parse with units. The decoder does not report every such mismatch.
func (r *titleReader) fitsSets(
	content *container.Reader, excerpt *container.Excerpt, stream *inheritance.Stream, units [][]byte,
) bool {
	sets, samples := h264.NewParameterSets(units), excerpt.Samples[:min(len(excerpt.Samples), parsedPacketCount)]
	return r.Data.Description.Video.Codec != "h264" || !slices.ContainsFunc(samples, func(sample container.Sample) bool {
		payload, err := readUnits(content, excerpt, stream, sample)
		sets.AddPacket(payload)
		return err == nil && !sets.CanParsePacket(payload)
	})
}

// checkNextKeyframe follows parameter sets between the keyframes of decoded, which a scan of the heads does not see.
// It fails with encoder.ErrNeedsFullProbe if a GOP inherits them, up to the first one after decoded.
func (r *titleReader) checkNextKeyframe(decoded *container.Excerpt, stream *inheritance.Stream) error {
	video, content := r.Data.Description.Video, container.NewReader(r.OpenSource())
	start, end := getSampleTime(decoded, 0), getSampleTime(decoded, len(decoded.Samples)-1)
	for distance := time.Second; ; distance *= 2 {
		excerpt, err := r.findVideoExcerpt(content, start, end+distance)
		if err != nil {
			return err
		}
		count, later := len(excerpt.Samples), excerpt.Samples[min(len(decoded.Samples), len(excerpt.Samples)):]
		if index := slices.IndexFunc(later, func(sample container.Sample) bool { return sample.IsKeyframe }); index >= 0 {
			count = len(decoded.Samples) + index + parsedPacketCount
		}
		if count >= len(excerpt.Samples) && end+distance < video.End {
			continue
		}
		var packets []inheritance.Packet
		for index, sample := range excerpt.Samples[:min(count, len(excerpt.Samples))] {
			payload, err := readUnits(content, excerpt, stream, sample)
			if err != nil {
				return err
			}
			packets = append(packets, stream.SummarizePacket(payload, getSampleTime(excerpt, index), sample.IsKeyframe))
		}
		if changes := stream.FindChanges(video.InheritedSets, packets); len(changes) > 0 {
			return fmt.Errorf("%w: the keyframe at timestamp %s inherits parameter sets", encoder.ErrNeedsFullProbe, changes[0].Time)
		}
		return nil
	}
}

// findVideoExcerpt returns at least one packet.
func (r *titleReader) findVideoExcerpt(content *container.Reader, start, end time.Duration) (*container.Excerpt, error) {
	excerpt, err := r.Data.GetIndex().FindExcerpt(content, r.LoadPage,
		media.TimeRange{Stream: &r.Data.Description.Video.Stream, Kind: segment.KindVideo, Start: start, End: end})
	if err == nil && len(excerpt.Samples) == 0 {
		return nil, container.ErrUnsupported
	}
	return excerpt, err
}

// getSampleTime adds a microsecond, which keeps the conversion back to ticks from rounding down.
func getSampleTime(excerpt *container.Excerpt, index int) time.Duration {
	return excerpt.Timescale.ConvertToDuration(excerpt.Samples[index].PTS) + time.Microsecond
}
