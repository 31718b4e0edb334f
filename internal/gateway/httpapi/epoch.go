package httpapi

import (
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

// formatVersion returns the text that clients have for version, in documents and in URLs.
func (s *server) formatVersion(version segment.Version) string {
	return version.FormatInEpoch(s.View.GetLineage().GetLatest())
}

// requireKnownEpoch fails unless the store descends from the epoch in the call's URL.
func (s *server) requireKnownEpoch(c *call) error {
	if s.View.GetLineage().Contains(c.epoch) {
		return nil
	}
	title := s.View.AcquireTitle(c.titleID, c.version)
	defer title.Release()
	if err := title.WaitUntilSynchronized(c.getContext()); err != nil || s.View.GetLineage().Contains(c.epoch) {
		return err
	}
	// Another gateway may have seen a new epoch first.
	if wait.Sleep(c.getContext(), storeEventDelay) != nil || s.View.MayBeRestored != nil && s.View.MayBeRestored() {
		return storeview.ErrEpochChanging
	} else if !s.View.GetLineage().Contains(c.epoch) {
		return storeview.ErrEpochEnded
	}
	return nil
}

// requireLatestEpoch precedes the demand for an object, which the URLs of an ended epoch could not serve.
func (s *server) requireLatestEpoch(c *call) error {
	if c.version.Version != 0 && c.epoch != s.View.GetLineage().GetLatest() && !failpoint.IsActive(failpoint.URLIgnoresEpoch) {
		return storeview.ErrEpochEnded
	}
	return nil
}
