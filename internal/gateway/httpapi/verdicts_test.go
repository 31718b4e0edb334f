package httpapi

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// failPass fails the pending index pass of film with failure, for duration.
func (h *harness) failPass(failure error, duration time.Duration) {
	for range duration / (2 * time.Second) {
		h.View.FailFetch(film.Key(segment.TrackIndexRecord, 0), failure)
		time.Sleep(2 * time.Second)
	}
}

func TestJobOutlastsAnOutageOfTheWorkersSourceButNotAnUnreadableTitle(t *testing.T) {
	runTest(t, func(h *harness) {
		h.startJob(`"kind": "index"`)
		failure := problem.Errorf(problem.SourceUnavailable, "permission denied")
		h.failPass(source.MarkOutage(failure), 5*jobs.RetryTimeout)
		require.Equal(h, client.JobRunning, h.getJob().State)
		h.failPass(failure, 2*jobs.RetryTimeout)
		h.requireResult(client.ResultFailed, "permission denied")
	})
}

func TestJobFailsATitleWhoseManifestIsLost(t *testing.T) {
	runTest(t, func(h *harness) {
		h.store.readErrors.Store(film.Key(segment.TrackManifest, 0), model.ErrDestroyed)
		h.startJob(`"kind": "warm"`)
		time.Sleep(2 * jobs.RetryTimeout)
		h.requireResult(client.ResultFailed, model.ErrDestroyed.Error())
	})
}

func TestWarmJobCoversTheAlignedSegmentsOfItsRange(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.startJob(`"kind": "warm", "renditions": ["360p"], "start_s": 15, "end_s": 25`)
		for _, stated := range h.schedulers.listDemands() {
			require.Equal(h, segment.Range{Start: 4, End: 14}, stated.Windows[0].Range, "the original's segments span 9 s to 27 s")
		}
		require.NotEmpty(h, h.schedulers.listDemands())
	})
}

func TestIntactIndexResultEndsTheListingOfOlderDamage(t *testing.T) {
	for isRead, keptVersion := range map[bool]segment.Version{true: 0, false: film.Version} {
		runTest(t, func(h *harness) {
			h.publishIndexRecord(film, 0, segment.IndexRecord{})
			h.startJob(fmt.Sprintf(`"kind": "index", "force": %t`, isRead))
			h.publishIndexRecord(film, 1, segment.IndexRecord{})
			h.requireResult(client.ResultOK, "")
			require.Equal(h, []schedulerpb.DamageReport{{TitleID: filmID, Version: keptVersion}}, h.schedulers.repairs)
		})
	}
}

func TestStatusListsNoDeletedTitleAsDamaged(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, id := range []string{filmID, "deleted.mp4"} {
			h.schedulers.damagedTitles = append(h.schedulers.damagedTitles, client.DamagedTitle{TitleSummary: summarizeTitle(id)})
		}
		require.Equal(h, h.schedulers.damagedTitles[:1], decodeResponse[client.Status](h, h.sendGet("/v1/status")).DamagedTitles)
		require.Equal(h, []schedulerpb.DamageReport{{TitleID: "deleted.mp4"}}, h.schedulers.repairs)
	})
}

// editedCatalog takes 20 s to open a file, whose bytes are zeros.
type editedCatalog struct{ sidecarCatalog }

type zeroedFile struct{ source.StampedFile }

func (editedCatalog) OpenStamped(ctx context.Context, _, _ string) (source.StampedFile, error) {
	return zeroedFile{}, wait.Sleep(ctx, 20*time.Second)
}

func (zeroedFile) Size() int64 { return 1 << 20 }

func (zeroedFile) GetStamp() source.Stamp { return source.Stamp{} }

func (zeroedFile) ReadUncached(_ context.Context, buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestJobAcceptsNoRecordOfAFileThatWasEditedInPlace(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishIndexRecord(film, 0, segment.IndexRecord{})
		h.store.publishObject(film.Key(segment.TrackSourceCopies, 0), []byte(`{"format": 1, "sample_digest": 1}`), false)
		h.startJob(`"kind": "index"`)
		time.Sleep(time.Minute)
		require.Equal(h, client.JobRunning, h.getJob().State)
		require.Equal(h, segment.NewTitleRef(filmID, film.Revision, profile, 1), h.requireOneDemand().Title)
	}, func(config *Config) { config.Catalog = editedCatalog{sidecarCatalog{config.Catalog.(*fakeCatalog)}} })
}
