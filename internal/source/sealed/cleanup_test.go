package sealed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/wait"
)

type slowDeletionStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowDeletionStore) Delete(ctx context.Context, _ string) error {
	return wait.Sleep(ctx, s.delay)
}

func TestInterruptedCleanupContinuesOnlyWhileTheStoreResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := make([]string, 100)
		require.NoError(t, DeleteChunks(t.Context(), slowDeletionStore{delay: time.Hour}, names))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, DeleteChunks(ctx, slowDeletionStore{delay: time.Second}, names))
		startTime := time.Now()
		require.Error(t, DeleteChunks(ctx, slowDeletionStore{delay: time.Hour}, names))
		require.Equal(t, interruptedDeletionTimeout, time.Since(startTime))
	})
}
