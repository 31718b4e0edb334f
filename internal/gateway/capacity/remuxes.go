package capacity

import (
	"time"

	"github.com/dimora/playhead/client"
)

const (
	// commitTimeFactor makes the store the limit if its commits cause half of the wait that saturates remuxes.
	commitTimeFactor = 2
	// limitingRemuxLoad is below 1, because admission keeps the load of the workers just below that.
	limitingRemuxLoad = 0.8
)

// Remuxes measures the calls to workers, whose latency includes the source and the store.
type Remuxes struct {
	Meter
	commits Meter
}

// AddCommit records the time for which a call has waited for the store.
func (r *Remuxes) AddCommit(commitTime time.Duration) {
	r.commits.addOperation(commitTimeFactor*commitTime)
}

// FindLimit returns the client.Status.AdmissionLimit for which newcomers wait. remuxLoad is that of demand.Backpressure.
func (r *Remuxes) FindLimit(remuxLoad float64) string {
	switch {
	case remuxLoad > limitingRemuxLoad:
		return client.LimitWorkers
	case r.commits.wasSaturated():
		return client.LimitStore
	default:
		return client.LimitSource
	}
}
