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

// requireIndexUnlessReady is requireIndex for the segment at key or, if that is nil, for an init segment.
// What is ready plays without a pass, unless one has found the output of its version wrong.
func (s *server) requireIndexUnlessReady(c *call, key *segment.Key) error {
	if !s.RequiresIndex {
		return nil
	}
	manifest, err := s.Titles.GetManifest(c.getContext(), c.titleID, c.version, func() error { return model.ErrNotFound })
	if errors.Is(err, model.ErrNotFound) || err == nil && key != nil && !s.isSegmentReady(c, manifest, *key) {
		return s.requireIndex(c)
	} else if err != nil {
		return err
	}
	return s.Preparer.CheckOutput(c.getContext(), c.titleID, c.version, manifest)
}

func (s *server) isSegmentReady(c *call, manifest titles.Manifest, key segment.Key) bool {
	title := s.View.AcquireTitle(c.titleID, key.Title)
	defer title.Release()
	track := manifest.FindTrack(key.Track)
	if track != nil && key.Track.IsAligned() && key.Index < manifest.GetTimeline(track).CountSegments() {
		return findMissingAligned(title, manifest.Manifest, track, key.Index) > key.Index
	}
	return title.IsReady(key.Track, key.Index)
}

// requireIndex holds a request for a playlist or a new segment, with RequiresIndex, until a pass has read its title.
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
