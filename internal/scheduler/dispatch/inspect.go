package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

const (
	hotTitleCount = 10
	// titlesPerYield keeps each uninterrupted part of BuildStatus near 100 microseconds.
	titlesPerYield = 128
)

// BuildStatus returns the shard's workers and queue figures. It visits every
// viewer, so it calls yield often; during yield the dispatcher may handle other inputs.
func (d *Dispatcher) BuildStatus(yield func()) client.Status {
	status := client.Status{MustLoad: d.ComputeMustLoad()}
	var seconds [demand.TierCount]float64
	for tier, encodeTime := range d.statistics.EncodeTime {
		seconds[tier] = encodeTime.Seconds()
		status.EncodeTime.Total += seconds[tier]
	}
	status.EncodeTime.ByTier, status.EncodeTime.Wasted = convertByTier(seconds), d.statistics.WastedTime.Seconds()
	for _, listed := range d.workers {
		status.Nodes = append(status.Nodes, listed.describe())
		status.Encoder = client.EncoderSettings{
			Name: listed.Settings.Name, FakeCostSeconds: listed.Settings.FakeCost.Seconds(),
			FakeSegmentBytes: listed.Settings.FakeSegmentBytes, FakeSlowRatio: listed.Settings.FakeSlowRatio,
			FakeDeterministic: listed.Settings.FakeDeterministic,
		}
	}
	var depths [demand.TierCount]int64
	visitedCount := 0
	for _, listed := range d.titles {
		for _, current := range listed.tracks {
			current.addQueueDepths(&depths)
		}
		status.HotTitles = addHotTitle(status.HotTitles, listed)
		if visitedCount++; visitedCount%titlesPerYield == 0 {
			yield()
		}
	}
	status.QueueDepth = convertByTier(depths)
	return status
}

func convertByTier[Value any](values [demand.TierCount]Value) client.ByTier[Value] {
	return client.ByTier[Value]{Must: values[demand.Must], Soon: values[demand.Soon], Background: values[demand.Background]}
}

func (w *worker) describe() client.Node {
	node := client.Node{
		Name: w.Name, Role: "worker", IsHealthy: len(w.slots) > 0,
		Slots: w.SlotCount, BusySlots: len(w.slots) - w.slots.CountAtLeast(claim.IdleSlack),
	}
	if w.silentTicks > urgentLeaseTicks && !node.IsHealthy {
		node.Detail = "sends no heartbeats"
	} else if !node.IsHealthy {
		node.Detail = "is draining or cannot publish"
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
	if d.titles[version] == nil {
		return timelines
	}
	for _, current := range d.titles[version].tracks {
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

// ExplainSegment returns the scheduling state of one segment.
func (d *Dispatcher) ExplainSegment(now time.Duration, key segment.Key) client.SegmentExplanation {
	d.now = now
	explanation := client.SegmentExplanation{Track: key.Track.String(), State: client.StateUndemanded, Claims: []client.Claim{}}
	if d.titles[key.Title] == nil || d.titles[key.Title].findTrack(key.Track) == nil {
		return explanation
	}
	current := d.titles[key.Title].findTrack(key.Track)
	if current.ready.Contains(key.Index) {
		explanation.State = client.StateReady
		return explanation
	}
	d.explainDemand(current, key.Index, &explanation)
	pending := current.pending[key.Index]
	if pending == nil {
		return explanation
	}
	if pending.failure != nil {
		explanation.Failure = pending.failure.err.Error()
		if pending.failure.isFinal {
			explanation.State = client.StateFailed
		}
	}
	for _, held := range pending.leases {
		explanation.State, explanation.Rank = client.StateEncoding, 0
		explanation.Claims = append(explanation.Claims,
			client.Claim{Worker: held.holder.Name, AgeSeconds: (now - held.progressedAt).Seconds()})
	}
	return explanation
}

// explainDemand fills in the tier, viewers, deadline and rank of a missing segment.
func (d *Dispatcher) explainDemand(current *track, index uint32, explanation *client.SegmentExplanation) {
	tier, entersAt := demand.Background, d.now+claim.IdleSlack
	for _, candidate := range current.title.viewers {
		if candidate.findTier(index) < demand.TierCount && slices.Contains(candidate.Tracks, current.id) {
			explanation.ViewerCount++
			tier = min(tier, candidate.findTier(index))
			entersAt = min(entersAt, (&cursor{viewer: candidate, track: current}).computeEntry(index))
		}
	}
	if explanation.ViewerCount == 0 {
		return
	}
	explanation.State, explanation.Tier = client.StateQueued, tier.String()
	explanation.DeadlineSeconds = (entersAt + demand.MustDeadline - d.now).Seconds()
	key := entersAt - d.costs.estimateCost(current)
	for _, queue := range d.queues {
		for _, node := range queue {
			explanation.Rank += node.value.countSegmentsBefore(key)
		}
	}
}

// countSegmentsBefore estimates the number of segments that the cursor hands out before its key reaches key.
func (c *cursor) countSegmentsBefore(key time.Duration) int {
	count := 0
	for index := c.index; c.viewer.findTier(index) <= demand.Soon; index = c.track.ready.NextMissing(index + 1) {
		if c.node.key+c.computeEntry(index)-c.entersAt >= key {
			break
		}
		count++
	}
	return count
}
