package probe

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// targetFrameRate is the rate towards which higher rates are divided, and the rate of sources that have none.
	targetFrameRate = 30
	// maxNominalFrameRate separates frame rates from time bases that ffprobe reports in their place.
	maxNominalFrameRate = 250
	// minFrameRate puts a frame in every segment.
	minFrameRate = 0.5
	// minMotionFrameRate separates video from slides.
	minMotionFrameRate = 10
	// maxFrameRateNumerator keeps the MP4 timescale within 32 bits.
	maxFrameRateNumerator = 1_000_000
	// maxRoundingError bounds the relative error of a rate that ffprobe has rounded.
	maxRoundingError = 0.05
	// maxSurplusFrameCount is the number of frames by which a header can exceed the count of its duration.
	maxSurplusFrameCount = 4
	// RateSampleFrameCount is the number of frames that are read at each position of a large source.
	RateSampleFrameCount = 48
)

var standardFrameRates = []ratio{{24000, 1001}, {24, 1}, {25, 1}, {30000, 1001}, {30, 1}, {50, 1}, {60000, 1001}, {60, 1}}

// ConstantRateFormats have one nominal frame duration as their time base, so no passage can be faster.
var ConstantRateFormats = []string{"avi", "mxf", "ogg", "dv", "gxf", "yuv4mpegpipe", media.FormatMPEGVideo}

// chooseFrameRate returns the output rate and Video.SourceFrameDuration.
func chooseFrameRate(base, average ratio) (segment.FrameRate, time.Duration) {
	nominal := findNominalFrameRate(base, average)
	if nominal.getValue() < minFrameRate {
		nominal = ratio{1, 1}
	}
	if nominal.numerator > maxFrameRateNumerator {
		nominal = ratio{int64(math.Round(nominal.getValue() * 1001)), 1001}
	}
	decimation := max(int64(math.Round(nominal.getValue()/targetFrameRate)), 1)
	divisor := computeGCD(nominal.numerator, nominal.denominator*decimation)
	rate := segment.FrameRate{Frames: nominal.numerator / divisor, Seconds: nominal.denominator * decimation / divisor}
	return rate, convertSeconds(1 / nominal.getValue())
}

// findNominalFrameRate reconciles ffprobe's two rates. base is the lowest rate
// that fits the first timestamps, so it is the field rate of interlaced video
// and can be arbitrarily high or low if the frame rate varies.
func findNominalFrameRate(base, average ratio) ratio {
	isPlausible := base.getValue() > 0 && base.getValue() <= maxNominalFrameRate
	measureError := func(rate ratio) float64 { return math.Abs(average.getValue()/rate.getValue() - 1) }
	nearest := findNearestStandardRate(average.getValue())
	switch {
	case isPlausible && (average.getValue() == 0 || measureError(base) < 0.01):
		return base
	case measureError(nearest) < 0.01 && (!isPlausible || base.getValue() > 2.5*average.getValue()):
		return nearest
	case isPlausible && base.getValue() >= min(average.getValue(), targetFrameRate/2):
		return base
	default:
		return ratio{targetFrameRate, 1}
	}
}

func findNearestStandardRate(rate float64) ratio {
	return slices.MinFunc(standardFrameRates, func(a, b ratio) int {
		return cmp.Compare(math.Abs(rate/a.getValue()-1), math.Abs(rate/b.getValue()-1))
	})
}

func setFrameRate(video *media.Video, rate ratio) {
	video.FrameRate, video.SourceFrameDuration = chooseFrameRate(rate, rate)
}

// AdoptEvenFrameRate gives video the rate of its FrameTimes, if most are evenly spaced and contradict the nominal rate.
func AdoptEvenFrameRate(video *media.Video) {
	const denominator, maxRateError = 1000, 0.0005
	intervals := framegrid.ListIntervals(video.FrameTimes)
	video.StartsFast = framegrid.IsFast(intervals)
	var total, count time.Duration
	for _, interval := range intervals {
		if (interval - intervals[len(intervals)/2]).Abs() <= media.TimestampPrecision {
			total, count = total+interval, count+1
		}
	}
	if 4*int(count) <= 3*len(intervals) || total <= 0 {
		return
	}
	measured := float64(count) / total.Seconds()
	isExact := func(rate float64) bool {
		return math.Abs(rate/measured-1) <= max(maxRateError, float64(media.TimestampPrecision)/float64(total))
	}
	rate := ratio{int64(math.Round(measured * denominator)), denominator}
	if nearest := findNearestStandardRate(measured); isExact(nearest.getValue()) {
		rate = nearest
	}
	if !isExact(1 / video.SourceFrameDuration.Seconds()) {
		setFrameRate(video, rate)
	}
}

// mayExceedFrameRate reports whether the header or the first packets give reason to sample the timestamps of a large source.
func mayExceedFrameRate(report *streamReport, video *media.Video, format string) bool {
	isIrregular := func(interval time.Duration) bool {
		return (interval - max(interval.Round(video.SourceFrameDuration), video.SourceFrameDuration)).Abs() > 2*media.TimestampPrecision
	}
	// A DVD can change to pulldown after its first frames.
	isNTSCDisc := format == media.FormatMatroska && video.Codec == "mpeg2video" && video.FrameRate.Seconds == 1001
	return video.SourceFrameDuration.Seconds() > 1/framegrid.MinCinemaRate || isNTSCDisc ||
		slices.ContainsFunc(report.listIntervals(), isIrregular) ||
		report.getDeclaredFrameCount() > int64(report.getDeclaredDuration()/video.SourceFrameDuration)+maxSurplusFrameCount
}

