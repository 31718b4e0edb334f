package ffmpeg

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxParameterChangeCount bounds the bisections of one search.
	maxParameterChangeCount = 16
	// checkedPacketCount covers a keyframe and some P and B frames, whose headers depend on other fields of the PPS.
	checkedPacketCount = 32
)

// parameterSearch finds inherited parameter sets of indexed H.264: an SPS or PPS
// in a packet stays in effect for all later packets, so a seek must not skip it.
type parameterSearch struct {
	*titleReader
	reader *container.Reader
	// configured holds the parameter sets of the container.
	configured [][]byte
}

// keyframe is a packet at which decoding can start.
type keyframe struct {
	offset int64
	time   time.Duration
	// packets holds the keyframe, and some of the packets after it.
	packets [][]byte
}

// fitsSets reports whether the packets parse with sets, which those in the packets replace only if usesOwnSets.
func (k keyframe) fitsSets(sets *h264.ParameterSets, usesOwnSets bool) bool {
	sets = h264.NewParameterSets(sets.ListUnits())
	return !slices.ContainsFunc(k.packets, func(packet []byte) bool {
		if usesOwnSets {
			sets.AddPacket(packet)
		}
		return !sets.CanParsePacket(packet)
	})
}

// newParameterSearch returns nil unless the video is indexed H.264.
func (r *titleReader) newParameterSearch(reader *container.Reader) *parameterSearch {
	video, index := r.data.Description.Video, r.data.getIndex()
	if video.Codec != "h264" || !index.HasStream(video.Index) {
		return nil
	}
	configuration, readErr := index.ReadCodecConfiguration(r.loadPage, video.Index)
	if sets, err := h264.ParseConfiguration(configuration); cmp.Or(readErr, err) == nil {
		return &parameterSearch{titleReader: r, reader: reader, configured: sets.ListUnits()}
	}
	return nil
}

func (s *parameterSearch) findExcerpt(start, end time.Duration) (*container.Excerpt, error) {
	return s.data.getIndex().FindExcerpt(s.reader, s.loadPage,
		media.TimeRange{Stream: &s.data.Description.Video.Stream, Kind: segment.KindVideo, Start: start, End: end})
}

// readKeyframe returns the last keyframe at or before instant.
func (s *parameterSearch) readKeyframe(instant time.Duration, packetCount int) (keyframe, error) {
	excerpt, err := s.findExcerpt(instant, instant+time.Duration(packetCount-1)*s.data.Description.Video.SourceFrameDuration)
	if err != nil {
		return keyframe{}, err
	}
	return s.readFirstPackets(excerpt, packetCount)
}

func (s *parameterSearch) readFirstPackets(excerpt *container.Excerpt, packetCount int) (keyframe, error) {
	if len(excerpt.Samples) == 0 {
		return keyframe{}, container.ErrUnsupported
	}
	first := keyframe{offset: excerpt.Samples[0].Offset}
	// The microsecond keeps the conversion back to ticks from rounding down.
	first.time = excerpt.Timescale.ConvertToDuration(excerpt.Samples[0].PTS) + time.Microsecond
	for _, sample := range excerpt.Samples[:min(len(excerpt.Samples), packetCount)] {
		payload, err := excerpt.ReadPayload(s.reader, sample)
		if err != nil {
			return first, err
		}
		first.packets = append(first.packets, bytes.Clone(payload))
	}
	return first, nil
}

// applyPackets adds the parameter sets from first up to and including last to sets. It
// reports whether a keyframe among those packets decodes differently if the earlier ones are skipped.
func (s *parameterSearch) applyPackets(sets *h264.ParameterSets, first, last keyframe) (isInherited bool, err error) {
	excerpt, err := s.findExcerpt(first.time, last.time)
	if err != nil {
		return false, err
	}
	for _, sample := range excerpt.Samples {
		payload, err := excerpt.ReadPayload(s.reader, sample)
		if err != nil {
			return false, err
		}
		if sets.AddPacket(payload); sample.IsKeyframe {
			afterSeek := h264.NewParameterSets(s.configured)
			afterSeek.AddPacket(payload)
			isInherited = isInherited || !slices.EqualFunc(sets.ListUnits(), afterSeek.ListUnits(), bytes.Equal)
		}
	}
	return isInherited, nil
}

