package cold

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// alteringStore passes the content of each Put through alterContent.
type alteringStore struct {
	objectstore.Store
	alterContent func([]byte) []byte
}

func (s alteringStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return s.Store.Put(ctx, name, bytes.NewReader(s.alterContent(data)), size)
}

func TestUploadIsVerifiedToItsLastByte(t *testing.T) {
	objects, err := objectstore.OpenExisting(t.TempDir())
	require.NoError(t, err)
	content := bytes.Repeat([]byte("segment "), 100_000)
	putPack := func(alterContent func([]byte) []byte) error {
		altering := alteringStore{objects, alterContent}
		return putVerifiedObject(t.Context(), altering, "a.pack", bytes.NewReader(content), int64(len(content)))
	}
	require.NoError(t, putPack(func(data []byte) []byte { return data }))
	require.ErrorContains(t, putPack(func(data []byte) []byte { return append(data[:len(data)-1], 0) }), "SHA-256")
	require.ErrorContains(t, putPack(func(data []byte) []byte { return data[:len(data)-1] }), "799999 bytes")
}

func TestInterruptedMovesLowerTheirConcurrencyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mover{moveLimit: maxConcurrentMoves}
		for _, expected := range []int{4, 1, 1} {
			m.updateMoveLimit(true)
			m.updateMoveLimit(false)
			require.Equal(t, expected, m.moveLimit)
		}
		for _, expected := range []int{2, 4, 8, 16, 16} {
			time.Sleep(moveLimitInterval + time.Second)
			m.updateMoveLimit(false)
			require.Equal(t, expected, m.moveLimit)
		}
	})
}

// slowMarkerStore answers Stat after a second, with the state at the start of the call.
type slowMarkerStore struct {
	objectstore.Store
	isUnmounted atomic.Bool
	statCount   atomic.Int64
}

func (s *slowMarkerStore) Stat(context.Context, string) (objectstore.Object, error) {
	s.statCount.Add(1)
	defer time.Sleep(time.Second)
	if s.isUnmounted.Load() {
		return objectstore.Object{}, fs.ErrNotExist
	}
	return objectstore.Object{}, nil
}

func TestMarkerChecksShareOnlyARequestThatStartsAfterThem(t *testing.T) {
	opened, err := index.Open(index.Config{Config: database.Config{FS: vfs.NewMem(), Directory: "/index", Logger: slog.Default()}})
	require.NoError(t, err)
	defer opened.Close()
	for _, isUnmounted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects := &slowMarkerStore{}
			tier := &Tier{index: opened, objects: objects, markerGate: semaphore.NewWeighted(1)}
			var checks sync.WaitGroup
			checks.Go(func() { assert.NoError(t, tier.checkMarker(t.Context(), 1)) })
			time.Sleep(time.Millisecond)
			objects.isUnmounted.Store(isUnmounted)
			for range 10 {
				checks.Go(func() { assert.Equal(t, isUnmounted, tier.checkMarker(t.Context(), 1) != nil) })
			}
			checks.Wait()
			require.True(t, isUnmounted || objects.statCount.Load() == 2, "%d requests, expected 2", objects.statCount.Load())
		})
	}
}
