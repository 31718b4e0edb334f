package httpapi

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/gateway/prepare"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const jobID = "00000000000000ab"

func formatJob(members string) string {
	return fmt.Sprintf(`{"id": %q, "titles": [%q], %s}`, jobID, filmID, members)
}

// writeOnceStore keeps the first object of each key.
type writeOnceStore struct{ *fakeStore }

func (s writeOnceStore) PublishContent(
	ctx context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if stored, err := s.Get(ctx, key); err == nil {
		return model.Entry{Digest: stored.Digest}, false, nil
	}
	s.publishObject(key, content.Data, false)
	return model.Entry{}, true, nil
}

func (s *fakeStore) RetireVersion(_ context.Context, title segment.TitleVersion) error {
	s.purgeVersion(title)
	return nil
}

// flatSource takes every name for a title's.
type flatSource struct{}

func (flatSource) IsTitle(context.Context, string) (bool, error) { return true, nil }

func (flatSource) ListDirectory(context.Context, string, string) (iter.Seq[string], error) {
	return slices.Values([]string(nil)), nil
}

func (h *harness) addJobs() {
	h.Preparer = prepare.New(h.Context(), prepare.Config{
		Titles: h.Titles, View: h.View, Store: h.store, StateDemand: h.Sessions.StateDemand, Failures: &prepare.Failures{},
		IsSourceReadable: h.Monitor.IsSourceReadable, Profile: profile, ReportRepair: h.schedulers.ReportRepair,
	})
	h.Jobs = jobs.NewManager(jobs.Config{
		Store: writeOnceStore{h.store}, Source: flatSource{}, Logger: h.Logger, ProcessTitle: h.Preparer.ProcessTitle,
		GetCapacity: func(context.Context) jobs.Capacity { return jobs.Capacity{} }, IsIsolated: func() bool { return false },
	})
}

// startJob returns once the job for film has stated its demand.
func (h *harness) startJob(members string) {
	var group sync.WaitGroup
	group.Go(func() { h.Jobs.Run(h.Context()) })
	h.Cleanup(group.Wait)
	response := h.sendRequest(http.MethodPost, "/v1/jobs", formatJob(members))
	require.Equal(h, http.StatusAccepted, response.Code, response.Body)
	require.Equal(h, "/v1/jobs/"+jobID, response.Header().Get("Location"))
	time.Sleep(2 * time.Second)
}

func (h *harness) getJob() client.JobPage {
	time.Sleep(2 * time.Second)
	return decodeResponse[client.JobPage](h, h.sendGet("/v1/jobs/"+jobID))
}

func (h *harness) requireResult(status, detail string) client.JobResult {
	page := h.getJob()
	require.Equal(h, []any{client.JobFinished, "", 1}, []any{page.State, page.NextCursor, len(page.Results)})
	require.Equal(h, status, page.Results[0].Status, page.Results[0].Detail)
	require.Contains(h, page.Results[0].Detail, detail)
	require.Empty(h, h.schedulers.listDemands())
	return page.Results[0]
}

func (h *harness) publishIndexRecord(title segment.TitleRef, number uint32, record segment.IndexRecord) {
	h.store.publishObject(title.Key(segment.TrackIndexRecord, number), segment.EncodeIndexRecord(record), false)
}

func (h *harness) isIndexed() bool {
	return decodeResponse[client.Title](h, h.sendGet(filmURL)).IsIndexed
}

