package delivery

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/gateway/viewer"
)

// LinkSlot is the permission to send one segment on a congested outbound link.
type LinkSlot struct {
	queue *tierQueue
	fetch *tieredFetch
}

// WaitForLink returns when a response with the need of getNeed may use the link. It precedes the fetch, so that a
// request that waits holds no segment. Unless it fails, the caller must call either StartResponse or Release.
func (o *Originals) WaitForLink(ctx context.Context, getNeed func() viewer.Need) (*LinkSlot, error) {
	slot := &LinkSlot{queue: o.linkTiers, fetch: &tieredFetch{requestCount: 1, started: make(chan struct{})}}
	if err := slot.queue.waitForStart(ctx, slot.fetch, getNeed); err != nil {
		slot.Release()
		return nil, err
	}
	return slot, nil
}

// StartResponse keeps the slot until the call of onArrival, as a sendbudget.Tracking.OnArrival.
func (s *LinkSlot) StartResponse() (onArrival func(measuredBytes int)) {
	startedAt := time.Now()
	return func(measuredBytes int) { s.queue.endFetch(s.fetch, measuredBytes, time.Since(startedAt)) }
}

// Release ends a slot that has had no response.
func (s *LinkSlot) Release() { s.queue.endFetch(s.fetch, 0, 0) }
