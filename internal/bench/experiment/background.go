package experiment

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
)

const minBackgroundShare = 0.02

func listBackgroundScenarios() []scenario {
	return []scenario{
		{workload: "browse", peakLoad: highLoad, keepsEncodes: true}, {workload: "scatter", peakLoad: highLoad, keepsEncodes: true},
	}
}

func buildBackgroundTable(results []*result) table {
	rows := newTable("Workload | Load | Share of slot time in completed background encodes (2%) | " +
		"Longest time that a watched title had none")
	for _, r := range results {
		share := r.computeMean(computeBackgroundShare)
		rows.addRow("%s | %.3f | %s | %.0f s", r.workload, r.load,
			formatChecked(share >= minBackgroundShare, "%.2f%%", 100*share), r.computeMax(computeLongestBackgroundGap))
	}
	return rows
}

func (e encodeRecord) isBackgroundProgress() bool { return e.tier == demand.Background && e.isComplete }

func computeBackgroundShare(current *run) float64 {
	var busyTime time.Duration
	scoreStart := current.trace.ScoreStart()
	for _, encode := range current.encodes {
		if encode.isBackgroundProgress() && encode.endedAt >= scoreStart {
			busyTime += encode.busyTime
		}
	}
	return busyTime.Seconds() / (traceDuration - scoreStart).Seconds() / float64(current.Cluster.WorkerSlots)
}

// computeLongestBackgroundGap returns the longest part of any play, in seconds, without background progress of its title.
func computeLongestBackgroundGap(current *run) float64 {
	progressTimes := make([][]time.Duration, len(current.trace.Titles))
	for _, encode := range current.encodes {
		if index := encode.segment.TitleIndex; encode.isBackgroundProgress() {
			progressTimes[index] = append(progressTimes[index], encode.endedAt)
		}
	}
	var longest time.Duration
	plays := make([]trace.Event, len(current.trace.ViewerIDs))
	for _, event := range current.trace.Events {
		if event.Title == nil && event.End == "" {
			continue
		}
		if ended := plays[event.ViewerIndex]; ended.Title != nil {
			previous := ended.At
			for _, at := range progressTimes[ended.Title.Index] {
				if at > previous && at < event.At {
					longest, previous = max(longest, at-previous), at
				}
			}
			longest = max(longest, event.At-previous)
		}
		plays[event.ViewerIndex] = event
	}
	return longest.Seconds()
}
