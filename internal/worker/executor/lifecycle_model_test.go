package executor

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

var lifecycleSeedCount = flag.Int("lifecycle-seeds", 2, "histories of each container in TestRandomLifecyclesKeepTheInvariants")

// lifecycleModel applies operations to one title, and knows what each may change.
type lifecycleModel struct {
	*filmFixture
	random *rand.Rand
	// undoDamage is nil while all chunks are intact, and damagedChunk is otherwise one that is not.
	undoDamage   func()
	damagedChunk int
	// wasAuthenticated means that a pass has read every chunk.
	wasAuthenticated bool
	// editCount is in the text of the subtitle file, which exists unless that is 0.
	editCount, copyCount int
	// current and manifest are the version and its manifest in effect after the previous operation. manifest can be nil.
	current  segment.TitleRef
	manifest *segment.Manifest
	// copies holds the version of each stored digest of a copied segment.
	copies map[segment.Key]segment.TitleRef
}

var lifecycleOperations = map[string]func(*lifecycleModel){
	"index": (*lifecycleModel).indexTitle, "play": (*lifecycleModel).playTitle, "edit": (*lifecycleModel).editSubtitles,
	"repair": (*lifecycleModel).repairChunks, "copy": (*lifecycleModel).copyArchive, "end": (*lifecycleModel).endVersion,
	"swap": (*lifecycleModel).swapChunks, "replace": (*lifecycleModel).replaceChunk,
	"restart":     (*lifecycleModel).restartWorker,
	"lose":        func(m *lifecycleModel) { m.loseChunk(m.selectChunk()) },
	"lose-header": func(m *lifecycleModel) { m.loseChunk(0) },
	"lose-second": func(m *lifecycleModel) { m.loseChunk(1) },
	"index-while-playing": func(m *lifecycleModel) {
		m.encoder.afterRead = func() { _, _ = m.ensureManifest(m.findCurrentVersion()) }
		m.indexTitle()
		m.encoder.afterRead = nil
	},
	"toggle-originals": func(m *lifecycleModel) {
		m.settings.CopyLimits.VideoBitsPerSecond = 1e9 + 1 - m.settings.CopyLimits.VideoBitsPerSecond
		m.restartWorker()
	},
	"toggle-encodes": func(m *lifecycleModel) {
		m.settings.UsesBFrames = !m.settings.UsesBFrames
		m.settings.CopyLimits.AudioBitsPerSecond = 1e6 - m.settings.CopyLimits.AudioBitsPerSecond
		m.restartWorker()
	},
}

func runLifecycle(t *testing.T, extension string, seed uint64, operations []string) {
	t.Log(strings.Join(operations, " "))
	m := &lifecycleModel{
		filmFixture: newFilmFixture(t, extension), random: rand.New(rand.NewPCG(seed, 0)), copies: map[segment.Key]segment.TitleRef{},
	}
	m.current = m.findCurrentVersion()
	for number, name := range slices.Concat(operations, []string{"repair", "restart", "play"}) {
		t.Log(number, name)
		lifecycleOperations[name](m)
		m.checkVersion()
	}
	for key, title := range m.copies {
		require.NoError(t, m.copySegment(key, title), "the rebuild of %s", key)
	}
}

// checkVersion requires that only a filled gap of its first probe ends a version, and that no manifest changes a track.
func (m *lifecycleModel) checkVersion() {
	for current := m.findCurrentVersion(); m.current != current; m.manifest = nil {
		require.True(m, m.listManifests(m.current)[0].HasUnreadRanges(), "the version of an intact probe has ended")
		m.current = segment.NewTitleRef(filmName, current.Revision, testProfile, m.current.Generation+1)
	}
	manifests := m.listManifests(m.current)
	if manifests == nil {
		return
	}
	manifest := manifests[len(manifests)-1]
	if m.manifest != nil {
		require.NoError(m, encoder.CompareFields(m.manifest, manifest.OmitAddedCopies(m.manifest)))
	}
	if m.manifest = manifest; m.current.Generation > 0 {
		previous := segment.NewTitleRef(filmName, m.current.Revision, testProfile, m.current.Generation-1)
		if m.listRecords(previous) != nil {
			require.True(m, manifests[0].IsIndexed() && m.listRecords(m.current) != nil, "the successor is not indexed")
		}
	}
	if first := manifests[0]; first.FindTrack(segment.TrackOriginal) != nil && !first.HasUnreadRanges() {
		require.True(m, first.Original.HasAlignedRenditions, "a new version has the settings of its predecessor")
	}
}

