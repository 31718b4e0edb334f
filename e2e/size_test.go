package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSizeReportsOriginalsReasonsAndBothModes(t *testing.T) {
	t.Parallel()
	source := createFilmSource(t, 4*time.Second)
	require.NoError(t, os.Mkdir(filepath.Join(source, "term 1"), 0o700))
	runProgram(t, "ffmpeg", "-v", "error", "-i", filepath.Join(source, "film.mp4"), "-c:v", "mpeg4",
		filepath.Join(source, "term 1", "old.mp4"))
	require.NoError(t, os.WriteFile(filepath.Join(source, "damaged.mp4"), []byte("not video"), 0o600))

	output := runProgram(t, playheadPath, "size", source, "--viewers", "50000")
	require.Regexp(t, `3 of 3 titles, of which 1 failed\nWith an original +1 \(50%\)`, output)
	require.Regexp(t, `1 \(50%\) +the codec is mpeg4`, output)
	require.Regexp(t, `digest-only +[1-9]\d+ +[1-9]\d+\.\d +[1-9]`, output)
	require.Regexp(t, `onboard +0 .*\nindex +2,000 +[\d.]+ +[1-9][\d,]{4,}\n`,
		runProgram(t, playheadPath, "size", source, "--viewers", "1", "--title-count", "3000"))

	require.Regexp(t, `stored +\d+ +0\.0 .* [TP]B\ndigest-only +\d+ +0\.0 .* [GT]B\n`,
		runProgram(t, playheadPath, "size", source, "--viewers", "50000", "--original-share", "1"))
	require.Contains(t, runProgram(t, playheadPath, "size", source, "--viewers", "1", "--original-max-bitrate", "9"),
		"the peak bit rate is N bit/s, above --original-max-bitrate 9")
	require.Contains(t, runProgram(t, playheadPath, "size", source, "--viewers", "1", "--sample-titles", "2"), "2 of 3 titles")

	for expected, arguments := range map[string][]string{
		"--hit-ratio is 97":                {source, "--hit-ratio", "97"},
		`--rendition is "4k"`:              {source, "--rendition", "4k"},
		"it has no title":                  {createDirectoryWithoutTitles(t)},
		"no sampled title has an original": {filepath.Join(source, "term 1"), "--original-share", "0.5"},
	} {
		require.Contains(t, runFailingProgram(t, append([]string{"size", "--viewers", "1"}, arguments...)...), expected)
	}
}

func createDirectoryWithoutTitles(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "empty"), 0o700))
	return directory
}
