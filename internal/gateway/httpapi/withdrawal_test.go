package httpapi

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

var chunkedTitle = segment.NewTitleRef("film.playhead", "first", profile, 0)

// distantCatalog has chunkedTitle. Like S3, it takes two requests for each missing object.
type distantCatalog struct {
	source.Catalog
	latency               time.Duration
	isDeleted, isArchived atomic.Bool
}

func (c *distantCatalog) sendRequests(ctx context.Context, count int) error {
	for range count {
		if err := wait.Sleep(ctx, c.latency); err != nil {
			return err
		}
		source.ReportAnswer(ctx)
	}
	return nil
}

func (c *distantCatalog) GetRevision(ctx context.Context, _ string) (string, error) {
	if c.isArchived.Load() {
		return "", problem.Errorf(problem.SourceArchived, "the manifest is archived")
	}
	return chunkedTitle.Revision, c.sendRequests(ctx, 2)
}

func (*distantCatalog) FindEndChunks(context.Context, string, string) ([]string, error) {
	return nil, errors.ErrUnsupported
}

func (c *distantCatalog) CheckChunksExist(ctx context.Context, names []string) error {
	if len(names) == 0 || !c.isDeleted.Load() {
		return c.sendRequests(ctx, min(len(names), 1))
	} else if err := c.sendRequests(ctx, 2*len(names)); err != nil {
		return err
	}
	return problem.Errorf(problem.TitleNotFound, "the chunks are missing")
}

// runChunkedTitleTest calls test with the URL of a ready segment of chunkedTitle.
func runChunkedTitleTest(t *testing.T, latency time.Duration, test func(h *harness, catalog *distantCatalog, url string)) {
	catalog := &distantCatalog{latency: latency}
	runTest(t, func(h *harness) {
		manifest := *filmManifest
		manifest.Origin = segment.Origin{Revision: chunkedTitle.Revision, EndChunks: []string{"first", "last"}}
		h.publishManifest(chunkedTitle, &manifest, true)
		h.store.publishObject(chunkedTitle.Key(segment.Track360p, 0), []byte("segment"), true)
		test(h, catalog, formatTrackURL(chunkedTitle, "0.m4s"))
		time.Sleep(time.Minute) // The loads end.
	}, func(config *Config) { config.Catalog = catalog })
}

func TestIdleTitleThatWasDeletedFromADistantSourceIsNotServed(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond, 2500 * time.Millisecond} {
		runChunkedTitleTest(t, latency, func(h *harness, catalog *distantCatalog, url string) {
			require.Equal(h, 200, h.sendGet(url).Code)
			time.Sleep(time.Minute)
			catalog.isDeleted.Store(true)
			time.Sleep(time.Minute)
			waitForTitle := h.startHeldGet("/v1/titles/" + chunkedTitle.ID)
			h.requireProblem(h.sendGet(url), 404, "title_not_found")
			require.Contains(h, []int{404, 503}, waitForTitle().Code, "six requests can exceed the timeout of the call")
		})
	}
}

func TestDeletedChunksAreNoticedIfTheStoredManifestIsSlowToRead(t *testing.T) {
	runChunkedTitleTest(t, 0, func(h *harness, catalog *distantCatalog, url string) {
		h.store.readDelay = 2 * time.Second
		catalog.isDeleted.Store(true)
		h.requireProblem(h.sendGet(url), 404, "title_not_found")
	})
}

func TestDeletedChunksOfASupersededVersionAreNoticed(t *testing.T) {
	runChunkedTitleTest(t, 0, func(h *harness, catalog *distantCatalog, url string) {
		h.store.publishObject(chunkedTitle.Key(segment.TrackSuperseded, 0), []byte("cause"), false)
		catalog.isDeleted.Store(true)
		h.requireProblem(h.sendGet(url), 404, "title_not_found")
	})
}

func TestDeletedChunksOfAnArchivedManifestAreNoticed(t *testing.T) {
	for isDeleted, expectedStatus := range map[bool]int{false: 200, true: 404} {
		runChunkedTitleTest(t, 0, func(h *harness, catalog *distantCatalog, url string) {
			catalog.isArchived.Store(true)
			catalog.isDeleted.Store(isDeleted)
			for range 3 {
				require.Equal(h, expectedStatus, h.sendGet(url).Code)
				time.Sleep(time.Minute)
			}
		})
	}
}

// publishRevisions stores, as an earlier release did, one version of film for each of isSealed. It returns their segments' URLs.
func (h *harness) publishRevisions(hasReplacementMarkers bool, isSealed ...bool) (urls []string) {
	h.store.purgeVersion(film.TitleVersion)
	for offset := range isSealed {
		time.Sleep(time.Second)
		title, manifest := segment.NewTitleRef(filmID, time.Now().String(), profile, 0), *filmManifest
		manifest.Origin = segment.Origin{Revision: title.Revision, ProbedAt: time.Now()}
		h.publishManifest(title, &manifest, isSealed[offset])
		h.store.publishObject(title.Key(segment.Track360p, 0), []byte("segment"), isSealed[offset])
		if hasReplacementMarkers && offset < len(isSealed)-1 {
			h.store.publishObject(title.Key(segment.TrackReplacements, 0), []byte("marker"), false)
		}
		urls = append(urls, formatTrackURL(title, "0.m4s"))
	}
	return urls
}

func TestOutageServesNoPlaintextThatAnEarlierReleaseSawEncrypted(t *testing.T) {
	for _, hasReplacementMarkers := range []bool{true, false} {
		for _, test := range []struct {
			isSealed         []bool
			expectedStatuses []int
		}{
			{[]bool{false, true}, []int{410, 200}},
			{[]bool{false, false, true}, []int{410, 410, 200}},
			{[]bool{false, false}, []int{200, 200}},
			{[]bool{true, false}, []int{200, 200}},
		} {
			runTest(t, func(h *harness) {
				urls := h.publishRevisions(hasReplacementMarkers, test.isSealed...)
				h.startSourceOutage(h)
				for offset, url := range urls {
					require.Equal(h, test.expectedStatuses[offset], h.sendGet(url).Code, "version %d of %v", offset, test.isSealed)
				}
			}, enableSidecars)
		}
	}
}

func TestOutageWithoutAListingOfTheStoreServesOnlyTheUnreplacedPlaintext(t *testing.T) {
	runTest(t, func(h *harness) {
		urls := h.publishRevisions(true, false, false)
		h.store.setListingError(errors.New("the store has no leader"))
		h.startSourceOutage(h)
		h.requireProblem(h.sendGet(urls[0]), 503, "busy")
		require.Equal(h, 200, h.sendGet(urls[1]).Code)
	}, enableSidecars)
}

// racingCatalog reports a plain file once, as if that was encrypted before the read of its revision.
type racingCatalog struct {
	sidecarCatalog
	wasRead *atomic.Bool
}

func (c racingCatalog) IsEncrypted(context.Context, string) (bool, error) {
	return c.wasRead.Swap(true), nil
}

func TestEncryptionDuringTheFirstLookUpIsNoticed(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h.catalog.setRevision(filmName, "encrypted")
		h.sendGet(formatTrackURL(film, "0.m4s"))
		time.Sleep(45 * time.Second)
		h.requireProblem(h.sendGet(formatTrackURL(film, "0.m4s")), 410, "version_gone")
	}, func(config *Config) {
		config.Catalog = racingCatalog{sidecarCatalog{config.Catalog.(*fakeCatalog)}, new(atomic.Bool)}
	})
}
