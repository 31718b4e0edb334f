package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func (h *harness) startWarmJobWithReadError(err error) {
	for _, info := range filmManifest.Tracks {
		h.store.publishObject(film.Key(info.Track, 0), nil, false)
	}
	h.store.readErrors.Store(film.Key(segment.Track360p, 0), err)
	h.startJob(`"kind": "warm", "end_s": 2`)
	time.Sleep(5 * time.Minute)
}

func TestWarmJobFailsATitleWithADestroyedSegment(t *testing.T) {
	for _, err := range []error{model.ErrDestroyed, problem.Errorf(problem.WrongKey, "the key is lost")} {
		runTest(t, func(h *harness) {
			h.startWarmJobWithReadError(err)
			h.requireResult(client.ResultFailed, "segment 0 of 360p is unreadable: "+err.Error())
		})
	}
}

func TestWarmJobWaitsForAStoredSegmentThatIsUnavailable(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startWarmJobWithReadError(storeclient.ErrUnavailable)
		require.Empty(h, h.getJob().Results)
		h.store.readErrors.Clear()
		time.Sleep(time.Minute)
		h.requireResult(client.ResultOK, "")
	})
}
