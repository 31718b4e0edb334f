package store

import (
	"context"
	"path/filepath"
	"time"

	"github.com/dimora/playhead/internal/store/data/reclaim"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// The delay between two recordings of watched titles grows with their number, so
	// that under load each title is recorded about once in maxWatchRecordDelay.
	minWatchRecordDelay      = time.Second
	maxWatchRecordDelay      = 10 * time.Minute
	watchRecordDelayPerTitle = 50 * time.Millisecond
	// Small, spaced proposals keep a recording from delaying publishes, unless a purge waits for it.
	pacedTouchCount    = 16
	pacedTouchInterval = 20 * time.Millisecond
	urgentTouchCount   = 512
)

func (s *server) runReclamation(ctx context.Context) {
	s.reclaimQueue.Run(ctx, reclaim.Config{
		ID: s.config.ID, Consensus: s.consensus, Log: s.shards, UploadTimeout: s.config.UploadTimeout, Logger: s.logger,
	})
}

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
		// This finds the unreferenced shards that were written just before a restart.
		s.reclaimQueue.AddFiles(s.shards.ListFiles()...)
		delay = s.config.ScrubInterval
	}
}

func (s *server) runWatchRecording(ctx context.Context) {
	lastFullTime := time.Now()
	for delay := minWatchRecordDelay; wait.Sleep(ctx, delay) == nil; {
		if s.consensus.GetStatus().Reason != "" {
			continue
		}
		includeCurrent := time.Since(lastFullTime) >= maxWatchRecordDelay
		if includeCurrent {
			lastFullTime = time.Now()
		}
		titleCount, err := s.recordWatchedTitles(ctx, includeCurrent)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("could not record the watched titles", "error", err)
		}
		delay = min(minWatchRecordDelay+time.Duration(titleCount)*watchRecordDelayPerTitle, maxWatchRecordDelay)
	}
}

func (s *server) recordWatchedTitles(ctx context.Context, includeCurrent bool) (titleCount int, err error) {
	// A purge must also wait for the titles that a concurrent call has taken.
	s.watchRecordMutex.Lock()
	defer s.watchRecordMutex.Unlock()
	titles := s.hub.TakeWatchedTitles(includeCurrent)
	commands := make([]index.Command, 0, len(titles))
	for title, id := range titles {
		commands = append(commands, index.TouchTitle{Title: title, TitleID: id, WatchedAt: time.Now()})
	}
	for len(commands) > 0 {
		count, delay := min(pacedTouchCount, len(commands)), pacedTouchInterval
		if s.waitingPurgeCount.Load() > 0 {
			count, delay = min(urgentTouchCount, len(commands)), 0
		}
		if _, err := s.consensus.Propose(ctx, commands[:count]...); err != nil {
			s.hub.RestoreWatchedTitles(titles)
			return 0, err
		}
		commands = commands[count:]
		time.Sleep(delay)
	}
	return len(titles), nil
}
