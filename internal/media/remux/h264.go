package remux

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media/h264"
)

const (
	// maxLevel is H.264 level 5.2: 2160p at 60 frames per second.
	maxLevel = 52
	// pyramidDepth is the reorder delay of a pyramid of B-frames, in frames.
	pyramidDepth = 2
)

// Values of profile_idc.
const (
	profileBaseline = 66
	profileMain     = 77
	profileHigh     = 100
)

// definedLevels holds the values of level_idc that browsers accept in a codec string.
var definedLevels = []uint32{10, 11, 12, 13, 20, 21, 22, 30, 31, 32, 40, 41, 42, 50, 51, maxLevel}

// reservedConstraintFlags must be zero in a codec string.
const reservedConstraintFlags = 0x03

// zeroFill marks padding, or bytes that a copy or download lost: emulation prevention keeps runs of zeros out of H.264.
var zeroFill = make([]byte, 16)

// h264Codec implements videoCodec.
type h264Codec struct {
	plan   *videoPlan
	source *Source
	// sets is nil before the first packet.
	sets *h264.ParameterSets
}

// configure sets DisplaySPS if the SPS does not say how the encoded renditions interpret the pictures.
// Firefox reads that only from the SPS, and other players can prefer the boxes of the sample entry.
func (c *h264Codec) configure(record []byte) (format videoFormat, _ error) {
	sps, err := c.plan.parseConfiguration(record)
	if err := cmp.Or(err, checkSPS(sps)); err != nil {
		return format, err
	}
	video, vui, spsUnit := c.source.Description.Video, cmp.Or(sps.VUI, &avc.VUIParameters{}), c.plan.ParameterSets[0]
	color := findMissingColor(video, vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients)
	aspect := findPixelAspectRatio(video, vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight)
	if format.boxes = listDisplayBoxes(color, aspect); format.boxes != nil {
		if spsUnit, err = h264.SetDisplayProperties(spsUnit, aspect, color); err != nil {
			return format, newRefusal("%w", err)
		}
		c.plan.DisplaySPS = spsUnit
	}
	if mayReorderFrames(sps) {
		format.reorderDelay = pyramidDepth
	}
	format.codec, format.width, format.height = avc.CodecString("avc1", sps), int(sps.Width), int(sps.Height)
	format.addTo = func(track *mp4.TrakBox) error {
		return track.SetAVCDescriptor("avc1", [][]byte{spsUnit}, c.plan.ParameterSets[1:], true)
	}
	return format, nil
}

// parseConfiguration sets ParameterSets from an AVC decoder configuration record, and returns its SPS.
func (p *videoPlan) parseConfiguration(configuration []byte) (*avc.SPS, error) {
	// The library accepts only 4-byte NAL unit lengths, as some players do.
	record, err := avc.DecodeAVCDecConfRec(configuration)
	if err != nil {
		return &avc.SPS{}, newRefusal("the H.264 configuration is not supported: %w", err)
	}
	if len(record.SPSnalus) != 1 || len(record.PPSnalus) == 0 {
		return &avc.SPS{}, newRefusal("the H.264 configuration has %d SPS and %d PPS, expected 1 and at least 1",
			len(record.SPSnalus), len(record.PPSnalus))
	}
	for _, unit := range slices.Concat(record.SPSnalus, record.PPSnalus) {
		p.ParameterSets = append(p.ParameterSets, bytes.TrimRight(unit, "\x00"))
	}
	sps, err := avc.ParseSPSNALUnit(record.SPSnalus[0], true)
	if err != nil {
		return &avc.SPS{}, newRefusal("the SPS is invalid: %w", err)
	}
	for _, unit := range record.PPSnalus {
		// Browsers decode the Baseline profile without these tools.
		pps, err := avc.ParsePPSNALUnit(unit, map[uint32]*avc.SPS{sps.ParameterID: sps})
		if err == nil && (pps.NumSliceGroupsMinus1 > 0 || pps.RedundantPicCntPresentFlag && sps.Profile == profileBaseline) {
			return sps, newRefusal("the H.264 video has slice groups or redundant pictures")
		}
	}
	return sps, nil
}

