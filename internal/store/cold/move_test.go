package cold

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/objectstore"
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
