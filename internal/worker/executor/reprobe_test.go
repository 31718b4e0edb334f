package executor

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

func (s *restorableStore) ListEntries(context.Context, string) (entries []model.Entry, _ error) {
	for key := range s.objects.Range {
		entries = append(entries, model.Entry{Key: key.(segment.Key)})
	}
	return entries, nil
}

// storeManifest stores manifest at index, as a release with probeRevision did, together with one index page.
func (s *restorableStore) storeManifest(t *testing.T, manifest segment.Manifest, index, probeRevision uint32) {
	manifest.Index = index
	encoded, err := json.Marshal(struct {
		segment.Manifest
		Format   int    `json:"format"`
		Revision uint32 `json:"probe_revision"`
	}{manifest, 1, probeRevision})
	require.NoError(t, err)
	s.objects.Store(testTitle.Key(segment.TrackManifest, index), encoded)
	s.objects.Store(manifest.GetIndexPageKey(testTitle.TitleVersion, 0), fmt.Append(nil, "page of manifest ", index))
}

func describeTestTitle(t *testing.T) segment.Manifest {
	manifest, err := fake.Catalog{}.Describe(testTitle.ID)
	require.NoError(t, err)
	return *manifest
}

// editedProber is a pageEncoder whose probe has passed through editProbe.
type editedProber struct {
	pageEncoder
	editProbe func(*encoder.Probe) error
}

func (e editedProber) Probe(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	probe, err := e.pageEncoder.Probe(ctx, title, file)
	if probe.Manifest = new(*probe.Manifest); err == nil && e.editProbe != nil {
		err = e.editProbe(&probe)
	}
	return probe, err
}

func TestNoSegmentIsEncodedBeforeTheUpgradeOfItsVersion(t *testing.T) {
	failWith := func(code problem.Code) func(*encoder.Probe) error {
		return func(*encoder.Probe) error { return problem.Errorf(code, "the probe has failed") }
	}
	editProbe := func(extraDuration time.Duration, isIncomplete bool) func(*encoder.Probe) error {
		return func(probe *encoder.Probe) error {
			probe.Manifest.Duration += extraDuration
			probe.Manifest.Warnings, probe.IsIncomplete = []string{"a new warning"}, isIncomplete
			return nil
		}
	}
	for name, test := range map[string]struct {
		// revisions holds the probe revision of each stored manifest by index.
		revisions    map[uint32]uint32
		editProbe    func(*encoder.Probe) error
		expectedCode problem.Code
	}{
		"3212737":                      {map[uint32]uint32{0: 0}, nil, problem.VersionGone},
		"97a6821, probed by c36299b":   {map[uint32]uint32{0: 2, 3: 3}, nil, problem.VersionGone},
		"97a6821, a chunk is missing":  {map[uint32]uint32{0: 2}, editProbe(0, true), problem.VersionGone},
		"97a6821, the source is lost":  {map[uint32]uint32{0: 2}, failWith(problem.SourceDamaged), problem.SourceDamaged},
		"97a6821, it is archived":      {map[uint32]uint32{0: 2}, failWith(problem.SourceArchived), problem.SourceArchived},
		"same output":                  {map[uint32]uint32{0: 3}, editProbe(0, false), ""},
		"same output without a chunk":  {map[uint32]uint32{0: 3}, editProbe(0, true), ""},
		"other output":                 {map[uint32]uint32{0: 3}, editProbe(time.Second, false), problem.VersionGone},
		"other output without a chunk": {map[uint32]uint32{0: 3}, editProbe(time.Second, true), problem.SourceDamaged},
		"both probes lack a chunk": {map[uint32]uint32{0: 3}, func(probe *encoder.Probe) error {
			probe.WasIncomplete = true
			return editProbe(time.Second, true)(probe)
		}, problem.VersionGone},
		"the source is unsupported now": {map[uint32]uint32{0: 3}, failWith(problem.UnsupportedMedia), problem.VersionGone},
	} {
		t.Run(name, func(t *testing.T) {
			store := newRestorableStore()
			for index, revision := range test.revisions {
				store.storeManifest(t, describeTestTitle(t), index, revision)
			}
			err := store.newWorker(t, editedProber{pageEncoder{page: "new page"}, test.editProbe})(segment.Track720p)
			require.Equal(t, test.expectedCode == problem.VersionGone, store.getText(t, segment.TrackSuperseded) != "")
			if test.expectedCode != "" {
				require.Equal(t, test.expectedCode, problem.GetCode(err), err)
				require.Empty(t, store.getText(t, segment.Track720p))
				return
			}
			require.NoError(t, err)
			require.Equal(t, "new page", store.getText(t, segment.Track720p))
		})
	}
}

func TestJobUsesTheManifestOfTheIndexPass(t *testing.T) {
	store := newRestorableStore()
	store.storeManifest(t, describeTestTitle(t), 0, 3)
	store.storeManifest(t, describeTestTitle(t), segment.IndexedManifestIndex, segment.ProbeRevision)
	require.NoError(t, store.newWorker(t, pageEncoder{})(segment.Track720p))
	require.Equal(t, "page of manifest 5", store.getText(t, segment.Track720p))
}

