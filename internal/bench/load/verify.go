package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// ErrWrongContent means that a segment has the right digest, but is not the segment that was requested.
var ErrWrongContent = errors.New("wrong segment content")

func isViolation(err error) bool {
	return errors.Is(err, client.ErrDigestMismatch) || errors.Is(err, ErrWrongContent)
}

// prefixBytes is the length of a range request.
const prefixBytes = 4 << 10

// computeVersion gives the same result for a whole segment and for its prefix. It covers the ETag and the length.
func computeVersion(received client.Segment) report.Version {
	return report.Version{
		DigestPrefix:   binary.BigEndian.Uint32(received.Digest[:]),
		PrefixChecksum: crc32.Update(uint32(received.Size), crc32.IEEETable, received.Data[:min(len(received.Data), prefixBytes)]),
	}
}

// verifySegment returns ErrWrongContent unless the whole segment in body has the time of id.
func (s *titleState) verifySegment(
	ctx context.Context, gateway *client.Client, titleID string, id trace.SegmentID, track *client.Track, body []byte,
) error {
	if track.InitURL == "" {
		return VerifyContent(titleID, track.Name, id.Index, body)
	}
	initSegment, err := s.fetchInitSegment(ctx, gateway, track.InitURL)
	if err != nil {
		return err
	}
	expected := newGridExtent(id.Index, int(id.Index)+1 == track.SegmentCount)
	if timeline := s.findTimeline(id.Track); timeline != nil {
		expected.start, expected.end = timeline.GetStart(id.Index), timeline.GetStart(id.Index+1)
		expected.hasPhase, expected.isOriginal = id.Track.Kind() == segment.KindAudio, id.Track == segment.TrackOriginal
	}
	if err := verifyMedia(initSegment, body, expected); err != nil {
		return fmt.Errorf("%w: %s/%s/%d: %w", ErrWrongContent, titleID, track.Name, id.Index, err)
	}
	return nil
}

// VerifyContent checks the header and the filler of a synthetic segment. Real video has neither.
func VerifyContent(titleID, trackName string, index uint32, body []byte) error {
	number, err := fake.ParseTitleID(titleID)
	if isSynthetic := err == nil; !isSynthetic {
		return nil
	}
	track, trackErr := segment.ParseTrack(trackName)
	header, headerErr := fake.ParseHeader(body)
	if err := cmp.Or(trackErr, headerErr); err != nil {
		return fmt.Errorf("%w: %s/%s/%d: %w", ErrWrongContent, titleID, trackName, index, err)
	}
	if expected := fake.NewHeader(number, track, index, header.Attempt); header != expected {
		return fmt.Errorf("%w: header is %+v, expected %+v", ErrWrongContent, header, expected)
	}
	if expected, err := fake.BuildBody(header, len(body)); err != nil || !bytes.Equal(body, expected) {
		return fmt.Errorf("%w: the filler does not derive from header %+v", ErrWrongContent, header)
	}
	return nil
}

// extent is the media time that a segment must cover.
type extent struct {
	start, end time.Duration
	// hasPhase allows for copied audio, whose frames can all be up to one frame later than encoded ones.
	isLast, hasPhase bool
	// isOriginal allows the overlapping decode times of slow video with B-frames.
	isOriginal bool
}

func newGridExtent(index uint32, isLast bool) extent {
	return extent{start: segment.GetStart(index), end: segment.GetStart(index + 1), isLast: isLast}
}

// verifyMedia checks that an fMP4 segment covers its time to the frame and starts with a keyframe. It decodes nothing.
func verifyMedia(initSegment, body []byte, expected extent) error {
	track, samples, err := parseSamples(initSegment, body)
	if err != nil {
		return err
	}
	if len(samples) == 0 || !samples[0].IsSync() {
		return errors.New("it does not start with a sync sample")
	}
	first, last, timescale := samples[0], samples[len(samples)-1], uint64(track.Mdia.Mdhd.Timescale)
	end, entries := first.DecodeTime, track.Mdia.Minf.Stbl.Stsd
	canOverlap := expected.isOriginal && isPresentedWithoutGaps(samples)
	isAVC := track.Mdia.Hdlr.HandlerType == "vide" && entries.HvcX == nil && entries.VpXX == nil && entries.Av01 == nil
	for offset, sample := range samples {
		if sample.DecodeTime != end && !canOverlap {
			return fmt.Errorf("sample %d has decode time %d, expected %d", offset, sample.DecodeTime, end)
		}
		end += uint64(sample.Dur)
		if !isAVC {
			continue
		}
		units, err := avc.GetNalusFromSample(sample.Data)
		if err != nil {
			return fmt.Errorf("sample %d: %w", offset, err)
		}
		isIDR := func(unit []byte) bool { return len(unit) > 0 && avc.GetNaluType(unit[0]) == avc.NALU_IDR }
		if offset == 0 && !slices.ContainsFunc(units, isIDR) {
			return errors.New("it does not start with an IDR frame")
		}
	}
	isFirstFrameFrom := func(boundary time.Duration, ticks uint64, frameDuration uint32) bool {
		if expected.hasPhase {
			frameDuration *= 2
		}
		boundaryTicks := uint64(math.Round(boundary.Seconds() * float64(timescale)))
		return ticks >= boundaryTicks && ticks < boundaryTicks+uint64(frameDuration)
	}
	if !isFirstFrameFrom(expected.start, first.DecodeTime, first.Dur) ||
		!expected.isLast && !isFirstFrameFrom(expected.end, end, last.Dur) {
		return fmt.Errorf("it covers %.3f s to %.3f s, expected %s to %s",
			float64(first.DecodeTime)/float64(timescale), float64(end)/float64(timescale), expected.start, expected.end)
	}
	return nil
}

// isPresentedWithoutGaps reports whether each of samples is presented at the end of another, except the first.
func isPresentedWithoutGaps(samples []mp4.FullSample) bool {
	end := int64(samples[0].DecodeTime)
	compareTimes := func(a, b mp4.FullSample) int { return cmp.Compare(a.PresentationTime(), b.PresentationTime()) }
	for _, sample := range slices.SortedFunc(slices.Values(samples), compareTimes) {
		if sample.PresentationTime() != end {
			return false
		}
		end += int64(sample.Dur)
	}
	return true
}

func parseSamples(initSegment, body []byte) (track *mp4.TrakBox, samples []mp4.FullSample, err error) {
	defer func() {
		// mp4ff panics on a missing box, and on a sample beyond the end of mdat.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("malformed fMP4: %v", cause)
		}
	}()
	file, err := mp4.DecodeFileSR(bits.NewFixedSliceReader(slices.Clip(slices.Concat(initSegment, body))))
	if err != nil {
		return nil, nil, fmt.Errorf("malformed fMP4: %w", err)
	}
	for _, media := range file.Segments {
		for _, fragment := range media.Fragments {
			for _, fragment.Moof.Traf = range fragment.Moof.Trafs {
				fragmentSamples, err := fragment.GetFullSamples(nil)
				if err != nil {
					return nil, nil, fmt.Errorf("malformed fMP4: %w", err)
				}
				samples = append(samples, fragmentSamples...)
			}
		}
	}
	return file.Moov.Trak, samples, nil
}
