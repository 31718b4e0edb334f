package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// Purge is an operator's deletion of title versions. At its end every gateway has been in contact with the store.
type Purge struct {
	// Titles lacks those whose ID the store had not recorded.
	Titles   []string `json:"titles"`
	Versions []string `json:"versions"`
	// NamedTitles holds the IDs that the operator gave, unless the purge selected titles by a condition.
	NamedTitles []string `json:"named_titles,omitempty"`
}

// Permits reports whether the operator's command allows the deletion of the title titleID.
func (p *Purge) Permits(titleID string) bool {
	return len(p.NamedTitles) == 0 || slices.Contains(p.NamedTitles, titleID)
}

func (p *Purge) hasVersion(stream Stream) bool {
	stored, _ := stream.SplitVersion()
	return slices.Contains(p.Versions, stored)
}

// Restore is an operator's return to an earlier state of the store. It undoes the commits and purges after BackupTime, and ends
// all earlier URLs: they serve the segments that survived, and never other bytes.
// It starts before the store stops, and ends once every gateway has been in contact with the restored store.
type Restore struct {
	BackupTime float64 `json:"backup_s"`
	// IsLoss means that most disks were lost. That ends the versions instead of the epoch.
	IsLoss bool `json:"loss,omitempty"`
	// AcceptanceTime is the start of the command that accepts the loss. Versions that were issued before it have ended.
	AcceptanceTime float64 `json:"acceptance_s,omitempty"`
	// IssueTimeByVersion holds the time at which a client first received each version.
	IssueTimeByVersion map[string]float64 `json:"issue_s_by_version,omitempty"`
	// ConcurrentVersions have ended too: they were issued after AcceptanceTime, but before that command took effect.
	ConcurrentVersions []string `json:"concurrent_versions,omitempty"`
}

// Withdrawals holds the purges and restores of a history, which are the only events that excuse a missing segment.
type Withdrawals struct {
	restores []*Event
	purges   []*Event
	// firstUseByEpoch holds the earliest time at which a client had a version of each epoch after 0.
	firstUseByEpoch map[segment.Epoch]float64
}

// AddEvent must be called with every event of the history.
func (w *Withdrawals) AddEvent(event *Event) {
	switch {
	case event.Restore != nil:
		w.restores = append(w.restores, event)
	case event.Purge != nil:
		w.purges = append(w.purges, event)
	case event.Fetch != nil:
		w.recordEpoch(event.Fetch.Stream, event.Start)
	case event.Demand != nil:
		w.recordEpoch(event.Demand.Stream, event.End)
	}
}

func (w *Withdrawals) recordEpoch(stream Stream, at float64) {
	if w.firstUseByEpoch == nil {
		w.firstUseByEpoch = map[segment.Epoch]float64{}
	}
	if _, epoch := stream.SplitVersion(); epoch != 0 {
		w.firstUseByEpoch[epoch] = min(cmp.Or(w.firstUseByEpoch[epoch], at), at)
	}
}

// HasEnded reports whether WasPurged holds, or a restore that started before the time at has ended the stream's URLs.
func (w *Withdrawals) HasEnded(stream Stream, at float64) bool {
	return w.WasPurged(stream, at) || slices.ContainsFunc(w.restores, func(event *Event) bool {
		if _, epoch := stream.SplitVersion(); !event.Restore.IsLoss {
			return event.Start <= at && stream.Version != "" && w.firstUseByEpoch[epoch] < event.Start
		}
		issueTime, wasIssued := event.Restore.IssueTimeByVersion[stream.Version]
		return event.Start <= at && wasIssued &&
			(issueTime < event.Restore.AcceptanceTime || slices.Contains(event.Restore.ConcurrentVersions, stream.Version))
	})
}

// HasRestore reports whether the history has a restore.
func (w *Withdrawals) HasRestore() bool { return len(w.restores) > 0 }

// ListExpiries returns, latest first, +Inf and the start of each restore that undoes what happened during interval.
func (w *Withdrawals) ListExpiries(interval Interval) []float64 {
	expiries := []float64{math.Inf(1)}
	for _, event := range w.restores {
		if interval.Overlaps(Interval{Start: event.Restore.BackupTime, End: event.End}) {
			expiries = append(expiries, event.Start)
		}
	}
	slices.Sort(expiries)
	slices.Reverse(expiries)
	return expiries
}

// FindExpiry returns the time at which a restore undoes what happened during interval, or +Inf.
func (w *Withdrawals) FindExpiry(interval Interval) float64 {
	return slices.Min(w.ListExpiries(interval))
}

// FindPurge returns the purge that covers stream at the time at, or nil.
func (w *Withdrawals) FindPurge(stream Stream, at float64) *Event {
	for _, event := range w.purges {
		if event.Start <= at && at < w.FindExpiry(Interval{Start: event.End, End: event.End}) &&
			event.Purge.Permits(stream.Title) && event.Purge.hasVersion(stream) {
			return event
		}
	}
	return nil
}

// WasPurged reports whether a purge of the stream's version started before the time at. A purge of any version of its
// title counts if stream has no version, or after a restore, which can remove the generation that followed the purge.
func (w *Withdrawals) WasPurged(stream Stream, at float64) bool {
	matchesTitle := stream.Version == "" || slices.ContainsFunc(w.restores, func(event *Event) bool { return event.Start <= at })
	return slices.ContainsFunc(w.purges, func(event *Event) bool {
		return event.Start <= at && event.Purge.Permits(stream.Title) &&
			(matchesTitle && slices.Contains(event.Purge.Titles, stream.Title) || event.Purge.hasVersion(stream))
	})
}
