package store

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/store/exchange"
	"github.com/dimora/playhead/internal/store/index"
	"github.com/dimora/playhead/internal/store/reclaim"
)

const (
	// Titles whose subscriptions changed are recorded after each watchRecordInterval,
	// and all subscribed titles after each fullWatchRecordCount intervals.
	watchRecordInterval  = time.Second
	fullWatchRecordCount = 600
	// maxCommandsPerProposal keeps a bulk operation from delaying publishes in the log.
	maxCommandsPerProposal = 128
)

func (s *server) runReclamation(ctx context.Context) {
	s.reclaimQueue.Run(ctx, reclaim.Config{
		ID: s.config.ID, Consensus: s.consensus, Log: s.shards, UploadTimeout: s.config.UploadTimeout, Logger: s.logger,
	})
}

func (s *server) runScrubs(ctx context.Context) {
	cursorPath := filepath.Join(s.config.DataDirectory, scrubCursorName)
	for delay := stateRefreshInterval; exchange.Sleep(ctx, delay) == nil; {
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
	for count := 1; exchange.Sleep(ctx, watchRecordInterval) == nil; count++ {
		if s.consensus.GetStatus().Reason != "" {
			continue
		}
		if err := s.recordWatchedTitles(ctx, count%fullWatchRecordCount == 0); err != nil && ctx.Err() == nil {
			s.logger.Warn("could not record the watched titles", "error", err)
		}
	}
}

func (s *server) recordWatchedTitles(ctx context.Context, includeCurrent bool) error {
	// A purge must also wait for the titles that a concurrent call has taken.
	s.watchRecordMutex.Lock()
	defer s.watchRecordMutex.Unlock()
	titles := s.hub.TakeWatchedTitles(includeCurrent)
	commands := make([]index.Command, 0, len(titles))
	for title, id := range titles {
		commands = append(commands, index.TouchTitle{Title: title, TitleID: id, WatchedAt: time.Now()})
	}
	for chunk := range slices.Chunk(commands, maxCommandsPerProposal) {
		if _, err := s.consensus.Propose(ctx, chunk...); err != nil {
			s.hub.RestoreWatchedTitles(titles)
			return err
		}
	}
	return nil
}
