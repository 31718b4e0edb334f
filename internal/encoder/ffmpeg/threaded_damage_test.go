package ffmpeg

import (
	"bytes"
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
