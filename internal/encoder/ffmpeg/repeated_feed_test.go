package ffmpeg

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/segment"
)

// A job feeds its input to ffprobe first if it follows orientation messages or, with ffmpeg 6 and 7, the pixel aspect ratio.
func TestEachFeedOfAnInputHasTheInheritedSets(t *testing.T) {
	t.Parallel()
	for name, splice := range map[string]*mediatest.Splice{
		"h264.mp4": {Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 12, Start: 5, End: 12},
		"hevc.mkv": {Codec: "hevc", OtherParameters: "cbqpoffs=12", GOPCount: 12, Start: 5, End: 12},
	} {
		title := probeTitle(t, splice.Generate(t, name))
		data, err := reader.DecodeTitleData(title.Manifest)
		require.NoError(t, err)
		reader := newTitleReader(t.Context(), title.newJob(segment.Track360p, 11, 12), data, nil, slog.Default())
		video := reader.Data.Description.Video
		require.NotEmpty(t, video.InheritedSets)
		in, err := reader.BuildIndexedInput(media.TimeRange{
			Stream: &video.Stream, Kind: segment.KindVideo, Start: 22 * time.Second, End: 23 * time.Second,
		})
		require.NoError(t, err)
		var first, second bytes.Buffer
		require.NoError(t, in.Command.Feed(&first))
		require.NoError(t, in.Command.Feed(&second))
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "%s: feeds of %d and %d bytes", name, first.Len(), second.Len())
	}
}
