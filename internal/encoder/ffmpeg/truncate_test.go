package ffmpeg

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
)

func TestTruncatedMP4HasTheSameDescription(t *testing.T) {
	t.Parallel()
	clip := writeTemporaryFile(t, "clip.mp4", generateFile(t, "mp4",
		"-f lavfi -i testsrc2=s=32x32:r=30000/1001:d=4 -f lavfi -i sine=d=4 %s -b:a 16k", h264Options))
	runner := newTestTitle(t, nil).encoder.runner
	for _, options := range []string{
		"", "-movflags faststart+negative_cts_offsets -chunk_duration 500000", "-output_ts_offset 7.3",
		negativeStartOptions + "-1.5", negativeStartOptions + "-120", "-movflags frag_keyframe",
		"-movflags frag_keyframe+empty_moov+default_base_moof -output_ts_offset 7.3",
		"-movflags frag_keyframe+separate_moof+delay_moov",
	} {
		data := generateFile(t, "mp4", "-stream_loop 70 -i %s -c copy %s", clip, options)
		source := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
		tables, err := mp4.ReadTables(container.NewReader(source), nil)
		require.NoError(t, err)
		truncated := tables.TruncateTables(source)
		require.Equal(t, options == negativeStartOptions+"-120", truncated == source, "only a late edit prevents it: %s", options)
		expected, err := probe.Describe(t.Context(), runner, source)
		require.NoError(t, err)
		actual, err := probe.Describe(t.Context(), runner, truncated)
		require.NoError(t, err)
		require.Equal(t, expected, actual, options)
	}
}
