package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/segment"
)

func TestThreadedDecodeReportsAConcealedKeyframe(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=640x360:d=0.4 -c:v libx264 -threads 1"))
	encodeSegment := func(threadCount int) error {
		job := title.newJob(segment.Track360p, 0, 1)
		job.Threads = threadCount
		return title.encoder.Encode(t.Context(), job, func(uint32, []byte) error { return nil })
	}
	// The decoder does not notice every flipped bit.
	for offset := bytes.Index(title.file.data, []byte("mdat")) + 2000; encodeSegment(1) == nil; offset += 10 {
		title.file.data[offset] ^= 16
	}
	for range 12 {
		require.ErrorIs(t, encodeSegment(4), transcode.ErrDamagedFrame)
	}
}

// probeDamagedFLV probes a source in which the second half of each video tag in the range of milliseconds is overwritten.
func probeDamagedFLV(t *testing.T, startMilliseconds, endMilliseconds uint32) *testTitle {
	const firstTagOffset, headerBytes, trailerBytes, videoTag = 13, 11, 4, 9
	data := generateFile(t, "flv", "-f lavfi -i testsrc2=s=640x360:d=6 -c:v libx264 -preset ultrafast -g 25")
	for tag := data[firstTagOffset:]; len(tag) > 0; {
		size, milliseconds := binary.BigEndian.Uint32(tag)&0xFFFFFF, binary.BigEndian.Uint32(tag[4:])>>8
		if tag[0] == videoTag && startMilliseconds <= milliseconds && milliseconds < endMilliseconds {
			copy(tag[headerBytes+size/2:headerBytes+size], bytes.Repeat([]byte{0xFF}, int(size)))
		}
		tag = tag[headerBytes+size+trailerBytes:]
	}
	return probeTitle(t, data)
}

func TestThreadedDecodeOfFLVIgnoresDamageAfterItsSegment(t *testing.T) {
	t.Parallel()
	title := probeDamagedFLV(t, 2240, 2900)
	title.threadCount = 8
	_, err := title.encodeRun(t, segment.Track360p, 0, 1)
	title.expectDamageWithFFmpeg7(t, err)
	require.NoError(t, err)
	_, err = title.encodeRun(t, segment.Track360p, 1, 2)
	require.ErrorIs(t, err, transcode.ErrDamagedFrame)
}

func TestFLVSegmentDirectlyBeforeADamagedFramePlays(t *testing.T) {
	t.Parallel()
	_, err := probeDamagedFLV(t, 2000, 2040).encodeRun(t, segment.Track360p, 0, 1)
	expectSymptom(t, errors.Is(err, transcode.ErrDamagedFrame), "segment 0 is refused: %v", err)
}

func TestThreadedDecodeWithoutAnIndexReportsAConcealedFirstFrame(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"flv", "avi"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, extension, "-f lavfi -i testsrc2=s=640x360:d=4 -c:v libx264 -preset veryfast -g 50"))
			encodeSegment := func(index uint32, threadCount int) error {
				title.threadCount = threadCount
				_, err := title.encodeRun(t, segment.Track360p, index, index+1)
				return err
			}
			const idrSliceHeader = "\x65\x88"
			for offset := bytes.Index(title.file.data, []byte(idrSliceHeader)) + 2000; encodeSegment(0, 1) == nil; offset += 10 {
				title.file.data[offset] ^= 16
			}
			for range 6 {
				require.ErrorIs(t, encodeSegment(0, 4), transcode.ErrDamagedFrame)
			}
			require.NoError(t, encodeSegment(1, 4), "the stream analysis decodes the damaged frame, but segment 1 does not need it")
		})
	}
}
