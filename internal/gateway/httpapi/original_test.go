package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/worker/workerclient"
)

// fakeWorkers builds formatSegmentBody in a second.
type fakeWorkers struct {
	remuxCount, spareCount     atomic.Int64
	isUnreachable, needsEncode bool
	// loseRace, if set, runs instead of a publish.
	loseRace func()
}

func (w *fakeWorkers) HasReachableWorker() bool { return !w.isUnreachable }

func (w *fakeWorkers) Remux(_ context.Context, request *workerpb.RemuxRequest, _ time.Duration) (workerclient.Result, error) {
	if w.remuxCount.Add(1); request.GetIsSpare() {
		w.spareCount.Add(1)
	}
	time.Sleep(time.Second)
	if w.needsEncode {
		return workerclient.Result{}, media.ErrNeedsEncode
	} else if w.loseRace != nil {
		w.loseRace()
	}
	data := []byte(formatSegmentBody(request.GetIndex()))
	return workerclient.Result{
		Segments:    []storeclient.Object{{Data: data, Digest: segment.ComputeDigest(data)}},
		IsCommitted: request.GetStoredDigests() == nil && w.loseRace == nil,
	}, nil
}

// addOriginal gives film an original with segments of 9 s, and a copy of its default audio.
func (h *harness) addOriginal() {
	manifest, video := *filmManifest, segment.TrackInfo{Track: segment.TrackOriginal}
	var starts []time.Duration
	for start := time.Duration(0); start < manifest.Duration; start += 9 * time.Second {
		starts = append(starts, start)
	}
	video.Starts = segment.NewStartTimes(starts...)
	manifest.Tracks = slices.Clone(manifest.Tracks)
	manifest.Tracks[0].FrameRate = segment.FrameRate{Frames: 25, Seconds: 1}
	manifest.Original = segment.Original{
		Tracks: []segment.TrackInfo{video, {Track: audioTrack.ToCopied()}}, HasAlignedRenditions: true,
	}
	h.publishManifest(film, &manifest, false)
}

func formatFilmURL(path string) string { return fmt.Sprintf("%s/%s/%s", filmURL, film.Version, path) }

func TestDemandForAnOriginalIsAcceptedUnderOverload(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.schedulers.backpressure.IsBusy = [demand.TierCount]bool{true, true, true}
		stateDemand := func() client.DemandResult {
			return decodeResponse[client.DemandResult](h, h.putDemand(`"rendition": "original", "position_s": 16`))
		}
		result := stateDemand()
		require.Equal(h, client.StatusAccepted, result.Windows[0].Status)
		require.EqualValues(h, 16, result.ReadyUntilSeconds)
		response := h.sendGet(formatFilmURL("original/1.m4s?session=s"))
		require.Equal(h, formatSegmentBody(1), response.Body.String())
		require.Equal(h, "encode-wait;dur=1000.0", response.Header().Get("Server-Timing"))
		time.Sleep(time.Second)
		require.EqualValues(h, 20, stateDemand().ReadyUntilSeconds)
		require.EqualValues(h, 4, h.workers.remuxCount.Load(), "two video and two audio segments, each built once")
		require.Empty(h, h.schedulers.listDemands())
		require.EqualValues(h, 27, decodeResponse[client.Timeline](h, h.sendGet(filmURL+"/timeline")).Original[0].Ready[0].EndSeconds)
		require.Equal(h, 111, decodeResponse[client.Title](h, h.sendGet(filmURL)).Original.SegmentCount)
		h.requireProblem(h.sendGet(formatFilmURL("original/111.m4s")), http.StatusNotFound, codeSegmentNotFound)
	})
}

func TestDemandForAReplacementOutlastsATimeoutButNotAFailure(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		runTest(t, func(h *harness) {
			h.addOriginal()
			h.workers.needsEncode = true
			const lastIndex = 110 // No prefetch follows it.
			waitForResponse := h.startHeldGet(formatFilmURL(fmt.Sprintf("original/%d.m4s", lastIndex)))
			time.Sleep(2 * time.Second)
			require.Equal(h, segment.TrackOriginal, h.requireOneDemand().Tracks[0])
			if hasFailed {
				h.View.FailFetch(film.Key(segment.TrackOriginal, lastIndex), problem.Errorf(problem.SourceDamaged, "chunk 3 is damaged"))
				h.requireProblem(waitForResponse(), http.StatusUnprocessableEntity, problem.SourceDamaged)
			} else {
				h.requireProblem(waitForResponse(), http.StatusServiceUnavailable, problem.Busy)
			}
			time.Sleep(time.Second)
			require.Equal(h, hasFailed, len(h.schedulers.listDemands()) == 0)
			time.Sleep(10 * time.Second)
			require.Empty(h, h.schedulers.listDemands())
		})
	}
}

