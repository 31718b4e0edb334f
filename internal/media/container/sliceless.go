package container

import (
	"cmp"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

// IsWithinHalfAFrame reports whether two packets at distance are so close that one can be no frame.
func IsWithinHalfAFrame(distance, frameDuration time.Duration) bool {
	return distance <= frameDuration/2+media.TimestampPrecision
}

// IsSliceless reports whether packet is H.264 or HEVC with only units such as SEI messages and parameter sets.
func (f PacketFormat) IsSliceless(packet []byte) bool {
	if !HasNALUnits(f.Codec) || f.LengthSize == 0 {
		return false
	} else if f.Codec == "h264" {
		return h264.IsSliceless(h264.ConvertLengths(packet, f.LengthSize, h264.LengthSize))
	}
	units := slices.Collect(h264.ListUnits(packet, f.LengthSize))
	return len(units) > 0 && !slices.ContainsFunc(units, func(unit []byte) bool { return hevc.GetNaluType(unit[0]) < hevc.NALU_VPS })
}

// IsDroppableUnit reports whether a NAL unit of codec, which starts with head, affects neither pictures nor captions.
func IsDroppableUnit(codec string, head []byte) bool {
	const captionMessage, recoveryMessage, orientationMessage = 4, 6, 47
	isDroppableMessage := func(offset int) bool {
		return offset < len(head) && !slices.Contains([]byte{captionMessage, recoveryMessage, orientationMessage}, head[offset])
	}
	switch {
	case len(head) == 0:
		return false
	case codec == "h264":
		unitType := avc.GetNaluType(head[0])
		return unitType == avc.NALU_AUD || unitType == avc.NALU_FILL || unitType == avc.NALU_SEI && isDroppableMessage(1)
	case codec == "hevc":
		unitType := hevc.GetNaluType(head[0])
		return unitType == hevc.NALU_AUD || unitType == hevc.NALU_FD || unitType == hevc.NALU_SEI_PREFIX && isDroppableMessage(2)
	default:
		return false
	}
}

// IsSlicelessSample is PacketFormat.IsSliceless for a sample of the excerpt. It takes one over maxBytes for a frame.
func (e *Excerpt) IsSlicelessSample(reader *Reader, format PacketFormat, sample Sample, maxBytes int64) (bool, error) {
	if sample.Size > maxBytes || !HasNALUnits(format.Codec) {
		return false, nil
	}
	payload, err := e.ReadPayload(reader, sample)
	return err == nil && format.IsSliceless(payload), err
}

// MarkSlicelessSamples sets SlicelessOffsets. It examines only samples beside another, and leaves read errors to the encode.
func (e *Excerpt) MarkSlicelessSamples(reader *Reader, format PacketFormat, frameDuration time.Duration) {
	samples := slices.Concat(e.Samples, e.FollowingSamples)
	slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.PTS, b.PTS) })
	isBeside := func(index int) bool {
		return index > 0 && index < len(samples) &&
			IsWithinHalfAFrame(e.Timescale.ConvertToDuration(samples[index].PTS-samples[index-1].PTS), frameDuration)
	}
	for index, sample := range samples {
		if !isBeside(index) && !isBeside(index+1) {
			continue
		} else if isSliceless, _ := e.IsSlicelessSample(reader, format, sample, PacketPrefixBytes); isSliceless {
			e.SlicelessOffsets = append(e.SlicelessOffsets, sample.Offset)
		}
	}
}

// OmitSlicelessSamples returns those of samples that MarkSlicelessSamples has not marked.
func (e *Excerpt) OmitSlicelessSamples(samples []Sample) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool {
		return slices.Contains(e.SlicelessOffsets, sample.Offset)
	})
}
