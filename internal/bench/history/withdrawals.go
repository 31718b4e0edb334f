package history

import (
	"math"
	"slices"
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

// Restore is an operator's return to an earlier state of the store. It undoes the commits and purges after BackupTime.
// It starts before the store stops, and ends once every gateway has been in contact with the restored store.
type Restore struct {
	BackupTime float64 `json:"backup_s"`
	// IsLoss means that most disks were lost. That ends all earlier versions, so it excuses no second version of a segment.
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
}

// AddEvent ignores all other events.
func (w *Withdrawals) AddEvent(event *Event) {
	switch {
	case event.Restore != nil:
		w.restores = append(w.restores, event)
	case event.Purge != nil:
		w.purges = append(w.purges, event)
	}
}

// HasEnded reports whether WasPurged holds, or a loss of most disks that started before the time at has ended the version.
func (w *Withdrawals) HasEnded(stream Stream, at float64) bool {
	return w.WasPurged(stream, at) || slices.ContainsFunc(w.restores, func(event *Event) bool {
		issueTime, wasIssued := event.Restore.IssueTimeByVersion[stream.Version]
		return event.Start <= at && wasIssued &&
			(issueTime < event.Restore.AcceptanceTime || slices.Contains(event.Restore.ConcurrentVersions, stream.Version))
	})
}

// FindBackupExpiry is FindExpiry without the losses of most disks.
func (w *Withdrawals) FindBackupExpiry(interval Interval) float64 {
	isLoss := func(event *Event) bool { return event.Restore.IsLoss }
	backups := Withdrawals{restores: slices.DeleteFunc(slices.Clone(w.restores), isLoss)}
	return backups.FindExpiry(interval)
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
			event.Purge.Permits(stream.Title) && slices.Contains(event.Purge.Versions, stream.Version) {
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
			(matchesTitle && slices.Contains(event.Purge.Titles, stream.Title) || slices.Contains(event.Purge.Versions, stream.Version))
	})
}
