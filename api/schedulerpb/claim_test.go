package schedulerpb_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

var (
	sampleTitle  = segment.NewTitleRef("title", "revision", "profile", 2)
	sampleClaims = []claim.Claim{{
		ID: 1, Title: sampleTitle, Track: segment.Track720p, Segments: segment.Range{Start: 3, End: 5},
		Tier: demand.Soon, Slack: -time.Second, Cost: time.Millisecond, IsBlocking: true,
		Continuations: []claim.Continuation{{Cost: time.Second, Interval: time.Minute}},
	}, {
		ID: 2, Segments: segment.Range{End: 1}, Part: segment.Part{Start: 2, End: 30}, NextParts: []segment.Part{{Start: 30, End: 40}},
	}}
	sampleReport = claim.Report{
		Registration: &claim.Registration{
			Name: "worker", Address: "host:1", SlotCount: 2, CoreCount: 3,
			Settings: profile.Settings{Name: profile.NameFake, FakeCost: time.Second}, Claims: sampleClaims,
		},
		Outcomes: []claim.Outcome{{
			ID: 1, Kind: claim.Failed, Key: sampleTitle.Key(segment.Track720p, 3), Tier: demand.Soon, MissingPart: new(claim.ID(7)),
			ReadTime: time.Millisecond,
			BusyTime: time.Second, IsCostSample: true,
			Err: problem.Errorf(problem.WrongKey, "no identity matches"),
		}},
		Slots:     claim.Slots{claim.IdleSlack, claim.ReservedSlack},
		PushCount: 1, RequestCount: 2, IsHeartbeat: true, BackgroundSchedulerCount: 3,
	}
)

func TestMessagesRoundTrip(t *testing.T) {
	report, err := schedulerpb.EncodeReport(sampleReport).Decode()
	require.NoError(t, err)
	require.Equal(t, sampleReport, report)

	expected := claim.Assignment{
		IsAnswer: true, Claims: sampleClaims, QueueSlack: claim.IdleSlack, HasBackground: true,
		Joins:      []claim.Join{{Claim: sampleClaims[1], Parts: []claim.PartLocation{{ID: 1, Address: "a:1"}, {ID: 2}}}},
		Promotions: []claim.Promotion{{ID: 2, DueIn: -time.Second}}, Truncations: []claim.Truncation{{ID: 3, End: 4}},
	}
	assignment, err := schedulerpb.EncodeAssignment(expected).Decode()
	require.NoError(t, err)
	require.Equal(t, expected, assignment)
}

// FuzzDecodeReport checks that every accepted report is within the bounds that the dispatcher relies on.
func FuzzDecodeReport(f *testing.F) {
	for _, corrupt := range []func(*schedulerpb.Report){
		func(*schedulerpb.Report) {},
		func(message *schedulerpb.Report) { message.Outcomes[0].Tier = demand.TierCount },
		func(message *schedulerpb.Report) { message.Registration.Claims[0].End = 1 << 30 },
	} {
		message := schedulerpb.EncodeReport(sampleReport)
		corrupt(message)
		encoded, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message schedulerpb.Report
		unmarshalErr := proto.Unmarshal(encoded, &message)
		report, err := message.Decode()
		if unmarshalErr != nil || err != nil || report.Registration == nil {
			return
		}
		for _, outcome := range report.Outcomes {
			require.Less(t, int(outcome.Tier), demand.TierCount)
		}
		for _, restated := range report.Registration.Claims {
			require.LessOrEqual(t, restated.Segments.Len(), claim.MaxSegmentCount)
		}
	})
}
