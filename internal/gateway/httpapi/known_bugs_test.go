package httpapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

func TestWarmJobFailsATitleWithADestroyedSegment(t *testing.T) {
	var symptom error
	runTest(t, func(h *harness) {
		for _, info := range filmManifest.Tracks {
			h.store.publishObject(film.Key(info.Track, 0), nil, false)
		}
		h.store.readErrors.Store(film.Key(segment.Track360p, 0), model.ErrDestroyed)
		h.startJob(`"kind": "warm", "end_s": 2`)
		time.Sleep(5 * time.Minute)
		results := h.getJob().Results
		if require.Len(h, results, 1); results[0].Status == client.ResultOK {
			symptom = errors.New("warm reports ok for a destroyed segment")
		}
	})
	knownbug.Expect(t, symptom)
}

// throttlingCatalog refuses the look-ups of missing titles.
type throttlingCatalog struct{ source.Catalog }

func (c throttlingCatalog) GetRevision(ctx context.Context, name string) (string, error) {
	if revision, err := c.Catalog.GetRevision(ctx, name); err == nil {
		return revision, nil
	}
	return "", problem.Errorf(problem.SourceUnavailable, "%w", source.ErrThrottled)
}

func TestDeletedTitleIsRefusedWhileTheSourceThrottles(t *testing.T) {
	var symptom error
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
		h.catalog.setRevision(filmName, "")
		time.Sleep(time.Minute)
		if h.sendGet(formatTrackURL(film, "0.m4s")).Code == 200 {
			symptom = errors.New("the title is served a minute after its deletion")
		}
	}, func(config *Config) { config.Catalog = throttlingCatalog{config.Catalog} })
	knownbug.Expect(t, symptom)
}
