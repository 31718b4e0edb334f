package capacity

import (
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/segment"
)

// limitingRemuxLoad is below 1, because admission keeps the load of the workers just below that.
const limitingRemuxLoad = 0.8

// commitSpan is the number of slow calls from which FindLimit tells the store from the source.
const commitSpan = 64

// Remuxes measures the calls to workers, whose latency includes the source and the store.
type Remuxes struct {
	Meter
	// Ingress precedes the operations of Meter.
	Ingress Ingress
	// stalls marks the titles that wait for an answer, and refusals those that have had a refusal since their last one.
	stalls, refusals fairshare.Stalls[segment.TitleVersion]

	commitMutex sync.Mutex
	// commitExcess is the time by which the commits of slow calls exceed their other steps, in seconds.
	commitExcess average.Moving
}

// StartCall is StartOperation for a call for title. The caller passes its result to endCall.
// A title that has had no answer for several seconds is no load, because no refusal of newcomers helps a failed source.
// A throttled source differs: it answers some calls that it has refused before.
func (r *Remuxes) StartCall(title segment.TitleVersion) (endCall func(CallResult)) {
	startedAt, isStalled := time.Now(), r.stalls.RecordWait(title) > max(demand.MustDeadline, r.stalls.ComputeStallTime())
	var operation Operation
	if !isStalled {
		operation = r.StartOperation()
	}
	return func(result CallResult) {
		latency := time.Since(startedAt)
		if !isStalled {
			r.EndOperation(operation, result == Answered)
		} else if result == Answered {
			r.addOperation(latency)
		}
		switch result {
		case Refused:
			r.refusals.RecordWait(title)
		case Answered:
			if r.stalls.RecordAnswer(title, latency); r.refusals.IsMarked(title) {
				r.refusals.RecordAnswer(title, latency)
				r.addRetry()
			}
		case Abandoned:
		}
	}
}

// CallResult is the outcome of a call to the workers.
type CallResult uint8

const (
	// Answered means that the call has returned its segments.
	Answered CallResult = iota
	// Refused means that the source or the store has refused the call.
	Refused
	// Abandoned means that the call was cancelled, or has failed for another reason.
	Abandoned
)

// AddCommit records that a call of the given latency has waited commitTime for the store.
// Only its excess over the rest of the call counts, because a worker that lacks CPU time is slow in every step.
func (r *Remuxes) AddCommit(commitTime, latency time.Duration) {
	if latency.Seconds() > minQueueRise {
		r.commitMutex.Lock()
		defer r.commitMutex.Unlock()
		r.commitExcess.AddSample((commitTime - (latency - commitTime)).Seconds(), commitSpan)
	}
}

// FindLimit returns the client.Status.AdmissionLimit for which newcomers wait. remuxLoad is that of demand.Backpressure.
func (r *Remuxes) FindLimit(remuxLoad float64) string {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	switch {
	case remuxLoad > limitingRemuxLoad:
		return client.LimitWorkers
	case r.commitExcess.Mean > maxIdleWait:
		return client.LimitStore
	default:
		return client.LimitSource
	}
}
