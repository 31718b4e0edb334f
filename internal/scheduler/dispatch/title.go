package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// titleTable holds the titles that have demand or claims.
type titleTable struct {
	*environment
	byVersion map[segment.TitleVersion]*title
	// rescans holds titles by the time at which their cursors must be recomputed.
	rescans timeheap.Heap[*title]
	// expiries holds the titles without viewers by the time at which they are dropped.
	expiries timeheap.Heap[*title]
}

// title is the state of one title version.
type title struct {
	segment.TitleRef
	// meanSourceBytes is that of the segments that were first stated, or zero.
	meanSourceBytes int64

	viewers      []*viewer
	tracks       []*track
	subscribedAt time.Duration
	// hasSnapshot is set once the store has said what is ready. Nothing is claimed before.
	hasSnapshot bool
	isRetired   bool
	hasFailure  bool
	// wasProbed means that the title had a manifest before a restore of the store.
	wasProbed bool
	// costFactors holds, by segment.TrackKind, the title's encode time relative to the average title.
	costFactors [kindCount]average.Moving
	// probeWait is the time for which viewers have waited for the probe, which ended at probedAt.
	probeWait, probedAt time.Duration
	// lastWorker received the latest claim, so it has the source and its index cached.
	lastWorker *worker
	// stalledUntil follows a hedge whose encode was overdue too, so that the source is the probable cause.
	stalledUntil time.Duration

	// waitingSince is the start of the wait for the next turn at background work.
	waitingSince time.Duration
	// backgroundOffset selects the viewer whose background window is served next.
	backgroundOffset int

	rescanNode, expiryNode, rotationNode timeheap.Node[*title]
}

// track is the state of one track of a title.
type track struct {
	title *title
	id    segment.Track
	ready segment.IndexSet
	// isCopiedAudio is demand.Demand.CopiesAudio, for an audio track.
	isCopiedAudio bool
	// initiallyReady holds the segments of the first snapshot, and counted those that have been counted as must work.
	initiallyReady, counted segment.IndexSet
	// unclaimable holds the segments that a search for background work has passed since the last rescan.
	unclaimable segment.IndexSet
	// publishedCount counts the store's events since the subscription.
	publishedCount int
	// pending holds the missing segments that are in a must window, claimed or failed.
	pending map[uint32]*pendingSegment
	// failureCount counts consecutive failures, which suspend work outside must windows until resumesAt.
	failureCount int
	resumesAt    [demand.TierCount]time.Duration
	// scan is nil unless workers demand the track.
	scan *scan
}

type pendingSegment struct {
	// viewerCount is the number of must windows that hold the segment, the first of them since enteredAt.
	viewerCount int
	enteredAt   time.Duration
	leases      []*lease
	failure     *failure
	// split is nil unless the segment is encoded in parts. hasSplitFailed prevents another split.
	split          *split
	hasSplitFailed bool
	// isInterrupted means that a worker was lost while it encoded or published the segment.
	isInterrupted bool
}

func (t *title) isSchedulable() bool { return t.hasSnapshot && !t.isRetired }

func (t *title) ensureTrack(id segment.Track) *track {
	found := t.findTrack(id)
	if found == nil {
		found = &track{title: t, id: id, pending: map[uint32]*pendingSegment{}}
		t.tracks = append(t.tracks, found)
	}
	return found
}