// findInheritedSets returns the parameter sets in effect at the start of excerpt, or nil if they are the container's and its own.
func (s *parameterSearch) findInheritedSets(excerpt *container.Excerpt) ([][]byte, error) {
	video, sets := s.data.Description.Video, h264.NewParameterSets(s.configured)
	target, err := s.readFirstPackets(excerpt, checkedPacketCount/4)
	if err != nil || !video.HasInheritedParameterSets && target.fitsSets(sets, true) {
		return nil, err
	}
	if target, err = s.readKeyframe(target.time, checkedPacketCount); err != nil {
		return nil, err
	}
	reached, err := s.readKeyframe(video.Start, 1)
	for count := 0; err == nil && reached.offset < target.offset && count < maxParameterChangeCount; count++ {
		if reached, err = s.applyNextChange(sets, reached, target); target.fitsSets(sets, true) {
			break
		}
	}
	return sets.ListUnits(), err
}

// applyNextChange bisects between low, which fits sets, and high, which does not. It updates sets up to its result.
func (s *parameterSearch) applyNextChange(sets *h264.ParameterSets, low, high keyframe) (keyframe, error) {
	for start := low.time; high.offset-low.offset > remux.MaxFullyInspectedBytes && high.time-start > time.Millisecond; {
		instant := (start + high.time) / 2
		switch middle, err := s.readKeyframe(instant, checkedPacketCount); {
		case err != nil:
			return high, err
		case middle.offset <= low.offset || middle.time >= high.time || middle.fitsSets(sets, false):
			low, start = middle, instant
		default:
			high = middle
		}
	}
	_, err := s.applyPackets(sets, low, high)
	return high, err
}

// detectInheritedSets sets probe.Video.HasInheritedParameterSets.
func (p *titleProbe) detectInheritedSets() error {
	title := &titleReader{data: p.data, loadPage: p.pages.LoadPage}
	video, search := p.data.Description.Video, title.newParameterSearch(container.NewReader(p.source))
	if search == nil {
		return nil
	}
	var indexedBytes int64
	for extent := range p.data.getIndex().ListExtents(p.pages, &video.Stream, p.source.Size()) {
		if indexedBytes += extent.Bytes; indexedBytes > 2*remux.MaxFullyInspectedBytes {
			return nil // A read of the last keyframe can cost the download of a chunk.
		}
	}
	first, firstErr := search.readKeyframe(video.Start, 1)
	last, err := search.readKeyframe(video.End, 1)
	if err = cmp.Or(firstErr, err); err == nil && last.offset-first.offset <= remux.MaxFullyInspectedBytes {
		video.HasInheritedParameterSets, err = search.applyPackets(h264.NewParameterSets(search.configured), first, last)
	}
	if isDamage(err) {
		return nil // The encodes of the damaged segments report it.
	}
	return err
}

// retryWithInheritedSets repeats encode with a search for inherited parameter sets, if only the decoder has noticed a mismatch.
func (r *titleReader) retryWithInheritedSets(encode func() error) error {
	err, video := encode(), r.data.Description.Video
	if !errors.Is(err, transcode.ErrDamagedFrame) || video.HasInheritedParameterSets || r.newParameterSearch(nil) == nil {
		return err
	}
	video.HasInheritedParameterSets = true
	return encode()
}

// newPacketRepair returns container.Excerpt.RepairPacket for a video excerpt.
func (r *titleReader) newPacketRepair(reader *container.Reader, excerpt *container.Excerpt) (func([]byte) []byte, error) {
	var pendingSets [][]byte
	var err error
	search := r.newParameterSearch(reader)
	if search != nil {
		if pendingSets, err = search.findInheritedSets(excerpt); isDamage(err) {
			err = nil // The decoder reports it, if it affects these packets.
		}
	}
	return func(payload []byte) []byte {
		if container.AbsorbPadding(payload, r.data.Description.Video.NALLengthSize); search == nil {
			return payload
		}
		if pendingSets != nil {
			payload, pendingSets = h264.InsertParameterSets(payload, pendingSets), nil
		}
		if !h264.IsSliceless(payload) {
			return payload
		}
		// ffmpeg reports a packet without a picture as a decoding error.
		sets := h264.NewParameterSets(nil)
		sets.AddPacket(payload)
		pendingSets = sets.ListUnits()
		return nil
	}, err
}