// pageRebuilder rebuilds each segment as the first index page.
type pageRebuilder struct{ editedProber }

func (pageRebuilder) RebuildSegment(ctx context.Context, job encoder.Job, isStored func([]byte) bool) ([]byte, error) {
	page, err := job.LoadIndexPage(ctx, 0)
	if !isStored(page) {
		return nil, err
	}
	return page, err
}

func TestRebuildUsesTheManifestUnderWhichItsDigestWasStored(t *testing.T) {
	store, manifest := newRestorableStore(), describeTestTitle(t)
	manifest.Original.Tracks = []segment.TrackInfo{{Track: segment.TrackOriginal}}
	for index, revision := range map[uint32]uint32{0: 1, 2: 2, 3: 3} {
		store.storeManifest(t, manifest, index, revision)
	}
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store, Encoder: pageRebuilder{},
	})
	defer executor.Close()
	for _, expectedCode := range []problem.Code{problem.SourceUnavailable, problem.VersionGone} {
		for _, stored := range []string{"page of manifest 0", "page of manifest 2", "page of manifest 3"} {
			rebuilt, err := rebuildOriginal(t, executor, stored)
			require.NoError(t, err)
			require.Equal(t, stored, rebuilt)
		}
		_, err := rebuildOriginal(t, executor, "other bytes")
		require.Equal(t, expectedCode, problem.GetCode(err))
		require.Equal(t, expectedCode == problem.VersionGone, store.getText(t, segment.TrackSuperseded) != "")
		store.objects.Store(testTitle.Key(segment.TrackSuperseded, 0), []byte("cause"))
	}
}

func TestIndexPassThatLacksAChunkKeepsAVersionOfTheIntactSource(t *testing.T) {
	store := newRestorableStore()
	executeTask := store.newWorker(t, newIndexingEncoder(func(result *encoder.IndexResult) {
		result.Status, result.Detail, result.Probe.IsIncomplete = encoder.IndexDamaged, "chunk 1 is missing", true
		result.Probe.Manifest.Duration /= 2
	}))
	require.NoError(t, executeTask(segment.TrackManifest))
	require.NoError(t, executeTask(segment.TrackIndexRecord))
	require.Equal(t, "chunk 1 is missing", store.readIndexRecord(t, testTitle).Damage)
	require.Empty(t, store.getText(t, segment.TrackSuperseded))
}

func TestIndexPassSupersedesAnObsoleteVersionOnlyIfItsSourcePlays(t *testing.T) {
	store := newRestorableStore()
	store.storeManifest(t, describeTestTitle(t), 0, 2)
	indexer := newIndexingEncoder(func(result *encoder.IndexResult) {
		result.Status, result.Probe.Manifest = encoder.IndexDamaged, nil
	})
	require.Equal(t, problem.SourceDamaged, problem.GetCode(store.newWorker(t, indexer)(segment.TrackIndexRecord)))
	require.Empty(t, store.getText(t, segment.TrackSuperseded))
	indexer.editResult = nil
	require.Equal(t, problem.VersionGone, problem.GetCode(store.newWorker(t, indexer)(segment.TrackIndexRecord)))
	require.Empty(t, store.readIndexRecord(t, segment.NewTitleRef(testTitle.ID, fake.Revision, testProfile, 1)).Damage)
}

// The pages of today's probes differ from those of earlier releases, so a lost one cannot be rebuilt.
func TestRebuildUsesANewProbeIfAnIndexPageIsLost(t *testing.T) {
	store, manifest := newRestorableStore(), describeTestTitle(t)
	manifest.Original.Tracks, manifest.PagesHash = []segment.TrackInfo{{Track: segment.TrackOriginal}}, 1
	store.storeManifest(t, manifest, 0, 3)
	store.objects.Delete(manifest.GetIndexPageKey(testTitle.TitleVersion, 0))
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store,
		Encoder: pageRebuilder{editedProber{pageEncoder{page: "new page"}, func(probe *encoder.Probe) error {
			probe.Manifest.Original = manifest.Original
			return nil
		}}},
	})
	defer executor.Close()
	rebuilt, err := rebuildOriginal(t, executor, "new page")
	require.NoError(t, err)
	require.Equal(t, "new page", rebuilt)
	require.Empty(t, store.getText(t, segment.TrackSuperseded))
}

func TestIntactSegmentIsEncodedAfterAnUpgradeThatLacksAChunk(t *testing.T) {
	store := newRestorableStore()
	store.storeManifest(t, describeTestTitle(t), 0, 3)
	err := store.newWorker(t, editedProber{pageEncoder{page: "new page"}, func(probe *encoder.Probe) error {
		probe.Manifest.Duration, probe.IsIncomplete = probe.Manifest.Duration/2, true
		return nil
	}})(segment.Track720p)
	if err != nil {
		require.ErrorIs(t, err, errUnconfirmedOutput)
	}
	knownbug.Expect(t, err)
}
