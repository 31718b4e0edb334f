package capacity

import (
	"time"

	"github.com/dimora/playhead/client"
)

// limitingRemuxLoad is below 1, because admission keeps the load of the workers just below that.
const limitingRemuxLoad = 0.8

// Remuxes measures the calls to workers, whose latency includes the source and the store.
type Remuxes struct {
	Meter
	// Ingress precedes the operations of Meter.
	Ingress Ingress
	commits Meter
}

// AddCommit records that a call of the given latency has waited commitTime for the store.
// Only its excess over the rest of the call counts, because a worker that lacks CPU time is slow in every step.
func (r *Remuxes) AddCommit(commitTime, latency time.Duration) {
	r.commits.addOperation(2 * max(commitTime-(latency-commitTime), 0))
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
