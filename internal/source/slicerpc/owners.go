package slicerpc

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// maxOwnerCount is the number of owners that are asked before a worker reads a slice by itself.
	maxOwnerCount = 2
	// The next owner is asked after hedgeSilenceRatio times Client.SilenceTimeout, and at least hedgeLoadRatio
	// times the median of Client.peakLoadTimes. So an archive that is slow for all workers gets few further requests.
	hedgeSilenceRatio, hedgeLoadRatio = 2, 2
	// Each load lowers the peak of its owner by 1/peakDecaySpan.
	peakDecaySpan = 8
	// ownerExclusionTime is the time for which a stalled owner is not asked, unless it answers its pending request.
	ownerExclusionTime = 30 * time.Second
	// loadTimeout exceeds all attempts of an owner to read a slice.
	loadTimeout = 5 * time.Minute
)

type loadResult struct {
	address  string
	response []byte
	err      error
}

// AskOwner implements sealed.Peers. An owner that cannot reach the archive still sends heartbeats, so a slow one gets a hedge.
func (c *Client) AskOwner(ctx context.Context, id sealed.SliceID, request []byte) (response []byte, address string) {
	results, excluded := make(chan loadResult, maxOwnerCount), slices.Collect(c.stalledOwners.Keys())
	var asked []string
	for hasFailure := false; len(asked) < maxOwnerCount && ctx.Err() == nil; {
		owner := c.members.Load().findOwner(id, slices.Concat(excluded, asked))
		if owner == "" {
			break
		}
		asked = append(asked, owner)
		go func() { results <- c.requestLoad(ctx, owner, request) }()
		select {
		case result := <-results:
			if result.err == nil {
				if result.address != asked[0] && !hasFailure {
					c.excludeOwner(asked[0], results)
				}
				return result.response, result.address
			}
			hasFailure = true
		case <-time.After(c.computeHedgeDelay(ctx)):
		case <-ctx.Done():
		}
	}
	return nil, ""
}

// excludeOwner excludes the owner at address for ownerExclusionTime, or until pendingResult is a success.
func (c *Client) excludeOwner(address string, pendingResult <-chan loadResult) {
	c.stalledOwners.Set(address, struct{}{})
	go func() {
		if result := <-pendingResult; result.err == nil {
			c.stalledOwners.Invalidate(address)
		}
	}()
}

// requestLoad ignores the cancellation of ctx, as the owner's read does.
func (c *Client) requestLoad(ctx context.Context, address string, request []byte) loadResult {
	nextHop, ownerAddress := c.findRoute(address)
	message := &workerpb.LoadRequest{Data: request, OwnerAddress: ownerAddress}
	if source.PrefersFewRequests(ctx) {
		message.ExtraHeartbeatIntervalMs = uint32(extraHeartbeatInterval.Milliseconds())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := c.callLoad(ctx, nextHop, message)
	if err != nil {
		c.failureCount.Inc()
	} else {
		c.recordLoadTime(address, time.Since(startTime))
	}
	return loadResult{address, response, err}
}

func (c *Client) recordLoadTime(address string, elapsed time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peak := &c.peakLoadTimes[segment.HashTitle(address)%uint64(len(c.peakLoadTimes))]
	*peak = max(elapsed, *peak-*peak/peakDecaySpan)
}

func (c *Client) computeHedgeDelay(ctx context.Context) time.Duration {
	minDelay := hedgeSilenceRatio * c.SilenceTimeout
	if source.PrefersFewRequests(ctx) {
		minDelay += extraHeartbeatInterval
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peaks := slices.DeleteFunc(slices.Clone(c.peakLoadTimes[:]), func(peak time.Duration) bool { return peak == 0 })
	if slices.Sort(peaks); len(peaks) == 0 {
		return minDelay
	}
	return max(minDelay, hedgeLoadRatio*peaks[(len(peaks)-1)/2])
}
