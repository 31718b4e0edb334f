package ffmpeg

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
)

// compareWithFFprobe reports whether data is a plain MP4, and then requires that both ways of describing it agree.
func compareWithFFprobe(t *testing.T, data []byte) (isPlain bool) {
	source, runner := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), newTestTitle(t, nil).encoder.runner
	tables, err := mp4.ReadTables(container.NewReader(source))
	require.NoError(t, err)
	tracks := tables.ListPlainTracks(container.NewReader(source))
	if tracks == nil {
		return false
	}
	actual, err := probe.DescribePlainMP4(t.Context(), runner, source, tracks)
	if require.NoError(t, err); actual == nil {
		return false
	}
	expected, err := probe.Describe(t.Context(), runner, source)
	require.NoError(t, err)
	require.Equal(t, expected.Video, actual.Video)
	require.Equal(t, expected.Audio, actual.Audio)
	expectedJSON, _ := json.Marshal(expected)
	actualJSON, _ := json.Marshal(actual)
	require.JSONEq(t, string(expectedJSON), string(actualJSON))
	return true
}

func TestPlainMP4IsDescribedAsByFFprobe(t *testing.T) {
	t.Parallel()
	const tagColors = "setparams=color_primaries=bt709:colorspace=bt709:color_trc="
	for source, expected := range map[signal]bool{
		{}: true,
		{frameRate: 30000.0 / 1001, sampleRate: 44100, videoFilter: tagColors + "bt709"}:               true,
		{frameRate: 60, options: mainOptions + "-ac 1 -profile:v baseline -metadata:s:a language=ita"}: true,
		{options: h264Options + "-an -movflags faststart"}:                                             true,
		{videoFilter: tagColors + "smpte2084"}:                                                         false,
		{options: mainOptions + "-aspect 4:3"}:                                                         false,
		{options: mainOptions + "-flags +ildct"}:                                                       false,
		{options: mainOptions + "-output_ts_offset 3"}:                                                 false,
		{options: mainOptions + "-disposition:a default+comment"}:                                      false,
		{options: mainOptions + "-movflags frag_keyframe -g 99"}:                                       false,
		{sampleRate: 22050}: false,
	} {
		source.extension = "mp4"
		require.Equal(t, expected, compareWithFFprobe(t, source.generateSource(t)), "%+v", source)
	}
}
