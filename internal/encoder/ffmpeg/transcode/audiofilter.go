package transcode

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// decoderPreRoll lets decoders with overlap, prediction or a bit reservoir converge.
	decoderPreRoll = 300 * time.Millisecond
	// maxCodecDelay bounds how much earlier than its container timestamp a frame is presented.
	maxCodecDelay = 150 * time.Millisecond
	// maxTimestampJitter is the largest distance from the frame grid that is an error of the timestamp, not a gap.
	maxTimestampJitter = 12 * time.Millisecond
	// minAudioGap is the smallest jump of timestamps for which samples are inserted or dropped.
	minAudioGap = 15 * time.Millisecond
	// maxOutlierDistance is the largest error of a single timestamp that is ignored. Program streams have such errors.
	maxOutlierDistance = 100 * time.Millisecond
	// lateInputMargin is how much audio after a span the resampler can need.
	lateInputMargin = time.Second
)

var mpegAudioCodecs = []string{"mp1", "mp2", "mp3"}

// audioSpan is the audio that one process encodes.
type audioSpan struct {
	audio      *media.Audio
	tryInputs  InputIterator
	outputRate int64
	isMono     bool
	// sourceStart is the source timestamp, in source samples, at which resampling
	// starts. It coincides with an output sample, so all spans resample in phase.
	sourceStart int64
	// outputStart and outputEnd count output samples from sourceStart.
	outputStart, outputEnd int64
}

func newAudioSpan(audio *media.Audio, track *segment.TrackInfo, origin time.Duration, firstPacket, endPacket int64) audioSpan {
	period := big.NewRat(audio.SampleRate, track.FrameRate.Frames)
	sourcePeriod, outputPeriod := period.Num().Int64(), period.Denom().Int64()
	periodCount := int64(math.Floor(float64(firstPacket*samplesPerPacket) / float64(outputPeriod)))
	span := audioSpan{
		audio: audio, outputRate: track.FrameRate.Frames, isMono: track.IsMono,
		outputStart: firstPacket*samplesPerPacket - periodCount*outputPeriod,
		outputEnd:   endPacket*samplesPerPacket - periodCount*outputPeriod,
	}
	span.sourceStart = span.countSamples(origin) + periodCount*sourcePeriod
	return span
}

func (s audioSpan) countSamples(duration time.Duration) int64 {
	return int64(math.Round(duration.Seconds() * float64(s.audio.SampleRate)))
}

func (s audioSpan) getTimeRange() media.TimeRange {
	start := ComputeFrameTime(segment.FrameRate{Frames: s.audio.SampleRate, Seconds: 1}, s.sourceStart)
	length := time.Duration(s.outputEnd) * time.Second / time.Duration(s.outputRate)
	return media.TimeRange{
		Stream: &s.audio.Stream, Kind: segment.KindAudio, Start: start - decoderPreRoll, End: start + length + maxCodecDelay,
	}
}

// buildFilter converts the decoded frames of in to the samples of the span, or to none if in starts late.
func (s audioSpan) buildFilter(in input.Input) string {
	filter := s.buildTimestampFilter(in) + "," + s.buildResamplingFilter()
	if in.MayStartLate {
		// Padding has a timestamp only if it follows a frame.
		filter += ",aselect='not(isnan(pts))'"
	}
	return filter + ",asetpts=N"
}

// buildTimestampFilter gives decoded frames exact timestamps, counted from
// sourceStart, cuts off what precedes it and applies the gains. It passes nothing if the input starts late.
func (s audioSpan) buildTimestampFilter(in input.Input) string {
	shift := s.sourceStart - s.countSamples(in.TimestampOffset)
	filter := "asettb=1/sr"
	if slices.Contains(mpegAudioCodecs, s.audio.Codec) {
		filter = firstFrameDelayFilter + "," + filter
	}
	if s.audio.MistimedFrameCount > 0 && !in.MayStartLate {
		filter += fmt.Sprintf(",asetpts='PTS-lte(st(0,ld(0)+1),%d)*%d'", s.audio.MistimedFrameCount, s.audio.MistimedSampleOffset)
	}
	if s.audio.Drifts != nil {
		filter += "," + s.buildDriftFilter(in)
	}
	if slices.Contains(mpegAudioCodecs, s.audio.Codec) {
		filter += "," + buildRateChangeFilter()
	}
	filter += fmt.Sprintf(",asetpts='PTS-round(%d*SR/%d)'", shift, s.audio.SampleRate)
	if step := s.audio.FrameStep; step > 0 {
		// Containers round timestamps, to a millisecond in Matroska. ld(1) is the distance to the frame grid.
		filter += fmt.Sprintf(",asetpts='st(0,PTS+NB_SAMPLES+(%d));st(1,round(ld(0)/%d)*%[2]d-ld(0));"+
			"PTS+ld(1)*lte(abs(ld(1)),%d)*eq(SR,%d)'",
			(s.sourceStart-s.audio.FramePhase)%step, step, s.countSamples(maxTimestampJitter), s.audio.SampleRate)
	}
	// A frame follows its predecessor, which ends at ld(0), unless its distance
	// ld(1) is large or it is the second frame in a row, counted in ld(2), that deviates.
	filter += fmt.Sprintf(",asetpts='st(1,abs(PTS-ld(0)));st(2,gt(ld(1),%d)*(ld(2)+1));"+
		"st(0,if(eq(N,0)+gt(ld(2),1)+gt(ld(1),%d),PTS,ld(0))+NB_SAMPLES)-NB_SAMPLES'",
		s.countSamples(minAudioGap), s.countSamples(maxOutlierDistance))
	if in.MayStartLate {
		// Without the trim, an input that starts late would be decoded to the end of the source.
		end := float64(s.outputEnd)/float64(s.outputRate) + lateInputMargin.Seconds()
		filter += fmt.Sprintf(",atrim=end=%f,aselect='st(0,max(ld(0),lt(pts,0)))'", end)
	}
	filter += s.buildGapFilters()
	if s.audio.Gains != nil {
		filter += "," + buildPanFilter(s.audio)
	}
	if s.audio.IsCut {
		start := max(s.countSamples(s.audio.Start)-s.sourceStart, 0)
		return fmt.Sprintf("%s,atrim=start_pts=%d:end_pts=%d", filter, start, max(s.countSamples(s.audio.End)-s.sourceStart, start))
	}
	return filter + ",atrim=start_pts=0"
}

