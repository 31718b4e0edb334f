package httpapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

// restartGateway returns a gateway that knows only the store and the source of h.
func (h *harness) restartGateway(options ...func(*Config)) *harness {
	synctest.Wait()
	restarted := newHarness(h.TB, options...)
	restarted.store.objects, restarted.catalog.revisions = maps.Clone(h.store.objects), h.catalog.revisions
	return restarted
}

// startSourceOutage gives h what other has stored, and hangs the source for longer than h trusts its last answer.
func (h *harness) startSourceOutage(other *harness) {
	synctest.Wait()
	for key, object := range maps.Clone(other.store.objects) {
		h.store.publishObject(key, object.Data, object.IsSealed)
	}
	h.catalog.setHung(true)
	time.Sleep(time.Minute)
	h.Cleanup(func() { time.Sleep(10 * time.Second) }) // The calls of the hung source time out.
}

// playRevision changes the source of film, and has a gateway that has never seen the title start it.
func (h *harness) playRevision(revision string) *harness {
	time.Sleep(time.Second)
	h = h.restartGateway()
	h.catalog.setRevision(filmName, revision)
	title, waitForResponse := segment.NewTitleRef(filmID, revision, profile, 0), h.startHeldGet(filmURL)
	if _, err := h.store.Get(h.Context(), title.Key(segment.TrackManifest, 0)); err != nil {
		manifest := *filmManifest
		manifest.Origin = segment.Origin{Revision: revision, ProbedAt: time.Now()}
		h.publishManifest(title, &manifest, false)
	}
	require.Equal(h, title.Version.String(), decodeResponse[client.Title](h, waitForResponse()).Version)
	return h
}

func TestGatewayThatStartsInASourceOutageServesTheVersionThatWasSeenLast(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, revision := range []string{"second", "third", "second", "third"} {
			h = h.playRevision(revision).restartGateway()
			h.catalog.setHung(true)
			expected := segment.NewTitleRef(filmID, revision, profile, 0).Version.String()
			require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version, revision)
		}
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}

func TestSourceOutageServesTheVersionThatSurvivedTheEndOfItsSeries(t *testing.T) {
	runTest(t, func(h *harness) {
		h = h.playRevision("second").restartGateway()
		h.store.onEvent(model.Event{Kind: model.EventSeries, Series: 1})
		h.catalog.setHung(true)
		expected := segment.NewTitleRef(filmID, "second", profile, 0).Version.String()
		require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}

func TestRequestForASurvivingURLDoesNotMarkItsVersionAsReplaced(t *testing.T) {
	runTest(t, func(h *harness) {
		h = h.playRevision("second")
		title := decodeResponse[client.Title](h, h.sendGet(filmURL))
		h = h.restartGateway()
		h.store.onEvent(model.Event{Kind: model.EventSeries, Series: 1})
		h.sendGet(title.Renditions[0].InitURL)
		h = h.restartGateway()
		h.store.onEvent(model.Event{Kind: model.EventSeries, Series: 1})
		h.startSourceOutage(h)
		require.Equal(h, title.Version, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
	})
}

func TestIdleGatewayServesNoReplacedVersionOfAnEndedSeries(t *testing.T) {
	runTest(t, func(h *harness) {
		h = h.playRevision("second")
		h.startSourceOutage(h.playRevision("third"))
		h.store.onEvent(model.Event{Kind: model.EventSeries, Series: 1})
		expected := segment.NewTitleRef(filmID, "third", profile, 0).Version.String()
		require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
	})
}

func TestGatewayThatStartsInASourceOutageRefusesEveryVersionOfADeletedTitle(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h = h.playRevision("second").restartGateway()
		h.catalog.setRevision(filmName, "")
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h = h.restartGateway()
		h.catalog.setHung(true)
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h.requireProblem(h.sendGet(formatTrackURL(film, "0.m4s")), 404, "title_not_found")

		h = h.playRevision("second").restartGateway()
		h.catalog.setHung(true)
		require.Equal(h, 200, h.sendGet(filmURL).Code)
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}

func TestRunningGatewayFollowsAReplacementThatAnotherSawBeforeASourceOutage(t *testing.T) {
	runTest(t, func(h *harness) {
		h = h.playRevision("second")
		for _, revision := range []string{"third", "second"} {
			h.startSourceOutage(h.playRevision(revision))
			expected := segment.NewTitleRef(filmID, revision, profile, 0).Version.String()
			require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version, revision)
		}
	})
}

func TestRunningGatewayFollowsAReturnThatAnotherSawBeforeASourceOutage(t *testing.T) {
	for _, revision := range []string{film.Revision, "second"} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			h.catalog.setRevision(filmName, "")
			h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
			h.startSourceOutage(h.playRevision(revision))
			require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
			expected := segment.NewTitleRef(filmID, revision, profile, 0).Version.String()
			require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)

			h = h.restartGateway()
			h.startSourceOutage(h)
			require.Equal(h, 200, h.sendGet(filmURL).Code, "the outdated status was recorded")
		})
	}
}

