package sourcestate

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

type remoteCatalog struct{ source.Catalog }

func (remoteCatalog) IsRemote() bool { return true }

func TestRemoteStatusIsPolledRarelyAndNeverExpires(t *testing.T) {
	for _, laterErr := range []error{nil, source.ErrThrottled} {
		synctest.Test(t, func(t *testing.T) {
			var loadCount atomic.Int64
			tracker := &Tracker{config: Config{Catalog: remoteCatalog{}}}
			tracker.statuses = newPoller(t.Context(), func(_ context.Context, id string, _ Status) (Status, error) {
				if time.Sleep(100 * time.Millisecond); loadCount.Add(1) > 1 && laterErr != nil {
					return Status{}, laterErr
				}
				return Status{Title: segment.TitleRef{ID: id}}, nil
			})
			tracker.LookUpStatus(t.Context(), "film")
			for range 300 {
				time.Sleep(2 * time.Second)
				startTime := time.Now()
				require.Less(t, time.Since(tracker.LookUpStatus(t.Context(), "film").observedAt), statusLifetime)
				require.Zero(t, time.Since(startTime), "a request waited for the source")
			}
			require.LessOrEqual(t, loadCount.Load(), int64(15))
			time.Sleep(time.Second)
		})
	}
}
