// Package tuning holds the policy constants of a scheduler. docs/scheduling.md explains the rules that they belong to.
package tuning

import (
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/dimora/playhead/internal/claim"
)

// Tuning is shared by the packages dispatch and ledger, which never modify it. Production uses NewDefault, and
// `playhead-bench simulate --tuning` overrides single fields.
type Tuning struct {
	// Queue order.

	// CostMargin ranks must work by a high estimate, because in a burst the longest encodes overrun their deadline first.
	CostMargin float64
	// Below -SeekFloorDelay for a seek, BulkFloor for a bulk request and 0 for look-ahead work, slack falls AgeingDivisor
	// times more slowly. That loss keeps waiting viewers in order across schedulers, and ends every wait.
	SeekFloorDelay, BulkFloor time.Duration
	AgeingDivisor             int
	// ViewerCredit is the waiting time that each further viewer of a segment is worth, up to MaxViewerCredit.
	ViewerCredit, MaxViewerCredit time.Duration
	// ExpectedPause is the time after which a paused viewer is assumed to resume.
	ExpectedPause time.Duration
	// RetentionTime is the time for which a title without viewers keeps its
	// subscription, its learned costs and its failures, and a session without demand its admission.
	RetentionTime time.Duration

	// Runs.

	// SlackPerSegment is the slack that lengthens a run by one segment.
	SlackPerSegment time.Duration
	// AmortizedRunLength is the length from which the start-up of a video run costs under 2%.
	AmortizedRunLength int
	// Without MinLookAheadRunLength, the start-up of single segments takes the capacity that would restore their slack.
	MinLookAheadRunLength int
	// Work with more than MinAccumulationSlack waits until AccumulatedRunLength segments are demanded.
	MinAccumulationSlack time.Duration
	AccumulatedRunLength uint32

	// Splits. journal/split-planner.md has the measurements.

	// MinWaitTarget is the wait for a cold must segment that splitting aims at while the queue lags by at most UsualLag.
	MinWaitTarget, UsualLag time.Duration
	// WaitTargetSlope exceeds 1, so that work which lags only as much as the whole queue is not split.
	WaitTargetSlope float64
	// QueueSlackPeriod is the time constant of the mean slack of the queue.
	QueueSlackPeriod time.Duration
	// A wait of 1 s is worth IdleWaitWeight seconds of CPU time in an idle cluster,
	// and FullWaitWeight in a full one that does not lag.
	IdleWaitWeight, FullWaitWeight float64
	// One encode in a hundred takes twice its estimate. OverrunWeight is the CPU time that it is worth
	// to remove a unit of cost that would then be late, down to UsualCostRatio times that of a 720p segment.
	OverrunWeight, UsualCostRatio float64
	// InterruptionWeight is the same for a segment whose worker was lost, which has only the rest of its deadline.
	InterruptionWeight float64
	// The weight falls exponentially with the share of the slots that must work needs, above UsualMustShare. Each
	// probe counts as SlotsPerProbe. SeekSlotCount further slots keep one seek from lowering it in a small cluster.
	UsualMustShare, MustShareSlope, SlotsPerProbe float64
	SeekSlotCount                                 int
	// MaxStragglerRatio is the time, over its estimate, within which nearly every part ends.
	MaxStragglerRatio float64
	// StragglerHorizon is the encode time, with preemptions, for whose delay look-ahead work starts earlier.
	StragglerHorizon time.Duration

	// Placement.

	// PreemptionDelay is the longest wait of must work for a free slot before it makes other work late.
	PreemptionDelay time.Duration
	// LongPrerollWait is the shortest possible wait from which a claim goes to a reserved or the fastest worker.
	LongPrerollWait time.Duration
	// A segment whose parts take longer than CostlyPartCost needs threads.
	CostlyPartCost time.Duration
	// Multi-core workers are reserved for long pre-rolls while at most one in WorkersPerReserved is one.
	WorkersPerReserved int
	// SlowWorkerFactor is the encode time, relative to the average worker, above which a worker is slow.
	SlowWorkerFactor float64
	// SlackPerCostFactor weighs a worker's speed against the slack of the work that a push would preempt.
	SlackPerCostFactor time.Duration
	// ScansPerSlot bounds the CPU time and the source requests of a worker's scans, which take no slot.
	ScansPerSlot int

	// Leases and failures.

	// A worker loses its urgent claims after a silence of UrgentLeaseTicks, and all after LeaseTicks.
	// One without claims sends heartbeats less often, and receives no claims after IdleTimeoutTicks.
	UrgentLeaseTicks, IdleTimeoutTicks, LeaseTicks int
	// UrgentSlack is the slack of a replacement encode below which a claim is urgent.
	UrgentSlack time.Duration
	// MinPromotion is the smallest change of a deadline that is worth a message.
	MinPromotion time.Duration
	// An encode is overdue after OverdueCostRatio times its estimate plus OverdueMargin, and a publish after OverdueMargin.
	OverdueCostRatio float64
	OverdueMargin    time.Duration
	// SlotsPerHedge bounds concurrent hedges, which would double the load when the store or the source is slow for all.
	SlotsPerHedge int
	// A transient error reaches viewers after MaxAttempts failures, and a permanent one from ConfirmingWorkerCount workers.
	MaxAttempts, ConfirmingWorkerCount int
	// AttemptDelay precedes the last attempt. The second one follows the first at once.
	AttemptDelay time.Duration
	// A segment whose failure is final is tried once more after MustRetryDelay if it is in a must
	// window, or in a soon window with a transient error, and after FarRetryDelay otherwise.
	MustRetryDelay, FarRetryDelay time.Duration
	// Consecutive failures suspend a track's look-ahead work for MinTrackBackoff, doubled up to MaxBackoffDoublings times.
	MinTrackBackoff     time.Duration
	MaxBackoffDoublings int
	// OtherWorkerTimeout is the wait for another worker's slot, after which any worker may repeat a failed attempt.
	OtherWorkerTimeout time.Duration
	// ConfirmationTimeout is the time after which a worker may publish an incomplete probe alone, if no other can read the source.
	ConfirmationTimeout time.Duration
	// From its second fault within FaultRetention on, a worker gets no claims for MinQuarantine, doubled for each further fault.
	FaultRetention, MinQuarantine, MaxQuarantine time.Duration
	// WorkersPerQuarantine bounds the capacity that a flaky source or store can put in quarantine.
	WorkersPerQuarantine int

	// Background work.

	// BackgroundShare is the part of the slot time that is reserved for background work. It
	// exceeds the guaranteed 2% because a claim is charged in full even if it is cancelled.
	BackgroundShare float64
	// The share ranks with a slack of -ShareQueueDelay, so it yields only to must work that is about to be late.
	ShareQueueDelay time.Duration
	// ShareClaimSlack is the slack of a claim under the share: must work preempts it, and look-ahead work does not.
	ShareClaimSlack time.Duration
	// MaxCarryOver bounds the time for which an unused share or byte budget accumulates.
	MaxCarryOver time.Duration
	// MaxUnrefusedWait is the wait of any title after which only those near their turn are accepted.
	MaxUnrefusedWait time.Duration

	// Admission. journal/admission-ledger.md has the measurements.

	// TargetUtilization is the share of each capacity that is given out under overload.
	TargetUtilization float64
	// StoreUtilization is the share of the store's rate that counts as capacity. Unlike a slot, a publish cannot be preempted.
	StoreUtilization float64
	// PromisedLoad is the load up to which promise P4 holds. MaxPeakLoad bounds a short peak, which cannot be told from the
	// start of an overload. Sessions are suspended from MaxAdmittedLoad: departures end a smaller excess with fewer stalls.
	PromisedLoad, MaxPeakLoad, MaxAdmittedLoad float64
	// Wrong estimates, seeks and switches cancel out among many sessions. A small cluster
	// allows for the load of ErrorSessionCount sessions, up to MaxErrorShare of its slots.
	ErrorSessionCount, MaxErrorShare float64
	// MaxBlockingShare is the share of the capacity that stays free for the first waiting session. Others overtake a larger one.
	MaxBlockingShare float64
	// MaxBriefBacklog is the backlog of must work up to which brief sessions are admitted.
	MaxBriefBacklog time.Duration
	// MinKeptShare bounds one suspension by a saturated scheduler, because its throughput is at its lowest just before that.
	MinKeptShare float64
	// MinSlotUtilization is the utilization below which the slots are not the cause of a queue.
	MinSlotUtilization float64
	// A client's quota is MinClientQuota sessions, plus one for each SlotsPerQuota slots. Its probes have ProbeQuotaPerSlot more.
	MinClientQuota, SlotsPerQuota, ProbeQuotaPerSlot int
	// DelayPerSession is the waiting time that each admitted session of its client, up to MinClientQuota, costs a newcomer.
	DelayPerSession time.Duration
	// Until SettledSegmentCount segments of a track are published, it may cost ReserveRatio times its estimate.
	SettledSegmentCount int
	ReserveRatio        float64
	// A segment after a seek counts SeekWeight of its work, as look-ahead yields to it, and the pre-roll of SeekPartCount parts.
	SeekWeight, SeekPartCount float64
	// ReadyHorizon is the ready media time ahead from which a viewer needs no encode.
	ReadyHorizon time.Duration
	// ConfirmationTime is the time for which a higher rate or rendition must fit before the admission covers it.
	ConfirmationTime time.Duration
	// ProbeLoad is the share of a slot that a probe in progress uses. Those of newcomers get the slots that remuxes leave.
	ProbeLoad float64
	// A queueing time of OverloadWait refuses far tiers, until OverloadHold after it has ended.
	OverloadWait, OverloadHold, BusyRetryAfter time.Duration
}