// requireSuccess allows a failure only while a chunk is damaged.
func (m *lifecycleModel) requireSuccess(err error) {
	m.Helper()
	// A worker can have cached the lost chunk, and then finds that the chunks have changed.
	if code := problem.GetCode(err); m.undoDamage == nil || code != problem.SourceDamaged && code != problem.SourceUnavailable {
		require.NoError(m, err)
	}
}

func (m *lifecycleModel) indexTitle() {
	title := m.findCurrentVersion()
	recordIndex := uint32(len(m.listRecords(title)))
	err := m.runTask(title, segment.TrackIndexRecord, recordIndex)
	if problem.GetCode(err) == problem.VersionGone {
		title, recordIndex, err = m.findCurrentVersion(), 0, nil
	}
	records := m.listRecords(title)
	if m.undoDamage != nil && recordIndex == 0 && (err != nil || records == nil) {
		// Nothing is playable, and no earlier record remains the verdict.
		require.True(m, err == nil || problem.GetCode(err) == problem.SourceDamaged, err)
		return
	}
	require.NoError(m, err)
	manifest, _ := m.ensureManifest(title)
	record := records[len(records)-1]
	require.Equal(m, m.undoDamage != nil, record.Damage != "", record.Damage)
	require.Equal(m, manifest.FindTrack(segment.TrackOriginal) != nil, record.HasOriginal)
	if m.undoDamage == nil {
		m.wasAuthenticated = true
		require.True(m, manifest.IsIndexed() && !manifest.HasUnreadRanges())
		require.True(m, record.HasOriginal || m.settings.CopyLimits.VideoBitsPerSecond == 1, manifest.Original.Refusals)
	}
}

// playTitle requests a segment of each track, and starts again if that ends the version.
func (m *lifecycleModel) playTitle() {
	err := m.playVersion(m.findCurrentVersion())
	for range 2 { // A job can end the subtitle version, and then its parent.
		if problem.GetCode(err) == problem.VersionGone {
			err = m.playVersion(m.findCurrentVersion())
		}
	}
	m.requireSuccess(err)
}

func (m *lifecycleModel) playVersion(title segment.TitleRef) error {
	manifest, err := m.ensureManifest(title)
	if err != nil {
		return err
	}
	selectIndex := func(track *segment.TrackInfo) uint32 {
		return m.random.Uint32N(manifest.GetTimeline(track).CountSegments())
	}
	for _, track := range manifest.Original.Tracks {
		key := title.Key(track.Track, selectIndex(&track))
		if err := m.copySegment(key, title); err != nil {
			return err
		}
		m.copies[key] = title
	}
	if err := m.runTask(title, segment.Track360p, selectIndex(&manifest.Tracks[0])); err != nil {
		return err
	}
	return m.playSubtitles(title, manifest)
}

func (m *lifecycleModel) playSubtitles(parent segment.TitleRef, parentManifest *segment.Manifest) error {
	title := m.findSubtitleVersion(parent, parentManifest)
	isNew := m.listManifests(title) == nil
	manifest, err := m.ensureManifest(title)
	if err != nil {
		return err
	}
	omitSubtitles := func(manifest segment.Manifest) segment.Manifest {
		manifest.Original = segment.Original{}
		manifest.Tracks = slices.DeleteFunc(slices.Clone(manifest.Tracks),
			func(track segment.TrackInfo) bool { return track.Track.Kind() == segment.KindSubtitles })
		return manifest
	}
	require.NoError(m, encoder.CompareFields(omitSubtitles(*parentManifest), omitSubtitles(*manifest)))
	require.True(m, !isNew || manifest.IsIndexed() == parentManifest.IsIndexed() || parentManifest.HasUnreadRanges())
	var text []byte
	for _, track := range manifest.Tracks[len(omitSubtitles(*manifest).Tracks):] {
		index := m.random.Uint32N(manifest.SegmentCount())
		if err := m.runTask(title, track.Track, index); err != nil {
			return err
		} else if text = m.store.getData(title.Key(track.Track, index)); track.Language != "en" {
			require.Contains(m, string(text), "embedded")
		}
	}
	if m.editCount > 0 {
		require.Contains(m, string(text), fmt.Sprintf("edit %d\n", m.editCount))
	}
	return nil
}

func (m *lifecycleModel) editSubtitles() {
	m.editCount++
	require.NoError(m, os.WriteFile(filepath.Join(m.directory, "film.en.srt"), formatCue(fmt.Sprint("edit ", m.editCount)), 0o600))
	m.setModificationTime("film.en.srt", time.Unix(1e9+int64(m.editCount), 0))
}

// endVersion stands for a job that has found other output.
func (m *lifecycleModel) endVersion() {
	if m.manifest != nil {
		_ = m.worker.guard.SupersedeVersion(m.Context(), m.current, formatSupersessionCause(segment.ErrSuperseded), nil)
		m.current, m.manifest = m.findCurrentVersion(), nil
	}
}