func TestSecondDeletionIsRecordedByAGatewayThatMissedTheReturn(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setRevision(filmName, "")
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h.startSourceOutage(h.playRevision("second"))
		h.catalog.setHung(false)
		h.catalog.setRevision(filmName, "")
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		for _, gateway := range []*harness{h.restartGateway(), h} {
			gateway.startSourceOutage(h)
			gateway.requireProblem(gateway.sendGet(filmURL), 404, "title_not_found")
		}
	})
}

// exhaustDeletionMarkers returns a gateway whose source lacks film, and which has disagreed with h beyond the limit of markers.
func (h *harness) exhaustDeletionMarkers() (other *harness) {
	h.publishSegment(0)
	other = h.restartGateway()
	other.catalog.revisions = map[string]string{}
	for range 40 {
		for _, pair := range [][2]*harness{{other, h}, {h, other}} {
			pair[0].sendGet(formatTrackURL(film, "0.m4s"))
			time.Sleep(10 * time.Second)
			synctest.Wait()
			for key, object := range maps.Clone(pair[0].store.objects) {
				pair[1].store.publishObject(key, object.Data, object.IsSealed)
			}
		}
	}
	return other
}

func TestDeletionIsRecordedAfterGatewaysHaveDisagreed(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		h.exhaustDeletionMarkers()
		require.Contains(h, h.store.objects, film.Key(segment.TrackDeletions, 63))
		require.NotContains(h, h.store.objects, film.Key(segment.TrackDeletions, 66))

		h.catalog.setRevision(filmName, "")
		time.Sleep(time.Minute)
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h = h.restartGateway()
		h.startSourceOutage(h)
		h.requireProblem(h.sendGet(formatTrackURL(film, "0.m4s")), 404, "title_not_found")
	})
}

func TestDeletionIsRecordedAfterTheDisagreeingGatewayHasStopped(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		h = h.exhaustDeletionMarkers()
		time.Sleep(time.Minute)
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h = h.restartGateway()
		h.startSourceOutage(h)
		h.requireProblem(h.sendGet(formatTrackURL(film, "0.m4s")), 503, "busy")
	})
}

func TestVersionWithExhaustedMarkersNeedsTheSource(t *testing.T) {
	for _, track := range []segment.Track{segment.TrackDeletions, segment.TrackReplacements} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			for index := range uint32(64) {
				h.store.publishObject(film.Key(track, index), []byte("marker"), false)
			}
			require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
			for _, gateway := range []*harness{h.restartGateway(), h} {
				gateway.startSourceOutage(h)
				for _, url := range []string{filmURL, formatTrackURL(film, "0.m4s")} {
					gateway.requireProblem(gateway.sendGet(url), 503, "busy")
				}
			}
		})
	}
}

func TestDeletionIsRecordedAgainWithExponentialBackoff(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		h = h.exhaustDeletionMarkers()
		for _, expected := range []struct {
			delay       time.Duration
			markerIndex uint32
		}{{5 * time.Minute, 66}, {10 * time.Minute, 68}} {
			key := film.Key(segment.TrackDeletions, expected.markerIndex)
			time.Sleep(expected.delay - 4*time.Minute)
			h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
			restarted := h.restartGateway()
			require.NotContains(h, restarted.store.objects, key)

			time.Sleep(4 * time.Minute)
			h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
			restarted = h.restartGateway()
			require.Contains(h, restarted.store.objects, key)
			h.store.publishObject(film.Key(segment.TrackDeletions, expected.markerIndex+1), []byte("undone"), false)
		}
	})
}

// playRevisionWithoutAudit returns a gateway that has seen film change to revision while it could not list the store.
func (h *harness) playRevisionWithoutAudit(revision string) (*harness, client.Title) {
	h = h.playRevision("second")
	synctest.Wait()
	h.catalog.setRevision(filmName, revision)
	h.publishManifest(segment.NewTitleRef(filmID, revision, profile, 0), filmManifest, false)
	time.Sleep(time.Minute)
	h.store.setListingError(errors.New("the store has no leader"))
	title := decodeResponse[client.Title](h, h.sendGet(filmURL))
	synctest.Wait()
	h.store.setListingError(nil)
	return h, title
}

