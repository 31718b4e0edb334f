package executor

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const filmName, filmChunkBytes = "film.playhead", 64 << 10

// memoryStore is a write-once store that keeps whether an object is sealed.
type memoryStore struct {
	baseStore
	objects sync.Map
}

func (s *memoryStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	if object, isStored := s.objects.Load(key); isStored {
		return object.(storeclient.Object), nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

func (s *memoryStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	_, wasStored := s.objects.LoadOrStore(key, storeclient.Object{Data: slices.Clone(content.Data), IsSealed: content.IsSealed})
	return model.Entry{Key: key}, !wasStored, nil
}

func (s *memoryStore) ListEntries(context.Context, string) (entries []model.Entry, _ error) {
	for key := range s.objects.Range {
		entries = append(entries, model.Entry{Key: key.(segment.Key)})
	}
	return entries, nil
}

// getData returns nil for a missing object.
func (s *memoryStore) getData(key segment.Key) []byte {
	object, _ := s.Get(context.Background(), key)
	return object.Data
}

type clearSealer struct{ Sealer }

func (clearSealer) SealWithDigest(_ segment.Key, _ segment.Digest, plaintext []byte) ([]byte, error) {
	return slices.Clone(plaintext), nil
}

// hookedEncoder calls afterRead, if set, after the next read of an index pass that has the worker's own settings.
type hookedEncoder struct {
	*ffmpeg.Encoder
	afterRead func()
}

func (e *hookedEncoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(int64) error,
) (encoder.IndexResult, error) {
	result, err := e.Encoder.IndexSource(ctx, title, file, reportProgress)
	if afterRead := e.afterRead; afterRead != nil {
		e.afterRead = nil
		afterRead()
	}
	return result, err
}

// filmFixture runs a worker with the real encoder on GCM chunks under one key, which only their ETags bind to their
// positions. The revision of a file serves as its ETag. The fixture does the look-ups of a gateway itself.
type filmFixture struct {
	*testing.T
	directory  string
	chunkCount int
	identities []sealed.Identity
	settings   ffmpeg.Config
	store      memoryStore
	encoder    *hookedEncoder
	worker     *Executor
}

// generateFilm returns 12 s of H.264 with 4 s GOPs, and AAC. Matroska also has embedded subtitles.
func generateFilm(t *testing.T, extension string) []byte {
	path, textPath := filepath.Join(t.TempDir(), "film."+extension), filepath.Join(t.TempDir(), "film.srt")
	require.NoError(t, os.WriteFile(textPath, formatCue("embedded"), 0o600))
	options := map[string]string{"mp4": "-movflags faststart", "mkv": "-c:s copy"}[extension]
	if extension == "mkv" {
		options = "-i " + textPath + " " + options
	}
	arguments := strings.Fields(fmt.Sprintf(
		"-nostdin -v error -f lavfi -i testsrc2=s=96x64:r=10:d=12,noise=alls=60:allf=t -f lavfi -i sine=r=48000:d=12 %s "+
			"-threads 1 -c:v libx264 -preset veryfast -g 40 -sc_threshold 0 -b:v 400k -c:a aac -b:a 32k %s", options, path))
	output, err := exec.CommandContext(t.Context(), "ffmpeg", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func formatCue(text string) []byte { return []byte("1\n00:00:00,000 --> 00:00:12,000\n" + text + "\n") }

func generateIdentity(t *testing.T) sealed.Identity {
	secret, _, err := sealed.GenerateIdentity(false)
	require.NoError(t, err)
	identity, err := sealed.ParseIdentity(secret)
	require.NoError(t, err)
	return identity
}

func newFilmFixture(t *testing.T, extension string) *filmFixture {
	f := &filmFixture{T: t, directory: t.TempDir(), identities: []sealed.Identity{generateIdentity(t)}}
	f.settings.Logger, f.settings.CopyLimits.VideoBitsPerSecond = slog.New(slog.DiscardHandler), 1e9
	plaintext := generateFilm(t, extension)
	f.writeChunks("film", plaintext)
	writer := f.newWriter(f.identities[0])
	var chunks []*sealed.Chunk
	for part := range slices.Chunk(plaintext, filmChunkBytes) {
		name := formatChunkName(len(chunks))
		f.setModificationTime(name, time.Unix(1e9+int64(len(chunks)), 0))
		object, err := writer.Store.Stat(t.Context(), name)
		require.NoError(t, err)
		chunks = append(chunks, &sealed.Chunk{
			Name: name, Cipher: sealed.CipherGCM, Size: int64(len(part)), StoredSize: object.Size, Key: make([]byte, 32),
			ETag: object.Revision,
		})
	}
	require.NoError(t, writer.WriteManifest(t.Context(), objectstore.Object{Name: filmName}, chunks))
	f.chunkCount = len(chunks)
	f.restartWorker()
	return f
}

func (f *filmFixture) writeChunks(name string, plaintext []byte) {
	require.NoError(f, objectserver.WriteChunks(bytes.NewReader(plaintext), filepath.Join(f.directory, name), filmChunkBytes))
}

func formatChunkName(index int) string { return fmt.Sprintf("film/part-%05d", index) }

func (f *filmFixture) newWriter(identity sealed.Identity) sealed.Writer {
	store, err := objectstore.OpenExisting(f.directory)
	require.NoError(f, err)
	return sealed.Writer{Store: store, Recipients: []age.Recipient{identity.Recipient}}
}

func (f *filmFixture) setModificationTime(name string, instant time.Time) {
	require.NoError(f, os.Chtimes(filepath.Join(f.directory, name), instant, instant))
}

func (f *filmFixture) renameFile(oldName, newName string) {
	require.NoError(f, os.Rename(filepath.Join(f.directory, oldName), filepath.Join(f.directory, newName)))
}

// restartWorker empties its caches, and applies f.settings and f.identities.
func (f *filmFixture) restartWorker() {
	catalog, err := archive.Open(archive.Config{Location: f.directory, Identities: f.identities})
	require.NoError(f, err)
	created, err := ffmpeg.New(f.settings)
	require.NoError(f, err)
	f.encoder = &hookedEncoder{Encoder: created}
	worker := New(Config{
		Catalog: catalog, Encoder: f.encoder, Profile: testProfile, Store: &f.store, Sealer: clearSealer{}, StoresOnlyDigests: true,
	})
	f.worker = worker
	f.Cleanup(func() {
		worker.Close()
		require.NoError(f, created.Close())
	})
}

// runTask makes the object at index of track ready.
func (f *filmFixture) runTask(title segment.TitleRef, track segment.Track, index uint32) error {
	task, _, published := newTestTask(track, 1)
	task.Title, task.Segments = title, segment.Range{Start: index, End: index + 1}
	task.OnHeld, task.GetBusyTime = func(bool) {}, func() time.Duration { return 0 }
	task.RequestScan = func(_ context.Context, track segment.Track, end uint32) (uint32, error) {
		return end, f.runTask(title, track, end)
	}
	if err := f.worker.Execute(f.Context(), task); err != nil {
		return err
	}
	return <-published
}

// copySegment builds a segment of a copied track, or rebuilds it if the store has its digest.
func (f *filmFixture) copySegment(key segment.Key, title segment.TitleRef) error {
	request := &workerpb.RemuxRequest{Title: schedulerpb.EncodeTitleRef(title), Track: uint32(key.Track), Index: key.Index}
	if stored := f.store.getData(key); stored != nil {
		copies, err := segment.DecodeCopies(key.Track, stored, segment.Digest{})
		require.NoError(f, err)
		request.StoredDigests = [][]byte{copies[0].Digest[:]}
	}
	response, err := f.worker.Remux(f.Context(), request, nil)
	if response.GetPendingScan() != nil {
		return problem.Errorf(problem.SourceDamaged, "only a gap makes a job of a small source wait for a scan")
	}
	return err
}

// findOpenGeneration returns the first generation from title on that is not superseded.
func (f *filmFixture) findOpenGeneration(title segment.TitleRef) segment.TitleRef {
	for f.store.getData(title.Key(segment.TrackSuperseded, 0)) != nil {
		title = segment.NewTitleRef(title.ID, title.Revision, testProfile, title.Generation+1)
	}
	return title
}

func (f *filmFixture) findCurrentVersion() segment.TitleRef {
	revision, err := f.worker.config.Catalog.GetRevision(f.Context(), filmName)
	require.NoError(f, err)
	return f.findOpenGeneration(segment.NewTitleRef(filmName, revision, testProfile, 0))
}

// listManifests returns the manifests of title. The last is in effect.
func (f *filmFixture) listManifests(title segment.TitleRef) (manifests []*segment.Manifest) {
	for index := uint32(0); ; index++ {
		if stored := f.store.getData(title.GetManifestKey(index)); stored != nil {
			manifest, err := segment.DecodeManifest(stored)
			require.NoError(f, err)
			manifests = append(manifests, manifest)
		} else if index > segment.IndexedManifestIndex {
			return manifests
		}
	}
}

// ensureManifest returns the manifest in effect, after a probe if title has none.
func (f *filmFixture) ensureManifest(title segment.TitleRef) (*segment.Manifest, error) {
	if f.listManifests(title) == nil {
		if err := f.runTask(title, segment.TrackManifest, 0); err != nil {
			return nil, err
		}
	}
	manifests := f.listManifests(title)
	return manifests[len(manifests)-1], nil
}

// findSubtitleVersion returns the version with the current subtitles of title, which has manifest.
func (f *filmFixture) findSubtitleVersion(title segment.TitleRef, manifest *segment.Manifest) segment.TitleRef {
	revision, err := f.worker.config.Catalog.(source.Inspector).GetSidecarRevision(f.Context(), filmName)
	if require.NoError(f, err); revision == manifest.GetSidecarRevision() {
		return title
	}
	return f.findOpenGeneration(title.DeriveSubtitleVersion(revision, testProfile))
}

func (f *filmFixture) listRecords(title segment.TitleRef) (records []segment.IndexRecord) {
	for {
		stored := f.store.getData(title.Key(segment.TrackIndexRecord, uint32(len(records))))
		if stored == nil {
			return records
		}
		record, err := segment.DecodeIndexRecord(stored)
		require.NoError(f, err)
		records = append(records, record)
	}
}