func TestIndexJobReportsTheRecordOfAPassInIdleSlots(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "index"`)
		require.Equal(h, demand.BuildIndexDemand(film, 0, demand.Background), h.requireOneDemand())
		require.False(h, h.isIndexed())
		h.publishIndexRecord(film, 0, segment.IndexRecord{HasOriginal: true, SeekTime: time.Minute})
		require.Equal(h, client.JobResult{
			TitleSummary: client.TitleSummary{ID: filmID, Name: filmName}, Status: client.ResultOK, HasOriginal: true, IsSlow: true,
		}, h.requireResult(client.ResultOK, ""))
		require.True(h, h.isIndexed())
	})
}

func TestIndexedTitleIsNotDescribedAsUnindexedWhileItsRecordIsUnavailable(t *testing.T) {
	runTest(t, func(h *harness) {
		key := film.Key(segment.TrackIndexRecord, 0)
		h.publishIndexRecord(film, 0, segment.IndexRecord{})
		h.store.readErrors.Store(key, storeclient.ErrUnavailable)
		h.requireProblem(h.sendGet(filmURL), http.StatusServiceUnavailable, problem.Busy)
		h.store.readErrors.Store(key, model.ErrDestroyed)
		require.False(h, h.isIndexed())
		h.store.readErrors.Clear()
		require.True(h, h.isIndexed())
	})
}

func TestIndexJobReadsADamagedTitleOnceMore(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishIndexRecord(film, 0, segment.IndexRecord{Damage: "chunk 1"})
		h.startJob(`"kind": "index"`)
		require.Equal(h, demand.BuildIndexDemand(film, 1, demand.Background), h.requireOneDemand())
		h.publishIndexRecord(film, 1, segment.IndexRecord{Damage: "chunk 2"})
		h.requireResult(client.ResultDamaged, "chunk 2")
		require.False(h, h.isIndexed())
	})
}

func TestJobFollowsATitleThatIsReplacedDuringItsPass(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "index"`)
		h.catalog.setRevision(filmName, "second")
		h.publishIndexRecord(film, 0, segment.IndexRecord{})
		require.Equal(h, client.JobRunning, h.getJob().State)
		replacement := segment.NewTitleRef(filmID, "second", profile, 0)
		require.Equal(h, replacement, h.requireOneDemand().Title)
		h.View.FailFetch(replacement.Key(segment.TrackIndexRecord, 0), problem.Errorf(problem.UnsupportedMedia, "no stream"))
		h.requireResult(client.ResultUnsupported, "no stream")
	})
}

func TestJobRetriesABusyClusterWithoutALimitAndOtherFailuresForAMinute(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "index"`)
		for _, code := range []problem.Code{problem.Busy, problem.Internal} {
			require.Equal(h, client.JobRunning, h.getJob().State)
			for range 40 {
				h.View.FailFetch(film.Key(segment.TrackIndexRecord, 0), problem.Errorf(code, "the cause"))
				time.Sleep(2 * time.Second)
			}
		}
		h.requireResult(client.ResultFailed, "internal: the cause")
	})
}

func TestWarmJobWaitsForEveryAudioAndSubtitleTrack(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "warm", "renditions": ["720p"], "start_s": 3, "end_s": 5`)
		require.Len(h, h.schedulers.listDemands(), 4)
		for offset, info := range filmManifest.Tracks[1:] {
			page := h.getJob()
			require.Equal(h, []any{client.JobRunning, offset / 2, 2}, []any{page.State, page.ReadySegmentCount, page.SegmentCount})
			for _, index := range []uint32{1, 2} {
				h.store.publishObject(film.Key(info.Track, index), nil, false)
			}
		}
		h.requireResult(client.ResultOK, "")
	})
}

func TestWarmJobEncodesTheWholeReplacementOfItsTitle(t *testing.T) {
	runTest(t, func(h *harness) {
		publishSegments := func(title segment.TitleRef, start, end uint32) {
			for _, info := range filmManifest.Tracks {
				for index := start; index < end; index++ {
					h.store.publishObject(title.Key(info.Track, index), nil, false)
				}
			}
		}
		h.startJob(`"kind": "warm", "renditions": ["720p"]`)
		replacement, manifest := segment.NewTitleRef(filmID, "second", profile, 0), *filmManifest
		manifest.Duration *= 2
		h.publishManifest(replacement, &manifest, false)
		h.catalog.setRevision(filmName, replacement.Revision)
		publishSegments(film, 0, filmManifest.SegmentCount())
		publishSegments(replacement, 0, filmManifest.SegmentCount())
		time.Sleep(time.Minute)
		require.Equal(h, client.JobRunning, h.getJob().State)
		publishSegments(replacement, filmManifest.SegmentCount(), manifest.SegmentCount())
		h.requireResult(client.ResultOK, "")
	})
}