func TestOnlyTheCommittedVersionOfACopiedSegmentIsSent(t *testing.T) {
	newRecord := func(body string) string {
		return string(segment.EncodeDigestRecord(segment.ComputeDigest([]byte(body))))
	}
	for stored, expected := range map[string]string{
		newRecord(formatSegmentBody(3)): formatSegmentBody(3), newRecord("other"): "", "other": "other",
	} {
		for _, isRace := range []bool{false, true} {
			runTest(t, func(h *harness) {
				h.addOriginal()
				publish := func() { h.store.publishObject(film.Key(segment.TrackOriginal, 3), []byte(stored), false) }
				if h.workers.loseRace = publish; !isRace {
					publish()
				}
				if response := h.sendGet(formatFilmURL("original/3.m4s")); expected == "" {
					h.requireProblem(response, http.StatusBadGateway, problem.SourceUnavailable)
				} else {
					require.Equal(h, expected, response.Body.String())
				}
			})
		}
	}
}

func TestRequestForAnAlignedSegmentIsMustDemandForAllItsSources(t *testing.T) {
	for _, query := range []string{"", "?session=s"} {
		runTest(t, func(h *harness) {
			h.addOriginal()
			waitForResponse := h.startHeldGet(formatFilmURL("360p-aligned/1.m4s" + query))
			require.True(h, slices.ContainsFunc(h.schedulers.listDemands(), func(stated demand.Demand) bool {
				return stated.Tracks[0] == segment.Track360p && stated.Windows[0] == newWindow(demand.Must, 4, 9)
			}), "%v", h.schedulers.listDemands())
			h.requireProblem(waitForResponse(), http.StatusServiceUnavailable, problem.Busy)
		})
	}
}

func TestViewersOfOneAlignedSegmentShareOneJoin(t *testing.T) {
	const viewerCount, sampleBytes, framesPerSegment = 100, 10_000, 50
	runTest(t, func(h *harness) {
		h.addOriginal()
		var responses []func() *httptest.ResponseRecorder
		for range viewerCount {
			responses = append(responses, h.startHeldGet(formatFilmURL("360p-aligned/1.m4s"), "Range", "bytes=0-0"))
		}
		sample := mp4.FullSample{Sample: mp4.NewSample(mp4.SyncSampleFlags, 1, sampleBytes, 0), Data: make([]byte, sampleBytes)}
		source, err := fragment.Build(0, slices.Repeat([]mp4.FullSample{sample}, framesPerSegment))
		require.NoError(h, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for index := uint32(4); index < 9; index++ {
			h.store.publishObject(film.Key(segment.Track360p, index), source, false)
		}
		synctest.Wait()
		runtime.ReadMemStats(&after)
		for _, waitForResponse := range responses {
			require.Equal(h, http.StatusPartialContent, waitForResponse().Code)
		}
		require.Less(h, after.TotalAlloc-before.TotalAlloc, uint64(viewerCount*len(source)), "a join has 4.5 times a source's size")
	})
}

func TestDemandForAnAlignedTrackCoversAllSourcesOfThePlayheadsSegment(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		for position, expected := range map[int]demand.Window{
			9: newWindow(demand.Must, 4, 9), 17: newWindow(demand.Must, 4, 11), 999: newWindow(demand.Must, 495, 500),
		} {
			require.Equal(h, 200, h.putDemand(fmt.Sprint(`"rendition": "360p-aligned", "position_s": `, position, `, "windows": [`,
				`{"tier": "must", "start_s": `, position-1, `, "end_s": `, position+4, "}]")).Code)
			require.Contains(h, h.requireOneDemand().Windows, expected)
			time.Sleep(time.Minute)
		}
	})
}
