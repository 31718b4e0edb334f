package inheritance

import (
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media/h264"
)

// setKey is the kind of a parameter set, plus its ID.
type setKey uint16

const (
	noKey setKey = iota << 8
	vpsKey
	spsKey
	ppsKey
)

// unit is a parameter set or, with noKey and without Data, a slice. Parent is the set that it refers to.
type unit struct {
	Key, Parent setKey
	Data        []byte
}

// Stream is the codec and configuration of a video track. It is safe for concurrent use.
type Stream struct {
	// ConfiguredSets holds the parameter sets of the container.
	ConfiguredSets [][]byte
	// LengthSize is the size of the NAL unit lengths in the container, or 0 for a byte stream. The methods expect h264.LengthSize.
	LengthSize int

	parseKeys     func(data []byte) (key, parent setKey)
	marksKeyframe func(data []byte) bool
}

// ParseStream returns nil unless configuration is a record of H.264 or HEVC. codec is ffmpeg's name.
func ParseStream(codec string, configuration []byte) *Stream {
	const lengthSizeMask = h264.LengthSize - 1
	offset, hasField := map[string]int{"h264": 4, "hevc": 21}[codec]
	if !hasField || offset >= len(configuration) {
		return nil
	}
	stream := NewByteStream(codec)
	stream.LengthSize, configuration = int(configuration[offset]&lengthSizeMask)+1, slices.Clone(configuration)
	configuration[offset] |= lengthSizeMask // The library refuses other sizes.
	if codec == "h264" {
		record, err := avc.DecodeAVCDecConfRec(configuration)
		if err != nil {
			return nil
		}
		stream.ConfiguredSets = h264.NewParameterSets(slices.Concat(record.SPSnalus, record.PPSnalus)).ListUnits()
		return stream
	}
	record, err := hevc.DecodeHEVCDecConfRec(configuration)
	if err != nil {
		return nil
	}
	for _, data := range slices.Concat(
		record.GetNalusForType(hevc.NALU_VPS), record.GetNalusForType(hevc.NALU_SPS), record.GetNalusForType(hevc.NALU_PPS),
	) {
		if key, _ := parseHEVCKeys(h264.TrimPadding(data)); key != noKey {
			stream.ConfiguredSets = append(stream.ConfiguredSets, h264.TrimPadding(data))
		}
	}
	return stream
}

func readKey(reader *bits.EBSPReader, kind setKey) setKey {
	return kind | setKey(uint8(reader.ReadExpGolomb()))
}

// parseH264Keys follows section 7.3 of ITU-T H.264.
func parseH264Keys(data []byte) (key, parent setKey) {
	reader := bits.NewEBSPReaderFromSlice(data)
	switch avc.GetNaluType(byte(reader.Read(8))) {
	case avc.NALU_SPS:
		reader.Read(24) // The profile and level.
		return readKey(reader, spsKey), noKey
	case avc.NALU_PPS:
		return readKey(reader, ppsKey), readKey(reader, spsKey)
	case avc.NALU_NON_IDR, avc.NALU_IDR:
		reader.ReadExpGolomb() // first_mb_in_slice
		reader.ReadExpGolomb() // slice_type
		return noKey, readKey(reader, ppsKey)
	default:
		return noKey, noKey
	}
}

// parseHEVCKeys follows section 7.3 of ITU-T H.265.
func parseHEVCKeys(data []byte) (key, parent setKey) {
	reader := bits.NewEBSPReaderFromSlice(data)
	header := reader.Read(16)
	switch unitType, layerID := hevc.GetNaluType(byte(header>>8)), header>>3&0x3F; {
	case layerID != 0:
		return noKey, noKey
	case unitType == hevc.NALU_VPS:
		return vpsKey | setKey(reader.Read(4)), noKey
	case unitType == hevc.NALU_SPS:
		parent = vpsKey | setKey(reader.Read(4))
		skipProfileTierLevel(reader, int(reader.Read(4)>>1))
		return readKey(reader, spsKey), parent
	case unitType == hevc.NALU_PPS:
		return readKey(reader, ppsKey), readKey(reader, spsKey)
	case unitType <= hevc.NALU_CRA:
		if reader.Read(1); unitType >= hevc.NALU_BLA_W_LP {
			reader.Read(1) // no_output_of_prior_pics_flag
		}
		return noKey, readKey(reader, ppsKey)
	default:
		return noKey, noKey
	}
}

// skipProfileTierLevel takes sps_max_sub_layers_minus1 as lowerLayerCount.
func skipProfileTierLevel(reader *bits.EBSPReader, lowerLayerCount int) {
	const profileBytes, levelBytes, flagPairCount = 11, 1, 8
	if reader.ReadBytes(profileBytes + levelBytes); lowerLayerCount == 0 {
		return
	}
	var byteCount uint
	for range flagPairCount { // The unused pairs are zero.
		byteCount += reader.Read(1)*profileBytes + reader.Read(1)*levelBytes
	}
	reader.ReadBytes(int(byteCount))
}
