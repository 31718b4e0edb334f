package ledger

import (
	"slices"

	"github.com/dimora/playhead/client"
)

// GetSums returns the sums of this shard's accounts.
func (l *Ledger) GetSums() Sums { return l.own.Sums }

// FindLimit returns client.Status.AdmissionLimit.
func (l *Ledger) FindLimit() string {
	used := l.sumUsed()
	switch {
	case l.own.WaitingCount == 0:
		return ""
	case len(l.interrupted) == 0 &&
		!slices.ContainsFunc(l.gateways, func(listed *gateway) bool { return len(listed.waiting) > 0 && listed.hasCredit() }):
		return client.LimitGateways
	case used[Store]/l.capacity[Store] > used[Workers]/l.capacity[Workers]:
		return client.LimitStore
	default:
		return client.LimitWorkers
	}
}
