package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func (h *harness) summarizeExperience() client.ExperienceStatus {
	return new(h.Monitor.Recent.MergeFigures()).Summarize()
}

func TestReportsOfExperienceAreValidatedCountedOnceAndBounded(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, members := range []string{
			`"stall_s": 1`, `"number": -1`, `"number": 1, "stall_count": -1`, `"number": 1, "seeks_s": [-0.1]`,
			`"number": 1, "play_s": 1e999`, `"number": 1, "seeks_s": [` + strings.Repeat("0,", client.MaxReportedSeekCount) + "0]",
		} {
			response := h.putDemand(`"position_s": 0, "experience": {` + members + "}")
			require.Contains(h, h.requireProblem(response, 400, "invalid_demand"), "experience")
		}
		for range 2 {
			h.putDemand(`"position_s": 0, "experience": {"number": 1, "startup_s": 0.5, "stall_count": 1, "stall_s": 1, "play_s": 3}`)
		}
		require.Equal(h, client.ExperienceStatus{
			Startup:    client.Distribution{Count: 1, P50: 0.5, P99: 0.5, P999: 0.5, Max: 0.5},
			StallCount: 1, StallSeconds: 1, PlaySeconds: 3, RebufferRatio: 0.25,
		}, h.summarizeExperience())

		for number := range 100 {
			response := h.putDemand(fmt.Sprintf(`"position_s": 0, "experience": {"number": %d, "stall_count": 9000000000000000000, `+
				`"stall_s": 1e300, "play_s": 1e300, "seeks_s": [0, 0]}`, 2+number))
			require.Equal(h, http.StatusOK, response.Code)
			time.Sleep(100 * time.Millisecond)
		}
		total := h.summarizeExperience()
		require.InDelta(h, 125, total.StallSeconds+total.PlaySeconds, 6, "the session's lifetime and two minutes")
		require.Less(h, total.StallCount+total.Seek.Count, int64(1310))
	})
}

func TestExperienceIsEstimatedFromCMCD(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, step := range []struct {
			index     uint32
			cmcd      string
			sleepTime time.Duration
		}{
			{0, "su", 500}, {1, "bl=2000", 1000}, {2, "bl=3000", 4000}, {3, "bl=2000,bs", 1000},
			{50, "bl=0", 200}, {51, "bl=2000,bs,su", 100}, {52, "bl=4000", 0},
		} {
			h.publishSegment(step.index)
			h.sendGet(formatTrackURL(film, fmt.Sprintf("%d.m4s?session=s&CMCD=%s", step.index, url.QueryEscape(step.cmcd))))
			time.Sleep(step.sleepTime * time.Millisecond)
		}
		total := h.summarizeExperience()
		require.Equal(h, []float64{0.5, 0.3, 1, 5}, []float64{total.Startup.Max, total.Seek.Max, total.StallSeconds, total.PlaySeconds})
		require.Equal(h, []int64{1, 1, 1}, []int64{total.Startup.Count, total.Seek.Count, total.StallCount})
	})
}

func TestOnlyAPlayheadThatAdvancesCountsAsWatching(t *testing.T) {
	for _, rate := range []float64{0, 0.5, 2} {
		runTest(t, func(h *harness) {
			h.startRequest(h.Context(), http.MethodGet, formatTrackURL(film, "400.m4s"+h.mintSessionQuery()), "")
			time.Sleep(time.Millisecond) // No statement coincides with a periodic update.
			for step := range 31 {
				h.putDemand(fmt.Sprintf(`"position_s": %g, "rate": %g`, 2*rate*float64(step), cmp.Or(rate, 1)))
				time.Sleep(2 * time.Second)
			}
			time.Sleep(time.Minute)
			require.InDelta(h, min(120*rate, 60), h.Sessions.CountWatchSeconds(), 1, "rate %g", rate)
		})
	}
}

// flappingStore has a member that is unreachable until reachableAt.
type flappingStore struct {
	Store
	reachableAt time.Time
}

func (s *flappingStore) GetStatus(context.Context) (client.StoreStatus, error) {
	if time.Now().Before(s.reachableAt) {
		return client.StoreStatus{Members: []client.StoreMember{{ID: 1, State: "unreachable"}}}, nil
	}
	return client.StoreStatus{Members: []client.StoreMember{{ID: 1, State: "healthy"}}}, nil
}

func TestACongestedGatewayConfirmsThatAStoreNodeIsUnreachable(t *testing.T) {
	store := &flappingStore{}
	runTest(t, func(h *harness) {
		getState := func(outage time.Duration) string {
			store.reachableAt = time.Now().Add(outage)
			return decodeResponse[client.Status](h, h.sendGet("/v1/status")).Store.Members[0].State
		}
		time.Sleep(time.Second)
		require.Equal(h, "unreachable", getState(time.Second))
		h.Sessions.AddDelaySample(time.Second, 0)
		require.Equal(h, "healthy", getState(time.Second))
		require.Equal(h, "unreachable", getState(time.Minute))
	}, func(config *Config) { store.Store, config.Store = config.Store, store })
}
