package storeview

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBurstOfReadsDelaysNoOtherRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewReadQueue(1)
		var group sync.WaitGroup
		startReads := func(count int, flow Flow, timeout time.Duration, expected error) {
			for range count {
				group.Go(func() {
					ctx, cancel := context.WithTimeout(WithFlow(t.Context(), flow), timeout)
					defer cancel()
					if err := queue.AcquirePermit(ctx); assert.ErrorIs(t, err, expected) && err == nil {
						time.Sleep(10 * time.Millisecond)
						queue.ReleasePermit()
					}
				})
			}
			synctest.Wait()
		}
		burst := Flow{ID: 1, ArrivedAt: time.Now().Add(-time.Millisecond)}
		startReads(1000, burst, time.Minute, nil)
		startReads(1, Flow{ID: 2}, 50*time.Millisecond, nil)
		startReads(1, Flow{ID: 1}, 2*backlogAge, nil)
		startReads(1, burst, time.Second, context.DeadlineExceeded)
		startReads(1000, burst, time.Minute, nil)
		view := &View{peerQueue: NewReadQueue(1), readQueue: queue}
		time.Sleep(2 * time.Second)
		assert.Zero(t, view.GetReadDelay())
		startReads(100, Flow{ID: 3, IsPlayback: true}, time.Minute, nil)
		time.Sleep(time.Second)
		assert.Greater(t, view.GetReadDelay(), time.Second/2)
		group.Wait()
		assert.Zero(t, view.GetReadDelay())
		assert.Equal(t, 1, queue.freeCount)
		assert.Empty(t, queue.flows)
	})
}
