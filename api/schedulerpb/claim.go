package schedulerpb

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

// EncodeAssignment converts assignment to its message.
func EncodeAssignment(assignment claim.Assignment) *Assignment {
	message := &Assignment{
		IsAnswer: assignment.IsAnswer, IsBacklogged: assignment.IsBacklogged, Claims: encodeClaims(assignment.Claims),
		QueueSlackUs: assignment.QueueSlack.Microseconds(), HasBackground: assignment.HasBackground,
	}
	for _, promotion := range assignment.Promotions {
		message.Promotions = append(message.Promotions, &Promotion{Id: uint64(promotion.ID), DueInUs: promotion.DueIn.Microseconds()})
	}
	for _, truncation := range assignment.Truncations {
		message.Truncations = append(message.Truncations, &Truncation{Id: uint64(truncation.ID), End: truncation.End})
	}
	return message
}

// Decode reverses EncodeAssignment.
func (x *Assignment) Decode() (claim.Assignment, error) {
	claims, err := decodeClaims(x.GetClaims())
	assignment := claim.Assignment{
		IsAnswer: x.GetIsAnswer(), IsBacklogged: x.GetIsBacklogged(), Claims: claims,
		QueueSlack: DecodeDuration(x.GetQueueSlackUs()), HasBackground: x.GetHasBackground(),
	}
	for _, promotion := range x.GetPromotions() {
		assignment.Promotions = append(assignment.Promotions,
			claim.Promotion{ID: claim.ID(promotion.GetId()), DueIn: DecodeDuration(promotion.GetDueInUs())})
	}
	for _, truncation := range x.GetTruncations() {
		assignment.Truncations = append(assignment.Truncations,
			claim.Truncation{ID: claim.ID(truncation.GetId()), End: truncation.GetEnd()})
	}
	return assignment, err
}

func encodeClaims(claims []claim.Claim) (messages []*Claim) {
	for _, encoded := range claims {
		messages = append(messages, &Claim{
			Id: uint64(encoded.ID), Title: EncodeTitleRef(encoded.Title), Track: uint32(encoded.Track),
			Start: encoded.Segments.Start, End: encoded.Segments.End, Tier: uint32(encoded.Tier),
			SlackUs: encoded.Slack.Microseconds(), CostUs: encoded.Cost.Microseconds(), IsBlocking: encoded.IsBlocking,
		})
	}
	return messages
}

func decodeClaims(messages []*Claim) (claims []claim.Claim, err error) {
	for _, message := range messages {
		segments := segment.Range{Start: message.GetStart(), End: message.GetEnd()}
		if segments.IsEmpty() || segments.Len() > claim.MaxSegmentCount || message.GetTier() >= demand.TierCount {
			return nil, fmt.Errorf("claim has segments %v and tier %d, expected 1 to %d segments and a tier below %d",
				segments, message.GetTier(), claim.MaxSegmentCount, demand.TierCount)
		}
		claims = append(claims, claim.Claim{
			ID: claim.ID(message.GetId()), Title: message.GetTitle().Decode(), Track: segment.Track(message.GetTrack()),
			Segments: segments, Tier: demand.Tier(message.GetTier()), IsBlocking: message.GetIsBlocking(),
			Slack: DecodeDuration(message.GetSlackUs()), Cost: DecodeDuration(message.GetCostUs()),
		})
	}
	return claims, nil
}

// EncodeReport converts report to its message.
func EncodeReport(report claim.Report) *Report {
	message := &Report{
		PushCount: uint32(report.PushCount), RequestCount: uint32(report.RequestCount), IsHeartbeat: report.IsHeartbeat,
		BackgroundShardCount: uint32(report.BackgroundShardCount), IsBacklogged: report.IsBacklogged,
		SlotSlacksUs: make([]int64, len(report.Slots)),
	}
	for slot, slack := range report.Slots {
		message.SlotSlacksUs[slot] = slack.Microseconds()
	}
	if registration := report.Registration; registration != nil {
		// Validated settings hold no value that JSON cannot represent.
		settings, _ := json.Marshal(registration.Settings)
		message.Registration = &Registration{
			Name: registration.Name, SlotCount: uint32(registration.SlotCount),
			Settings: settings, Claims: encodeClaims(registration.Claims),
		}
	}
	for _, outcome := range report.Outcomes {
		encoded := &Outcome{
			Id: uint64(outcome.ID), Kind: uint32(outcome.Kind), Key: outcome.Key.AppendTo(make([]byte, 0, segment.KeySize)),
			Tier: uint32(outcome.Tier), BusyTimeUs: outcome.BusyTime.Microseconds(), IsCostSample: outcome.IsCostSample,
		}
		if outcome.Err != nil {
			// Protocol buffers reject invalid UTF-8, which an encoder's output can contain.
			encoded.ErrorCode, encoded.ErrorMessage = string(problem.GetCode(outcome.Err)), strings.ToValidUTF8(outcome.Err.Error(), "?")
		}
		message.Outcomes = append(message.Outcomes, encoded)
	}
	return message
}

// Decode reverses EncodeReport.
func (x *Report) Decode() (report claim.Report, err error) {
	report = claim.Report{
		PushCount: int(x.GetPushCount()), RequestCount: int(x.GetRequestCount()), IsHeartbeat: x.GetIsHeartbeat(),
		BackgroundShardCount: int(x.GetBackgroundShardCount()), IsBacklogged: x.GetIsBacklogged(),
		Slots: make(claim.Slots, len(x.GetSlotSlacksUs())), Outcomes: make([]claim.Outcome, len(x.GetOutcomes())),
	}
	for slot, slack := range x.GetSlotSlacksUs() {
		report.Slots[slot] = DecodeDuration(slack)
	}
	for offset, outcome := range x.GetOutcomes() {
		if report.Outcomes[offset], err = outcome.decode(); err != nil {
			return report, err
		}
	}
	if message := x.GetRegistration(); message != nil {
		report.Registration = &claim.Registration{Name: message.GetName(), SlotCount: int(message.GetSlotCount())}
		if err := json.Unmarshal(message.GetSettings(), &report.Registration.Settings); err != nil {
			return report, fmt.Errorf("decode the encoder settings of worker %s: %w", message.GetName(), err)
		}
		report.Registration.Claims, err = decodeClaims(message.GetClaims())
	}
	return report, err
}

func (x *Outcome) decode() (claim.Outcome, error) {
	if x.GetKind() > uint32(claim.Failed) || x.GetTier() >= demand.TierCount {
		return claim.Outcome{}, fmt.Errorf("outcome has unknown kind %d or tier %d", x.GetKind(), x.GetTier())
	}
	key, err := segment.DecodeKey(x.GetKey())
	outcome := claim.Outcome{
		ID: claim.ID(x.GetId()), Kind: claim.OutcomeKind(x.GetKind()), Key: key, Tier: demand.Tier(x.GetTier()),
		BusyTime: DecodeDuration(x.GetBusyTimeUs()), IsCostSample: x.GetIsCostSample(),
	}
	if outcome.Kind == claim.Failed {
		outcome.Err = problem.Errorf(problem.Code(x.GetErrorCode()), "%s", x.GetErrorMessage())
	}
	return outcome, err
}
