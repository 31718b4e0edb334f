package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/store/model"
)

// readyStore answers calls, whether or not its watch is current.
type readyStore struct {
	Watcher
	isCurrent bool
}

func (s *readyStore) IsCurrent() bool                         { return s.isCurrent }
func (*readyStore) GetBackpressure() demand.Backpressure      { return demand.Backpressure{} }
func (*readyStore) GetPublishCapacity() model.PublishCapacity { return model.PublishCapacity{} }
func (*readyStore) CheckReadiness() error                     { return nil }

func TestASchedulerWithoutAWatchRefusesDemand(t *testing.T) {
	store := &readyStore{}
	scheduler := &server{Watcher: store, store: store, startedAt: time.Now()}
	scheduler.dispatcher = dispatch.New(dispatch.Config{}, scheduler)
	checkAfter := func(duration time.Duration) error {
		for range duration / claim.TickInterval {
			scheduler.dispatcher.ApplyReport(time.Since(scheduler.startedAt), 1,
				claim.Report{Registration: &claim.Registration{SlotCount: 1}, Slots: claim.Slots{claim.IdleSlack}})
			scheduler.tick()
		}
		return scheduler.checkAcceptanceLocked()
	}
	require.NoError(t, checkAfter(time.Second))
	require.ErrorContains(t, checkAfter(time.Second), "events")
	store.isCurrent = true
	require.NoError(t, checkAfter(claim.TickInterval))
}
