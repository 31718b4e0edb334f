package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/segment"
)

const originalStatement = `"rendition": "original", "position_s": 100`

// setRemuxLoad also gives the gateway the remuxes of other viewers for 10 s.
func (h *harness) setRemuxLoad(load float64) {
	for number := range 100 {
		time.AfterFunc(time.Duration(max(number-10, 0))*110*time.Millisecond, func() {
			h.Sessions.Remuxes.EndOperation(h.Sessions.Remuxes.StartOperation(), true)
		})
	}
	synctest.Wait()
	h.schedulers.mutex.Lock()
	defer h.schedulers.mutex.Unlock()
	h.schedulers.backpressure.RemuxLoad = load
}

func TestNewcomersToAnOriginalWaitWhilePlayingViewersContinue(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.startHeldGet(formatFilmURL("original/0.m4s")) // Only a second request caches the segment.
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/0.m4s?session=minted_playing")).Code)
		h.setRemuxLoad(1)

		result := decodeResponse[client.DemandResult](h, h.putDemand(originalStatement))
		require.Positive(h, result.Waiting.GetRetryDelay())
		refusal := h.sendGet(formatFilmURL("original/11.m4s?session=s"))
		require.Equal(h, http.StatusServiceUnavailable, refusal.Code)
		require.Contains(h, refusal.Body.String(), `"waiting":true`)
		require.Equal(h, 8*time.Second, h.measureTimeToRefusal(formatFilmURL("original/12.m4s")))
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/0.m4s")).Code, "it is cached")
		proxiedURL := formatFilmURL("original/0.m4s?session=minted_proxied")
		h.sendRequest(http.MethodHead, proxiedURL, "", proxyHeader, proxyAuthorizeWithFailover)
		require.False(h, h.Sessions.MayRemux(sessions.ID{Name: "minted_proxied"}))
		waitForStockResponse := h.startHeldGet(formatFilmURL("original/0.m4s?session=minted_new"))
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/50.m4s?session=minted_playing")).Code)
		require.EqualValues(h, 2, h.workers.remuxCount.Load())
		require.Equal(h, client.LimitWorkers, h.Sessions.FindRemuxLimit())
		synctest.Wait() // The held request retries at the instant at which the remux ends.
		require.EqualValues(h, 1, h.Sessions.CountHeldRequests())

		h.setRemuxLoad(0)
		require.Nil(h, decodeResponse[client.DemandResult](h, h.putDemand(originalStatement)).Waiting)
		require.Equal(h, http.StatusOK, waitForStockResponse().Code)
		h.setRemuxLoad(1)
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/30.m4s?session=s")).Code, "an admission lasts")
	})
}

func TestADeferredNewcomerMovesOnlyIfPeersHaveCapacity(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.setRemuxLoad(1)
		for _, peersHaveCapacity := range []bool{false, true} {
			h.Sessions.PeersHaveCapacity.Store(peersHaveCapacity)
			result := decodeResponse[client.DemandResult](h, h.putDemand(originalStatement))
			require.Positive(h, result.Waiting.GetRetryDelay())
			require.Equal(h, peersHaveCapacity, result.PrefersOtherGateway)
		}
	})
}

func TestAStoredOriginalNeedsNoAdmission(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.setRemuxLoad(1)
		for index := range uint32(7) {
			require.Equal(h, http.StatusServiceUnavailable, h.sendGet(formatFilmURL("original/0.m4s?session=s")).Code)
			h.store.publishObject(film.Key(segment.TrackOriginal, index), fmt.Append(nil, index), false)
		}
		require.Equal(h, "0", h.sendGet(formatFilmURL("original/0.m4s?session=s")).Body.String())
	})
}

func TestASwitchFromTheOriginalIsAdmittedLikeANewcomer(t *testing.T) {
	runTest(t, func(h *harness) {
		const query = "?session=minted_a"
		h.addOriginal()
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/0.m4s"+query)).Code)
		h.schedulers.setWaiting(sessions.ID{Name: "minted_a"}.ComputeHash())
		startedAt, waitForResponse := time.Now(), h.startHeldGet(formatFilmURL("360p-aligned/1.m4s"+query))
		require.NotEmpty(h, h.schedulers.listDemands())
		for _, stated := range h.schedulers.listDemands() {
			require.Equal(h, demand.Newcomer, stated.Session.Stage)
		}
		require.Equal(h, http.StatusServiceUnavailable, waitForResponse().Code)
		require.Equal(h, maxHeldWait, time.Since(startedAt))

		h.setRemuxLoad(1)
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/1.m4s"+query)).Code)
		require.Empty(h, h.schedulers.listDemands())
	})
}

// After 0.6 s without an answer, a client moves to another gateway, on which it is a newcomer again.
func TestQueuedNewcomerToAnOriginalIsAnsweredBeforeItFailsOver(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		for range 100 {
			h.Sessions.Remuxes.StartOperation()
		}
		startTime := time.Now()
		result := decodeResponse[client.DemandResult](h, h.putDemand(originalStatement))
		require.Less(h, time.Since(startTime), 600*time.Millisecond)
		require.Positive(h, result.Waiting.GetRetryDelay())
	})
}
