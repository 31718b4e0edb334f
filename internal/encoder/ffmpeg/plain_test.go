package ffmpeg

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
)

// compareWithFFprobe reports whether data is a plain file, and then requires that both ways of describing it agree.
func compareWithFFprobe(t *testing.T, data []byte) (isPlain bool) {
	source, runner := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), newTestTitle(t, nil).encoder.runner
	file, err := (&titleProbe{source: source}).readContainer()
	require.NoError(t, err)
	actual, err := probe.DescribePlainFile(t.Context(), nil, source, file)
	if require.NoError(t, err); actual == nil {
		return false
	}
	expected, err := probe.Describe(t.Context(), runner, source)
	require.NoError(t, err)
	if file.Format == media.FormatMatroska {
		normalizeMatroska(t, expected, actual)
	}
	require.Equal(t, expected.Video, actual.Video)
	require.Equal(t, expected.Audio, actual.Audio)
	require.Equal(t, expected.Subtitles, actual.Subtitles)
	expectedJSON, _ := json.Marshal(expected)
	actualJSON, _ := json.Marshal(actual)
	require.JSONEq(t, string(expectedJSON), string(actualJSON))
	return true
}

// normalizeMatroska clears the fields that a Matroska index replaces or ignores, and allows for rounded timestamps.
func normalizeMatroska(t *testing.T, expected, actual *media.Description) {
	const samplesPerMillisecond = 48
	require.Equal(t, expected.DeclaredDuration, actual.DeclaredDuration)
	for index, audio := range expected.Audio {
		require.InDelta(t, 0, math.Remainder(float64(audio.FramePhase-actual.Audio[index].FramePhase), 1024), 2*samplesPerMillisecond)
		// Versions of ffprobe disagree on whether the start includes the codec delay.
		require.LessOrEqual(t, (audio.Start - actual.Audio[index].Start).Abs(), actual.Audio[index].FrameDuration*5/2)
		audio.FramePhase, audio.Start = actual.Audio[index].FramePhase, actual.Audio[index].Start
		expected.Start = min(expected.Start, audio.Start)
	}
	for _, description := range []*media.Description{expected, actual} {
		for _, stream := range description.Subtitles {
			stream.Start, stream.FirstPacketPTS = 0, 0
		}
		for _, stream := range append(description.ListMediaStreams(), description.Subtitles...) {
			stream.FirstPacketOffset, stream.End = 0, 0
		}
	}
}

func TestPlainMatroskaIsDescribedAsByFFprobe(t *testing.T) {
	t.Parallel()
	for source, expected := range map[signal]bool{
		{}: true,
		{frameRate: 30000.0 / 1001, sampleRate: 44100, videoFilter: "setparams=colorspace=bt709"}:        true,
		{frameRate: 24000.0 / 1001, options: mainOptions + "-bf 0 -ac 1 -output_ts_offset 3"}:            true,
		{options: mainOptions + "-map 0 -map 1 -map 1 -metadata:s:2 title=Notes -disposition:2 comment"}: true,
		{options: mainOptions + "-an -live 1"}:                                                           true,
		{options: mainOptions + "-aspect 4:3"}:                                                           false,
		{options: mainOptions + "-c:a ac3"}:                                                              false,
	} {
		source.extension = "mkv"
		require.Equal(t, expected, compareWithFFprobe(t, source.generateSource(t)), "%+v", source)
	}
	input := writeTemporaryFile(t, "input.mp4", signal{extension: "mp4"}.generateSource(t))
	subtitles := writeTemporaryFile(t, "input.srt", []byte(subRipFile))
	for options, expected := range map[string]bool{
		"--language 1:ita": true, "--color-range 0:2": false, "--color-matrix-coefficients 0:1": false,
		"--field-order 0:1": false, "--cropping 0:0,2,0,2": false, "--stereo-mode 0:1": false, "--compression 0:zlib": false,
	} {
		data := mergeMatroska(t, "%s %s --forced-display-flag 0 %s", options, input, subtitles)
		require.Equal(t, expected, compareWithFFprobe(t, data), options)
	}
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
		{options: mainOptions + "-map 0 -map 1 -map 1"}:                                                true,
		{sampleRate: 22050}: false,
	} {
		source.extension = "mp4"
		require.Equal(t, expected, compareWithFFprobe(t, source.generateSource(t)), "%+v", source)
	}
}
