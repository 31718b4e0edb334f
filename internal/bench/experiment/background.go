package experiment

import (
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
)

// Targets for background work.
const (
	minBackgroundShare    = 0.02
	maxAdmittedGapSeconds = 60
)

func listBackgroundScenarios() []scenario {
	return []scenario{
		{workload: "browse", peakLoad: highLoad, keepsHistory: true}, {workload: "scatter", peakLoad: highLoad, keepsHistory: true},
	}
}

func buildBackgroundTable(results []*result) table {
	rows := newTable("Workload | Load | Share of slot time (2%) | Longest wait of an admitted title (60 s) | Of any title")
	for _, r := range results {
		computeGap := func(statuses ...string) float64 {
			return r.computeMax(func(current *run) float64 { return computeLongestBackgroundGap(current, statuses...) })
		}
		share, admittedGap := r.computeMean(computeBackgroundShare), computeGap(client.StatusAccepted)
		rows.addRow("%s | %.3f | %s | %s | %.0f s", r.workload, r.load, formatChecked(share >= minBackgroundShare, "%.2f%%", 100*share),
			formatChecked(admittedGap <= maxAdmittedGapSeconds, "%.0f s", admittedGap),
			computeGap(client.StatusAccepted, client.StatusBusy))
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

// computeLongestBackgroundGap returns the longest time, in seconds, for which a viewer's
// background window had one of the given statuses and its title made no background progress.
func computeLongestBackgroundGap(current *run, statuses ...string) float64 {
	var longest time.Duration
	progressedAt, encodes := make([]time.Duration, len(current.trace.Titles)), current.encodes
	// firstStatements holds, by viewer index, the start of an unbroken sequence of such statuses for one title.
	firstStatements := map[int]statementRecord{}
	for _, statement := range current.statements {
		for ; len(encodes) > 0 && encodes[0].endedAt <= statement.at; encodes = encodes[1:] {
			if encodes[0].isBackgroundProgress() {
				progressedAt[encodes[0].segment.TitleIndex] = encodes[0].endedAt
			}
		}
		switch first, isStarted := firstStatements[statement.viewerIndex]; {
		case !slices.Contains(statuses, statement.backgroundStatus):
			delete(firstStatements, statement.viewerIndex)
		case !isStarted || first.titleIndex != statement.titleIndex:
			firstStatements[statement.viewerIndex] = statement
		default:
			longest = max(longest, statement.at-max(first.at, progressedAt[statement.titleIndex]))
		}
	}
	return longest.Seconds()
}
