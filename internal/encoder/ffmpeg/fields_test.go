package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// generateFieldCodedStream returns raw H.264 at 25 fps, whose field pictures show their frame number as the test signal does.
// x264 writes no field pictures, so these consist of I_PCM macroblocks.
func generateFieldCodedStream(frameCount int) []byte {
	const rowCount, gopLength, pcmType = 2, 25, 25
	var stream bytes.Buffer
	var writer *bits.EBSPWriter
	startUnit := func(header byte) {
		stream.Write([]byte{0, 0, 0, 1, header})
		writer = bits.NewEBSPWriter(&stream)
	}
	writeCodes := func(values ...int) {
		for _, value := range values {
			writer.WriteExpGolomb(uint(value))
		}
	}
	for field := range 2 * frameCount {
		order := field % (2 * gopLength)
		if order == 0 {
			startUnit(0x67)
			writer.Write(77<<16|30, 24)
			writeCodes(0, 4, 0, 4, 2) // frame_num and pic_order_cnt_lsb have 8 bits.
			writer.Write(0, 1)
			writeCodes(barCount-1, rowCount-1)
			writer.Write(0b00101_00001, 10) // Fields without MBAFF, and a VUI with only the timing.
			writer.Write(1, 32)
			writer.Write(50, 32)
			writer.Write(0b10000, 5)
			writer.WriteRbspTrailingBits()
			startUnit(0x68)
			writer.Write(0b1100111_000_111_000, 16)
			writer.WriteRbspTrailingBits()
			startUnit(0x65)
		} else {
			startUnit(0x61)
		}
		writeCodes(0, 7, 0)
		writer.Write(uint(order/2<<2|0b10|order%2), 10) // frame_num, field_pic_flag and bottom_field_flag
		if order == 0 {
			writeCodes(field / (2 * gopLength))
			writer.Write(0b1, 11)
		} else {
			writer.Write(uint(order<<2|0b1), 10)
		}
		for block := range barCount * rowCount {
			writeCodes(pcmType)
			writer.StuffByteWithZeros()
			luma := uint(16)
			if block < barCount && field/2>>block&1 == 1 {
				luma = 235
			}
			for sample := range 384 {
				writer.Write([]uint{luma, 128}[sample/256], 8)
			}
		}
		writer.WriteRbspTrailingBits()
	}
	return stream.Bytes()
}

func TestFieldPacketsKeepTheLastFrameOfASegment(t *testing.T) {
	t.Parallel()
	const frameCount = 110
	copied := generateFile(t, "mp4", "-i %s -c copy", writeTemporaryFile(t, "fields.h264", generateFieldCodedStream(frameCount)))
	for _, extension := range []string{"mp4", "mkv", "ts"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, extension, "-i %s -c copy", writeTemporaryFile(t, "fields.mp4", copied)))
			title.indexSource(t)
			require.Equal(t, listNumbers(0, frameCount), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
		})
	}
}
