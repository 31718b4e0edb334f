package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/framecode"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

const (
	// Each track of a fixture has fixtureSegmentCount segments, of which the first storedSegmentCount are stored.
	fixtureSegmentCount, storedSegmentCount = 4, 2
	fixtureCueText                          = "Cue of a sidecar"
)

// releaseFixture is a directory with a source, its key file, the data directory
// that a release wrote for them, and what that release answered.
type releaseFixture struct {
	directory string
	// Titles holds the current version of each title. Its index is the title's framecode.Video.Number.
	Titles []*client.Title `json:"titles"`
	// Digests holds the SHA-256 of each stored segment and init segment, by URL.
	Digests    map[string]string `json:"digests"`
	PurgedURLs []string          `json:"purged_urls"`
}

func (f *releaseFixture) getPath(names ...string) string {
	return filepath.Join(f.directory, filepath.Join(names...))
}

func (f *releaseFixture) getUpArguments(extra ...string) []string {
	return append([]string{f.getPath("archive"), "--identity", f.getPath("source.key"), "--worker-slots=2"}, extra...)
}

func formatDigest(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

// fixtureWriter runs a released program.
type fixtureWriter struct {
	*testing.T
	releaseFixture
	program        string
	playsOriginals bool
	// playedIndexes, if set, replaces the first storedSegmentCount segments.
	playedIndexes []int
}

func newFixtureWriter(t *testing.T, program string) *fixtureWriter {
	w := &fixtureWriter{T: t, program: program, releaseFixture: releaseFixture{directory: t.TempDir(), Digests: map[string]string{}}}
	require.NoError(t, os.Mkdir(w.getPath("archive"), 0o700))
	runProgram(t, program, "keygen", w.getPath("source.key"))
	return w
}

// writeReleaseFixture replaces the archive at path. Its store has grown, has two
// segment keys, and was killed at the end, so opening it replays its logs.
func writeReleaseFixture(t *testing.T, program, path string) {
	w := newFixtureWriter(t, program)
	names := []string{"noisy.mp4", "sealed.mp4.age", "clear.mkv", "chunked.playhead", "clear-too.ts", "purged.mp4", "replaced.mp4"}
	for number, name := range names {
		w.writeTitle(name, number)
	}
	w.writeTitle("replaced.mp4", len(names))
	cues := []byte("1\n00:00:00,500 --> 00:00:07,500\n" + fixtureCueText + "\n")
	require.NoError(t, os.WriteFile(w.getPath("archive", "clear.en.srt"), cues, 0o600))
	w.sealFile(w.getPath("archive", "clear.en.srt"), "sealed.it.srt.age")

	cluster := w.startCluster()
	for _, name := range []string{"noisy.mp4", "sealed.mp4.age", "replaced.mp4"} {
		w.playTitle(cluster, name, w.Digests)
	}
	purgedDigests := map[string]string{}
	w.playTitle(cluster, "purged.mp4", purgedDigests)
	for url := range purgedDigests {
		w.PurgedURLs = append(w.PurgedURLs, url)
	}
	runProgram(t, program, "purge", "--data-dir", cluster.DataDirectory, "purged.mp4")
	require.NoError(t, cluster.Stop())

	w.writeTitle("replaced.mp4", slices.Index(names, "replaced.mp4"))
	for _, step := range []string{"--add", "--promote"} {
		runProgram(t, program, "keygen", step, "--kind=segment", w.getPath("data", "segment.keys"))
	}
	cluster = w.startCluster("--stores=5", "--restart=false")
	for _, name := range names {
		w.Titles = append(w.Titles, w.playTitle(cluster, name, w.Digests))
	}
	stores, err := cluster.ListNodes(launcher.RoleStore)
	require.NoError(t, err)
	for _, store := range stores {
		require.NoError(t, cluster.StopNode(t.Context(), store.Name, syscall.SIGKILL))
	}
	require.NoError(t, cluster.Stop())
	w.writeArchive(path)
}

func (w *fixtureWriter) writeArchive(path string) {
	t := w.T
	encoded, err := json.MarshalIndent(w.releaseFixture, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(w.getPath("expected.json"), encoded, 0o600))
	// A revision includes the modification time to the nanosecond, which only the pax format keeps.
	runProgram(t, "tar", "-cJf", path, "--format=pax", "--sparse", "--exclude=logs", "--exclude=up.log", "-C", w.directory, ".")
}

func (w *fixtureWriter) startCluster(arguments ...string) *localcluster.Cluster {
	cluster, err := localcluster.Start(w.Context(), w.program, w.getPath("data"), w.getUpArguments(arguments...)...)
	require.NoError(w, err)
	w.Cleanup(func() { require.NoError(w, cluster.Stop()) })
	return cluster
}

func (w *fixtureWriter) writeTitle(name string, number int) {
	video := framecode.Video{Number: number, SegmentCount: fixtureSegmentCount, CellPixels: 16, KeyframeInterval: 3 * time.Second}
	if name == "noisy.mp4" {
		// Segments of over 64 KiB are erasure-coded.
		video.CellPixels, video.NoiseStrength, video.KeyframeInterval = 64, 40, time.Minute
	}
	switch plainPath := filepath.Join(w.TempDir(), "plain.mp4"); filepath.Ext(name) {
	case ".age":
		require.NoError(w, video.WriteFile(w.Context(), plainPath))
		w.sealFile(plainPath, name)
	case ".playhead":
		require.NoError(w, video.WriteFile(w.Context(), plainPath))
		w.sealFile(plainPath, name, "--chunk-size=4KiB")
	default:
		require.NoError(w, video.WriteFile(w.Context(), w.getPath("archive", name)))
	}
}

func (w *fixtureWriter) sealFile(path, name string, arguments ...string) {
	runProgram(w, w.program,
		append([]string{"seal", "--identity", w.getPath("source.key"), path, w.getPath("archive", name)}, arguments...)...)
}

// playTitle fetches the start of each track, and adds the responses to digests.
func (w *fixtureWriter) playTitle(cluster *localcluster.Cluster, name string, digests map[string]string) *client.Title {
	title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(w.Context(), name)
	require.NoError(w, err)
	tracks := slices.Concat(title.Renditions, title.AudioTracks, title.SubtitleTracks)
	if w.playsOriginals && title.Original != nil {
		tracks = append(append(tracks, title.Original.Track), title.Original.AudioTracks...)
	}
	for _, track := range tracks {
		urls := []string{track.InitURL}
		for index := range track.SegmentCount {
			if w.playedIndexes == nil && index < storedSegmentCount || slices.Contains(w.playedIndexes, index) {
				urls = append(urls, track.FormatSegmentURL(index))
			}
		}
		for _, url := range slices.DeleteFunc(urls, func(url string) bool { return url == "" }) {
			result := sendRequest(w, http.MethodGet, cluster.Gateways[0]+url, nil)
			require.Equal(w, http.StatusOK, result.Status, "%s: %.300s", url, result.Body)
			digests[url] = formatDigest(result.Body)
		}
	}
	return title
}
