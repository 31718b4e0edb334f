package schedulerpb

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// EncodeAssignment converts assignment to its message.
func EncodeAssignment(assignment claim.Assignment) *Assignment {
	message := &Assignment{
		IsAnswer: assignment.IsAnswer, Claims: encodeClaims(assignment.Claims),
		QueueSlackUs: assignment.QueueSlack.Microseconds(), HasBackground: assignment.HasBackground, NameHash: assignment.NameHash,
	}
	for _, result := range assignment.ScanResults {
		encoded := &Failure{Key: result.Key.AppendTo(nil)}
		if result.Err != nil {
			encoded.Code, encoded.Message = string(problem.GetCode(result.Err)), result.Err.Error()
		}
		message.ScanResults = append(message.ScanResults, encoded)
	}
	for _, join := range assignment.Joins {
		message.Joins = append(message.Joins, &Join{Claim: encodeClaim(join.Claim), Parts: encodeLocations(join.Parts)})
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
		IsAnswer: x.GetIsAnswer(), Claims: claims,
		QueueSlack: DecodeDuration(x.GetQueueSlackUs()), HasBackground: x.GetHasBackground(), NameHash: x.GetNameHash(),
	}
	for _, message := range x.GetScanResults() {
		key, err := segment.DecodeKey(message.GetKey())
		if err != nil {
			return assignment, err
		} else if message.GetCode() != "" {
			err = problem.Errorf(problem.Code(message.GetCode()), "%s", message.GetMessage())
		}
		assignment.ScanResults = append(assignment.ScanResults, claim.ScanResult{Key: key, Err: err})
	}
	for _, join := range x.GetJoins() {
		joined, err := join.GetClaim().decode()
		if err != nil {
			return assignment, err
		}
		assignment.Joins = append(assignment.Joins, claim.Join{Claim: joined, Parts: decodeLocations(join.GetParts())})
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

func encodeLocations(locations []claim.PartLocation) (messages []*PartLocation) {
	for _, location := range locations {
		messages = append(messages, &PartLocation{Id: uint64(location.ID), Address: location.Address})
	}
	return messages
}

func decodeLocations(messages []*PartLocation) (locations []claim.PartLocation) {
	for _, message := range messages {
		locations = append(locations, claim.PartLocation{ID: claim.ID(message.GetId()), Address: message.GetAddress()})
	}
	return locations
}

func encodeClaims(claims []claim.Claim) (messages []*Claim) {
	for _, encoded := range claims {
		messages = append(messages, encodeClaim(encoded))
	}
	return messages
}

func encodeClaim(encoded claim.Claim) *Claim {
	message := &Claim{
		Id: uint64(encoded.ID), Title: EncodeTitleRef(encoded.Title), Track: uint32(encoded.Track),
		Start: encoded.Segments.Start, End: encoded.Segments.End, Tier: uint32(encoded.Tier),
		PartStart: uint32(encoded.Part.Start), PartEnd: uint32(encoded.Part.End),
		SlackUs: encoded.Slack.Microseconds(), CostUs: encoded.Cost.Microseconds(), IsBlocking: encoded.IsBlocking,
		OtherParts: encodeLocations(encoded.OtherParts), AgeUs: encoded.Age.Microseconds(), IsInputBound: encoded.IsInputBound,
		AudioTrack: uint32(encoded.AudioTrack), AudioStart: encoded.AudioSegments.Start, AudioEnd: encoded.AudioSegments.End,
		NeedsCompleteProbe: encoded.NeedsCompleteProbe, ScanStart: encoded.ScanStart, IsExclusive: encoded.IsExclusive,
	}
	for _, next := range encoded.NextParts {
		message.NextPartEnds = append(message.NextPartEnds, uint32(next.End))
	}
	for _, next := range encoded.Continuations {
		message.ContinuationsUs = append(message.ContinuationsUs, next.Cost.Microseconds(), next.Interval.Microseconds())
	}
	return message
}

func decodeClaims(messages []*Claim) (claims []claim.Claim, err error) {
	for _, message := range messages {
		decoded, err := message.decode()
		if err != nil {
			return nil, err
		}
		claims = append(claims, decoded)
	}
	return claims, nil
}

func (x *Claim) decode() (claim.Claim, error) {
	decoded := claim.Claim{
		ID: claim.ID(x.GetId()), Title: x.GetTitle().Decode(), Track: segment.Track(x.GetTrack()),
		Segments: segment.Range{Start: x.GetStart(), End: x.GetEnd()}, Tier: demand.Tier(x.GetTier()),
		Part: segment.Part{Start: uint8(x.GetPartStart()), End: uint8(x.GetPartEnd())}, IsBlocking: x.GetIsBlocking(),
		Slack: DecodeDuration(x.GetSlackUs()), Cost: DecodeDuration(x.GetCostUs()), OtherParts: decodeLocations(x.GetOtherParts()),
		Age: DecodeDuration(x.GetAgeUs()), IsInputBound: x.GetIsInputBound(), NeedsCompleteProbe: x.GetNeedsCompleteProbe(),
		AudioTrack: segment.Track(x.GetAudioTrack()), AudioSegments: segment.Range{Start: x.GetAudioStart(), End: x.GetAudioEnd()},
		ScanStart: x.GetScanStart(), IsExclusive: x.GetIsExclusive(),
	}
	switch segments := decoded.Segments; {
	case segments.IsEmpty() || segments.Len() > claim.MaxSegmentCount || x.GetTier() >= demand.TierCount:
		return decoded, fmt.Errorf("claim has segments %v and tier %d, expected 1 to %d segments and a tier below %d",
			segments, x.GetTier(), claim.MaxSegmentCount, demand.TierCount)
	case x.GetPartEnd() > segment.PartUnits || x.GetPartStart() >= max(x.GetPartEnd(), 1):
		return decoded, fmt.Errorf("claim has a part from unit %d to %d, expected a range within 0 to %d",
			x.GetPartStart(), x.GetPartEnd(), segment.PartUnits)
	}
	start := x.GetPartEnd()
	for _, end := range x.GetNextPartEnds() {
		if start == 0 || end <= start || end > segment.PartUnits {
			return decoded, fmt.Errorf("claim has a next part from unit %d to %d, expected a range within 1 to %d",
				start, end, segment.PartUnits)
		}
		decoded.NextParts, start = append(decoded.NextParts, segment.Part{Start: uint8(start), End: uint8(end)}), end
	}
	var values [2 * claim.MaxSegmentCount]int64
	copy(values[:], x.GetContinuationsUs())
	for offset := range decoded.Segments.Len() - 1 {
		decoded.Continuations = append(decoded.Continuations,
			claim.Continuation{Cost: DecodeDuration(values[2*offset]), Interval: DecodeDuration(values[2*offset+1])})
	}
	return decoded, nil
}

// EncodeReport converts report to its message.
func EncodeReport(report claim.Report) *Report {
	message := &Report{
		PushCount: uint32(report.PushCount), RequestCount: uint32(report.RequestCount), IsHeartbeat: report.IsHeartbeat,
		BackgroundSchedulerCount: uint32(report.BackgroundSchedulerCount), RemuxShare: float32(report.RemuxShare),
		RemuxFault:      report.RemuxFault,
		SourceStall:     report.SourceStall,
		InputBoundCount: uint32(report.InputBoundCount),
		SlotSlacksUs:    make([]int64, len(report.Slots)),
	}
	for slot, slack := range report.Slots {
		message.SlotSlacksUs[slot] = slack.Microseconds()
	}
	for _, id := range report.StalledClaims {
		message.StalledClaims = append(message.StalledClaims, uint64(id))
	}
	for _, id := range report.HeldClaims {
		message.HeldClaims = append(message.HeldClaims, uint64(id))
	}
	for _, stated := range report.ScanDemands {
		message.ScanDemands = append(message.ScanDemands, &ScanDemand{
			Title: EncodeTitleRef(stated.Title), Track: uint32(stated.Track), End: stated.End, SlackUs: stated.Slack.Microseconds(),
			SegmentTrack: uint32(stated.SegmentTrack), SegmentIndex: stated.SegmentIndex,
		})
	}
	if registration := report.Registration; registration != nil {
		// Validated settings hold no value that JSON cannot represent.
		settings, _ := json.Marshal(registration.Settings)
		message.Registration = &Registration{
			Name: registration.Name, Address: registration.Address,
			SlotCount: uint32(registration.SlotCount), CoreCount: uint32(registration.CoreCount),
			Settings: settings, Claims: encodeClaims(registration.Claims),
		}
	}
	for _, outcome := range report.Outcomes {
		encoded := &Outcome{
			Id: uint64(outcome.ID), Kind: uint32(outcome.Kind), Key: outcome.Key.AppendTo(make([]byte, 0, segment.KeySize)),
			Tier: uint32(outcome.Tier), BusyTimeUs: outcome.BusyTime.Microseconds(), IsCostSample: outcome.IsCostSample,
			MissingPart: (*uint64)(outcome.MissingPart), ReadTimeUs: outcome.ReadTime.Microseconds(),
		}
		if outcome.Err != nil {
			// Protocol buffers reject invalid UTF-8, which an encoder's output can contain.
			encoded.ErrorCode, encoded.ErrorMessage = string(problem.GetCode(outcome.Err)),
				strings.ToValidUTF8(outcome.Err.Error(), "?")
		}
		message.Outcomes = append(message.Outcomes, encoded)
	}
	return message
}

// Decode reverses EncodeReport.
func (x *Report) Decode() (report claim.Report, err error) {
	report = claim.Report{
		PushCount: int(x.GetPushCount()), RequestCount: int(x.GetRequestCount()), IsHeartbeat: x.GetIsHeartbeat(),
		BackgroundSchedulerCount: int(x.GetBackgroundSchedulerCount()), RemuxShare: float64(x.GetRemuxShare()),
		RemuxFault:      x.GetRemuxFault(),
		SourceStall:     x.GetSourceStall(),
		InputBoundCount: int(x.GetInputBoundCount()),
		Slots:           make(claim.Slots, len(x.GetSlotSlacksUs())), Outcomes: make([]claim.Outcome, len(x.GetOutcomes())),
	}
	for slot, slack := range x.GetSlotSlacksUs() {
		report.Slots[slot] = DecodeDuration(slack)
	}
	for _, id := range x.GetStalledClaims() {
		report.StalledClaims = append(report.StalledClaims, claim.ID(id))
	}
	for _, id := range x.GetHeldClaims() {
		report.HeldClaims = append(report.HeldClaims, claim.ID(id))
	}
	for _, stated := range x.GetScanDemands() {
		report.ScanDemands = append(report.ScanDemands, claim.ScanDemand{
			Title: stated.GetTitle().Decode(), Track: segment.Track(stated.GetTrack()), End: stated.GetEnd(),
			Slack:        DecodeDuration(stated.GetSlackUs()),
			SegmentTrack: segment.Track(stated.GetSegmentTrack()), SegmentIndex: stated.GetSegmentIndex(),
		})
	}
	for offset, outcome := range x.GetOutcomes() {
		if report.Outcomes[offset], err = outcome.decode(); err != nil {
			return report, err
		}
	}
	if message := x.GetRegistration(); message != nil {
		report.Registration = &claim.Registration{
			Name: message.GetName(), Address: message.GetAddress(),
			SlotCount: int(message.GetSlotCount()), CoreCount: int(message.GetCoreCount()),
		}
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
		BusyTime: DecodeDuration(x.GetBusyTimeUs()), IsCostSample: x.GetIsCostSample(), MissingPart: (*claim.ID)(x.MissingPart),
		ReadTime: DecodeDuration(x.GetReadTimeUs()),
	}
	if outcome.Kind == claim.Failed || x.GetErrorCode() != "" {
		outcome.Err = problem.Errorf(problem.Code(x.GetErrorCode()), "%s", x.GetErrorMessage())
	}
	return outcome, err
}
