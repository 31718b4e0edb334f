package worker

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/executor"
)

const maxUnclaimedScanCount = 4

// newScanRequester returns the requester of a job that starts with the segment at index, which has slack.
func (w *worker) newScanRequester(
	title segment.TitleRef, track segment.Track, index uint32, slack time.Duration,
) executor.ScanRequester {
	dueAt := time.Now().Add(slack)
	return func(ctx context.Context, scanTrack segment.Track, end uint32) (uint32, error) {
		stated, results := &claim.ScanDemand{
			Title: title, Track: scanTrack, End: end, Slack: time.Until(dueAt), SegmentTrack: track, SegmentIndex: index,
		}, make(chan claim.ScanResult, 1)
		w.update(func(now time.Duration) {
			w.scanResults[stated] = results
			if !w.manager.AddScanDemand(now, stated) && scanTrack.IsScan() {
				w.startUnclaimedScanLocked(title, scanTrack, end)
			}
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

// startUnclaimedScanLocked keeps originals playing while no scheduler takes demand. It runs one scan of a title at a time.
// A remux repeats its demand every half second.
func (w *worker) startUnclaimedScanLocked(title segment.TitleRef, track segment.Track, end uint32) {
	if w.unclaimedScans[title.TitleVersion] || len(w.unclaimedScans) >= maxUnclaimedScanCount {
		return
	}
	w.unclaimedScans[title.TitleVersion] = true
	endScan := func(index uint32, err error) {
		w.update(func(time.Duration) {
			delete(w.unclaimedScans, title.TitleVersion)
			w.applyScanResultLocked(claim.ScanResult{Key: title.Key(track, index), Err: err})
		})
	}
	w.goroutines.Go(func() {
		if err := w.executor.Execute(w.lifetime, executor.Task{
			Title: title, Track: track, Segments: segment.Range{Start: end, End: end + 1},
			OnEncoded: func(uint32, []byte) {}, OnPublished: endScan,
		}); err != nil {
			endScan(end, err)
		}
	})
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
