// Package claim defines the messages between schedulers and workers, and
// the preemption rule that both sides apply.
//
// Urgency is expressed as slack: the time for which an encode can be delayed and
// still end before its segment enters a must window. A cold must segment starts
// with a slack of minus one encode time. Slack is a duration, so it is comparable
// across schedulers without synchronized clocks.
package claim

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

// TickInterval is the period at which the cores of schedulers and workers expect Tick.
// Both count silence in ticks, so a node that was itself paused suspects no peer.
const TickInterval = 50 * time.Millisecond

// MaxSegmentCount is the length of the longest claim.
const MaxSegmentCount = 15

// ID identifies a claim across schedulers and their restarts.
type ID uint64

// Claim is a lease on consecutive segments of one track, or on a probe, a scan or an index pass.
type Claim struct {
	ID       ID
	Title    segment.TitleRef
	Track    segment.Track
	Segments segment.Range
	// Part is whole unless Segments is one video segment. An encoded part stays on its worker for a Join.
	Part  segment.Part
	Tier  demand.Tier
	Slack time.Duration
	// Age is the time since the first segment entered a must window. It is negative before that.
	Age time.Duration
	// Cost is the estimated encode time of the first segment, or of the part.
	Cost time.Duration
	// Continuations has an element for each further segment.
	Continuations []Continuation
	// NextParts follow Part, and other claims cover them. The worker continues with them in case those are slow, which
	// needs no second pre-roll. The result for NextParts[i] has the PartLocation.ID of ID + 1 + i.
	NextParts []segment.Part
	// IsBlocking means that a playhead is stopped at the first segment.
	IsBlocking bool
	// IsExclusive gives the claim all cores of its worker while it is out of slack. Cost and Continuations allow for that.
	IsExclusive bool
	// IsInputBound means that the claim mostly waits for its source, so it runs without a slot.
	IsInputBound bool
	// NeedsCompleteProbe fails a probe that lacks a chunk with problem.IncompleteProbe, because another worker may read that.
	NeedsCompleteProbe bool
	// ScanStart is the index of the latest object of a scan track, or 0. The scan continues from there.
	ScanStart uint32
	// AudioSegments of the copied AudioTrack lie within Segments. The worker also publishes them, and reports no Outcome.
	AudioTrack    segment.Track
	AudioSegments segment.Range
	// OtherParts is set for the last part that is claimed. Its worker prefetches them, and gets the Join.
	OtherParts []PartLocation
}

// PartLocation names the claim for a part, and the Registration.Address of its worker.
type PartLocation struct {
	ID      ID
	Address string
}

// MissingPartError means that a Join did not get the part of the claim ID.
type MissingPartError struct{ ID ID }

func (e *MissingPartError) Error() string {
	return fmt.Sprintf("cannot get the part of claim %d", e.ID)
}

// Continuation describes a segment of a claim other than its first.
type Continuation struct {
	// Cost is the estimated encode time, and Interval the time from the previous segment's deadline to this one's.
	Cost, Interval time.Duration
}

// GetContinuation returns the description of the segment at index.
func (c *Claim) GetContinuation(index uint32) Continuation {
	return c.Continuations[index-c.Segments.Start-1]
}

// Join is a claim to publish one segment from its encoded parts. It needs no slot.
type Join struct {
	Claim
	// Parts is in presentation order.
	Parts []PartLocation
}

// Promotion makes a claim more urgent.
type Promotion struct {
	ID ID
	// DueIn is the time until the claim's current segment should be encoded.
	DueIn time.Duration
}

// Truncation cancels the segments of a claim from index End on.
type Truncation struct {
	ID  ID
	End uint32
}

// Assignment is a message from a scheduler to a worker.
type Assignment struct {
	// IsAnswer marks the answer to the oldest unanswered Report that NeedsAnswer.
	// The claims of an answer were requested. All other claims are pushed.
	IsAnswer    bool
	Claims      []Claim
	Joins       []Join
	Promotions  []Promotion
	Truncations []Truncation
	ScanResults []ScanResult
	// NameHash is the scheduler's identity in rendezvous hashing, or 0 while it refuses demand.
	NameHash uint64
	// QueueSlack is the slack of the scheduler's most urgent unclaimed segment, or IdleSlack.
	QueueSlack time.Duration
	// HasBackground reports whether the scheduler has unclaimed background work.
	HasBackground bool
}

// Registration describes a worker. The first Report on a connection carries it.
type Registration struct {
	Name string
	// Address is where the worker accepts calls from other nodes, if it does.
	Address   string
	SlotCount int
	// CoreCount bounds the threads of an urgent encode.
	CoreCount int
	Settings  profile.Settings
	// Claims restates the unfinished claims of the previous connection.
	Claims []Claim
}

// Report is a message from a worker to a scheduler. Every report renews the worker's leases.
type Report struct {
	Registration *Registration
	Outcomes     []Outcome
	// Slots covers the claims of all schedulers. It is empty while the worker takes no claims.
	Slots Slots
	// PushCount is the number of pushed claims received since the previous report.
	PushCount int
	// RequestCount is the number of claims that the worker requests.
	RequestCount int
	IsHeartbeat  bool
	// InputBoundCount is the number of jobs, of all schedulers, that run without a slot.
	InputBoundCount int
	// RemuxShare is the share of each slot's core that remuxes use, from 0 to below 1.
	RemuxShare float64
	// RemuxFault, if set, is a new failure of the worker at a remux that another worker has then done.
	RemuxFault string
	// SourceStall is the result of source.StallReporter.DescribeStall.
	SourceStall string
	// StalledClaims lists the claims that have mostly waited for their source, for at least a second, and still do.
	StalledClaims []ID
	// HeldClaims lists the claims whose output waits for a scan.
	HeldClaims []ID
	// ScanDemands replaces those of the previous report.
	ScanDemands []ScanDemand
	// BackgroundSchedulerCount is the number of schedulers that have background work.
	// They divide the background share and byte budget among them.
	BackgroundSchedulerCount int
}

// NeedsAnswer reports whether the scheduler answers the report.
func (r *Report) NeedsAnswer() bool { return r.IsHeartbeat || r.RequestCount > 0 }

// OutcomeKind says what happened to a segment of a claim.
type OutcomeKind uint8

const (
	// Encoded means that the segment is encoded and its publish has started, or that the part is encoded.
	Encoded OutcomeKind = iota
	// Published means that the segment is ready.
	Published
	// Released means that the worker encodes neither the segment nor the rest of the claim.
	Released
	// Failed means that the encode or the publish failed, which ends the claim.
	Failed
)

// Outcome reports the progress of a claim.
type Outcome struct {
	ID   ID
	Kind OutcomeKind
	Key  segment.Key
	Tier demand.Tier
	// BusyTime is the time for which the segment had a core, and ReadTime that for which it waited for input.
	BusyTime, ReadTime time.Duration
	// IsCostSample means that BusyTime is that of one complete single-threaded encode.
	IsCostSample bool
	// MissingPart is MissingPartError.ID if Err is one.
	MissingPart *ID
	// Err is the cause of a Failed outcome, with its problem.Code. In the Encoded outcome of an index pass, it is the damage found.
	Err error
}
