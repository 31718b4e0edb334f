package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// erasureInterval is the delay between two erasures that no purge waits for.
	erasureInterval = 30 * time.Second
	// erasureIdleFactor keeps those to a tenth of the time while a retention policy purges many titles.
	erasureIdleFactor = 9
	// maxFollowerDelay bounds the wait for a reachable member, which needs a snapshot if the log is erased before it has applied it.
	maxFollowerDelay = 2 * time.Second
)

// runErasures completes the purges that nobody waits for.
func (s *server) runErasures(ctx context.Context) {
	for delay := erasureInterval; wait.Sleep(ctx, delay) == nil; {
		if s.consensus.GetStatus().Reason != "" {
			continue
		}
		startTime := time.Now()
		if err := s.eraseRetiredValues(ctx, false); err != nil && ctx.Err() == nil {
			s.logger.Warn("could not erase purged values from the log and the index", "error", err)
		}
		delay = max(erasureInterval, erasureIdleFactor*time.Since(startTime))
	}
}

// eraseRetiredValues removes from this node's files each model.Entry.Value of the title versions that it knows as retired.
// With erasesLog it erases all applied log entries, and with them the uncommitted ones that they have replaced.
func (s *server) eraseRetiredValues(ctx context.Context, erasesLog bool) error {
	if err := s.erasureGate.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.erasureGate.Release(1)
	history := s.index.GetState().GetHistory()
	logIndex, err := s.index.GetErasureIndex()
	if erasesLog {
		logIndex = max(logIndex, history.AppliedIndex)
	}
	if err != nil || logIndex == 0 || failpoint.IsActive(failpoint.PurgeKeepsValues) {
		return err
	}
	var erasures errgroup.Group
	erasures.Go(func() error {
		err := s.index.EraseRetiredValues(ctx)
		for errors.Is(err, index.ErrSnapshotOpen) && wait.Sleep(ctx, stateRefreshInterval) == nil {
			err = s.index.EraseRetiredValues(ctx)
		}
		return err
	})
	if logIndex > s.erasedLog.AppliedIndex || history.HasDivergedFrom(s.erasedLog) {
		s.waitForFollowers(ctx, logIndex)
		s.repairer.SaveAuditRecord() // A start replays the log from the position of that record.
		if err = s.consensus.EraseLog(ctx, logIndex); err == nil {
			history.AppliedIndex = logIndex
			s.erasedLog = history.GetPosition()
		}
	}
	return errors.Join(err, erasures.Wait())
}

func (s *server) waitForFollowers(ctx context.Context, logIndex uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxFollowerDelay)
	defer cancel()
	isBehind := func(member transport.Member) bool {
		return member.GetReachableState() != nil && member.GetReachableState().GetAppliedIndex() < logIndex
	}
	_ = wait.NewBackoff(stateRefreshInterval, stateRefreshInterval).Retry(ctx, func() bool {
		return !slices.ContainsFunc(s.writer.Pool.GetMembers(), isBehind)
	})
}
