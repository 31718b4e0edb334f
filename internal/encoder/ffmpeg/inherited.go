package ffmpeg

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxParameterChangeCount bounds the bisections of one search.
	maxParameterChangeCount = 16
	// checkedPacketCount covers a keyframe and some P and B frames, whose headers depend on other fields of the PPS.
	checkedPacketCount = 32
)

// parameterSearch finds the parameter sets that GOPs of indexed video inherit.
type parameterSearch struct {
	*titleReader
	*inheritance.Stream
	video  *media.Video
	reader *container.Reader
	// isMismatchKnown makes findInheritedSets bisect although the slices parse.
	isMismatchKnown bool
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

// newParameterSearch returns nil unless the video is indexed H.264 or HEVC.
func (r *titleReader) newParameterSearch(reader *container.Reader) *parameterSearch {
	video, index := r.Data.Description.Video, r.Data.GetIndex()
	if !index.HasStream(video.Index) {
		return nil
	}
	configuration, _ := index.ReadCodecConfiguration(r.LoadPage, video.Index) // Most codecs have none.
	if stream := inheritance.ParseStream(video.Codec, configuration); stream != nil {
		return &parameterSearch{titleReader: r, Stream: stream, video: video, reader: reader}
	}
	return nil
}

func (s *parameterSearch) withReader(reader *container.Reader) *parameterSearch {
	return &parameterSearch{titleReader: s.titleReader, Stream: s.Stream, video: s.video, reader: reader}
}

func (s *parameterSearch) findExcerpt(start, end time.Duration) (*container.Excerpt, error) {
	excerpt, err := s.Data.GetIndex().FindExcerpt(s.reader, s.LoadPage,
		media.TimeRange{Stream: &s.video.Stream, Kind: segment.KindVideo, Start: start, End: end})
	if err == nil && len(excerpt.Samples) == 0 {
		return nil, container.ErrUnsupported
	}
	return excerpt, err
}

// getSampleTime adds a microsecond, which keeps the conversion back to ticks from rounding down.
func getSampleTime(excerpt *container.Excerpt, index int) time.Duration {
	return excerpt.Timescale.ConvertToDuration(excerpt.Samples[index].PTS) + time.Microsecond
}

// findFirstPackets returns about packetCount packets from the last keyframe at or before instant on.
func (s *parameterSearch) findFirstPackets(instant time.Duration, packetCount int) (*container.Excerpt, error) {
	return s.findExcerpt(instant, instant+time.Duration(packetCount-1)*s.video.SourceFrameDuration)
}

// readKeyframe returns the last keyframe at or before instant.
func (s *parameterSearch) readKeyframe(instant time.Duration, packetCount int) (keyframe, error) {
	excerpt, err := s.findFirstPackets(instant, packetCount)
	if err != nil {
		return keyframe{}, err
	}
	return s.readFirstPackets(excerpt, packetCount)
}

func (s *parameterSearch) readFirstPackets(excerpt *container.Excerpt, packetCount int) (keyframe, error) {
	first := keyframe{offset: excerpt.Samples[0].Offset, time: getSampleTime(excerpt, 0)}
	for _, sample := range excerpt.Samples[:min(len(excerpt.Samples), packetCount)] {
		payload, err := excerpt.ReadPayload(s.reader, sample)
		if err != nil {
			return first, err
		}
		first.packets = append(first.packets, bytes.Clone(payload))
	}
	return first, nil
}

// findInheritedSets returns the parameter sets in effect at the start of excerpt, or nil if they are the container's and
// its own. If H.264 slices do not parse with those that the probe has found, it bisects the keyframes for later changes.
func (s *parameterSearch) findInheritedSets(excerpt *container.Excerpt) ([][]byte, error) {
	known := s.video.InheritedSets.FindChange(getSampleTime(excerpt, 0))
	if s.video.HasAllInheritedSets || s.video.Codec != "h264" {
		return known.Sets, nil
	}
	sets := h264.NewParameterSets(slices.Concat(s.ConfiguredSets, known.Sets))
	target, err := s.readFirstPackets(excerpt, checkedPacketCount/4)
	if err != nil || !s.isMismatchKnown && target.fitsSets(sets, true) {
		return known.Sets, err
	}
	if target, err = s.readKeyframe(target.time, checkedPacketCount); err != nil {
		return known.Sets, err
	}
	if known.Sets == nil {
		known.Time = s.video.Start
	}
	reached, err := s.readKeyframe(known.Time, 1)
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
	excerpt, err := s.findExcerpt(low.time, high.time)
	for index := 0; err == nil && index < len(excerpt.Samples); index++ {
		var payload []byte
		payload, err = excerpt.ReadPayload(s.reader, excerpt.Samples[index])
		sets.AddPacket(payload)
	}
	return high, err
}

// RetryWithInheritedSets repeats encode with a search for inherited parameter sets, if only the decoder has noticed a mismatch.
func (r *titleReader) RetryWithInheritedSets(encode func() error) error {
	err, video := encode(), r.Data.Description.Video
	if !errors.Is(err, transcode.ErrDamagedFrame) || r.hasDecoderFailed || video.HasAllInheritedSets || video.Codec != "h264" {
		return err
	}
	r.hasDecoderFailed = true
	return encode()
}

// AddPacketRepair sets RepairPacket of a video excerpt, and reports whether that inserts inherited parameter sets.
func (r *titleReader) AddPacketRepair(content *container.Reader, excerpt *container.Excerpt) (inheritsSets bool, err error) {
	var pendingSets, initialSets [][]byte
	video, search := r.Data.Description.Video, r.newParameterSearch(content)
	if search != nil && len(excerpt.Samples) > 0 {
		readKeyframe := func() ([]byte, error) { return excerpt.ReadPayload(content, excerpt.Samples[0]) }
		instant := getSampleTime(excerpt, 0) - r.Data.Description.Origin
		if err := r.holdIndexedSeek(readKeyframe, excerpt.Samples[0].Offset, instant); err != nil {
			return false, err
		}
		if video.Codec == "hevc" {
			payload, _ := readKeyframe() // The encode repeats the read, and reports its error.
			r.startsWithoutHEVCSets = inheritance.NewByteStream(video.Codec).SummarizePacket(payload, instant, true).NeedsEarlierSets()
		}
		search.isMismatchKnown = r.hasDecoderFailed
		if pendingSets, err = search.findInheritedSets(excerpt); reader.IsDamage(err) {
			err = nil // The decoder reports it, if it affects these packets.
		}
		if initialSets = pendingSets; pendingSets == nil {
			initialSets = search.ConfiguredSets
		}
	}
	needsSeekCheck, inheritedSets := !video.HasAllInheritedSets, pendingSets
	excerpt.ResetRepair = func() { pendingSets = inheritedSets }
	excerpt.RepairPacket = func(payload []byte) []byte {
		if container.AbsorbPadding(payload, video.NALLengthSize); search == nil {
			return payload
		}
		if needsSeekCheck && search.SummarizePacket(payload, 0, false).HasOtherSets(initialSets) {
			needsSeekCheck = false
			search.startSeekCheck(getSampleTime(excerpt, 0), getSampleTime(excerpt, len(excerpt.Samples)-1))
		}
		if pendingSets != nil && video.Codec == "h264" {
			payload = h264.InsertParameterSets(payload, pendingSets)
		} else if pendingSets != nil {
			payload = append(h264.JoinUnits(pendingSets), payload...)
		}
		if pendingSets = nil; video.Codec != "h264" || !h264.IsSliceless(payload) {
			return payload
		}
		// ffmpeg reports a packet without a picture as a decoding error.
		sets := h264.NewParameterSets(nil)
		sets.AddPacket(payload)
		pendingSets = sets.ListUnits()
		return nil
	}
	return pendingSets != nil, err
}
