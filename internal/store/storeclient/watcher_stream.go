package storeclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// The watcher leaves a node that is behind what half of the nodes had
	// applied lagCheckCount checks ago. That one rule covers a node that is
	// paused, partitioned from this client, partitioned from the leader, or slow.
	lagCheckInterval = 50 * time.Millisecond
	lagCheckCount    = 6
	// longLagCheckCount bounds the lag behind any node, in case most of them cannot apply.
	longLagCheckCount = 40
	// silentCheckCount ends a silent stream when no commits reveal its lag.
	silentCheckCount = 10
	failoverDelay    = 10 * time.Millisecond
)

func (w *Watcher) followNodes(ctx context.Context) {
	previousAddress, warnings := "", rate.Sometimes{Interval: time.Second}
	for backoff := wait.NewBackoff(failoverDelay, maxRetryDelay); ctx.Err() == nil; _ = backoff.Sleep(ctx) {
		w.resendSubscriptions()
		member, ok := selectNode(w.client.pool.GetMembers(), previousAddress)
		if !ok {
			continue
		}
		if err := w.followNode(ctx, member); ctx.Err() == nil {
			warnings.Do(func() {
				w.client.config.Logger.Warn("the watch moves to another store node", "address", member.Address, "error", err)
			})
		}
		previousAddress = member.Address
		backoff.Reset()
	}
}

// selectNode returns a random one of the best reachable nodes.
func selectNode(members []transport.Member, previousAddress string) (selected transport.Member, ok bool) {
	bestScore := 0.0
	for _, member := range members {
		state := member.GetReachableState()
		if state.GetClusterId() == 0 {
			continue
		}
		score := 1.0
		for _, isPreferred := range []bool{
			state.WaitingFor == "", !state.IsLagging, member.Address != previousAddress, member.IsResponsive(),
		} {
			score *= 2
			if isPreferred {
				score++
			}
		}
		if score += rand.Float64(); score > bestScore {
			selected, bestScore = member, score
		}
	}
	return selected, bestScore > 0
}

