package h264

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
)

// AddDefaultWeights converts a NAL unit of x264 with weightp=0 to the syntax of weightp=1, with the same pictures.
// It supports CABAC with one reference, no B-frames and the default deblocking. See sections 7.3.2.2 and 7.3.3 of ITU-T H.264.
// A P slice gets frameNumber, modulo 16.
func AddDefaultWeights(unit []byte, frameNumber uint) []byte {
	const frameNumberBitCount = 4
	var header bytes.Buffer
	reader, writer := bits.NewEBSPReader(bytes.NewReader(unit)), bits.NewEBSPWriter(&header)
	copyFields := func(codeCount, bitCount int) {
		for range codeCount {
			writer.WriteExpGolomb(reader.ReadExpGolomb())
		}
		writer.Write(reader.Read(bitCount), bitCount)
	}
	switch copyFields(0, 8); avc.GetNaluType(unit[0]) {
	case avc.NALU_PPS:
		copyFields(2, 2)
		copyFields(3, 0)
		writer.Write(reader.Read(1)|1, 1) // weighted_pred_flag
		copyFields(0, -int(writer.NrBitsInBuffer())&7)
	case avc.NALU_NON_IDR:
		copyFields(3, 0)
		reader.Read(frameNumberBitCount)
		writer.Write(frameNumber, frameNumberBitCount)
		copyFields(0, 2)           // Up to ref_pic_list_modification_flag_l0.
		writer.Write(0b1_1_0_0, 4) // Denominators of 1, and no weight for luma or chroma.
		copyFields(0, 1)           // adaptive_ref_pic_marking_mode_flag
		copyFields(5, 0)           // cabac_init_idc, slice_qp_delta and the deblocking.
		writer.Write(0xff, -int(writer.NrBitsInBuffer())&7)
	default:
		return unit
	}
	// The header ends with a set bit, so the emulation prevention of the rest stays valid.
	return append(header.Bytes(), unit[reader.NrBytesRead():]...)
}
