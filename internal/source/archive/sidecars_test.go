package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

// readSidecarTexts maps the suffix of each sidecar of a title to its content, or to "error".
func readSidecarTexts(t *testing.T, f *fixture, titleName string) map[string]string {
	opened, err := f.openTitle(titleName)
	require.NoError(t, err)
	sidecars, err := opened.ReadSidecars(t.Context())
	require.NoError(t, err)
	texts := map[string]string{}
	for _, sidecar := range sidecars {
		if texts[sidecar.Suffix] = string(sidecar.Data); sidecar.Err != nil {
			texts[sidecar.Suffix] = "error"
		}
	}
	require.Len(t, sidecars, len(texts))
	return texts
}

func testSidecars(t *testing.T, f *fixture) {
	for _, suffix := range []string{".srt", ".pt-BR.forced.vtt", ".it.srt.age", ".part2.srt", "2.srt", ".txt"} {
		f.writeTitle("set/film"+suffix, []byte(suffix))
	}
	f.writeObject("set/film.de.srt.age", []byte("damaged"))
	for _, name := range nameOfEachFormat {
		f.writeTitle("set/"+name, []byte("video"))
		opened, err := f.openTitle("set/" + name)
		require.NoError(t, err)
		expected := map[string]string{".de.srt": "error", ".it.srt": "error", ".pt-BR.forced.vtt": ".pt-BR.forced.vtt", ".srt": ".srt"}
		if opened.IsEncrypted() {
			expected[".it.srt"] = ".it.srt.age"
		}
		require.Equal(t, expected, readSidecarTexts(t, f, "set/"+name), name)
	}

	for _, suffix := range []string{
		".mp4", ".mp4.srt", ".English - SDH.srt", ".en.1.srt", ".en.txt", ".mkv", ".mkv.de.srt", ".trailer.mov", ".trailer.en.srt",
		".de.sbv", ".SUP", ".trailer.ttml",
	} {
		f.writeTitle("names/café"+suffix, []byte(suffix))
	}
	f.writeTitle(norm.NFD.String("names/café.fr.SRT"), []byte("decomposed"))
	require.Equal(t, map[string]string{
		".srt": ".mp4.srt", ".English - SDH.srt": ".English - SDH.srt", ".en.1.srt": ".en.1.srt", ".fr.SRT": "decomposed",
		".de.sbv": "error", ".SUP": "error",
	}, readSidecarTexts(t, f, "names/café.mp4"))
}

// moveToManifestTree moves a manifest from the source to a separate tree.
func moveToManifestTree(t *testing.T, f *fixture, name string) {
	f.config.ManifestLocation = t.TempDir()
	require.NoError(t, os.Rename(filepath.Join(f.config.Location, name), filepath.Join(f.config.ManifestLocation, name)))
}

func TestSubtitleFilesOfOtherTitlesAreNotServed(t *testing.T) {
	f := newFixture(t, t.TempDir())
	stemByTitle := map[string]string{
		"Show.E01.playhead": "Show.E01", "Show.E02.playhead": "Show.E02", "Show.E03.age": "Show.E03", "Show.bio.playhead": "Show.bio",
		"film.playhead": "film", "film.trailer.playhead": "film.trailer", "film.teaser.playhead": "film.teaser",
		"talk.mp4": "talk", "talk.questions.mp3": "talk.questions", "clip.vid": "clip",
	}
	for name, stem := range stemByTitle {
		f.writeTitle(name, []byte("video"))
		f.writeObject(stem+".en.srt", []byte(stem))
	}
	f.writeObject("talk.en.ac3", []byte("audio"))
	moveToManifestTree(t, f, "film.teaser.playhead")
	for name, stem := range stemByTitle {
		require.Equal(t, map[string]string{".en.srt": stem}, readSidecarTexts(t, f, name), name)
	}
}

func TestManifestInBothTreesIsListedOnce(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.writeTitle("film.playhead", []byte("video"))
	moveToManifestTree(t, f, "film.playhead")
	f.writeTitle("film.playhead", []byte("video"))
	require.Equal(t, []string{"film.playhead"}, f.listTitles(1))
	require.NoError(t, os.RemoveAll(filepath.Join(f.config.Location, "film")))
	require.Equal(t, []string{"film.playhead"}, f.listTitles(1))
}