func (t *title) findTrack(id segment.Track) *track {
	for _, candidate := range t.tracks {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (t *track) ensurePending(index uint32) *pendingSegment {
	pending := t.pending[index]
	if pending == nil {
		pending = &pendingSegment{}
		t.pending[index] = pending
	}
	return pending
}

// isUntried reports whether the segment at index is missing, and has no claim, part or failure.
func (t *track) isUntried(index uint32) bool {
	if pending := t.pending[index]; pending != nil {
		return len(pending.leases) == 0 && pending.split == nil && pending.failure == nil
	}
	return !t.ready.Contains(index)
}

// isEncoded reports whether the segment at index is ready or being published.
func (t *track) isEncoded(index uint32) bool {
	if pending := t.pending[index]; pending != nil {
		return slices.ContainsFunc(pending.leases, func(held *lease) bool { return index < held.nextIndex })
	}
	return t.ready.Contains(index)
}

func (t *track) getKindIndex() int { return min(int(t.id.Kind()), kindCount-1) }

func (t *track) deleteIfUnused(index uint32, pending *pendingSegment) {
	if pending.viewerCount == 0 && len(pending.leases) == 0 && pending.failure == nil {
		delete(t.pending, index)
	}
}

func (t *titleTable) ensureTitle(ref segment.TitleRef) *title {
	found := t.byVersion[ref.TitleVersion]
	if found == nil {
		found = &title{TitleRef: ref, subscribedAt: t.now}
		found.rescanNode.Value, found.expiryNode.Value, found.rotationNode.Value = found, found, found
		t.byVersion[ref.TitleVersion] = found
		t.expiries.Set(&found.expiryNode, t.now+t.tuning.RetentionTime)
		t.effects.Subscribe(ref.TitleVersion)
	}
	return found
}

func (d *Dispatcher) expireTitles() {
	for expired, isDue := d.titles.expiries.PopDue(d.now); isDue; expired, isDue = d.titles.expiries.PopDue(d.now) {
		d.leases.cancelTitleLeases(expired)
		expired.rescanNode.Remove()
		delete(d.titles.byVersion, expired.TitleVersion)
		d.effects.Unsubscribe(expired.TitleVersion)
	}
}

func (t *leaseTable) cancelTitleLeases(cancelled *title) {
	for _, current := range cancelled.tracks {
		for _, index := range slices.Sorted(maps.Keys(current.pending)) {
			for pending := current.pending[index]; pending != nil && len(pending.leases) > 0; {
				t.revokeLease(pending.leases[0], 0)
			}
		}
	}
}

// scheduleRescan recomputes the title's cursors at dueAt or earlier. Cursors only
// advance by themselves, so every event that makes a segment claimable again needs it.
func (t *titleTable) scheduleRescan(changed *title, dueAt time.Duration) {
	if node := &changed.rescanNode; node.Owner == nil || dueAt < node.Key {
		t.rescans.Set(node, dueAt)
	}
}

func (d *Dispatcher) rescanTitles() {
	for changed, isDue := d.titles.rescans.PopDue(d.now); isDue; changed, isDue = d.titles.rescans.PopDue(d.now) {
		for _, current := range changed.tracks {
			current.unclaimable = nil
		}
		for _, current := range changed.viewers {
			d.enqueueViewer(current)
		}
	}
}

// ApplyStoreEvent records what the store reports about a subscribed title.
func (d *Dispatcher) ApplyStoreEvent(now time.Duration, event model.Event) {
	d.now = now
	changed := d.titles.byVersion[event.Title]
	if changed == nil {
		return
	}
	switch event.Kind {
	case model.EventSnapshot:
		d.applySnapshot(changed, event.Ready)
	case model.EventReady:
		key := event.Entry.Key
		if !key.Track.IsCopied() {
			d.costs.recordSize(key.Track, event.Entry.Size)
		}
		if key.Track == segment.TrackManifest && changed.isProbeUndone() {
			d.restartWaits(changed)
		}
		published := changed.ensureTrack(key.Track)
		published.publishedCount++
		d.leases.markReady(published, key.Index)
	case model.EventRetired:
		changed.isRetired = true
		d.leases.cancelTitleLeases(changed)
	}
}

func (d *Dispatcher) applySnapshot(changed *title, ready map[segment.Track]segment.IndexSet) {
	for _, id := range slices.Sorted(maps.Keys(ready)) {
		current := changed.ensureTrack(id)
		for _, indexes := range ready[id] {
			current.ready.AddRange(indexes)
			if !changed.hasSnapshot {
				current.initiallyReady.AddRange(indexes)
			}
		}
		for _, index := range slices.Sorted(maps.Keys(current.pending)) {
			if current.ready.Contains(index) {
				d.leases.markReady(current, index)
			}
		}
	}
	changed.hasSnapshot, d.hasScanChanges = true, true
	d.titles.scheduleRescan(changed, d.now)
}

func (t *leaseTable) markReady(current *track, index uint32) {
	current.ready.Add(index)
	t.hasScanChanges = t.hasScanChanges || current.scan != nil
	t.titles.requeueAudio(current, index)
	pending := current.pending[index]
	if pending == nil {
		return
	}
	delete(current.pending, index)
	if current.resumesAt[demand.Background] > t.now {
		t.titles.scheduleRescan(current.title, t.now)
	}
	current.endBackoff()
	if pending.failure != nil && !current.isPass() {
		t.damages = slices.DeleteFunc(t.damages, func(listed damage) bool { return listed.key == current.title.Key(current.id, index) })
	}
	if pending.viewerCount > 0 && current.title.hasSnapshot && !current.isPass() {
		if pending.isOverdue(t.now) && len(pending.leases) > 0 {
			t.planner.recordLateSegment(pending.leases[0], index)
		}
		t.statistics.recordMustWait(t.now - pending.enteredAt)
		if current.id == segment.TrackManifest {
			current.title.probeWait, current.title.probedAt = t.now-pending.enteredAt, t.now
		}
	}
	for _, held := range pending.leases {
		if (len(pending.leases) > 1 || !held.Part.IsWhole() || current.id.Kind() == segment.KindMetadata) &&
			held.nextIndex <= index {
			t.truncateLease(held, index)
		}
		t.removeIfComplete(held)
	}
}
