package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// resolvePlayableVersion is resolveCurrentVersion. With RequiresIndex, it returns only a version that an index pass has read.
func (s *server) resolvePlayableVersion(c *call) (segment.TitleRef, titles.Manifest, error) {
	if !s.RequiresIndex {
		return s.resolveCurrentVersion(c)
	}
	for c.getContext().Err() == nil {
		// The pass replaces the probe.
		title, err := s.Titles.FindCurrentVersion(c.getContext(), c.titleID)
		isComplete := false
		if err == nil {
			isComplete, err = s.Preparer.HasCompleteProbe(c.getContext(), title.ID, title.TitleVersion)
		}
		if isComplete {
			manifest, err := s.getManifest(c, title.TitleVersion)
			return title, manifest, err
		} else if err == nil {
			err = s.waitForIndex(c, title)
		}
		if err != nil && problem.GetCode(err) != problem.VersionGone {
			return title, titles.Manifest{}, err
		} else if err != nil {
			_ = wait.Sleep(c.getContext(), storeEventDelay)
		}
	}
	return segment.TitleRef{}, titles.Manifest{}, context.Cause(c.getContext())
}

// requireIndex holds a request for an object of the call's version, with RequiresIndex, until a pass has read its title.
func (s *server) requireIndex(c *call) error {
	if !s.RequiresIndex {
		return nil
	}
	if isComplete, err := s.Preparer.HasCompleteProbe(c.getContext(), c.titleID, c.version); isComplete || err != nil {
		return err
	}
	// The call's version can be one that supplies subtitles to the current one.
	_, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, c.version.Version)
	if err == nil {
		_, _, err = s.resolvePlayableVersion(c)
	}
	if err == nil {
		_, err = s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, c.version.Version)
	}
	return err
}

func (s *server) waitForIndex(c *call, title segment.TitleRef) error {
	// This reports the outage of a source, without which no pass can run.
	if _, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, title.Version); err != nil {
		return err
	}
	s.useViewer(c, func(time.Duration, *viewer.Viewer) {}) // A stock player is held for longer.
	c.cancelAfter(s.GetSchedulerLinkContext(), ErrNoScheduler)
	err := s.Sessions.HoldWithoutDemand(func() error { return s.Preparer.WaitForIndex(c.getContext(), title) })
	return s.explainWorkerFailure(c, title.Version, err)
}

// isIndexed reports whether a pass has read the whole source of title. It fails if the store cannot tell now.
func (s *server) isIndexed(c *call, title segment.TitleRef) (bool, error) {
	record, err := s.Preparer.ReadIndexRecord(c.getContext(), title)
	if problem.GetCode(err) == problem.Busy && !errors.Is(err, model.ErrDestroyed) {
		return false, err
	}
	return err == nil && record.Damage == "", nil
}