func TestIdleGatewayWhoseAuditFailedServesNoReplacedVersion(t *testing.T) {
	runTest(t, func(h *harness) {
		h, _ = h.playRevisionWithoutAudit("third")
		h.startSourceOutage(h.playRevision("fourth"))
		h.requireProblem(h.sendGet(filmURL), 503, "busy")

		h.catalog.setHung(false)
		time.Sleep(time.Minute)
		expected := segment.NewTitleRef(filmID, "fourth", profile, 0).Version.String()
		require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
	})
}

func TestIdleGatewayWhoseAuditFailedServesNoDeletedTitle(t *testing.T) {
	runTest(t, func(h *harness) {
		h, _ = h.playRevisionWithoutAudit("third")
		other := h.restartGateway()
		other.catalog.setRevision(filmName, "")
		other.requireProblem(other.sendGet(filmURL), 404, "title_not_found")
		h.startSourceOutage(other)
		h.requireProblem(h.sendGet(filmURL), 503, "busy")
	})
}

func TestIdleGatewayWhoseAuditFailedServesItsUnmarkedVersion(t *testing.T) {
	runTest(t, func(h *harness) {
		h, title := h.playRevisionWithoutAudit("third")
		h.startSourceOutage(h)
		require.Equal(h, title.Version, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
	})
}

func TestSlowAuditDoesNotRecordADeletionThatHasEnded(t *testing.T) {
	runTest(t, func(h *harness) {
		h.store.listingDelay = 3 * time.Second
		h.catalog.setRevision(filmName, "")
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h.catalog.setRevision(filmName, film.Revision)
		time.Sleep(10 * time.Second)
		h = h.restartGateway()
		h.startSourceOutage(h)
		require.Equal(h, 200, h.sendGet(filmURL).Code)
	})
}

func TestUnknownTitlesNeitherQueueAuditsNorDisplaceThatOfADeletion(t *testing.T) {
	runTest(t, func(h *harness) {
		require.Equal(h, 200, h.sendGet(filmURL).Code)
		h.catalog.setRevision(filmName, "")
		time.Sleep(time.Minute)
		h.store.listingDelay = 100 * time.Millisecond
		for number := range 1000 {
			require.Equal(h, 404, h.sendGet(fmt.Sprint("/v1/titles/unknown-", number)).Code)
		}
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		time.Sleep(time.Minute)
		synctest.Wait()
		require.LessOrEqual(h, h.store.listingCount, 101)
		h = h.restartGateway()
		h.startSourceOutage(h)
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
	})
}

// sidecarsName is the key of film's sidecar revision in fakeCatalog.revisions.
const sidecarsName = "sidecars"

// sidecarCatalog adds sidecars to a fakeCatalog.
type sidecarCatalog struct{ *fakeCatalog }

func enableSidecars(config *Config) { config.Catalog = sidecarCatalog{config.Catalog.(*fakeCatalog)} }

func (sidecarCatalog) IsEncrypted(context.Context, string) (bool, error) { return false, nil }

func (sidecarCatalog) OpenStamped(context.Context, string, string) (source.StampedFile, error) {
	return nil, nil //nolint:nilnil // The interface defines this result.
}

func (c sidecarCatalog) GetSidecarRevision(ctx context.Context, _ string) (string, error) {
	revision, _ := c.GetRevision(ctx, sidecarsName)
	return revision, ctx.Err()
}

func TestSourceOutageKeepsTheSubtitlesThatAnyGatewaySawLast(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		versions := map[string]segment.TitleRef{"": segment.NewTitleRef(filmID, "second", profile, 0)}
		h = h.playRevision("second")
		for _, revision := range []string{"added", "changed"} {
			time.Sleep(time.Second)
			manifest := *filmManifest
			versions[revision] = versions[""].DeriveSubtitleVersion(revision, profile)
			manifest.Origin = segment.Origin{Revision: versions[revision].Revision, SidecarRevision: revision, ProbedAt: time.Now()}
			h.publishManifest(versions[revision], &manifest, false)
		}
		requireSubtitles := func(gateway *harness, revision string) {
			tracks := decodeResponse[client.Title](h, gateway.sendGet(filmURL)).SubtitleTracks
			require.Contains(h, tracks[0].SegmentURLTemplate, versions[revision].Version.String(), "sidecar revision %q", revision)
		}
		h = h.restartGateway(enableSidecars)
		h.catalog.setRevision(sidecarsName, "added")
		requireSubtitles(h, "added")
		for _, revision := range []string{"", "changed", "added", ""} {
			observer := h.restartGateway(enableSidecars)
			observer.catalog.setRevision(sidecarsName, revision)
			requireSubtitles(observer, revision)
			for _, gateway := range []*harness{observer.restartGateway(enableSidecars), h} {
				gateway.startSourceOutage(observer)
				requireSubtitles(gateway, revision)
			}
		}
	})
}
