package store

import (
	"context"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A node is lagging once its lag exceeds maxLagRatio times the median by maxExtraLagSeconds, and until the excess
	// has stayed below half of that for lagRecoveryDuration. So a delay that all share redirects and repeats nothing.
	maxLagRatio         = 2
	maxExtraLagSeconds  = 0.15
	lagRecoveryDuration = 500 * time.Millisecond
)

// lagTracker derives storepb.NodeState.IsLagging. A node answers a commit or a read barrier only after
// it has applied the log. Unlike availabilityTracker, this moves no shards, so it does not lower k.
type lagTracker struct {
	// recoveryTime is the time until which the node counts as lagging.
	recoveryTime time.Time
}

// updateVerdict takes own in place of the state that members hold for this node, which is older.
func (t *lagTracker) updateVerdict(own *storepb.NodeState, members []transport.Member) (isLagging bool) {
	lags := []float32{own.Load.LagSeconds}
	for _, member := range members {
		if state := member.GetReachableState(); state != nil && state.Id != own.Id {
			lags = append(lags, state.GetLoad().GetLagSeconds())
		}
	}
	extraSeconds, now := own.Load.LagSeconds, time.Now()
	// A node that is cut off has nothing to compare with, and may hear its leader again before its other peers.
	if 2*len(lags) > len(members) {
		extraSeconds -= maxLagRatio * findMedian(lags)
	}
	if extraSeconds > maxExtraLagSeconds || (extraSeconds > maxExtraLagSeconds/2 && now.Before(t.recoveryTime)) {
		t.recoveryTime = now.Add(lagRecoveryDuration)
	}
	return now.Before(t.recoveryTime)
}

// runLagProbes keeps a lagging node measured. It gets no commits, and only a proposal shows the delay of its links.
func (s *server) runLagProbes(ctx context.Context) {
	for wait.Sleep(ctx, transport.TickInterval) == nil {
		if s.GetState().IsLagging {
			_ = s.waitForBarrier(ctx) // Its duration is the result.
		}
	}
}
