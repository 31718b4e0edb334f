package load

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// auditTwoGenerators replays a warm and a cold viewer on one generator each, and audits both on the cluster audited.
func auditTwoGenerators(t *testing.T, played, audited testCluster, observer func(Exchange)) (result *report.Report, err error) {
	played.intercept = func(response http.ResponseWriter, request *http.Request) (bool, error) {
		if request.Method != http.MethodPut {
			return false, nil
		}
		return true, json.NewEncoder(response).Encode(client.DemandResult{ReadyUntilSeconds: 40})
	}
	synctest.Test(t, func(t *testing.T) {
		replayed, readErr := trace.Read(strings.NewReader(`{"at_s": 0, "viewer": 1, "title": "synthetic-0"}
			{"at_s": 0, "viewer": 2, "title": "synthetic-0", "position_s": 101, "rate": 0}
			{"at_s": 3, "viewer": 1, "end": "vanish"}`))
		require.NoError(t, readErr)
		parts := make([]*report.Measurements, 2)
		for index := range parts {
			config := Config{
				Trace: replayed, Subset: trace.Subset{Index: index, Count: 2}, Gateways: played.openGateways(t), Observer: observer,
				UsesWarmRanges: true, ReadyAtStart: trace.SegmentSet{{Track: segment.Track720p}: {{End: 5}}},
				Logger: slog.New(slog.DiscardHandler),
			}
			var runErr error
			parts[index], runErr = Run(t.Context(), config)
			require.NoError(t, runErr)
			config.Gateways = audited.openGateways(t)
			err = cmp.Or(AuditMeasurements(t.Context(), config, parts[index]), err)
		}
		merged, mergeErr := report.Merge(replayed, parts)
		require.NoError(t, mergeErr)
		result = report.Build(replayed, merged)
	})
	return result, err
}

func TestWarmViewersRequestPrefixesAndTheAuditCoversEveryReadySegment(t *testing.T) {
	var lengthsByIndex sync.Map
	result, err := auditTwoGenerators(t, testCluster{}, testCluster{isAllReady: true}, func(exchange Exchange) {
		if exchange.Segment.Data != nil {
			lengthsByIndex.Store(exchange.SegmentID.Index, len(exchange.Segment.Data))
		}
	})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Equal(t, []int{20 + 3, 20 + 3}, []int{result.ReadyCount, result.AuditedCount})
	for index, expected := range map[uint32]int{0: prefixBytes, 50: 2 * prefixBytes} {
		length, _ := lengthsByIndex.Load(index)
		require.Equal(t, expected, length)
	}
}

func TestAuditDetectsEachKindOfViolation(t *testing.T) {
	for _, c := range []struct {
		expected        string
		played, audited testCluster
	}{
		{"encoded again", testCluster{}, testCluster{}},
		{"second version", testCluster{}, testCluster{isAllReady: true, editHeader: func(h *fake.Header,
			_ *http.Request) {
			h.Attempt++
		}}},
		{"second version", testCluster{corruptsRanges: true}, testCluster{isAllReady: true}},
		{"the filler", testCluster{}, testCluster{isAllReady: true, editBody: func(body []byte) { body[len(body)-1]++ }}},
	} {
		result, err := auditTwoGenerators(t, c.played, c.audited, nil)
		require.NoError(t, err)
		require.NotEmpty(t, result.Violations, c.expected)
		require.Contains(t, result.Violations[0], c.expected)
	}
}

func TestAuditFailsForASegmentThatWasOnlyReportedReady(t *testing.T) {
	audited := testCluster{isAllReady: true, intercept: func(response http.ResponseWriter, request *http.Request) (bool, error) {
		if request.URL.Path != "/segments/19" {
			return false, nil
		}
		return true, writeBusy(response)
	}}
	result, err := auditTwoGenerators(t, testCluster{}, audited, nil)
	require.ErrorContains(t, err, "/segments/19")
	require.Less(t, result.AuditedCount, result.ReadyCount)
}
