package probe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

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
)

var standardFrameRates = []ratio{{24000, 1001}, {24, 1}, {25, 1}, {30000, 1001}, {30, 1}, {50, 1}, {60000, 1001}, {60, 1}}

func describeVideo(report *streamReport, format string) *Video {
	video := &Video{
		Stream: describeStream(report), Width: report.Width, Height: report.Height, PixelFormat: report.PixelFormat,
		PixelAspectRatio: cmp.Or(report.SampleAspectRatio.getValue(), 1), NALLengthSize: report.NALLengthSize,
		ColorSpace: report.ColorSpace, ColorPrimaries: report.ColorPrimaries, ColorTransfer: report.ColorTransfer,
	}
	// A capture can start in the middle of a GOP.
	for _, packet := range report.packets {
		if strings.HasPrefix(packet.Flags, "K") {
			if packet.PTS != nil {
				video.Start = max(video.Start, report.convertTimestamp(*packet.PTS))
			}
			break
		}
	}
	video.MayBeInterlaced = slices.Contains([]string{"tt", "bb", "tb", "bt"}, report.FieldOrder) || report.Codec == "mpeg2video" ||
		slices.ContainsFunc(report.frames, func(frame entryReport) bool { return frame.IsInterlaced != 0 })
	video.FrameRate, video.SourceFrameDuration = chooseFrameRate(report.BaseFrameRate, report.AverageFrameRate)
	if format == "avi" {
		// AVI has no PTS, so a frame gets the DTS of the packet that flushes it from the reorder buffer.
		video.DecoderDelay = time.Duration(report.ReorderDepth) * video.SourceFrameDuration
	}
	for _, sideData := range report.SideData {
		// The matrix displays the stored point (x, y) at (a*x + c*y, b*x + d*y).
		var a, b, c, d, unused float64
		_, err := fmt.Sscan(strings.ReplaceAll(sideData.DisplayMatrix, ":", ""), &unused, &a, &b, &unused, &unused, &c, &d)
		if err != nil {
			continue
		}
		if video.IsTransposed = math.Abs(b) > math.Abs(a); video.IsTransposed {
			a, d = c, b
		}
		video.IsFlippedHorizontally, video.IsFlippedVertically = a < 0, d < 0
	}
	return video
}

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
