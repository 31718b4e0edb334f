package worker

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/executor"
)

// newScanRequester returns the requester of a job that starts with the segment at index, which has slack.
func (w *worker) newScanRequester(title segment.TitleRef, track segment.Track, index uint32, slack time.Duration) executor.ScanRequester {
	dueAt := time.Now().Add(slack)
	return func(ctx context.Context, scanTrack segment.Track, end uint32) (uint32, error) {
		stated, results := &claim.ScanDemand{
			Title: title, Track: scanTrack, End: end, Slack: time.Until(dueAt), SegmentTrack: track, SegmentIndex: index,
		}, make(chan claim.ScanResult, 1)
		w.update(func(now time.Duration) {
			w.scanResults[stated] = results
			w.manager.AddScanDemand(now, stated)
		})
		defer w.update(func(time.Duration) { w.removeScanDemandLocked(stated) })
		select {
		case result := <-results:
			return result.Key.Index, result.Err
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (w *worker) removeScanDemandLocked(removed *claim.ScanDemand) {
	delete(w.scanResults, removed)
	w.manager.RemoveScanDemand(removed)
}

// applyScanResultLocked ends the demands that result answers.
func (w *worker) applyScanResultLocked(result claim.ScanResult) {
	for stated, results := range w.scanResults {
		if stated.Title.Key(stated.Track, result.Key.Index) == result.Key &&
			(stated.End == result.Key.Index || stated.End < result.Key.Index && result.Err == nil) {
			results <- result
			w.removeScanDemandLocked(stated)
		}
	}
}