func TestWarmJobEndsATitleOnlyForAFailureOfItsOwnSegments(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "warm", "renditions": ["720p"], "end_s": 4`)
		cause := problem.Errorf(problem.SourceDamaged, "chunk 7")
		h.Preparer.Failures.ReportFailure(film.Key(segment.Track360p, 1), cause)
		h.Preparer.Failures.ReportFailure(film.Key(segment.Track720p, 2), cause)
		require.Equal(h, client.JobRunning, h.getJob().State)
		h.Preparer.Failures.ReportFailure(film.Key(segment.Track720p, 1), cause)
		h.requireResult(client.ResultDamaged, "segment 1 of 720p failed: chunk 7")
	})
}

func TestWarmJobSelectsSlowTitlesByTheirIndexRecord(t *testing.T) {
	for seekTime, expectedState := range map[time.Duration]string{time.Second: client.JobFinished, time.Minute: client.JobRunning} {
		runTest(t, func(h *harness) {
			h.startJob(`"kind": "warm", "slow": true`)
			require.Equal(h, demand.BuildIndexDemand(film, 0, demand.Background), h.requireOneDemand())
			h.publishIndexRecord(film, 0, segment.IndexRecord{SeekTime: seekTime})
			if require.Equal(h, expectedState, h.getJob().State); expectedState == client.JobFinished {
				h.requireResult(client.ResultSkipped, "")
			} else {
				require.Len(h, h.schedulers.listDemands(), len(filmManifest.Tracks))
			}
		})
	}
}

func TestWarmJobReportsNothingWhileTheStoreMayBeRestored(t *testing.T) {
	runTest(t, func(h *harness) {
		h.View.MayBeRestored = func() bool { return true }
		for _, info := range filmManifest.Tracks {
			h.store.publishObject(film.Key(info.Track, 0), nil, false)
		}
		h.startJob(`"kind": "warm", "end_s": 2`)
		time.Sleep(10 * time.Minute)
		require.Zero(h, h.getJob().ResultCount)
	})
}

func TestDeleteCancelsAJobAndErasesItOnRequest(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "index"`)
		for range 2 {
			job := decodeResponse[client.Job](h, h.sendRequest(http.MethodDelete, "/v1/jobs/"+jobID, ""))
			require.Equal(h, client.JobCancelled, job.State)
			time.Sleep(4 * time.Second)
			require.Empty(h, h.schedulers.listDemands())
		}
		require.Len(h, decodeResponse[client.JobList](h, h.sendGet("/v1/jobs")).Jobs, 1)
		h.sendRequest(http.MethodDelete, "/v1/jobs/"+jobID+"?erase=true", "")
		h.requireProblem(h.sendGet("/v1/jobs/"+jobID), 404, codeJobNotFound)
		require.Empty(h, decodeResponse[client.JobList](h, h.sendGet("/v1/jobs")).Jobs)
	})
}

func TestMalformedJobsAreRefusedWithTheCause(t *testing.T) {
	runTest(t, func(h *harness) {
		h.sendRequest(http.MethodPost, "/v1/jobs", formatJob(`"kind": "index"`))
		for body, expected := range map[string]string{
			``:                                                    "not a job",
			`{"kind": "index"}`:                                   "titles lists no",
			`{"kind": "warm", "titles": ["a/b"]}`:                 `"a/b" is malformed`,
			"\ufeff" + formatJob(`"kind": "warm"`):                "another job",
			formatJob(`"kind": "check"`):                          `kind is "check"`,
			formatJob(`"kind": "index"`) + "{}":                   "second document",
			formatJob(`"kind": "warm", "to": 2`):                  `unknown field "to"`,
			formatJob(`"kind": "index", "slow": true`):            "only for kind warm",
			formatJob(`"kind": "index", "exclude": ["["]`):        `pattern "["`,
			formatJob(`"kind": "warm", "renditions": ["4k"]`):     `"4k" is not one of`,
			formatJob(`"kind": "warm", "start_s": 9, "end_s": 3`): "start_s < end_s",
		} {
			require.Contains(h, h.requireProblem(h.sendRequest(http.MethodPost, "/v1/jobs", body), 400, codeInvalidRequest), expected)
		}
		oversized := strings.Repeat(" ", maxJobRequestBytes+1)
		h.requireProblem(h.sendRequest(http.MethodPost, "/v1/jobs", oversized), 413, codeRequestTooLarge)
		fromPage := h.sendRequest(http.MethodPost, "/v1/jobs", formatJob(`"kind": "index"`), "Origin", "https://example.com")
		h.requireProblem(fromPage, 400, codeInvalidRequest)
		h.requireProblem(h.sendGet("/v1/jobs/"+jobID+"?cursor=-1"), 400, codeInvalidRequest)
		require.Equal(h, "POST, GET, HEAD", h.sendRequest(http.MethodPut, "/v1/jobs", "").Header().Get("Allow"))
	})
}
