package dispatch

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/ledger"
)

const (
	// Recent figures cover bucketCount buckets of bucketDuration.
	bucketCount    = 30
	bucketDuration = time.Second
)

// Counters holds a scheduler's totals since its start.
type Counters struct {
	// EncodeTime is slot time by tier. WastedTime is the part spent on cancelled and failed encodes.
	EncodeTime [demand.TierCount]time.Duration
	WastedTime time.Duration

	ClaimCount        int64
	SplitCount        int64
	HedgeCount        int64
	ExpiredLeaseCount int64
	FailureCount      int64
	// ColdMustCount counts segments that became ready inside a must window, and LateMustCount those that took too long.
	ColdMustCount int64
	LateMustCount int64
}

type statistics struct {
	Counters
	buckets [bucketCount]bucket
	// sizeAdvice is the latest result of adviseWorkerSize for a late segment.
	sizeAdvice   string
	sizeAdviceAt time.Duration
	// rotationCount selects the current bucket, which began at rotatedAt.
	rotationCount int
	rotatedAt     time.Duration
	// lastFailure is the latest error that reached viewers.
	lastFailure             error
	lastFailureAt           time.Duration
	encodeCountSinceFailure int
	// jobRetryAt is the end of the backoff after the latest temporary failure for a job.
	jobRetryAt time.Duration
}

type bucket struct {
	backgroundClaimCount int
	mustWork             time.Duration
	mustWaits            histogram.Histogram
}

func (s *statistics) getCurrentBucket() *bucket { return &s.buckets[s.rotationCount%bucketCount] }

func (s *statistics) rotateBuckets(now time.Duration) (hasRotated bool) {
	for ; now-s.rotatedAt >= bucketDuration; s.rotatedAt += bucketDuration {
		s.rotationCount++
		*s.getCurrentBucket(), hasRotated = bucket{}, true
	}
	return hasRotated
}

func (s *statistics) countBackgroundClaims(recentBucketCount int) (claimCount int) {
	for rotation := max(s.rotationCount-recentBucketCount, 0); rotation < s.rotationCount; rotation++ {
		claimCount += s.buckets[rotation%bucketCount].backgroundClaimCount
	}
	return claimCount
}

func (s *statistics) recordMustWork(cost time.Duration) { s.getCurrentBucket().mustWork += cost }

func (s *statistics) recordMustWait(wait time.Duration) {
	s.ColdMustCount++
	if wait > demand.MustDeadline {
		s.LateMustCount++
	}
	s.getCurrentBucket().mustWaits.Add(wait.Round(time.Millisecond))
}

func (s *statistics) recordEncodeTime(outcome claim.Outcome) {
	s.EncodeTime[outcome.Tier] += outcome.BusyTime
	if outcome.Kind != claim.Encoded {
		s.WastedTime += outcome.BusyTime
	} else {
		s.encodeCountSinceFailure++
	}
}

func (s *statistics) recordFinalFailure(now time.Duration, titleID string, err error) {
	if code := problem.GetCode(err); code != problem.TitleNotFound && code != problem.VersionGone {
		s.lastFailure, s.lastFailureAt, s.encodeCountSinceFailure = fmt.Errorf("%s in title %s: %w", code, titleID, err), now, 0
	}
}

// listFaults reports a recent failure until an encode succeeds. One that is not
// the title's own is reported for longer than the interval of its retries.
func (s *statistics) listFaults(now, retryDelay time.Duration) []client.Fault {
	age, health := now-s.lastFailureAt, client.HealthFailing
	isPermanent := problem.GetCode(s.lastFailure).IsPermanent()
	if s.lastFailure == nil || age > bucketCount*bucketDuration && now > s.jobRetryAt+2*retryDelay ||
		s.encodeCountSinceFailure > 0 && (isPermanent || age > 2*retryDelay) {
		return nil
	} else if isPermanent {
		health = client.HealthDegraded
	}
	return []client.Fault{{Health: health, Detail: fmt.Sprintf("encodes fail with %v", s.lastFailure)}}
}

// GetCounters returns the scheduler's totals.
func (d *Dispatcher) GetCounters() Counters {
	counters := d.statistics.Counters
	counters.ClaimCount = int64(d.leases.nextClaimID - d.config.FirstClaimID)
	return counters
}

// ComputeMustLoad returns the scheduler's recent must work, with that which its waiting
// sessions would add, over the capacity of all workers.
func (d *Dispatcher) ComputeMustLoad() float64 {
	var work time.Duration
	for _, recent := range d.statistics.buckets {
		work += recent.mustWork
	}
	period := time.Duration(min(d.statistics.rotationCount, bucketCount-1))*bucketDuration + d.now - d.statistics.rotatedAt
	slots := float64(work)/float64(max(period, demand.MustHorizon)) + d.ledger.GetSums().Waiting[ledger.Workers]
	return slots / (float64(max(d.slotCount, 1)) - d.remuxSlots)
}

// MergeMustWaits returns the distribution of recent cold must waits.
func (d *Dispatcher) MergeMustWaits() (waits histogram.Histogram) {
	for _, recent := range d.statistics.buckets {
		waits.Merge(recent.mustWaits)
	}
	return waits
}