// copyArchive changes the ETag of each chunk. Only the digests of a pass let a title survive that.
func (m *lifecycleModel) copyArchive() {
	if !m.wasAuthenticated || m.undoDamage != nil {
		return
	}
	m.copyCount++
	for index := range m.chunkCount {
		m.setModificationTime(formatChunkName(index), time.Unix(1e9+int64(1000*m.copyCount+index), 0))
	}
	m.restartWorker()
}

// selectChunk returns a full chunk after the first, which has a full successor.
func (m *lifecycleModel) selectChunk() int { return 1 + m.random.IntN(m.chunkCount-3) }

func (m *lifecycleModel) loseChunk(index int) {
	if m.undoDamage == nil {
		m.renameFile(formatChunkName(index), "lost")
		m.damagedChunk, m.undoDamage = index, func() { m.renameFile("lost", formatChunkName(index)) }
	}
}

func (m *lifecycleModel) swapChunks() {
	if m.undoDamage != nil {
		return
	}
	m.damagedChunk = m.selectChunk()
	first, second := formatChunkName(m.damagedChunk), formatChunkName(m.damagedChunk+1)
	m.undoDamage = func() {
		m.renameFile(first, "lost")
		m.renameFile(second, first)
		m.renameFile("lost", second)
		m.restartWorker() // A worker remembers a refused ETag for some seconds.
	}
	m.undoDamage()
	m.requireRefusal()
}

// replaceChunk puts a chunk of another title, under the same key, in the position of one.
func (m *lifecycleModel) replaceChunk() {
	if m.undoDamage != nil {
		return
	}
	m.loseChunk(m.selectChunk())
	m.writeChunks("other", make([]byte, filmChunkBytes))
	m.renameFile("other/part-00000", formatChunkName(m.damagedChunk))
	restoreChunk := m.undoDamage
	m.undoDamage = func() {
		restoreChunk()
		m.restartWorker()
	}
	m.restartWorker()
	m.requireRefusal()
}

func (m *lifecycleModel) requireRefusal() {
	task := Task{Title: m.findCurrentVersion(), Track: segment.Track360p}
	err := m.worker.useSource(m.Context(), task, func(ctx context.Context, task Task, _ string) error {
		_, err := io.ReadAll(io.NewSectionReader(source.NewReader(ctx, task.file), int64(m.damagedChunk)*filmChunkBytes, 1))
		return err
	})
	require.Equal(m, problem.SourceDamaged, problem.GetCode(err), err)
}

func (m *lifecycleModel) repairChunks() {
	if m.undoDamage != nil {
		m.undoDamage()
		m.undoDamage = nil
	}
}

func TestRandomLifecyclesKeepTheInvariants(t *testing.T) {
	const operationCount = 16
	names := strings.Fields("index index index play play play edit edit repair repair repair copy end swap replace restart " +
		"lose lose lose-header index-while-playing toggle-originals toggle-encodes")
	for number, extension := range []string{"mp4", "mkv", "ts"} {
		for seed := range uint64(*lifecycleSeedCount) {
			t.Run(fmt.Sprint(extension, "/", seed), func(t *testing.T) {
				t.Parallel()
				random, operations := rand.New(rand.NewPCG(seed, uint64(number+1))), make([]string, operationCount)
				for index := range operations {
					operations[index] = names[random.IntN(len(names))]
				}
				runLifecycle(t, extension, seed, operations)
			})
		}
	}
}

func TestKnownLifecyclesKeepTheInvariants(t *testing.T) {
	for name, history := range map[string]string{
		"forced pass after a subtitle edit":  "mp4 edit index edit index",
		"forced pass gains an original":      "mp4 toggle-originals index toggle-originals toggle-encodes index play index",
		"viewer during the first pass":       "ts index-while-playing",
		"pass during the loss of a chunk":    "mp4 play lose index repair play index",
		"packet index with a gap":            "ts play lose index edit play repair play index play",
		"pass after a second loss":           "ts play lose index repair play lose index repair index",
		"successor of a repaired version":    "ts lose index repair index",
		"successor of an indexed version":    "ts index end play copy",
		"forced pass without a header":       "mp4 index lose-header index repair index",
		"cached chunk":                       "mp4 play index lose-second index",
		"subtitle version of an indexed one": "mkv index toggle-encodes edit play copy edit play",
		"subtitle version of a damaged one":  "mkv lose play edit play repair",
		"swapped and foreign chunks":         "mp4 index copy swap index play repair replace index play",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			words := strings.Fields(history)
			runLifecycle(t, words[0], 0, words[1:])
		})
	}
}
