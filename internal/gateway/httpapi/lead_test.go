package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

// startDownload requests the first segmentCount segments of the original at once.
func (h *harness) startDownload(segmentCount int, query string) (responses []func() *httptest.ResponseRecorder) {
	for index := range segmentCount {
		responses = append(responses, h.startHeldGet(formatFilmURL(fmt.Sprint("original/", index, ".m4s", query))))
	}
	return responses
}

func TestParallelDownloadOfAnOriginalDelaysNoNewcomer(t *testing.T) {
	const segmentCount = 32
	for _, query := range []string{"?session=minted_tool", "?session=tool", ""} {
		runTest(t, func(h *harness) {
			h.addOriginal()
			responses := h.startDownload(segmentCount, query)
			require.Less(h, h.workers.remuxCount.Load(), int64(8))
			require.EqualValues(h, 1, h.workers.remuxCount.Load()-h.workers.spareCount.Load(), "remuxes that count as load")

			startTime := time.Now()
			require.Nil(h, decodeResponse[client.DemandResult](h, h.putDemand(`"rendition": "original", "position_s": 900`)).Waiting)
			require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/100.m4s?session=s")).Code)
			require.Equal(h, time.Second, time.Since(startTime))
			for index, waitForResponse := range responses {
				require.Equal(h, formatSegmentBody(uint32(index)), waitForResponse().Body.String())
			}
			require.LessOrEqual(h, time.Since(startTime), 6*time.Second)
		})
	}
}

func TestSeekToASegmentForWhichADownloadWaitsStartsItsRemux(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		responses, startTime := h.startDownload(48, "?session=minted_tool"), time.Now()
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/47.m4s?session=minted_player")).Code)
		require.Equal(h, http.StatusOK, responses[47]().Code)
		require.Equal(h, time.Second, time.Since(startTime))
		for _, waitForResponse := range responses[:47] {
			waitForResponse()
		}
		require.EqualValues(h, 48, h.workers.remuxCount.Load())
	})
}

func TestOnlyContinuousPlayPrefetchesBeyondTheMustWindow(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		isPrefetched := func(position int, index uint32) bool {
			require.Equal(h, http.StatusOK, h.putDemand(fmt.Sprint(`"rendition": "original", "position_s": `, position)).Code)
			time.Sleep(2 * time.Second)
			title := h.View.AcquireTitle("", film.TitleVersion)
			defer title.Release()
			return title.IsReady(segment.TrackOriginal, index)
		}
		require.False(h, isPrefetched(11, 2), "segment 2 starts at 18 s")
		require.True(h, isPrefetched(13, 2))
		require.False(h, isPrefetched(15, 3))
		require.False(h, isPrefetched(103, 12), "segment 12 starts at 108 s")
		require.Zero(h, h.workers.spareCount.Load(), "steady play is load")
	})
}