// checkSPS fails unless every player decodes the stream.
func checkSPS(sps *avc.SPS) error {
	switch {
	case sps.BitDepthLumaMinus8 != 0 || sps.BitDepthChromaMinus8 != 0 || sps.ChromaFormatIDC != 1:
		return newRefusal("the video is not 8-bit 4:2:0")
	case sps.Profile != profileHigh && sps.Profile != profileMain && sps.Profile != profileBaseline:
		return newRefusal("the H.264 profile is %d, expected Baseline, Main or High", sps.Profile)
	case sps.Level > maxLevel:
		return newRefusal("the H.264 level is %g, expected at most %g", float64(sps.Level)/10, maxLevel/10.0)
	case !slices.Contains(definedLevels, sps.Level) || sps.ProfileCompatibility&reservedConstraintFlags != 0:
		return newRefusal("browsers refuse the H.264 level or constraint flags of %s", avc.CodecString("avc1", sps))
	case !sps.FrameMbsOnlyFlag:
		return newRefusal("the video is interlaced")
	}
	return nil
}

func mayReorderFrames(sps *avc.SPS) bool {
	const orderFollowsDecoding = 2 // pic_order_cnt_type
	return sps.Profile != profileBaseline && sps.PicOrderCntType != orderFollowsDecoding &&
		(sps.VUI == nil || !sps.VUI.BitstreamRestrictionFlag || sps.VUI.MaxNumReorderFrames > 0)
}

func (c *h264Codec) convertPacket(packet []byte, endOffset int64) (_ picture, err error) {
	if c.sets == nil {
		c.sets = h264.NewParameterSets(c.plan.ParameterSets)
	}
	data, isValid := removePadding(packet)
	if isValid && bytes.HasSuffix(packet, zeroFill) {
		if isValid, err = c.source.hasDataAt(endOffset); err != nil {
			return picture{}, err
		}
	}
	switch {
	case isValid && c.sets.AddPacket(data):
		return picture{}, newRefusal("the H.264 parameter sets change")
	case isValid && h264.IsSliceless(data):
		return picture{data: data, isOmitted: true}, nil
	case isValid && len(data) > 0 && (c.source.mode != modeChecked || c.sets.CanParsePacket(data)):
		return picture{data: data, isKeyframe: avc.IsIDRSample(data)}, nil
	default:
		return picture{}, newRefusal("it is damaged, or needs other H.264 parameter sets")
	}
}

func (*h264Codec) checkFrame(data []byte) error { return checkSlices("h264", data) }

// removePadding returns packet itself, unless it has long runs of zeros, or zeros outside its NAL units, which browsers reject.
func removePadding(packet []byte) (data []byte, isValid bool) {
	units, err := avc.GetNalusFromSample(packet)
	units = slices.DeleteFunc(units, func(unit []byte) bool { return len(h264.TrimPadding(unit)) == 0 })
	size := 0
	for _, unit := range units {
		size += h264.LengthSize + len(unit)
	}
	if err != nil || size == len(packet) && !containsZeroFill(packet) {
		return packet, err == nil
	}
	var keptUnits [][]byte
	for _, unit := range units {
		if unit = h264.TrimPadding(unit); !containsZeroFill(unit) {
			keptUnits = append(keptUnits, unit)
		} else if avc.GetNaluType(unit[0]) != avc.NALU_SEI && avc.GetNaluType(unit[0]) != avc.NALU_FILL {
			return nil, false
		}
	}
	return h264.JoinUnits(keptUnits), true
}

// containsZeroFill is many times as fast as bytes.Contains: each occurrence of zeroFill covers a 4-byte word at a multiple of 12.
func containsZeroFill(data []byte) bool {
	const stride = 12
	rest := data
	for ; len(rest) >= 4*stride; rest = rest[4*stride:] {
		if binary.LittleEndian.Uint32(rest) == 0 || binary.LittleEndian.Uint32(rest[stride:]) == 0 ||
			binary.LittleEndian.Uint32(rest[2*stride:]) == 0 || binary.LittleEndian.Uint32(rest[3*stride:]) == 0 {
			return bytes.Contains(data, zeroFill)
		}
	}
	return bytes.Contains(data[max(len(data)-len(rest)-len(zeroFill), 0):], zeroFill)
}

// hasDataAt distinguishes padding that ends at offset from a lost range, whose zeros continue past the end of a packet.
func (s *Source) hasDataAt(offset int64) (bool, error) {
	following := make([]byte, min(int64(len(zeroFill)), s.Content.Size()-offset))
	if count, err := s.Content.ReadAt(following, offset); count < len(following) {
		return false, err
	}
	return !bytes.Equal(following, zeroFill), nil
}
