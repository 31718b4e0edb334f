package executor

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
)

var firstSubtitleTrack = segment.NewTrack(segment.KindSubtitles, 0)

// probeSubtitles returns the version with the current subtitles, and its manifest.
func (f *filmFixture) probeSubtitles() (segment.TitleRef, *segment.Manifest) {
	parent := f.findCurrentVersion()
	manifest, err := f.ensureManifest(parent)
	require.NoError(f, err)
	title := f.findSubtitleVersion(parent, manifest)
	manifest, err = f.ensureManifest(title)
	require.NoError(f, err)
	return title, manifest
}

func TestSubtitleFileGetsItsTrackOnceItsKeyIsAdded(t *testing.T) {
	t.Parallel()
	f, identity := newFilmFixture(t, "mp4"), generateIdentity(t)
	writer, sidecar := f.newWriter(identity), objectstore.Object{Name: "film.it.srt.age"}
	require.NoError(t, writer.WriteAgeFile(t.Context(), sidecar, bytes.NewReader(formatCue("ciao"))))
	parent := f.findCurrentVersion()
	title, manifest := f.probeSubtitles()
	require.Nil(t, manifest.FindTrack(firstSubtitleTrack))
	require.Len(t, manifest.Warnings, 1)
	require.Equal(t, problem.Busy, problem.GetCode(f.runTask(title, segment.TrackManifest, segment.ProbeRevision)))

	f.identities = append(f.identities, identity)
	f.restartWorker()
	require.Equal(t, problem.VersionGone, problem.GetCode(f.runTask(title, segment.TrackManifest, segment.ProbeRevision)))
	title, manifest = f.probeSubtitles()
	require.Empty(t, manifest.Warnings)
	require.Zero(t, manifest.DeniedSidecarCount)
	require.NoError(t, f.runTask(title, firstSubtitleTrack, 0))
	require.Contains(t, string(f.store.getData(title.Key(firstSubtitleTrack, 0))), "ciao")
	require.Equal(t, parent, f.findCurrentVersion())
}

func TestEmbeddedSubtitlesUseTheIndexThatTheParentGetsLater(t *testing.T) {
	t.Parallel()
	m := &lifecycleModel{filmFixture: newFilmFixture(t, "mkv")}
	m.probeSubtitles()
	m.editSubtitles()
	title, _ := m.probeSubtitles()
	m.indexTitle()
	for track, expectedText := range map[segment.Track]string{firstSubtitleTrack: "embedded", firstSubtitleTrack + 1: "edit 1"} {
		task := Task{Title: title, Track: track, Segments: segment.Range{End: 1}}
		require.NoError(t, m.worker.useSource(t.Context(), task, func(ctx context.Context, task Task, name string) error {
			job, err := m.worker.buildJob(ctx, task, name)
			require.Equal(t, track == firstSubtitleTrack, job.Manifest.IsIndexed())
			return err
		}))
		require.NoError(t, m.runTask(title, track, 0))
		require.Contains(t, string(m.store.getData(title.Key(track, 0))), expectedText)
	}
}

func TestMissingIndexPageEndsNoVersionAfterASubtitleEditOrTheLossOfAChunk(t *testing.T) {
	t.Parallel()
	m := &lifecycleModel{filmFixture: newFilmFixture(t, "mp4")}
	m.editSubtitles()
	title, manifest := m.probeSubtitles()
	for page := range manifest.PageBundles {
		m.store.objects.Delete(manifest.GetIndexPageKey(title.TitleVersion, uint32(page)))
	}
	m.editSubtitles()
	m.loseChunk(1)
	m.restartWorker()
	m.requireSuccess(m.runTask(title, segment.Track360p, 5))
	m.repairChunks()
	require.NoError(t, m.runTask(title, segment.Track360p, 5))
	require.Equal(t, title, m.findCurrentVersion())
}
