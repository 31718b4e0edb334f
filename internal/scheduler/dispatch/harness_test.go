package dispatch_test

import (
	"testing"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	gatewayID    = 1
	segmentCount = 200
)

func newTitle(id string) segment.TitleRef { return segment.NewTitleRef(id, "revision", "profile", 0) }

// newDemand returns a 720p viewer at the start of segment index, with the default windows of the first tierCount tiers.
func newDemand(titleID string, index uint32, tierCount int) demand.Demand {
	windows := demand.BuildDefaultWindows(segment.GetStart(index), 1, segmentCount)
	return demand.Demand{
		Title: newTitle(titleID), Tracks: []segment.Track{segment.Track720p}, Position: segment.GetStart(index), Rate: 1,
		Windows: windows[:min(tierCount, len(windows))], SourceCosts: buildSourceCosts(index, segment.Duration),
	}
}

func buildSourceCosts(start uint32, keyframeInterval time.Duration) (costs segment.SourceCosts) {
	for index := demand.FindFirstSourceCost(segment.GetStart(start)); index <= segmentCount; index++ {
		costs = costs.Append(segment.SourceCost{Preroll: segment.GetStart(index) % keyframeInterval, Bytes: 1 << 20})
	}
	return costs
}

func countSegments(claims []claim.Claim) (count int) {
	for _, granted := range claims {
		count += granted.Segments.Len()
	}
	return count
}

func getFirstKey(granted claim.Claim) segment.Key {
	return granted.Title.Key(granted.Track, granted.Segments.Start)
}

// schedulerHarness drives one dispatcher directly and records its effects.
type schedulerHarness struct {
	*dispatch.Dispatcher
	now time.Duration
	// awaitedSnapshots lists the subscriptions that flush answers, unless isStoreSilent.
	awaitedSnapshots []segment.TitleVersion
	isStoreSilent    bool

	claims        []claim.Claim
	joins         []claim.Join
	holders       map[claim.ID]dispatch.WorkerID
	pushCounts    map[dispatch.WorkerID]int
	truncations   []claim.Truncation
	promotions    []claim.Promotion
	failures      []error
	scanResults   []claim.ScanResult
	sessionStates map[demand.ID]demand.SessionState
}

func newSchedulerHarness(t *testing.T, config dispatch.Config) *schedulerHarness {
	t.Parallel()
	return newSerialHarness(config)
}

func newSerialHarness(config dispatch.Config) *schedulerHarness {
	h := &schedulerHarness{holders: map[claim.ID]dispatch.WorkerID{}, pushCounts: map[dispatch.WorkerID]int{}}
	h.Dispatcher, h.sessionStates = dispatch.New(config, h), map[demand.ID]demand.SessionState{}
	return h
}

func (h *schedulerHarness) SendAssignment(worker dispatch.WorkerID, assignment claim.Assignment) {
	for _, granted := range assignment.Claims {
		h.claims, h.holders[granted.ID] = append(h.claims, granted), worker
		if !assignment.IsAnswer {
			h.pushCounts[worker]++
		}
	}
	for _, join := range assignment.Joins {
		h.joins, h.holders[join.ID] = append(h.joins, join), worker
	}
	h.scanResults = append(h.scanResults, assignment.ScanResults...)
	h.truncations, h.promotions = append(h.truncations, assignment.Truncations...), append(h.promotions, assignment.Promotions...)
}

func (h *schedulerHarness) SendFailure(_ dispatch.GatewayID, _ segment.Key, err error) {
	h.failures = append(h.failures, err)
}

func (h *schedulerHarness) SendSessionState(_ dispatch.GatewayID, sessionID demand.ID, state demand.SessionState) {
	h.sessionStates[sessionID] = state
}

func (h *schedulerHarness) Subscribe(title segment.TitleVersion) {
	h.awaitedSnapshots = append(h.awaitedSnapshots, title)
}

func (h *schedulerHarness) Unsubscribe(segment.TitleVersion) {}

// flush returns the claims made since its last call.
func (h *schedulerHarness) flush() (claims []claim.Claim) {
	for ; !h.isStoreSilent && len(h.awaitedSnapshots) > 0; h.awaitedSnapshots = h.awaitedSnapshots[1:] {
		h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventSnapshot, Title: h.awaitedSnapshots[0]})
	}
	h.Flush(h.now)
	claims, h.claims = h.claims, nil
	return claims
}

func (h *schedulerHarness) stateDemand(id demand.ID, stated demand.Demand) []claim.Claim {
	h.SetDemand(h.now, gatewayID, id, stated)
	return h.flush()
}

func (h *schedulerHarness) sendReport(worker dispatch.WorkerID, report claim.Report) []claim.Claim {
	if report.Registration == nil {
		report.Registration = &claim.Registration{Name: "worker", SlotCount: len(report.Slots)}
	}
	report.PushCount, h.pushCounts[worker] = h.pushCounts[worker], 0
	h.ApplyReport(h.now, worker, report)
	return h.flush()
}

func (h *schedulerHarness) reportSlots(worker dispatch.WorkerID, slacks ...time.Duration) []claim.Claim {
	return h.sendReport(worker, claim.Report{Slots: slacks})
}

// requestClaims asks on behalf of worker 0, which takes no pushed claims.
func (h *schedulerHarness) requestClaims(count int) []claim.Claim {
	return h.sendReport(0, claim.Report{RequestCount: count})
}

// reportOutcome reports the first segment of granted. Its holder then takes no pushed claims.
func (h *schedulerHarness) reportOutcome(granted claim.Claim, outcome claim.Outcome) []claim.Claim {
	outcome.ID, outcome.Key = granted.ID, getFirstKey(granted)
	return h.sendReport(h.holders[granted.ID], claim.Report{Outcomes: []claim.Outcome{outcome}})
}

func (h *schedulerHarness) completeClaim(granted claim.Claim, cost time.Duration) {
	for ; !granted.Segments.IsEmpty(); granted.Segments.Start++ {
		h.reportOutcome(granted, claim.Outcome{Kind: claim.Encoded, BusyTime: cost, IsCostSample: true})
		h.reportOutcome(granted, claim.Outcome{Kind: claim.Published})
	}
}

// advanceTime ticks for duration, and returns the claims made. beforeTick may be nil.
func (h *schedulerHarness) advanceTime(duration time.Duration, beforeTick func() []claim.Claim) (claims []claim.Claim) {
	for range duration / claim.TickInterval {
		if h.now += claim.TickInterval; beforeTick != nil {
			claims = append(claims, beforeTick()...)
		}
		h.Tick(h.now)
		claims = append(claims, h.flush()...)
	}
	return claims
}
