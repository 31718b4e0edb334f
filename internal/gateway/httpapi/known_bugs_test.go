package httpapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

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
