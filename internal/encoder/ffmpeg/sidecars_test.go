package ffmpeg

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

func TestSidecarCanCountFromTheStartTimecode(t *testing.T) {
	t.Parallel()
	const shortVideo, longVideo = "s=64x64:r=25:d=4", "s=64x64:r=1:d=900"
	for _, test := range []struct{ extension, video, timecode, cueMinute, expectedCue, expectedWarning string }{
		{"mov", shortVideo, "01:00:00:00", "01:00", "00:00:01.000 --> 00:00:03.000", ""},
		{"mxf", shortVideo, "09:59:59:20", "10:00", "00:00:01.200 --> 00:00:03.200", ""},
		{"mkv", shortVideo, "00:01:00:00", "00:01", "00:00:01.000 --> 00:00:03.000", ""},
		{"mov", shortVideo, "01:00:00:00", "00:00", "00:00:01.000 --> 00:00:03.000", ""},
		{"mov", shortVideo, "00:00:00:00", "01:00", "", "1 of the 1 cues of subtitle file \"film.srt\" start after the end"},
		{"mov", longVideo, "00:10:00:00", "00:10", "", "too late if its times count from the start timecode, 10m0s"},
	} {
		t.Run(test.extension+test.timecode, func(t *testing.T) {
			t.Parallel()
			text := fmt.Appendf(nil, "1\n%s:01,000 --> %[1]s:03,000\ntext\n", test.cueMinute)
			data := generateFile(t, test.extension, "-f lavfi -i color=%s -timecode %s", test.video, test.timecode)
			title := probeTitle(t, data, source.Sidecar{Name: "film.srt", Suffix: ".srt", Data: text})
			warnings := strings.Join(title.Manifest.Warnings, "\n")
			if test.expectedWarning == "" {
				require.Empty(t, warnings)
				require.Contains(t, title.encodeCues(t, 0), test.expectedCue)
			} else {
				require.Contains(t, warnings, test.expectedWarning)
				require.NotContains(t, title.encodeCues(t, 0), "text")
			}
		})
	}
}
