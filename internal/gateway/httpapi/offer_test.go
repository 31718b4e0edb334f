package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestAWaitingSessionIsOfferedTheBestAlternative(t *testing.T) {
	runTest(t, func(h *harness) {
		getWaiting := func(rendition string) *client.Waiting {
			result := decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "rendition": "`+rendition+`"`))
			require.Equal(h, client.StatusAccepted, result.Windows[0].Status)
			return result.Waiting
		}
		require.Nil(h, getWaiting("720p"))
		h.schedulers.setWaiting(h.requireOneDemand().Session.ID)
		require.Equal(h, &client.Waiting{}, getWaiting("720p"))

		h.schedulers.backpressure.FittingRenditionCount = 2
		require.Nil(h, getWaiting("360p").Offer)
		for index := range uint32(30) {
			require.Equal(h, &client.Offer{Rendition: "360p", Reason: client.OfferCheaper}, getWaiting("720p").Offer)
			h.publishSegment(index)
		}
		require.Equal(h, &client.Offer{Rendition: "360p", Reason: client.OfferReady}, getWaiting("720p").Offer)
	})
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.putDemand(`"position_s": 0`)
		h.schedulers.setWaiting(h.requireOneDemand().Session.ID)
		result := decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "rendition": "360p-aligned"`))
		require.Equal(h, &client.Offer{Rendition: "original", Reason: client.OfferOriginal}, result.Waiting.Offer)
		require.Nil(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "rendition": "original"`)).Waiting)
		time.Sleep(time.Minute) // The prefetch of the original ends.
	})
}
