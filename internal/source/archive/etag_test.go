package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/source/sequential"
)

const etagChunkBytes = 2 << 20

// etagFixture serves film.playhead, whose manifest has the ETags of two chunks, over S3. It is written as a directory.
type etagFixture struct {
	*fixture
	plaintext []byte
	// copyCount is part of the ETag of each chunk.
	copyCount, requestCount atomic.Int64
	isThrottled             atomic.Bool
}

func newETagFixture(t *testing.T) *etagFixture {
	directory := t.TempDir()
	f := &etagFixture{fixture: newFixture(t, directory), plaintext: generateBytes(7, 2*etagChunkBytes)}
	computeETag := func(data []byte) string { return fmt.Sprintf("%.8x-%d", sha256.Sum256(data), f.copyCount.Load()) }
	key := f.writeGCMTitle(f.plaintext, etagChunkBytes)
	var chunks []*sealed.Chunk
	for _, name := range []string{"film/0", "film/1"} {
		stored := f.readObject(name)
		chunks = append(chunks, &sealed.Chunk{
			Name: name, Cipher: sealed.CipherGCM, Size: etagChunkBytes, StoredSize: int64(len(stored)), Key: key,
			ETag: computeETag(stored),
		})
	}
	require.NoError(t, f.writer.WriteManifest(t.Context(), f.statReplaced("film.playhead"), chunks))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.requestCount.Add(1)
		data, err := os.ReadFile(filepath.Join(directory, strings.TrimPrefix(request.URL.Path, "/bucket")))
		if writer.Header().Set("ETag", `"`+computeETag(data)+`"`); sealed.IsManifestName(request.URL.Path) {
			writer.Header().Set("ETag", `"manifest"`)
		}
		switch {
		case f.isThrottled.Load():
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case err != nil:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		default:
			http.ServeContent(writer, request, "", time.Unix(1e9, 0), bytes.NewReader(data))
		}
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	f.config.Location = "s3://bucket"
	return f
}

// readInEveryWay returns the results of a read, a sparse read and a pass of chunk 1, each with empty caches.
func (f *etagFixture) readInEveryWay(ctx context.Context) (errs []error) {
	for index := range 3 {
		opened, err := f.openTitle("film.playhead")
		require.NoError(f, err)
		buffer := make([]byte, 100)
		switch passCtx, pass := sequential.Start(ctx); index {
		case 0:
			_, err = opened.ReadAt(ctx, buffer, etagChunkBytes)
		case 1:
			_, err = opened.NewSparseReader(ctx).ReadAt(buffer, etagChunkBytes)
		default:
			_, err = opened.ReadAt(passCtx, buffer, etagChunkBytes)
			pass.Close()
		}
		if errs = append(errs, err); err == nil {
			require.Equal(f, f.plaintext[etagChunkBytes:][:100], buffer)
		}
	}
	return errs
}

func TestChunkWithAnotherETagNeedsItsRecordedTag(t *testing.T) {
	f := newETagFixture(t)
	indexed := sealed.WithDigestStore(t.Context(), &memoryDigestStore{})
	require.NoError(t, f.runPass(indexed))
	f.copyCount.Add(1)
	require.Equal(t, make([]error, 3), f.readInEveryWay(indexed))
	for _, err := range f.readInEveryWay(sealed.WithDigestStore(t.Context(), &memoryDigestStore{})) {
		requireProblem(t, err, problem.SourceDamaged, "its ETag has changed")
	}
	f.writeObject("film/1", f.readObject("film/0"))
	for _, err := range f.readInEveryWay(indexed) {
		requireProblem(t, err, problem.SourceDamaged, "its ETag has changed")
	}
}

func TestRepeatedRefusalOfAnotherETagSendsNoRequest(t *testing.T) {
	f := newETagFixture(t)
	f.copyCount.Add(1)
	opened, err := f.openTitle("film.playhead")
	require.NoError(t, err)
	for offset := range int64(100) {
		_, err = opened.ReadAt(t.Context(), make([]byte, 1), offset)
		requireProblem(t, err, problem.SourceDamaged, "its ETag has changed")
		_, err = opened.NewSparseReader(t.Context()).ReadAt(make([]byte, 1), offset)
		requireProblem(t, err, problem.SourceDamaged, "its ETag has changed")
	}
	require.Less(t, f.requestCount.Load(), int64(30))
}

func TestUncachedReadFindsThatACachedChunkIsMissing(t *testing.T) {
	f := newETagFixture(t)
	catalog := f.openCatalog()
	require.NoError(t, readFilm(t.Context(), t, catalog, f.plaintext, 0))
	require.NoError(t, f.writer.Store.Delete(t.Context(), "film/0"))
	require.NoError(t, readFilm(blockcache.WithPrivateCache(t.Context(), MinCacheBytes), t, catalog, f.plaintext, 0))
	err := readFilm(blockcache.WithPrivateCache(source.MarkUncached(t.Context()), MinCacheBytes), t, catalog, f.plaintext, 0)
	requireProblem(t, err, problem.SourceDamaged, "is missing")
}

func TestOnlyBackgroundReadsPauseAfterThrottling(t *testing.T) {
	f := newETagFixture(t)
	catalog := f.openCatalog()
	opened, err := catalog.OpenObject(t.Context(), "film.playhead")
	require.NoError(t, err)
	f.isThrottled.Store(true)
	var polls sync.WaitGroup
	for range 40 {
		polls.Go(func() { _, _ = catalog.GetRevision(t.Context(), "film.playhead") })
	}
	polls.Wait()
	f.isThrottled.Store(false)
	ctx, cancel := context.WithTimeout(source.MarkBackground(t.Context()), 300*time.Millisecond)
	defer cancel()
	_, err = opened.ReadAt(ctx, make([]byte, 1), 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, readFilm(t.Context(), t, catalog, f.plaintext, 0))
}

func TestReopeningAFileWithFewRequestsSendsNoneAndReadsNoOtherRevision(t *testing.T) {
	f := newETagFixture(t)
	f.writeObject("film.mp4", f.plaintext)
	catalog, ctx := f.openCatalog(), source.PreferFewRequests(t.Context())
	revision, err := catalog.GetRevision(ctx, "film.mp4")
	require.NoError(t, err)
	_, err = catalog.Open(ctx, "film.mp4", revision)
	require.NoError(t, err)
	f.writeObject("film.mp4", generateBytes(8, len(f.plaintext)))
	f.requestCount.Store(0)
	opened, err := catalog.Open(ctx, "film.mp4", revision)
	require.NoError(t, err)
	require.Zero(t, f.requestCount.Load())
	_, err = opened.ReadAt(ctx, make([]byte, 1), etagChunkBytes)
	requireProblem(t, err, problem.VersionGone, "was replaced")
}