// chooseStreamFrameRate is chooseFrameRate for a stream. ffprobe rounds a rate to a common one,
// so the first timestamps take precedence if they are evenly spaced and the error would add up to a frame.
func chooseStreamFrameRate(report *streamReport, format string, duration time.Duration) (segment.FrameRate, time.Duration) {
	const minIntervalCount, denominator = 8, 10_000
	rate, frameDuration := chooseFrameRate(report.BaseFrameRate, report.AverageFrameRate)
	tolerance, intervals := report.convertTimestamp(3)/2, report.listIntervals()
	var total, count time.Duration
	for _, interval := range intervals {
		if (interval - intervals[0]).Abs() > tolerance {
			break
		}
		total, count = total+interval, count+1
	}
	// Reordering leaves gaps among the last timestamps.
	if int(count) < max(len(intervals)-minIntervalCount/2, minIntervalCount) || (total-count*frameDuration).Abs() <= tolerance {
		return rate, frameDuration
	}
	measured := float64(count) / total.Seconds()
	if report.Codec == "mpeg4" && math.Abs(measured*float64(rate.Seconds)/float64(rate.Frames)-1) < 0.001 {
		return rate, total / count // ffprobe has reported the bitstream's tick rate, a multiple of the frame rate.
	}
	// Below 24 fps the output rate is a multiple too. In a constant rate format, a faster passage would then go unnoticed.
	if ticks := report.BaseFrameRate; report.Codec == "mpeg4" && !slices.Contains(ConstantRateFormats, format) &&
		format != media.FormatMPEGPS {
		exact := ratio{ticks.numerator, ticks.denominator * int64(math.Round(ticks.getValue()/measured))}
		if exact.denominator > ticks.denominator && (total-count*convertSeconds(1/exact.getValue())).Abs() <= tolerance {
			return chooseFrameRate(exact, exact)
		}
	}
	rateError := math.Abs(measured - 1/frameDuration.Seconds())
	if rateError*duration.Seconds() < 0.5 || rateError > maxRoundingError*measured {
		return rate, frameDuration
	}
	exact := ratio{int64(math.Round(measured * denominator)), denominator}
	return chooseFrameRate(exact, exact)
}

// listIntervals returns the distances between the distinct times of the first frames.
func (s *streamReport) listIntervals() (intervals []time.Duration) {
	var times []time.Duration
	for _, packet := range s.packets {
		if packet.PTS != nil {
			times = append(times, s.convertTimestamp(*packet.PTS))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for index := 1; index < len(times); index++ {
		intervals = append(intervals, times[index]-times[index-1])
	}
	return intervals
}

// MultiplyFrameRate gives slides the highest multiple of their rate up to 30 fps, which leaves room for a faster passage.
func MultiplyFrameRate(video *media.Video) {
	if rate := video.FrameRate; rate.Frames < minMotionFrameRate*rate.Seconds {
		setFrameRate(video, ratio{targetFrameRate * rate.Seconds / rate.Frames * rate.Frames, rate.Seconds})
	}
}

// ListPacketTimes returns the presentation timestamps of the video packets at both ends and at each of positions.
// If positions is nil, it reads every packet. visit receives each, with ffprobe's position and size.
func (s Scanner) ListPacketTimes(
	ctx context.Context, positions []time.Duration, visit func(instant time.Duration, offset, size int64),
) ([]time.Duration, error) {
	video := s.Description.Video
	var presentationTimes, decodeTimes []time.Duration
	isSeen := map[scanRecord]bool{} // Two positions can lie in one GOP.
	addTimes := func(readIntervals string) error {
		return s.scanVideo(ctx, func(packet scanRecord) {
			if isSeen[packet] {
				return
			} else if positions != nil {
				isSeen[packet] = true
			}
			if instant, isKnown := packet.getTime("pts_time"); isKnown {
				presentationTimes = append(presentationTimes, instant)
				offset, _ := strconv.ParseInt(packet.getField("pos"), 10, 64)
				size, _ := strconv.ParseInt(packet.getField("size"), 10, 64)
				visit(instant, offset, size)
			}
			if instant, isKnown := packet.getTime("dts_time"); isKnown {
				decodeTimes = append(decodeTimes, instant-video.DecoderDelay)
			}
		}, "-read_intervals", readIntervals, "-show_entries", "packet=pts_time,dts_time,pos,size")
	}
	readIntervals := wholeSource
	if positions != nil {
		readIntervals = fmt.Sprint("%+#", RateSampleFrameCount, ",", formatPositions(positions, RateSampleFrameCount),
			",", (video.End - time.Second).Microseconds(), "us%")
	}
	err := addTimes(readIntervals)
	if problem.GetCode(err) == problem.SourceDamaged {
		// An unreadable chunk ends a process, so each sample gets its own.
		for _, position := range positions {
			err := addTimes(formatPositions([]time.Duration{position}, RateSampleFrameCount))
			if err != nil && problem.GetCode(err) != problem.SourceDamaged {
				return nil, err
			}
		}
		err = nil
	}
	if video.DecoderDelay > 0 || len(presentationTimes) == 0 {
		return decodeTimes, err
	}
	return presentationTimes, err
}
