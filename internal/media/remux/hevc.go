package remux

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

// hevcCodec implements videoCodec. Its sample entry is hvc1, which Apple's players require, so the parameter sets cannot change.
type hevcCodec struct {
	plan  *videoPlan
	video *media.Video
}

func (c hevcCodec) configure(data []byte) (format videoFormat, _ error) {
	record, err := hevc.DecodeHEVCDecConfRec(data)
	if err != nil {
		return format, newRefusal("the HEVC configuration is not supported: %w", err)
	}
	vpsUnits, spsUnits, ppsUnits := record.GetNalusForType(hevc.NALU_VPS), record.GetNalusForType(hevc.NALU_SPS),
		record.GetNalusForType(hevc.NALU_PPS)
	if len(vpsUnits) == 0 || len(spsUnits) != 1 || len(ppsUnits) == 0 {
		return format, newRefusal("the HEVC configuration has %d VPS, %d SPS and %d PPS, expected 1 SPS and at least 1 of the others",
			len(vpsUnits), len(spsUnits), len(ppsUnits))
	}
	sps, err := hevc.ParseSPSNALUnit(spsUnits[0])
	if err != nil {
		return format, newRefusal("the SPS is invalid: %w", err)
	}
	const profileMain10 = 2
	vui := cmp.Or(sps.VUI, &hevc.VUIParameters{})
	if profile := sps.ProfileTierLevel.GeneralProfileIDC; profile > profileMain10 {
		return format, newRefusal("the HEVC profile is %d, expected Main or Main 10", profile)
	} else if vui.FieldSeqFlag {
		return format, newRefusal("the video is interlaced")
	}
	for _, unit := range slices.Concat(vpsUnits, spsUnits, ppsUnits) {
		c.plan.ParameterSets = append(c.plan.ParameterSets, h264.TrimPadding(unit))
	}
	if c.video.ReorderDepth > 0 {
		format.reorderDelay = max(int64(c.video.ReorderDepth), pyramidDepth)
	}
	width, height := sps.ImageSize()
	format.codec, format.width, format.height = hevc.CodecString("hvc1", sps), int(width), int(height)
	color := findMissingColor(c.video, uint(vui.ColourPrimaries), uint(vui.TransferCharacteristics), uint(vui.MatrixCoefficients))
	aspect := findPixelAspectRatio(c.video, vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight)
	if format.boxes = listDisplayBoxes(color, aspect); c.plan.Color == nil {
		color = nil
	}
	if statesPixelAspectRatio(c.video, vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight) {
		aspect = nil
	}
	if color != nil || aspect != nil { // Firefox ignores the boxes.
		if c.plan.DisplaySPS, err = h264.SetHEVCDisplayProperties(spsUnits[0], sps, aspect, color); err != nil {
			return format, newRefusal("%w", err)
		}
		spsUnits = [][]byte{c.plan.DisplaySPS}
	}
	format.addTo = func(track *mp4.TrakBox) error {
		return track.SetHEVCDescriptor("hvc1", vpsUnits, spsUnits, ppsUnits, nil, true)
	}
	return format, nil
}

func (c hevcCodec) convertPacket(packet []byte, _ int64) (picture, error) {
	current, size := picture{data: packet, isOmitted: true}, 0
	for unit := range h264.ListUnits(packet, h264.LengthSize) {
		size += h264.LengthSize + len(unit)
		isUnit := func(set []byte) bool { return bytes.Equal(set, h264.TrimPadding(unit)) }
		switch unitType := hevc.GetNaluType(unit[0]); {
		case unitType <= hevc.NALU_CRA:
			current.isOmitted, current.isKeyframe = false, unitType == hevc.NALU_IDR_W_RADL || unitType == hevc.NALU_IDR_N_LP
		case unitType >= hevc.NALU_VPS && unitType <= hevc.NALU_PPS && !slices.ContainsFunc(c.plan.ParameterSets, isUnit):
			return current, newRefusal("the HEVC parameter sets change")
		}
	}
	if current.data = packet[:size]; size == 0 || len(h264.TrimPadding(packet[size:])) > 0 {
		return current, newRefusal("its NAL units do not fill it")
	}
	return current, nil
}

func (hevcCodec) checkFrame(data []byte) error { return checkSlices("hevc", data) }