func (w *Watcher) followNode(ctx context.Context, member transport.Member) error {
	// A connection of its own keeps events from queueing behind shard reads.
	channel, err := w.client.pool.Dial(member.Address)
	if err != nil {
		return err
	}
	defer channel.Close()
	group, ctx := errgroup.WithContext(ctx)
	var idleCheckCount atomic.Int32
	group.Go(func() error { return w.monitorNode(ctx, member, &idleCheckCount) })
	group.Go(func() error {
		stream, err := storepb.NewStoreServiceClient(channel).Watch(ctx)
		if err == nil {
			err = stream.Send(&storepb.WatchRequest{
				LastPosition: w.position, Series: uint32(w.series), Epochs: storepb.EncodeLineage(w.knownEpochs),
				Epoch: uint32(w.epoch),
			})
		}
		if err != nil {
			return err
		}
		var reportedIndex atomic.Uint64
		group.Go(func() error {
			if err := w.waitUntilCaughtUp(ctx, member, &reportedIndex); err != nil {
				return err
			}
			return w.sendRequests(ctx, stream)
		})
		for {
			idleCheckCount.Store(0)
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			reportedIndex.Store(response.Position.GetAppliedIndex())
			// Time spent in onEvent is not silence of the node.
			idleCheckCount.Store(math.MinInt32)
			if err := w.deliverResponse(response); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// HasMajorityContact is false if status shows only a minority without a leader, which would not learn of a purge.
func HasMajorityContact(status Status) bool {
	reachableCount := 0
	for _, member := range status.Members {
		if member.State != StateUnreachable && member.State != StateLost {
			reachableCount++
		}
	}
	return status.IsWritable || 2*reachableCount > len(status.Members)
}

// waitUntilCaughtUp returns once member, whose stream has reported reportedIndex, is known to have applied what
// the store had committed at the call. Snapshots of any other node could include a title that was purged long ago.
func (w *Watcher) waitUntilCaughtUp(ctx context.Context, member transport.Member, reportedIndex *atomic.Uint64) error {
	if err := retryWithBackoff(ctx, func() bool {
		status, _ := w.client.GetStatus(ctx) // It fails only if ctx is done.
		return HasMajorityContact(status)
	}); err != nil {
		return err
	}
	requiredIndex := findHighestAppliedIndex(w.client.pool.GetMembers())
	return wait.NewBackoff(time.Millisecond, failoverDelay).Retry(ctx, func() bool {
		return max(reportedIndex.Load(), member.GetState().GetAppliedIndex()) >= requiredIndex
	})
}

func findHighestAppliedIndex(members []transport.Member) (highestIndex uint64) {
	for _, member := range members {
		highestIndex = max(highestIndex, member.GetReachableState().GetAppliedIndex())
	}
	return highestIndex
}

// findMedianAppliedIndex returns the index that half of the current nodes have applied, or else the highest of
// any node. If all followers are behind their leader, a move would gain nothing, and would cost a snapshot of every title.
func findMedianAppliedIndex(members []transport.Member) uint64 {
	var indexes []uint64
	for _, member := range members {
		if state := member.GetReachableState(); state != nil && state.WaitingFor == "" && !state.IsLagging {
			indexes = append(indexes, state.AppliedIndex)
		}
	}
	if slices.Sort(indexes); len(indexes) == 0 {
		return findHighestAppliedIndex(members)
	}
	return indexes[len(indexes)/2]
}

func (w *Watcher) sendRequests(ctx context.Context, stream storepb.StoreService_WatchClient) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.hasChanges:
		}
		if err := stream.Send(w.takeRequest()); err != nil {
			return err
		}
	}
}

// SetOwnDelay records how long a message waits for this process's CPU. Watchers allow
// for it, because a false move to another node would add a snapshot of every title to that queue.
func (c *Client) SetOwnDelay(delay time.Duration) { c.ownDelay.Store(int64(min(delay, time.Second))) }

// monitorNode returns an error once member lags, its stream is silent, or the pool no longer uses it.
func (w *Watcher) monitorNode(ctx context.Context, member transport.Member, idleCheckCount *atomic.Int32) error {
	var history appliedHistory
	for {
		if err := wait.Sleep(ctx, max(lagCheckInterval, time.Duration(w.client.ownDelay.Load()))); err != nil {
			return err
		}
		if idleCheckCount.Add(1) > silentCheckCount {
			return fmt.Errorf("no response for %v", silentCheckCount*lagCheckInterval)
		}
		if current, _ := w.client.pool.FindMember(member.ID); current.Connection != member.Connection {
			return errors.New("the node is no longer a member, or has missed a restore")
		}
		if err := history.checkMember(member, w.client.pool.GetMembers()); err != nil {
			return err
		}
	}
}

// appliedHistory holds the applied indexes of the store at the latest checks.
type appliedHistory struct {
	checkCount     int
	medianIndexes  [lagCheckCount]uint64
	highestIndexes [longLagCheckCount]uint64
}

// checkMember returns an error if member lags. It is called once in each lagCheckInterval.
func (h *appliedHistory) checkMember(member transport.Member, members []transport.Member) error {
	medianIndex, highestIndex := &h.medianIndexes[h.checkCount%lagCheckCount], &h.highestIndexes[h.checkCount%longLagCheckCount]
	if appliedIndex := member.GetState().GetAppliedIndex(); appliedIndex < max(*medianIndex, *highestIndex) {
		return fmt.Errorf("applied index is %d; half of the nodes were at %d %v ago, and one was at %d %v ago",
			appliedIndex, *medianIndex, lagCheckCount*lagCheckInterval, *highestIndex, longLagCheckCount*lagCheckInterval)
	}
	*medianIndex, *highestIndex = findMedianAppliedIndex(members), findHighestAppliedIndex(members)
	h.checkCount++
	return nil
}
