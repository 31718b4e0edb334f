package checker

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// propagationSeconds is the time within which every gateway must have learnt of a ready
// segment. Until then, an encode wait on another gateway does not imply a loss.
const propagationSeconds = 10

func (c *checker) checkBytes(event *history.Event) {
	fetch := event.Fetch
	if fetch.Code == history.CodeWrongBytes {
		c.addViolation(Integrity, event.End, "%s from %s: %s", fetch.Segment, fetch.Gateway, fetch.Error)
	}
	if fetch.Digest == "" {
		return
	}
	if c.Verdicts[Integrity].CheckedCount++; fetch.Track == segment.TrackOriginal.String() {
		c.Counters[OriginalsCounter]++
	}
	first, isRepetition := c.findFirstDigest(event)
	if !isRepetition {
		return
	}
	if c.Verdicts[SingleVersion].CheckedCount++; fetch.Digest != first {
		c.addViolation(SingleVersion, event.End, "%s has SHA-256 %.12s on %s, and %.12s in another response",
			fetch.Segment, fetch.Digest, fetch.Gateway, first)
	}
}

func (c *checker) countAuditedSegment(event *history.Event) {
	if event.Fetch.Client != history.ClientAudit {
		return
	}
	if state := c.findReadySegment(event); state != nil && !state.isAudited {
		state.isAudited = true
		c.AuditedCount++
	}
}

// checkRetirement tests a fetch that began after the end of the purge of its version.
func (c *checker) checkRetirement(event, purge *history.Event) {
	if event.Start < purge.End {
		return
	}
	c.Verdicts[Retirement].CheckedCount++
	if fetch := event.Fetch; fetch.Digest != "" || fetch.Client == history.ClientAudit && fetch.Code != string(problem.VersionGone) {
		c.addViolation(Retirement, event.End, "%s was purged at %.3f s, but %s answered %q, expected %s",
			fetch.Segment, purge.End-c.start, fetch.Gateway, cmp.Or(fetch.Error, "200"), problem.VersionGone)
	}
}

// checkDurability tests a fetch that began after its segment was reported ready.
func (c *checker) checkDurability(event *history.Event) {
	fetch, state := event.Fetch, c.findReadySegment(event)
	isAudit := fetch.Client == history.ClientAudit
	if state == nil || event.Start < state.readyAt && !isAudit {
		return
	}
	c.Verdicts[Durability].CheckedCount++
	isPropagated := (state.readyGateway.Value() == fetch.Gateway || state.readyAt < event.Start-propagationSeconds) &&
		!c.hasRecentFault(event)
	switch {
	case fetch.Digest == "" && (isAudit || !c.isFailureExcused(event)):
		c.addViolation(Durability, event.End, "%s was ready at %.3f s and is unreadable: %s",
			fetch.Segment, state.readyAt-c.start, fetch.Error)
	case fetch.WasCold && (isAudit || isPropagated):
		c.addViolation(Durability, event.End, "%s was ready at %.3f s and was encoded again", fetch.Segment, state.readyAt-c.start)
	}
}

// isFailureExcused reports whether a fetch of a ready segment was allowed to fail. A fault of a minority of the
// store nodes is no excuse. A worker's is one only for an original, which may be stored as a digest.
func (c *checker) isFailureExcused(event *history.Event) bool {
	fetch := event.Fetch
	isCause := func(effect *FaultEffect) bool {
		return effect.Role == launcher.RoleGateway || effect.OverlapsRepair ||
			effect.Role != launcher.RoleStore && fetch.Track == segment.TrackOriginal.String()
	}
	isStoreOutage := func(outage *history.Event) bool { return outage.Outage.Role == launcher.RoleStore }
	recent := history.Interval{Start: event.Start - propagationSeconds, End: event.End}
	return fetch.Code == history.CodeCanceled || fetch.Code == history.CodeWrongBytes ||
		c.withdrawals.WasPurged(fetch.Stream, event.End) || slices.ContainsFunc(c.listFaults(recent), isCause) ||
		slices.ContainsFunc(c.listRecentOutages(event.Interval), isStoreOutage)
}

// hasRecentFault reports whether a fault can explain a refusal or a missed ready event.
// A clock jump cannot, nor can a worker's fault that is not an outage.
func (c *checker) hasRecentFault(event *history.Event) bool {
	recent := history.Interval{Start: event.Start - propagationSeconds, End: event.End}
	isCause := func(effect *FaultEffect) bool {
		return effect.Role != launcher.RoleWorker && effect.Kind != "clock-jump"
	}
	return slices.ContainsFunc(c.listFaults(recent), isCause) || len(c.listRecentOutages(event.Interval)) > 0
}

// checkRefusal tests an error response. Every request of a history is valid, so
// the only correct error is an explicit refusal that says when to retry, or the retirement of a purged title.
func (c *checker) checkRefusal(event *history.Event, stream history.Stream) {
	request := event.GetRequest()
	if request.Code != "" && request.Code != history.CodeCanceled && request.Session != "" {
		for _, effect := range c.listFaults(event.Interval) {
			effect.ErrorCounts[request.Code]++
		}
	}
	if request.Status == 0 || request.Code == string(problem.VersionGone) && c.withdrawals.HasEnded(stream, event.End) {
		return
	}
	c.Verdicts[Shedding].CheckedCount++
	isCausedByFault := request.Code == string(problem.StoreFull) && c.hasRecentFault(event)
	if request.Code != string(problem.Busy) && !isCausedByFault || !request.HasRetryAfter {
		c.addViolation(Shedding, event.End, "%s answered %q, expected busy with Retry-After", request.Gateway, request.Error)
	}
}

// checkWindows tests that far tiers are refused first, and must demand only because of a fault.
func (c *checker) checkWindows(event *history.Event) {
	windows := event.Demand.Windows
	isBackgroundAccepted := slices.ContainsFunc(windows, func(window client.WindowStatus) bool {
		return window.Tier == client.TierBackground && window.Status == client.StatusAccepted
	})
	for _, window := range windows {
		if window.Status == client.StatusAccepted {
			continue
		}
		c.Verdicts[Shedding].CheckedCount++
		isMustRefused := window.Tier == client.TierMust && !c.hasRecentFault(event)
		if isMustRefused || isBackgroundAccepted || window.RetryAfterSeconds <= 0 {
			c.addViolation(Shedding, event.End, "session %s has windows %+v, expected only the farthest to be busy, with retry_after_s",
				event.Demand.Session, windows)
		}
	}
}
