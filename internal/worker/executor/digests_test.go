package executor

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/source/sequential"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	chunkedName                      = "film.playhead"
	chunkedCount, chunkedObjectBytes = 40, 64 << 10
)

// recordStore is a write-once store whose publishes wait for gate, and fail while isFull.
type recordStore struct {
	baseStore
	objects      sync.Map
	gate         sync.RWMutex
	isFull       atomic.Bool
	failureCount atomic.Int64
}

func (s *recordStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	if data, isStored := s.objects.Load(key); isStored {
		return storeclient.Object{Data: data.([]byte)}, nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

func (s *recordStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if s.isFull.Load() {
		s.failureCount.Add(1)
		return model.Entry{}, false, model.ErrFull
	}
	_, wasStored := s.objects.LoadOrStore(key, content.Data)
	return model.Entry{Key: key}, !wasStored, nil
}

func (s *recordStore) ListEntries(context.Context, string) (entries []model.Entry, _ error) {
	for key := range s.objects.Range {
		entries = append(entries, model.Entry{Key: key.(segment.Key)})
	}
	return entries, nil
}

// digestFixture serves chunks that share a key, and that only their ETags bind to their positions.
type digestFixture struct {
	*testing.T
	directory string
	plaintext []byte
	identity  sealed.Identity
	store     recordStore
	worker    *Executor
	// copyCount is part of the ETag of each chunk.
	copyCount atomic.Int64
}

func newDigestFixture(t *testing.T) *digestFixture {
	f := &digestFixture{T: t, directory: t.TempDir(), plaintext: make([]byte, chunkedCount*chunkedObjectBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.plaintext)
	secret, _, err := sealed.GenerateIdentity(false)
	require.NoError(t, err)
	f.identity, _ = sealed.ParseIdentity(secret)
	for index := range chunkedCount {
		f.writeChunk(index, f.encryptChunk(index))
	}
	f.writeManifest()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		data, err := os.ReadFile(filepath.Join(f.directory, strings.TrimPrefix(request.URL.Path, "/bucket")))
		if err != nil {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return
		} else if writer.Header().Set("ETag", `"`+f.computeETag(data)+`"`); sealed.IsManifestName(request.URL.Path) {
			writer.Header().Set("ETag", fmt.Sprintf(`"%.8x"`, sha256.Sum256(data)))
		}
		http.ServeContent(writer, request, "", time.Unix(1e9, 0), bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	f.restartWorker()
	return f
}

func (f *digestFixture) computeETag(data []byte) string {
	return fmt.Sprintf("%.8x-%d", sha256.Sum256(data), f.copyCount.Load())
}

func (f *digestFixture) encryptChunk(index int) []byte {
	block, _ := aes.NewCipher(make([]byte, 32))
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead.Seal(nil, nil, f.plaintext[index*chunkedObjectBytes:][:chunkedObjectBytes], nil)
}

func (f *digestFixture) getChunkPath(index int) string {
	return filepath.Join(f.directory, fmt.Sprint("part-", index))
}

func (f *digestFixture) writeChunk(index int, stored []byte) {
	require.NoError(f, os.WriteFile(f.getChunkPath(index), stored, 0o600))
}

func (f *digestFixture) readChunk(index int) []byte {
	stored, err := os.ReadFile(f.getChunkPath(index))
	require.NoError(f, err)
	return stored
}

// writeManifest gives the title a new revision.
func (f *digestFixture) writeManifest() {
	var chunks []*sealed.Chunk
	for index := range chunkedCount {
		stored := f.readChunk(index)
		chunks = append(chunks, &sealed.Chunk{
			Name: fmt.Sprint("part-", index), Cipher: sealed.CipherGCM, Size: chunkedObjectBytes, StoredSize: int64(len(stored)),
			Key: make([]byte, 32), ETag: f.computeETag(stored),
		})
	}
	store, err := objectstore.OpenExisting(f.directory)
	require.NoError(f, err)
	replaced, err := objectstore.StatReplaced(f.Context(), store, chunkedName)
	require.NoError(f, err)
	writer := sealed.Writer{Store: store, Recipients: []age.Recipient{f.identity.Recipient}}
	require.NoError(f, writer.WriteManifest(f.Context(), replaced, chunks))
}

func (f *digestFixture) restartWorker() {
	catalog, err := archive.Open(archive.Config{Location: "s3://bucket", Identities: []sealed.Identity{f.identity}})
	require.NoError(f, err)
	f.worker = New(Config{Catalog: catalog, Profile: testProfile, Store: &f.store})
	f.Cleanup(f.worker.Close)
}

// copyArchive changes the ETag of each chunk, and empties the worker's caches.
func (f *digestFixture) copyArchive() {
	f.copyCount.Add(1)
	f.restartWorker()
}

func (f *digestFixture) getVersion(generation segment.Generation) segment.TitleRef {
	revision, err := f.worker.config.Catalog.GetRevision(f.Context(), chunkedName)
	require.NoError(f, err)
	return segment.NewTitleRef(chunkedName, revision, testProfile, generation)
}

// runTask reads the first byteCount bytes of title in a task of track, which then ends with result.
func (f *digestFixture) runTask(title segment.TitleRef, track segment.Track, byteCount int, result error) error {
	return f.worker.useSource(f.Context(), Task{Title: title, Track: track}, func(ctx context.Context, task Task, _ string) error {
		data, err := io.ReadAll(io.LimitReader(source.NewReader(ctx, task.file), int64(byteCount)))
		require.True(f, bytes.HasPrefix(f.plaintext, data), "the task has read other bytes")
		return errors.Join(err, result)
	})
}

func (f *digestFixture) playTitle(title segment.TitleRef) error {
	return f.runTask(title, segment.Track720p, len(f.plaintext), nil)
}

func (f *digestFixture) runPass(title segment.TitleRef) (damageCount int) {
	task := Task{Title: title, Track: segment.TrackIndexRecord}
	require.NoError(f, f.worker.useSource(f.Context(), task, func(ctx context.Context, task Task, _ string) error {
		_, pass := sequential.Start(ctx)
		defer pass.Close()
		damage, err := pass.Finish(task.file.File)
		damageCount = len(damage)
		return err
	}))
	return damageCount
}

func (f *digestFixture) countRecords(title segment.TitleRef) (recordCount int) {
	for key := range f.store.objects.Range {
		if key.(segment.Key).Title == title.TitleVersion {
			recordCount++
		}
	}
	return recordCount
}

func (f *digestFixture) waitForRecords(title segment.TitleRef, expectedCount int) {
	require.Eventually(f, func() bool { return f.countRecords(title) == expectedCount }, 30*time.Second, time.Millisecond)
}

func (f *digestFixture) purgeVersion(title segment.TitleRef) {
	for key := range f.store.objects.Range {
		if key.(segment.Key).Title == title.TitleVersion {
			f.store.objects.Delete(key)
		}
	}
}

func TestEveryVersionFindsTheDigestsOfAnother(t *testing.T) {
	for name, getOther := range map[string]func(*digestFixture) segment.TitleRef{
		"generation": func(f *digestFixture) segment.TitleRef { return f.getVersion(1) },
		"subtitles": func(f *digestFixture) segment.TitleRef {
			return f.getVersion(0).DeriveSubtitleVersion("edit", testProfile)
		},
		"revision": func(f *digestFixture) segment.TitleRef {
			f.writeManifest()
			return f.getVersion(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDigestFixture(t)
			indexed := f.getVersion(0)
			require.Zero(t, f.runPass(indexed))
			other := getOther(f)
			f.copyArchive()
			require.NoError(t, f.playTitle(other))
			if name != "subtitles" {
				f.waitForRecords(other, chunkedCount)
				f.purgeVersion(indexed)
			}
			f.restartWorker()
			require.Zero(t, f.runPass(other))
		})
	}
}

func TestRecordsOfAnotherVersionAcceptNoOtherChunk(t *testing.T) {
	f := newDigestFixture(t)
	indexed, next := f.getVersion(0), f.getVersion(1)
	require.Zero(t, f.runPass(indexed))
	intact := f.readChunk(7)
	for defect, stored := range map[string][]byte{"swapped": f.readChunk(8), "foreign": f.encryptChunk(9)} {
		f.writeChunk(7, stored)
		f.copyArchive()
		require.Equal(t, problem.SourceDamaged, problem.GetCode(f.playTitle(next)), defect)
		f.restartWorker()
		require.Equal(t, 1, f.runPass(next), defect)
	}

	f.writeChunk(7, intact)
	f.restartWorker()
	require.NoError(t, f.playTitle(next))
	f.store.isFull.Store(true) // A purged version takes no further record.
	f.store.gate.Lock()
	f.store.objects.Clear()
	f.store.gate.Unlock()
	f.restartWorker()
	require.ErrorContains(t, f.playTitle(f.getVersion(2)), "no recorded tag matches it")
}

func TestNewVersionKeepsTheDigestsOfAPurgedPredecessor(t *testing.T) {
	for _, isIndexed := range []bool{true, false} {
		f := newDigestFixture(t)
		first, expectedCount := f.getVersion(0), 1
		if isIndexed {
			require.Zero(t, f.runPass(first))
		} else {
			require.NoError(t, f.playTitle(first))
			f.waitForRecords(first, chunkedCount)
			expectedCount = chunkedCount - 1
		}
		f.writeChunk(7, f.encryptChunk(7)) // The old entry of this chunk must not occupy the record of its new one.
		f.writeManifest()
		f.restartWorker()
		next := f.getVersion(0)
		require.NoError(t, f.runTask(next, segment.TrackManifest, 0, nil))
		f.waitForRecords(next, expectedCount)
		f.purgeVersion(first)
		require.NoError(t, f.playTitle(next))
		f.waitForRecords(next, expectedCount+1)
		f.copyArchive()
		require.NoError(t, f.playTitle(next))
	}
}

func TestPassCompletesTheRecordOfADamagedPass(t *testing.T) {
	f := newDigestFixture(t)
	title, stored := f.getVersion(0), f.readChunk(7)
	require.NoError(t, os.Remove(f.getChunkPath(7)))
	require.Equal(t, 1, f.runPass(title))
	f.writeChunk(7, stored)
	require.Zero(t, f.runPass(title))
	require.Equal(t, 2, f.countRecords(title))
	f.copyArchive()
	require.NoError(t, f.playTitle(title))
}

func TestChunksInThePlaintextCacheGetTheirRecords(t *testing.T) {
	for name, readTitle := range map[string]func(*digestFixture, segment.TitleRef){
		"probe": func(f *digestFixture, title segment.TitleRef) {
			require.NoError(f, f.runTask(title, segment.TrackManifest, len(f.plaintext), nil))
		},
		"failed probe": func(f *digestFixture, title segment.TitleRef) {
			require.Error(f, f.runTask(title, segment.TrackManifest, len(f.plaintext), context.Canceled))
			require.Zero(f, f.countRecords(title))
			require.NoError(f, f.runTask(title, segment.TrackManifest, len(f.plaintext), nil))
		},
		"slow store": func(f *digestFixture, title segment.TitleRef) {
			f.store.gate.Lock()
			defer f.store.gate.Unlock()
			require.NoError(f, f.playTitle(title))
		},
		"failed save": func(f *digestFixture, title segment.TitleRef) {
			f.store.isFull.Store(true)
			require.NoError(f, f.playTitle(title))
			require.Eventually(f, func() bool { return f.store.failureCount.Load() > 0 }, 30*time.Second, time.Millisecond)
			f.store.isFull.Store(false)
			require.Eventually(f, func() bool { return f.playTitle(title) == nil && f.countRecords(title) == chunkedCount },
				30*time.Second, 10*time.Millisecond)
		},
		"purged version": func(f *digestFixture, title segment.TitleRef) {
			purged := f.getVersion(1)
			require.NoError(f, f.playTitle(purged))
			f.waitForRecords(purged, chunkedCount)
			f.purgeVersion(purged)
			require.NoError(f, f.playTitle(title))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDigestFixture(t)
			title := f.getVersion(0)
			readTitle(f, title)
			f.waitForRecords(title, chunkedCount)
			f.copyArchive()
			require.NoError(t, f.playTitle(title))
		})
	}
}

// failingRecordStore fails each read for which beforeGet does.
type failingRecordStore struct {
	*recordStore
	beforeGet func() error
}

func (s failingRecordStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	if err := s.beforeGet(); err != nil {
		return storeclient.Object{}, err
	}
	return s.recordStore.Get(ctx, key)
}

func TestSlowStoreMultipliesNoReadsOfTheSource(t *testing.T) {
	errColdTier := errors.New("the cold tier does not answer")
	for name, testCase := range map[string]struct {
		track                                segment.Track
		isIndexed, isAbandoned, isReadInFull bool
		failure                              error
	}{
		"remux":                 {track: segment.TrackOriginal, failure: storeclient.ErrUnavailable},
		"abandoned remux":       {track: segment.TrackOriginal, failure: storeclient.ErrUnavailable, isAbandoned: true},
		"indexed encode":        {track: segment.Track720p, failure: storeclient.ErrUnavailable, isIndexed: true},
		"encode without a pass": {track: segment.Track720p, failure: storeclient.ErrUnavailable, isReadInFull: true},
		"unreadable record":     {track: segment.TrackOriginal, failure: errColdTier, isIndexed: true, isReadInFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDigestFixture(t)
			title := f.getVersion(0)
			require.Zero(t, f.runPass(title))
			f.waitForRecords(title, 1)
			f.restartWorker()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var readCount atomic.Int64
			f.worker.config.Store = failingRecordStore{&f.store, func() error {
				if testCase.isAbandoned {
					cancel()
				} else if readCount.Add(1) > 2 && !testCase.isReadInFull {
					return nil
				}
				return testCase.failure
			}}
			task := Task{Title: title, Track: testCase.track}
			err := f.worker.useSource(ctx, task, func(ctx context.Context, task Task, _ string) error {
				task.isIndexed.Store(testCase.isIndexed)
				// The load of a block outlives its task, and this read awaits its end.
				_, err := task.file.ReadAt(source.LimitReadAhead(context.WithoutCancel(ctx), 0), make([]byte, 1), 0)
				return err
			})
			if testCase.isAbandoned {
				require.Equal(t, problem.Busy, problem.GetCode(err))
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, testCase.isReadInFull, f.worker.config.Catalog.(*archive.Catalog).GetSliceHolder().ReadBytes.Load() > 0)
		})
	}
}
