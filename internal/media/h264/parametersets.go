package h264

import (
	"bytes"
	"maps"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
)

const (
	// checkedSliceBytes finds nearly all wrong parameter sets, in about 1 ms: see journal/original-replacements.md.
	checkedSliceBytes = 4096
	// maxMacroblockBytes is twice the limit of section A.3.1 of ITU-T H.264, which some encoders exceed.
	maxMacroblockBytes = 800
)

// setKey is 256 times the NAL unit type of a parameter set, plus its ID. SPSs sort before PPSs.
type setKey uint

func parseSetKey(unit []byte) setKey {
	reader := bits.NewEBSPReaderFromSlice(unit)
	unitType := avc.GetNaluType(byte(reader.Read(8)))
	if unitType == avc.NALU_SPS {
		reader.Read(24) // The profile and level.
	}
	return setKey(unitType)<<8 | setKey(uint8(reader.ReadExpGolomb()))
}

// ParameterSets holds the SPSs and PPSs that a decoder knows.
type ParameterSets struct {
	units map[setKey][]byte
	// sequences and pictures are nil until they are needed.
	sequences map[uint32]*avc.SPS
	pictures  map[uint32]*avc.PPS
}

// NewParameterSets returns the state of a decoder after units.
func NewParameterSets(units [][]byte) *ParameterSets {
	sets := &ParameterSets{units: map[setKey][]byte{}}
	for _, unit := range units {
		sets.addUnit(unit)
	}
	return sets
}

// addUnit takes the next NAL unit of any type. It reports whether that is a parameter set which differs from the known ones.
func (s *ParameterSets) addUnit(unit []byte) (isChange bool) {
	if len(unit) == 0 || !isParameterSet(unit) {
		return false
	}
	unit = TrimPadding(unit)
	key := parseSetKey(unit)
	if isChange = !bytes.Equal(s.units[key], unit); isChange {
		s.units[key], s.sequences = bytes.Clone(unit), nil
	}
	return isChange
}

// AddPacket calls addUnit for each unit of packet.
func (s *ParameterSets) AddPacket(packet []byte) (isChange bool) {
	for unit := range ListUnits(packet, LengthSize) {
		isChange = s.addUnit(unit) || isChange
	}
	return isChange
}

// ListUnits returns the SPSs, and then the PPSs.
func (s *ParameterSets) ListUnits() (units [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(s.units)) {
		units = append(units, s.units[key])
	}
	return units
}

// FindUnusedID returns the lowest ID that no SPS and no PPS has.
func (s *ParameterSets) FindUnusedID() (id int) {
	for s.units[setKey(avc.NALU_SPS)<<8+setKey(id)] != nil || s.units[setKey(avc.NALU_PPS)<<8+setKey(id)] != nil {
		id++
	}
	return id
}

// parseUnits reports whether all units are valid, and one is a PPS.
func (s *ParameterSets) parseUnits() bool {
	if s.sequences == nil {
		s.sequences, s.pictures = map[uint32]*avc.SPS{}, map[uint32]*avc.PPS{}
		for _, unit := range s.ListUnits() {
			if sps, err := avc.ParseSPSNALUnit(unit, false); err == nil {
				s.sequences[sps.ParameterID] = sps
			} else if pps, err := avc.ParsePPSNALUnit(unit, s.sequences); err == nil {
				s.pictures[pps.PicParameterSetID] = pps
			}
		}
	}
	return len(s.sequences)+len(s.pictures) == len(s.units) && len(s.pictures) > 0
}

// CanParsePacket is false if a complete packet is damaged, or was encoded with other parameter sets. It parses the slice
// headers, and the first macroblocks of a CABAC I frame. It misses a change that leaves the syntax valid, such as another
// scaling matrix, and is true if in doubt.
func (s *ParameterSets) CanParsePacket(packet []byte) bool {
	for unit := range ListUnits(packet, LengthSize) {
		if isSlice(unit) && !s.canParseSlice(unit, checkedSliceBytes) {
			return false
		}
	}
	return true
}

// hasMixedAlignmentBits reports whether the bits that fill the last byte of a CABAC slice header differ, which they never do at
// its true end. The library does not count those bits, so this inverts the last bit that differs, and parses the header again.
func (s *ParameterSets) hasMixedAlignmentBits(unit []byte, header *avc.SliceHeader) bool {
	changedUnit, lastByte := bytes.Clone(unit[:header.Size]), unit[header.Size-1]
	differingBits := lastByte ^ -(lastByte & 1)
	changedUnit[header.Size-1] ^= differingBits & -differingBits
	var changed avc.SliceHeader
	return differingBits != 0 &&
		avc.ParseSliceHeaderInto(&changed, changedUnit, s.sequences, s.pictures) == nil && changed == *header
}

// hasValidRanges applies limits of section 7.4.3 of ITU-T H.264, which the library does not check.
func hasValidRanges(header *avc.SliceHeader, sps *avc.SPS, pps *avc.PPS) bool {
	const maxLog2WeightDenominator, maxIDC, maxFilterOffset, maxQuantizer = 7, 2, 6, 51
	quantizer := 26 + pps.PicInitQpMinus26 + int(header.SliceQPDelta)
	alpha, beta := header.SliceAlphaC0OffsetDiv2, header.SliceBetaOffsetDiv2
	return max(header.LumaLog2WeightDenom, header.ChromaLog2WeightDenom) <= maxLog2WeightDenominator &&
		max(header.CabacInitIDC, header.DisableDeblockingFilterIDC) <= maxIDC && max(alpha, -alpha, beta, -beta) <= maxFilterOffset &&
		-6*int(sps.BitDepthLumaMinus8) <= quantizer && quantizer <= maxQuantizer
}

func (s *ParameterSets) canParseSlice(unit []byte, maxBytes int) bool {
	var header avc.SliceHeader
	if !s.parseUnits() {
		return true
	} else if avc.ParseSliceHeaderInto(&header, unit, s.sequences, s.pictures) != nil {
		return false
	}
	sps, pps := s.sequences[header.SeqParamID], s.pictures[header.PicParamID]
	if !hasValidRanges(&header, sps, pps) || pps.EntropyCodingModeFlag && s.hasMixedAlignmentBits(unit, &header) {
		return false
	}
	if header.SliceType%5 != avc.SLICE_I || header.FirstMBInSlice != 0 || !pps.EntropyCodingModeFlag ||
		!sps.FrameMbsOnlyFlag || sps.ChromaFormatIDC != 1 || sps.BitDepthLumaMinus8 != 0 {
		return true
	}
	const emulationPrevention = "\x00\x00\x03" // At the end of a slice, these bytes are a cabac_zero_word.
	unescape := func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(emulationPrevention), []byte{0, 0}) }
	data := unescape(unit[:min(len(unit), int(header.Size)+2*(maxBytes+maxMacroblockBytes))])[len(unescape(unit[:header.Size])):]
	parser := intraParser{
		arithmeticDecoder:  newArithmeticDecoder(TrimPadding(data), 26+pps.PicInitQpMinus26+int(header.SliceQPDelta)),
		allowsTransform8x8: pps.Transform8x8ModeFlag,
	}
	return parser.checkMacroblocks(int(sps.PicWidthInMbsMinus1)+1, int(sps.PicHeightInMapUnitsMinus1)+1, maxBytes)
}
