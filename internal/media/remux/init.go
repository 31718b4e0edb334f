package remux

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
)

// Code points of ITU-T H.273.
const (
	colorBT709       = 1
	colorUnspecified = 2
	colorBT601       = 6
)

// buildInit returns the init segment and the codec string. It sets DisplaySPS if the SPS does not say how the encoded renditions
// interpret the pictures. Firefox reads that only from the SPS, and other players can prefer the boxes of the sample entry.
func (p *videoPlan) buildInit(video *probe.Video, sps *avc.SPS) (data []byte, codec string, err error) {
	var boxes []mp4.Box
	color, spsUnit := findMissingColor(video, sps), p.ParameterSets[0]
	if color != nil {
		boxes = append(boxes, color)
	}
	if len(boxes) > 0 {
		if spsUnit, err = h264.SetDisplayProperties(spsUnit, nil, color); err != nil {
			return nil, "", err
		}
		p.DisplaySPS = spsUnit
	}
	clock := fmp4.Clock{Timescale: videoTimescale, SampleDuration: uint32(p.FrameTicks), ReorderDelay: p.DelayTicks / p.FrameTicks}
	return fmp4.BuildAVCInit(clock, spsUnit, p.ParameterSets[1:], boxes...)
}

// findMissingColor returns nil if the SPS has a colour description, or browsers guess the right one: limited-range BT.709.
func findMissingColor(video *probe.Video, sps *avc.SPS) *mp4.ColrBox {
	color := &mp4.ColrBox{
		ColorType: mp4.ColorTypeOnScreenColors, ColorPrimaries: colorBT709, TransferCharacteristics: colorBT709,
		MatrixCoefficients: colorBT709, FullRangeFlag: video.IsFullRange,
	}
	if video.GetSDRMatrix() != "bt709" {
		color.MatrixCoefficients = colorBT601
	}
	vui := cmp.Or(sps.VUI, &avc.VUIParameters{})
	// Chromium ignores a description that leaves any of its three properties unspecified.
	isDescribed := vui.ColourDescriptionFlag &&
		!slices.Contains([]uint{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients}, colorUnspecified)
	if isDescribed || color.MatrixCoefficients == colorBT709 && !color.FullRangeFlag {
		return nil
	}
	return color
}

// applyDisplaySPS returns packet, with DisplaySPS instead of each repetition of the source's SPS.
func (p *videoPlan) applyDisplaySPS(packet []byte) []byte {
	if p.DisplaySPS == nil {
		return packet
	}
	units := slices.Collect(h264.ListUnits(packet, h264.LengthSize))
	for index, unit := range units {
		if bytes.Equal(h264.TrimPadding(unit), p.ParameterSets[0]) {
			units[index] = p.DisplaySPS
			packet = h264.JoinUnits(units)
		}
	}
	return packet
}