// buildGapFilters mutes the frames that start in an element of Audio.Gaps near the span. Each filter follows a comma.
func (s audioSpan) buildGapFilters() (filters string) {
	timeRange := s.getTimeRange()
	origin := timeRange.Start + decoderPreRoll + media.TimestampPrecision
	for _, gap := range s.audio.Gaps {
		if gap.End > timeRange.Start && gap.Start < timeRange.End {
			filters += fmt.Sprintf(",volume=0:enable='between(t,%f,%f)'", (gap.Start - origin).Seconds(), (gap.End - origin).Seconds())
		}
	}
	return filters
}

// buildDriftFilter adds Audio.ComputeDrift to the timestamps. It is exact only near the span, which keeps it short.
func (s audioSpan) buildDriftFilter(in input.Input) string {
	timeRange := s.getTimeRange()
	start, end := timeRange.Start-in.TimestampOffset-lateInputMargin, timeRange.End-in.TimestampOffset+lateInputMargin
	start -= s.audio.ComputeDrift(start)
	terms := []string{fmt.Sprintf("%.9f", s.audio.ComputeDrift(start).Seconds())}
	for _, drift := range s.audio.Drifts {
		if from := max(drift.Start, start); from < min(drift.End, end) {
			terms = append(terms, fmt.Sprintf("%.12f*clip(T-%.9f,0,%.9f)", drift.Rate, from.Seconds(), (drift.End-from).Seconds()))
		}
	}
	return "asetpts='PTS+round((" + strings.Join(terms, "+") + ")*SR)'"
}

// buildRateChangeFilter corrects the first MPEG audio frame after a change of the sample rate. ffmpeg 5.1 labels
// it with the old rate, but counts its timestamp at the new one. ld(0) is the end of the frame before it.
// ld(1) marks a corrected frame. The next one is never corrected, since a second jump is a real gap.
func buildRateChangeFilter() string {
	var matches []string
	for _, rate := range []int{8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000} {
		matches = append(matches, fmt.Sprintf("lt(abs(PTS*SR/%d-ld(0)),NB_SAMPLES*2)", rate))
	}
	return fmt.Sprintf("asetpts='st(1,not(ld(1))*N*gt(abs(PTS-ld(0)),NB_SAMPLES*8)*(%s));"+
		"st(0,if(ld(1),ld(0),PTS)+NB_SAMPLES)-NB_SAMPLES'", strings.Join(matches, "+"))
}

// firstFrameDelayFilter outputs nothing until it has more samples than one MPEG audio frame, and then passes all.
// If the channels change with the sample rate, the frame that buildRateChangeFilter would correct has a filter graph
// of its own, without a frame before it. The next restart of the graph then discards it, with its wrong timestamp.
const firstFrameDelayFilter = "asplit[all][head];[head]atrim=end_sample=1153,aselect=0[empty];[empty][all]concat=v=0:a=1"

// buildResamplingFilter fills gaps with silence and converts exactly the samples of the span to the output format.
func (s audioSpan) buildResamplingFilter() string {
	filter := fmt.Sprintf("aresample=%d:async=1:min_comp=0:min_hard_comp=%g:first_pts=0:%s,aresample=%d,"+
		"apad,atrim=start_pts=%d:end_pts=%d",
		s.audio.SampleRate, minAudioGap.Seconds(), formatDownmixOptions(s.audio), s.outputRate, s.outputStart, s.outputEnd)
	if s.isMono {
		filter += ",aresample=ochl=mono"
	}
	return filter
}
