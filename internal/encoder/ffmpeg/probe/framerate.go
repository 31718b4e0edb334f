package probe

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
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
	// maxFrameRateNumerator keeps the MP4 timescale within 32 bits.
	maxFrameRateNumerator = 1_000_000
	// minCinemaFrameRate is the lowest nominal rate that is trusted without a scan.
	minCinemaFrameRate = 23.9
	// minMotionFrameRate is the lowest output rate at which a faster passage that a scan has missed still shows motion.
	minMotionFrameRate = 10
	// maxRateExcess is the factor by which jitter can raise the rate of a passage above the nominal rate.
	maxRateExcess = 1.15
	// maxRoundingError bounds the relative error of a rate that ffprobe has rounded.
	maxRoundingError = 0.05
	// A passage has the frames of about one second, and at least minPassageFrameCount.
	minPassageFrameCount = 4
	// rateScanPacketCount is the number of packets that are read at each position of a large source.
	rateScanPacketCount = 48
)

var standardFrameRates = []ratio{{24000, 1001}, {24, 1}, {25, 1}, {30000, 1001}, {30, 1}, {50, 1}, {60000, 1001}, {60, 1}}

// constantRateFormats have one nominal frame duration as their time base, so no passage can be faster.
var constantRateFormats = []string{"avi", "mxf", "ogg", "dv", "gxf", "yuv4mpegpipe", media.FormatMPEGVideo, media.FormatMPEGPS}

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
	nearest := slices.MinFunc(standardFrameRates, func(a, b ratio) int { return cmp.Compare(measureError(a), measureError(b)) })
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

// CanHaveFasterPassages reports whether RaiseFrameRate can have an effect. Interlaced video can have a packet for each field.
func CanHaveFasterPassages(video *media.Video) bool {
	return video.SourceFrameDuration.Seconds() > maxRateExcess/targetFrameRate && !video.MayBeInterlaced
}

// RaiseFrameRate raises the output rate to that of the fastest passage, if that
// exceeds the nominal rate. intervals are the distances of consecutive frames.
func RaiseFrameRate(video *media.Video, intervals iter.Seq[time.Duration]) {
	nominalRate := 1 / video.SourceFrameDuration.Seconds()
	passage := slices.Repeat([]time.Duration{video.SourceFrameDuration}, max(int(nominalRate), minPassageFrameCount))
	nominalDuration := time.Duration(len(passage)) * video.SourceFrameDuration
	duration, shortestDuration, shortestInterval, index := nominalDuration, nominalDuration, video.SourceFrameDuration, 0
	for interval := range intervals {
		if interval <= 0 {
			continue
		}
		duration, passage[index] = duration+interval-passage[index], interval
		shortestDuration, shortestInterval = min(shortestDuration, duration), min(shortestInterval, interval)
		index = (index + 1) % len(passage)
	}
	peakRate := float64(len(passage)) / shortestDuration.Seconds()
	isDecimated := nominalRate >= minCinemaFrameRate && math.Round(peakRate/targetFrameRate) > 1
	if peakRate > maxRateExcess*nominalRate && !isDecimated {
		setFrameRate(video, ratio{min(int64(math.Ceil(1/(shortestInterval+media.TimestampPrecision).Seconds())), targetFrameRate), 1})
	}
}

func setFrameRate(video *media.Video, rate ratio) {
	video.FrameRate, video.SourceFrameDuration = chooseFrameRate(rate, rate)
}

// mayExceedFrameRate reports whether the header or the first packets give reason to scan for faster passages.
func mayExceedFrameRate(report *streamReport, video *media.Video) bool {
	isTooShort := func(interval time.Duration) bool {
		return interval < video.SourceFrameDuration-2*media.TimestampPrecision
	}
	return video.SourceFrameDuration.Seconds() > 1/minCinemaFrameRate || slices.ContainsFunc(report.listIntervals(), isTooShort) ||
		report.getDeclaredFrameCount() > int64(report.getDeclaredDuration()/video.SourceFrameDuration)+minPassageFrameCount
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
	if ticks := report.BaseFrameRate; report.Codec == "mpeg4" && !slices.Contains(constantRateFormats, format) {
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

// listIntervals returns the distances between the first frames.
func (s *streamReport) listIntervals() []time.Duration {
	var times []time.Duration
	for _, packet := range s.packets {
		if packet.PTS != nil {
			times = append(times, s.convertTimestamp(*packet.PTS))
		}
	}
	return ListIntervals(times)
}

// ListIntervals sorts times and returns the distances between the distinct ones.
func ListIntervals(times []time.Duration) (intervals []time.Duration) {
	slices.Sort(times)
	times = slices.Compact(times)
	for index := 1; index < len(times); index++ {
		intervals = append(intervals, times[index]-times[index-1])
	}
	return intervals
}

// CorrectFrameRate applies RaiseFrameRate to a source without a sample table, if its nominal rate is in doubt.
func (s Scanner) CorrectFrameRate(ctx context.Context) error {
	video, format := s.Description.Video, s.Description.Format
	if !CanHaveFasterPassages(video) || slices.Contains(constantRateFormats, format) ||
		!video.MayExceedFrameRate && (format == media.FormatMatroska || !s.isComplete()) {
		return nil
	}
	readIntervals := wholeSource
	if !s.isComplete() {
		readIntervals = s.formatIntervals(rateScanPacketCount)
	}
	var times, intervals []time.Duration
	addTimes := func(readIntervals string) error {
		return s.scanVideo(ctx, func(packet scanRecord) {
			if instant, isKnown := packet.getTime("pts_time", "dts_time"); isKnown {
				if hasWrapped := len(times) > 0 && instant < times[len(times)-1]-time.Hour; hasWrapped {
					times, intervals = nil, append(intervals, ListIntervals(times)...)
				}
				times = append(times, instant)
			}
		}, "-read_intervals", readIntervals, "-show_entries", "packet=pts_time,dts_time")
	}
	err := addTimes(readIntervals)
	if problem.GetCode(err) == problem.SourceDamaged {
		// An unreadable chunk ends a process, so each sample gets its own.
		for _, position := range video.ListSampleTimes(scanIntervalCount) {
			err := addTimes(formatPositions([]time.Duration{position}, rateScanPacketCount))
			if err != nil && problem.GetCode(err) != problem.SourceDamaged {
				return err
			}
		}
		err = nil
	}
	RaiseFrameRate(video, slices.Values(append(intervals, ListIntervals(times)...)))
	if rate := video.FrameRate; !s.isComplete() && rate.Frames < minMotionFrameRate*rate.Seconds {
		setFrameRate(video, ratio{targetFrameRate * rate.Seconds / rate.Frames * rate.Frames, rate.Seconds})
	}
	if rate := 1 / video.SourceFrameDuration.Seconds(); !s.isComplete() && rate < minCinemaFrameRate {
		s.Description.Warnings = append(s.Description.Warnings, fmt.Sprintf(
			"the frame rate of %.3g fps comes from samples, so a faster passage would lose frames: remux the source to MP4", rate))
	}
	return err
}
