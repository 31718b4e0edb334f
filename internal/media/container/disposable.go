package container

import (
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

// samplingTolerance covers the rounding of timestamps in ffmpeg's filters.
const samplingTolerance = 3 * time.Microsecond

// findHiddenSamples returns the set of the PTS whose frames are replaced by a later one before timeRange shows them.
func (e *Excerpt) findHiddenSamples(timeRange media.TimeRange) map[int64]bool {
	times := make([]int64, 0, len(e.Samples))
	for _, sample := range e.OmitSlicelessSamples(e.Samples) {
		times = append(times, sample.PTS)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	isHidden := map[int64]bool{}
	for index := range len(times) - 1 {
		start := e.Timescale.ConvertToDuration(times[index]) - samplingTolerance
		end := e.Timescale.ConvertToDuration(times[index+1]) + samplingTolerance
		next, _ := slices.BinarySearch(timeRange.SamplingTimes, start)
		if end <= timeRange.Start || next < len(timeRange.SamplingTimes) && end <= timeRange.SamplingTimes[next] {
			isHidden[times[index]] = true
		}
	}
	return isHidden
}

// IsDisposableH264 reports whether no other frame can refer to the frame in
// packet, which is a sequence of NAL units with prefixes of lengthSize bytes.
func IsDisposableH264(packet []byte, lengthSize int) bool {
	const referenceMask = 0x60 // nal_ref_idc, which is also nonzero in parameter sets.
	hasSlice := false
	for len(packet) > lengthSize {
		length := ParseUint(packet[:lengthSize])
		packet = packet[lengthSize:]
		if length == 0 || length > uint64(len(packet)) || packet[0]&referenceMask != 0 {
			return false
		}
		hasSlice = hasSlice || avc.GetNaluType(packet[0]) == avc.NALU_NON_IDR
		packet = packet[length:]
	}
	return hasSlice
}

// NewHEVCDisposalCheck returns the counterpart of IsDisposableH264 for a stream whose SPS is in configuration.
func NewHEVCDisposalCheck(configuration []byte) func(packet []byte) bool {
	record, err := hevc.DecodeHEVCDecConfRec(configuration)
	units := record.GetNalusForType(hevc.NALU_SPS)
	if err != nil || len(units) != 1 || len(units[0]) < 3 {
		return func([]byte) bool { return false }
	}
	// The second header byte of a picture in the highest temporal sub-layer, the only one that no higher one refers to.
	highestLayer := units[0][2]>>1&7 + 1
	return func(packet []byte) (hasSlice bool) {
		for unit := range h264.ListUnits(packet, int(record.LengthSizeMinusOne)+1) {
			switch hevc.GetNaluType(unit[0]) {
			case hevc.NALU_AUD, hevc.NALU_SEI_PREFIX, hevc.NALU_SEI_SUFFIX:
			case hevc.NALU_TRAIL_N, hevc.NALU_TSA_N, hevc.NALU_STSA_N:
				if hasSlice = len(unit) > 1 && unit[1] == highestLayer; !hasSlice {
					return false
				}
			default:
				return false
			}
		}
		return hasSlice
	}
}