// NewDefault returns the values of production.
func NewDefault() *Tuning {
	const ms, ticksPerSecond = time.Millisecond, int(time.Second / claim.TickInterval)
	return &Tuning{
		CostMargin: 0.2, SeekFloorDelay: 2900 * ms, BulkFloor: 2 * time.Second, AgeingDivisor: 64,
		ViewerCredit: 4 * time.Second, MaxViewerCredit: time.Minute, ExpectedPause: 10 * time.Second, RetentionTime: 10 * time.Second,

		SlackPerSegment: 3 * time.Second, AmortizedRunLength: 5, MinLookAheadRunLength: 3,
		MinAccumulationSlack: 25 * time.Second, AccumulatedRunLength: 10,

		MinWaitTarget: 700 * ms, UsualLag: 250 * ms, WaitTargetSlope: 2, QueueSlackPeriod: time.Second,
		IdleWaitWeight: 1.4, FullWaitWeight: 0.025, OverrunWeight: 0.2, UsualCostRatio: 1.3, InterruptionWeight: 16,
		UsualMustShare: 0.35, MustShareSlope: 13, SlotsPerProbe: 4, SeekSlotCount: 12,
		MaxStragglerRatio: 1.6, StragglerHorizon: 5500 * ms,

		PreemptionDelay: 150 * ms, LongPrerollWait: time.Second, CostlyPartCost: 2 * time.Second, WorkersPerReserved: 3,
		SlowWorkerFactor: 1.2, SlackPerCostFactor: 10 * time.Second, ScansPerSlot: 4,

		UrgentLeaseTicks: ticksPerSecond * 40 / 100, IdleTimeoutTicks: ticksPerSecond * 65 / 100,
		LeaseTicks:  ticksPerSecond * 120 / 100,
		UrgentSlack: time.Second, MinPromotion: 250 * ms, OverdueCostRatio: 1.5, OverdueMargin: 400 * ms, SlotsPerHedge: 20,
		MaxAttempts: 3, ConfirmingWorkerCount: 2, AttemptDelay: 250 * ms, MustRetryDelay: 5 * time.Second,
		FarRetryDelay: 5 * time.Minute, MinTrackBackoff: 50 * ms, MaxBackoffDoublings: 10,
		OtherWorkerTimeout: 2 * time.Second, ConfirmationTimeout: 30 * time.Second,
		FaultRetention: time.Minute, MinQuarantine: 2 * time.Second, MaxQuarantine: 32 * time.Second, WorkersPerQuarantine: 10,

		BackgroundShare: 0.022, ShareQueueDelay: 1800 * ms, ShareClaimSlack: 2 * time.Second,
		MaxCarryOver: 10 * time.Second, MaxUnrefusedWait: 30 * time.Second,

		TargetUtilization: 0.95, StoreUtilization: 0.9, PromisedLoad: 0.92, MaxPeakLoad: 1.06, MaxAdmittedLoad: 1.5,
		ErrorSessionCount: 3, MaxErrorShare: 0.4, MaxBlockingShare: 0.05, MaxBriefBacklog: 2 * time.Second,
		MinKeptShare: 0.75, MinSlotUtilization: 0.75, MinClientQuota: 4, SlotsPerQuota: 4, ProbeQuotaPerSlot: 8,
		DelayPerSession: time.Minute, SettledSegmentCount: 5, ReserveRatio: 1.4, SeekWeight: 0.25, SeekPartCount: 3,
		ReadyHorizon: 10 * time.Minute, ConfirmationTime: 3 * time.Second, ProbeLoad: 0.15,
		OverloadWait: 2 * time.Second, OverloadHold: time.Second, BusyRetryAfter: 5 * time.Second,
	}
}

