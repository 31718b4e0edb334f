package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	hotTitleCount = 10
	// titlesPerYield keeps each uninterrupted part of BuildStatus near 100 microseconds.
	titlesPerYield = 128
)

// BuildStatus returns the scheduler's workers, queue figures and recent cold must waits. It visits
// every viewer, so it calls yield often; during yield the dispatcher may handle other inputs.
func (d *Dispatcher) BuildStatus(yield func()) (client.Status, histogram.Histogram) {
	status := client.Status{MustLoad: d.ComputeMustLoad(), Faults: d.statistics.listFaults(d.now, d.tuning.MustRetryDelay)}
	damagedTitles, damageFaults := d.damages.describeTitles(d.now)
	status.DamagedTitles, status.Faults = damagedTitles, append(status.Faults, damageFaults...)
	status.WaitingSessionCount, status.AdmissionLimit = d.ledger.GetSums().WaitingCount, d.ledger.FindLimit()
	if d.statistics.sizeAdvice != "" && d.now-d.statistics.sizeAdviceAt < bucketCount*bucketDuration {
		status.Faults = append(status.Faults, client.Fault{Health: client.HealthOverloaded, Detail: d.statistics.sizeAdvice})
	}
	waits := d.MergeMustWaits()
	var seconds [demand.TierCount]float64
	for tier, encodeTime := range d.statistics.EncodeTime {
		seconds[tier] = encodeTime.Seconds()
		status.EncodeTime.Total += seconds[tier]
	}
	status.EncodeTime.ByTier, status.EncodeTime.Wasted = convertByTier(seconds), d.statistics.WastedTime.Seconds()
	for _, listed := range d.pool.workers {
		status.Nodes = append(status.Nodes, d.pool.describeWorker(listed))
		status.Encoder = client.EncoderSettings{
			Name: listed.Settings.Name, FakeCostSeconds: listed.Settings.FakeCost.Seconds(),
			FakeSegmentBytes: listed.Settings.FakeSegmentBytes, FakeSlowRatio: listed.Settings.FakeSlowRatio,
			FakeDeterministic: listed.Settings.FakeDeterministic,
		}
		for _, interval := range listed.Settings.FakeGOPs {
			status.Encoder.FakeGOPSeconds = append(status.Encoder.FakeGOPSeconds, interval.Seconds())
		}
	}
	var depths [demand.TierCount]int64
	visitedCount := 0
	for _, listed := range d.titles.byVersion {
		for _, current := range listed.tracks {
			current.addQueueDepths(&depths)
			for _, pending := range current.pending {
				if pending.viewerCount > 0 && pending.isOverdue(d.now) && !current.isPass() &&
					(current.id == segment.TrackManifest || !listed.isProbeUndone()) {
					waits.Add(d.now - pending.enteredAt)
					status.OverdueCount++
				}
			}
		}
		status.HotTitles = addHotTitle(status.HotTitles, listed)
		if visitedCount++; visitedCount%titlesPerYield == 0 {
			yield()
		}
	}
	status.QueueDepth = convertByTier(depths)
	return status, waits
}

// isOverdue reports whether the must wait for the segment has passed its deadline. A refusal with the cause ends the wait.
func (p *pendingSegment) isOverdue(now time.Duration) bool {
	return now-p.enteredAt > demand.MustDeadline && (p.failure == nil || !problem.GetCode(p.failure.err).IsPermanent())
}

func convertByTier[Value any](values [demand.TierCount]Value) client.ByTier[Value] {
	return client.ByTier[Value]{Must: values[demand.Must], Soon: values[demand.Soon], Background: values[demand.Background]}
}

func (p *workerPool) describeWorker(w *worker) client.Node {
	node := client.Node{
		Name: w.Name, Role: "worker", IsHealthy: len(w.slots) > 0,
		Slots: w.SlotCount, BusySlots: len(w.slots) - w.slots.CountAtLeast(claim.IdleSlack),
	}
	switch {
	case w.silentTicks > p.tuning.UrgentLeaseTicks && !node.IsHealthy:
		node.Detail = "sends no heartbeats"
	case p.isFaulty(w) && !w.faults.isSharedOutage:
		node.IsHealthy, node.Detail = true, "fails where other workers succeed: "+w.faults.lastErr.Error()
	case p.isQuarantined(w):
		node.IsHealthy, node.Detail = true, w.sourceStall
	case !node.IsHealthy:
		node.IsRunning, node.Detail = true, client.DetailCannotPublish
	default:
		node.Detail = w.sourceStall
	}
	return node
}

func addHotTitle(hotTitles []client.HotTitle, candidate *title) []client.HotTitle {
	offset, _ := slices.BinarySearchFunc(hotTitles, candidate, func(hot client.HotTitle, candidate *title) int {
		return cmp.Or(len(candidate.viewers)-hot.ViewerCount, cmp.Compare(hot.ID, candidate.ID))
	})
	if offset == hotTitleCount || len(candidate.viewers) == 0 {
		return hotTitles
	}
	// Gateways state only valid IDs.
	name, _ := segment.DecodeTitleID(candidate.ID)
	hotTitles = slices.Insert(hotTitles, offset,
		client.HotTitle{TitleSummary: client.TitleSummary{ID: candidate.ID, Name: name}, ViewerCount: len(candidate.viewers)})
	return hotTitles[:min(len(hotTitles), hotTitleCount)]
}

// mergeWindows returns the union of all viewers' windows of each tier.
func (t *track) mergeWindows() (demanded [demand.TierCount]segment.IndexSet) {
	for _, current := range t.title.viewers {
		if slices.Contains(current.Tracks, t.id) {
			for _, window := range current.Windows {
				demanded[window.Tier].AddRange(window.Range)
			}
		}
	}
	return demanded
}

func (t *track) listClaimed() (claimed segment.IndexSet) {
	for index, pending := range t.pending {
		if len(pending.leases) > 0 {
			claimed.Add(index)
		}
	}
	return claimed
}

// addQueueDepths counts each demanded, missing and unclaimed segment under its most urgent tier.
func (t *track) addQueueDepths(depths *[demand.TierCount]int64) {
	covered := slices.Clone(t.ready)
	cover := func(added segment.IndexSet) (coveredCount int64) {
		for _, indexes := range added {
			covered.AddRange(indexes)
		}
		for _, indexes := range covered {
			coveredCount += int64(indexes.Len())
		}
		return coveredCount
	}
	previousCount := cover(t.listClaimed())
	for tier, demanded := range t.mergeWindows() {
		coveredCount := cover(demanded)
		depths[tier], previousCount = depths[tier]+coveredCount-previousCount, coveredCount
	}
}

// BuildTimeline returns the claimed and the demanded segments of each track of a title.
func (d *Dispatcher) BuildTimeline(version segment.TitleVersion) map[segment.Track]client.TrackTimeline {
	timelines := map[segment.Track]client.TrackTimeline{}
	if d.titles.byVersion[version] == nil {
		return timelines
	}
	for _, current := range d.titles.byVersion[version].tracks {
		var demanded [demand.TierCount][]client.IndexRange
		for tier, indexes := range current.mergeWindows() {
			demanded[tier] = convertIndexSet(indexes)
		}
		timelines[current.id] = client.TrackTimeline{
			Encoding: convertIndexSet(current.listClaimed()), Demanded: convertByTier(demanded),
		}
	}
	return timelines
}

func convertIndexSet(indexes segment.IndexSet) []client.IndexRange {
	converted := make([]client.IndexRange, len(indexes))
	for offset, indexRange := range indexes {
		converted[offset] = client.IndexRange(indexRange)
	}
	return converted
}
