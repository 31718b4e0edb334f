package sourcestate

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// throttledCatalog throttles until endTime.
type throttledCatalog struct {
	remoteCatalog
	endTime time.Time
}

func (c throttledCatalog) HasHeadroom() bool { return time.Now().After(c.endTime) }

func TestThrottledPollIsRepeatedOnceTheThrottlingEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := throttledCatalog{endTime: time.Now().Add(3*remoteRefreshInterval + 10*time.Second)}
		tracker := &Tracker{config: Config{Catalog: catalog}}
		var loadCount atomic.Int64
		tracker.statuses = newPoller(t.Context(), func(_ context.Context, id string, _ Status) (Status, error) {
			if loadCount.Add(1) == 1 {
				return Status{Title: segment.TitleRef{ID: id}}, nil
			} else if !catalog.HasHeadroom() {
				return Status{}, source.ErrThrottled
			}
			return Status{NotFoundErr: problem.Errorf(problem.TitleNotFound, "deleted")}, nil
		})
		for !catalog.HasHeadroom() {
			tracker.LookUpStatus(t.Context(), "film")
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 4, loadCount.Load())
		tracker.LookUpStatus(t.Context(), "film")
		synctest.Wait()
		require.False(t, tracker.LookUpStatus(t.Context(), "film").Value.HasTitle())
	})
}
