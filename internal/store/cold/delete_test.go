package cold

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// unansweringStore receives each upload, and loses its response.
type unansweringStore struct {
	slowMarkerStore
	isRemote bool
}

func (s *unansweringStore) IsRemote() bool { return s.isRemote }

func (*unansweringStore) Put(_ context.Context, _ string, content io.Reader, _ int64) error {
	_, _ = io.Copy(io.Discard, content)
	return context.DeadlineExceeded
}

func TestUnansweredUploadStaysPendingWhileAServerCanCompleteIt(t *testing.T) {
	opened, err := index.Open(index.Config{Config: database.Config{FS: vfs.NewMem(), Directory: "/index", Logger: slog.Default()}})
	require.NoError(t, err)
	defer opened.Close()
	for _, isRemote := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects := &unansweringStore{isRemote: isRemote}
			tier := &Tier{Config: Config{ID: 1}, index: opened, objects: objects, markerGate: semaphore.NewWeighted(1)}
			require.ErrorIs(t, tier.uploadPack(t.Context(), packUpload{}, 1), context.DeadlineExceeded)
			require.Equal(t, !isRemote, tier.shouldAbort(index.BeginPack{Node: 1}))
			time.Sleep(lateUploadPeriod)
			require.True(t, tier.shouldAbort(index.BeginPack{Node: 1}))
		})
	}
}
