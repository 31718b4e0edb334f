package transcode

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"

	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
)

// renumberIDRPictures changes the idr_pic_id of each keyframe that another one can directly follow. They must
// differ in it (ITU-T H.264, section 7.4.3), and the next one can come from another instance of x264, with 0 or 1.
func renumberIDRPictures(configuration []byte, samples []fmp4.Sample) (err error) {
	for index, sample := range samples {
		if sample.IsKeyframe && (index == len(samples)-1 || samples[index+1].IsKeyframe) {
			err = errors.Join(err, renumberIDRPicture(configuration, &samples[index]))
		}
	}
	return err
}

func renumberIDRPicture(configuration []byte, sample *fmp4.Sample) error {
	record, err := avc.DecodeAVCDecConfRec(configuration)
	if err != nil {
		return fmt.Errorf("parse the AVC configuration record: %w", err)
	}
	sps, spsErr := avc.ParseSPSNALUnit(record.SPSnalus[0], false)
	units, err := avc.GetNalusFromSample(sample.Data)
	if err := errors.Join(spsErr, err); err != nil {
		return fmt.Errorf("parse keyframe %d: %w", sample.FrameNumber, err)
	}
	for index, unit := range units {
		if avc.GetNaluType(unit[0]) == avc.NALU_IDR {
			units[index] = renumberIDRSlice(unit, int(sps.Log2MaxFrameNumMinus4)+4, uint(sample.FrameNumber%2))
		}
	}
	sample.Data = h264.JoinUnits(units)
	return nil
}

// renumberIDRSlice returns unit with an idr_pic_id of at least 15 that depends on frameParity.
// Its code is 8 bits longer than the old one, so the slice data keeps its byte alignment.
func renumberIDRSlice(unit []byte, frameNumberBitCount int, frameParity uint) []byte {
	var output bytes.Buffer
	reader, writer := bits.NewEBSPReader(bytes.NewReader(unit)), bits.NewEBSPWriter(&output)
	writer.Write(reader.Read(8), 8)
	for range 3 { // first_mb_in_slice, slice_type and pic_parameter_set_id
		writer.WriteExpGolomb(reader.ReadExpGolomb())
	}
	writer.Write(reader.Read(frameNumberBitCount), frameNumberBitCount)
	writer.WriteExpGolomb((reader.ReadExpGolomb()+1)<<4 - 1 + frameParity)
	for bitCount := 8 - reader.NrBitsReadInCurrentByte()%8; ; bitCount = 8 {
		value := reader.Read(bitCount)
		if reader.AccError() != nil {
			return output.Bytes()
		}
		writer.Write(value, bitCount)
	}
}
