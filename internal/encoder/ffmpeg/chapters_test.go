package ffmpeg

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const chapterMetadata = ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1000\nSTART=0\nEND=2500\ntitle=<b>Größe</b> & 章\n" +
	"[CHAPTER]\nTIMEBASE=1/1000\nSTART=2500\nEND=4000\ntitle=a\\\n\\\nb --> c\n" +
	"[CHAPTER]\nTIMEBASE=1/1000\nSTART=4000\nEND=6000\ntitle= \n"

func addChapters(t *testing.T, extension, options string) []byte {
	return generateFile(t, extension, "-i %s -i %s -map_chapters 1 -c copy %s",
		writeTemporaryFile(t, "plain.mp4", signal{extension: "mp4", options: h264Options + "-an"}.generateSource(t)),
		writeTemporaryFile(t, "chapters.txt", []byte(chapterMetadata)), options)
}

func TestChaptersOfContainersAreText(t *testing.T) {
	t.Parallel()
	matroska := addChapters(t, "mkv", "")
	for name, data := range map[string][]byte{
		"Nero list": addChapters(t, "mp4", ""), "QuickTime track": addChapters(t, "mov", "-movflags disable_chpl"),
		"Matroska": matroska, "mkvmerge": mergeMatroska(t, "%s", writeTemporaryFile(t, "source.mkv", matroska)),
	} {
		manifest := probeTitle(t, data).Manifest
		require.Equal(t, []segment.Chapter{
			{End: 2500 * time.Millisecond, Name: "<b>Größe</b> & 章"},
			{Start: 2500 * time.Millisecond, End: 4 * time.Second, Name: "a b --> c"},
			{Start: 4 * time.Second, End: manifest.Duration, Name: "Chapter 3"},
		}, manifest.Chapters, name)
		require.Len(t, manifest.Tracks, 1, name)
	}
}

func TestChapterFileReplacesThoseOfTheContainerAndIsNoSubtitleTrack(t *testing.T) {
	t.Parallel()
	const text = "\ufeffWEBVTT\r\n\r\n2\r\n00:03.000 --> 09:00.000\r\n<i>End</i>\r\n\r\n" +
		"00:01.000 --> 00:04.000\r\nQ&amp;A\r\n1 &lt; 2\r\n" +
		"\r\n10:00.000 --> 11:00.000\r\nToo late\r\n"
	for _, suffix := range []string{".chapters.vtt", ".en.Chapters.vtt"} {
		manifest := probeTitle(t, addChapters(t, "mkv", ""), source.Sidecar{Suffix: suffix, Data: []byte(text)}).Manifest
		require.Equal(t, []segment.Chapter{
			{Start: time.Second, End: 3 * time.Second, Name: "Q&A 1 < 2"}, {Start: 3 * time.Second, End: manifest.Duration, Name: "End"},
		}, manifest.Chapters)
		require.Len(t, manifest.Tracks, 1)
	}
}
