package store

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

func (s *server) runScrubs(ctx context.Context) {
	cursorPath := filepath.Join(s.config.DataDirectory, scrubCursorName)
	for delay := stateRefreshInterval; wait.Sleep(ctx, delay) == nil; {
		// Until the audit ends, a scrub would only report the shards that the audit is restoring.
		if delay = stateRefreshInterval; s.GetState().Repair.ScannedRatio < 1 {
			continue
		}
		if err := s.repairer.ScrubShards(ctx, cursorPath, s.config.ScrubBytesPerSecond); err == nil {
			s.metrics.completedScrubs.Inc()
		} else if ctx.Err() == nil {
			s.logger.Warn("the scrub failed", "error", err)
		}
		delay = s.config.ScrubInterval
	}
}

// runMetadataScrubs sets hasUnreadableMetadata for as long as the log or the index fails with EIO.
func (s *server) runMetadataScrubs(ctx context.Context) {
	const retryInterval = 2 * time.Second
	for delay := stateRefreshInterval; wait.Sleep(ctx, delay) == nil; {
		err := s.repairer.ScrubMetadata(ctx, s.config.ScrubBytesPerSecond)
		wasUnreadable := s.hasUnreadableMetadata.Swap(errors.Is(err, syscall.EIO))
		if err != nil && !wasUnreadable && ctx.Err() == nil {
			s.logger.Warn("the scrub of the log and the index failed", "error", err)
		}
		if delay = max(s.config.ScrubInterval, stateRefreshInterval); s.hasUnreadableMetadata.Load() {
			delay = retryInterval
		}
	}
}

// runDrainSuspension makes the leader suspend a drain while fewer than f+1 of the remaining nodes
// are live, and resume it when all are. So any minority of the members may fail during a drain.
func (s *server) runDrainSuspension(ctx context.Context) {
	// Each change restarts the audits of all nodes, so a brief silence causes none.
	const minChangeDelay = 500 * time.Millisecond
	for consistentTime := time.Now(); wait.Sleep(ctx, stateRefreshInterval) == nil; {
		replicated, own := s.index.GetState(), s.GetState()
		remaining := replicated.GetRemainingNodes()
		live := remaining & model.NodeSet(own.LiveNodes)
		isSuspended := replicated.DrainingNodes != 0 && live != remaining &&
			(replicated.IsDrainSuspended || live.Len() <= replicated.GetFaultTolerance())
		if isSuspended == replicated.IsDrainSuspended {
			consistentTime = time.Now()
		} else if own.LeaderId == own.Id && time.Since(consistentTime) > minChangeDelay {
			s.logger.Warn("suspending or resuming the drain", "is_suspended", isSuspended)
			_, _ = s.consensus.Propose(ctx, index.SuspendDrain{IsSuspended: isSuspended}) // It fails only at shutdown.
		}
	}
}

// runRepairCompletion makes the leader commit that all active members have finished their repairs.
func (s *server) runRepairCompletion(ctx context.Context) {
	for wait.Sleep(ctx, stateRefreshInterval) == nil {
		replicated := s.index.GetState()
		if replicated.IsRepaired() || s.consensus.GetStatus().Leader != s.config.ID {
			continue
		}
		pending := replicated.GetActiveNodes()
		for _, member := range s.writer.Pool.GetMembers() {
			state := member.GetReachableState()
			if state.GetMembershipIndex() == replicated.MembershipIndex && state.GetRepair().GetIsComplete() {
				pending &^= model.NewNodeSet(model.NodeID(state.Id))
			}
		}
		if pending == 0 {
			// The proposal fails only at shutdown.
			_, _ = s.consensus.Propose(ctx, index.CompleteRepair{MembershipIndex: replicated.MembershipIndex})
		}
	}
}
