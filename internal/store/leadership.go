package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// Timers are sampled at random intervals, because a CPU quota stops a process periodically.
	maxSampleInterval = 100 * time.Millisecond
	timerDelaySpan    = 40
	// A leader is starved while the median follower's proposal is older than maxPromptProposalSeconds,
	// and its own timers are later than maxTimerDelayRatio times the median by maxExtraTimerDelaySeconds.
	maxPromptProposalSeconds  = 0.02
	maxTimerDelayRatio        = 2
	maxExtraTimerDelaySeconds = 0.001
	// It hands over once it has been starved for maxStarvedTime longer than it has not.
	maxStarvedTime = 3 * time.Second
	// minHandoverInterval bounds the elections if the leader's own work is what starves it.
	minHandoverInterval = 5 * time.Minute
)

// starvationTracker finds a leader that lacks CPU time. That delays all commits, but need not slow its shards or its states.
type starvationTracker struct {
	// timerDelay is storepb.NodeLoad.TimerDelaySeconds, in nanoseconds. The other fields belong to runStarvationCheck.
	timerDelay   atomic.Int64
	starvedTime  time.Duration
	handoverTime time.Time
}

// findSuccessors returns the nodes to which own should hand over, if any. elapsed is the time since the last call.
func (t *starvationTracker) findSuccessors(
	own *storepb.NodeState, members []transport.Member, elapsed time.Duration,
) model.NodeSet {
	var timerDelays, proposalAges []float32
	for _, member := range members {
		if state := member.GetReachableState(); state != nil && state.Id != own.Id && state.WaitingFor == "" {
			timerDelays = append(timerDelays, state.GetLoad().GetTimerDelaySeconds())
			proposalAges = append(proposalAges, state.GetLoad().GetProposalSeconds())
		}
	}
	if own.LeaderId != own.Id || 2*len(timerDelays) <= len(members) || time.Since(t.handoverTime) < minHandoverInterval {
		t.starvedTime = 0
		return 0
	}
	medianDelay := findMedian(timerDelays)
	if findMedian(proposalAges) < maxPromptProposalSeconds ||
		own.GetLoad().GetTimerDelaySeconds() < maxTimerDelayRatio*medianDelay+maxExtraTimerDelaySeconds {
		elapsed = -elapsed
	}
	if t.starvedTime = max(t.starvedTime+elapsed, 0); t.starvedTime < maxStarvedTime {
		return 0
	}
	t.handoverTime = time.Now()
	return transport.SelectNodes(members, func(member transport.Member) bool {
		state := member.GetReachableState()
		return state != nil && state.WaitingFor == "" && !state.IsLagging && state.GetLoad().GetTimerDelaySeconds() <= medianDelay
	})
}

// findMedian returns the lower of two middle values. It reorders values.
func findMedian(values []float32) float32 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (s *server) runStarvationCheck(ctx context.Context) {
	var timerDelay average.Moving
	for {
		interval, startTime := rand.N(maxSampleInterval), time.Now()
		if wait.Sleep(ctx, interval) != nil {
			return
		}
		// The bound keeps one long pause from counting as a lasting lack.
		delay := min(time.Since(startTime)-interval, maxSampleInterval)
		timerDelay.AddSample(float64(delay), timerDelaySpan)
		s.starvation.timerDelay.Store(int64(timerDelay.Mean))
		if successors := s.starvation.findSuccessors(s.GetState(), s.writer.Pool.GetMembers(), interval+delay); successors != 0 {
			s.logger.Warn("the store's leader lacks CPU time, and hands over", "timer_delay", time.Duration(timerDelay.Mean))
			s.consensus.ReplaceSlowLeader(ctx, model.Availability{Live: successors, Slow: model.NewNodeSet(s.config.ID)})
		}
	}
}

// runLeadershipCheck keeps a slow node from leading, since every commit passes through the leader's link.
func (s *server) runLeadershipCheck(ctx context.Context) {
	for ctx.Err() == nil {
		view := s.writer.Pool.GetView()
		var retryTimeout <-chan time.Time
		if view.Slow.Contains(s.consensus.GetStatus().Leader) {
			s.consensus.ReplaceSlowLeader(ctx, view.Availability)
			retryTimeout = time.After(stateRefreshInterval)
		}
		select {
		case <-view.Outdated:
		case <-retryTimeout:
		case <-ctx.Done():
		}
	}
}