// Validate requires that every field is positive and finite, and that fields which bound each other are in order.
func (t *Tuning) Validate() error {
	for field, value := range reflect.ValueOf(*t).Fields() {
		if number := value.Convert(reflect.TypeFor[float64]()).Float(); !(number > 0) || math.IsInf(number, 1) {
			return fmt.Errorf("%s is %v, expected a positive and finite value", field.Name, value)
		}
	}
	for _, rule := range []struct {
		isMet bool
		text  string
	}{
		{t.UrgentLeaseTicks <= t.IdleTimeoutTicks && t.IdleTimeoutTicks <= t.LeaseTicks,
			"UrgentLeaseTicks <= IdleTimeoutTicks <= LeaseTicks"},
		{t.PromisedLoad <= t.TargetUtilization && t.TargetUtilization <= 1, "PromisedLoad <= TargetUtilization <= 1"},
		{t.MaxPeakLoad >= 1 && t.MaxPeakLoad <= t.MaxAdmittedLoad, "1 <= MaxPeakLoad <= MaxAdmittedLoad"},
		{t.MinQuarantine <= t.MaxQuarantine, "MinQuarantine <= MaxQuarantine"},
		{t.AmortizedRunLength <= claim.MaxSegmentCount, "AmortizedRunLength <= claim.MaxSegmentCount"},
		{max(t.BackgroundShare, t.StoreUtilization, t.MaxErrorShare, t.MinKeptShare) <= 1, "shares of at most 1"},
	} {
		if !rule.isMet {
			return fmt.Errorf("the tuning is inconsistent, expected %s", rule.text)
		}
	}
	return nil
}
