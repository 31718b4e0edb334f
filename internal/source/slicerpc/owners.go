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
	// times the median peak of Client.loadTimes. So an archive that is slow for all workers gets few further requests.
	hedgeSilenceRatio, hedgeLoadRatio = 2, 2
	// Each load lowers the peak of its owner by 1/peakDecaySpan.
	peakDecaySpan = 8
	// peakLifetime bounds the time for which an outage of the archive delays hedges after its end.
	peakLifetime = 8 * time.Second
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

// loadTimeEstimator tracks the durations of one owner's successful loads.
type loadTimeEstimator struct {
	peak, latest            time.Duration
	peakTime, latestEndTime time.Time
	// baseline replaces an expired peak. It rises only if two loads that do not overlap are slow, which one outage cannot cause.
	baseline time.Duration
}

func (e *loadTimeEstimator) recordLoad(elapsed time.Duration) {
	now := time.Now()
	if now.Sub(e.latestEndTime) >= elapsed {
		e.baseline = e.latest
	}
	e.baseline, e.latest, e.latestEndTime = min(e.baseline, elapsed), elapsed, now
	if e.peak -= e.peak / peakDecaySpan; elapsed >= e.peak || now.Sub(e.peakTime) > peakLifetime {
		e.peak, e.peakTime = elapsed, now
	}
}

// getPeak returns 0 if the owner has served no load.
func (e *loadTimeEstimator) getPeak() time.Duration {
	if e.peak > 0 && time.Since(e.peakTime) > peakLifetime {
		return max(e.baseline, time.Nanosecond)
	}
	return e.peak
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
	c.loadTimes[segment.HashTitle(address)%uint64(len(c.loadTimes))].recordLoad(elapsed)
}

func (c *Client) computeHedgeDelay(ctx context.Context) time.Duration {
	minDelay := hedgeSilenceRatio * c.SilenceTimeout
	if source.PrefersFewRequests(ctx) {
		minDelay += extraHeartbeatInterval
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var peaks []time.Duration
	for index := range c.loadTimes {
		if peak := c.loadTimes[index].getPeak(); peak > 0 {
			peaks = append(peaks, peak)
		}
	}
	if slices.Sort(peaks); len(peaks) == 0 {
		return minDelay
	}
	return max(minDelay, hedgeLoadRatio*peaks[(len(peaks)-1)/2])
}
