package scheduler

import (
	"slices"
	"sync"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

// maxStageRecordCount covers about 10 s of the output of 1,000 slots.
const maxStageRecordCount = 10_000

// stageRecord describes the claims that have made a segment ready. Of its parts, it has the longest time of each stage.
type stageRecord struct {
	workers []string
	times   stage.Times
}

// stageRecords holds the latest records, in two generations.
type stageRecords struct {
	mutex             sync.Mutex
	current, previous map[segment.Key]stageRecord
}

// addReport records the stage times in message, which worker has sent. report is its decoded form.
func (r *stageRecords) addReport(worker string, message *schedulerpb.Report, report claim.Report) {
	for offset, outcome := range message.GetOutcomes() {
		if len(outcome.GetStagesUs()) == 0 {
			continue
		}
		key := report.Outcomes[offset].Key
		r.mutex.Lock()
		if r.current == nil || len(r.current) >= maxStageRecordCount {
			r.previous, r.current = r.current, map[segment.Key]stageRecord{}
		}
		record := r.current[key]
		if record.times.MergeMaxima(stage.DecodeTimes(outcome.GetStagesUs())); !slices.Contains(record.workers, worker) {
			record.workers = append(record.workers, worker)
		}
		r.current[key] = record
		r.mutex.Unlock()
	}
}

// explainSegment sets the workers and the stage times in explanation, for the segment at key.
func (r *stageRecords) explainSegment(key segment.Key, explanation *client.SegmentExplanation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, previous := r.current[key], r.previous[key]
	record.times.MergeMaxima(previous.times)
	explanation.Workers = slices.Concat(previous.workers, record.workers)
	explanation.StageMilliseconds = record.times.MapMilliseconds()
}
