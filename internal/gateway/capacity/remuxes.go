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

// The source is throttled, not failed, while over minRecoveryShare of about recoverySpan calls for stalled titles
// are answered, the latest of them within recoveryLifetime.
const minRecoveryShare, recoverySpan, recoveryLifetime = 0.03, 64, 5 * time.Second

// Remuxes measures the calls to workers, whose latency includes the source and the store.
type Remuxes struct {
	Meter
	// Ingress precedes the operations of Meter.
	Ingress Ingress
	commits Meter
	stalls  fairshare.Stalls[segment.TitleVersion]

	recoveryMutex sync.Mutex
	recoveryShare average.Moving
	recoveredAt   time.Time
}

// StartCall is StartOperation for a call for title. The caller passes its result to endCall.
// A title that has had no answer for several seconds is no load, unless the source is throttled: only then does it
// help that title to refuse newcomers.
func (r *Remuxes) StartCall(title segment.TitleVersion) (endCall func(CallResult)) {
	startedAt, isStalled := time.Now(), r.stalls.RecordWait(title) > max(demand.MustDeadline, r.stalls.ComputeStallTime())
	isLoad := !isStalled || r.isThrottled()
	var operation Operation
	if isLoad {
		operation = r.StartOperation()
	}
	return func(result CallResult) {
		latency := time.Since(startedAt)
		if result == Answered {
			r.stalls.RecordAnswer(title, latency)
		}
		if isStalled {
			r.recordStalledCall(result == Answered)
		}
		if isLoad && result != Refused {
			r.EndOperation(operation, result == Answered)
		} else if result == Answered {
			r.addOperation(latency)
		}
	}
}

func (r *Remuxes) recordStalledCall(isAnswered bool) {
	r.recoveryMutex.Lock()
	defer r.recoveryMutex.Unlock()
	var sample float64
	if isAnswered {
		sample, r.recoveredAt = 1, time.Now()
	}
	r.recoveryShare.AddSample(sample, recoverySpan)
}

func (r *Remuxes) isThrottled() bool {
	r.recoveryMutex.Lock()
	defer r.recoveryMutex.Unlock()
	return r.recoveryShare.Mean > minRecoveryShare && time.Since(r.recoveredAt) < recoveryLifetime
}

// CallResult is the outcome of a call to the workers.
type CallResult uint8

const (
	// Answered means that the call has returned its segments.
	Answered CallResult = iota
	// Refused means that the source or the store has refused the call. It stays open, like one that waits for them.
	Refused
	// Abandoned means that the call was cancelled, or has failed for another reason.
	Abandoned
)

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
