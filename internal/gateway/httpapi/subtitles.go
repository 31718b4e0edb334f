package httpapi

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// subtitleProbeTimeout bounds the time for which changed sidecars delay the start of a title.
const subtitleProbeTimeout = 2500 * time.Millisecond

// resolveAllTracks is resolveCurrentVersion, with the subtitle tracks of the title's current sidecars.
func (s *server) resolveAllTracks(c *call) (segment.TitleRef, titles.Manifest, error) {
	waitForSidecars := s.Titles.RefreshSidecars(c.getContext(), c.titleID)
	title, manifest, err := s.resolveCurrentVersion(c)
	if err != nil {
		return title, manifest, err
	}
	waitForSidecars()
	return title, s.updateSubtitles(c, title, manifest), nil
}

// updateSubtitles returns manifest with the subtitle tracks of the last known sidecars. It
// keeps the old tracks if the new ones are not probed in time, so that the video plays.
func (s *server) updateSubtitles(c *call, title segment.TitleRef, manifest titles.Manifest) titles.Manifest {
	subtitles, replacement := s.findSubtitleManifest(c, title, manifest)
	if subtitles != title && replacement.IsOutdated() {
		s.waitForReview(c, subtitles)
		subtitles, replacement = s.findSubtitleManifest(c, title, manifest)
	}
	if subtitles == title {
		return manifest
	}
	return manifest.ReplaceSubtitles(subtitles, replacement)
}

// findSubtitleManifest returns title and manifest unless another version has the current subtitle tracks.
func (s *server) findSubtitleManifest(
	c *call, title segment.TitleRef, manifest titles.Manifest,
) (segment.TitleRef, titles.Manifest) {
	subtitles, err := s.Titles.FindSubtitleVersion(c.getContext(), title, manifest)
	if err != nil || subtitles == title {
		return title, manifest
	}
	ctx, cancel := context.WithTimeout(c.getContext(), subtitleProbeTimeout)
	defer cancel()
	replacement, err := s.Titles.GetManifest(ctx, c.titleID, subtitles.TitleVersion, func() error {
		key := subtitles.Key(segment.TrackManifest, 0)
		release, err := s.Sessions.HoldRequest(c.session, viewer.Title{TitleRef: subtitles}, key, 0)
		if err == nil {
			time.AfterFunc(viewer.RequestTimeout, func() { release(sessions.TimedOut) }) // A slow probe must still end.
		}
		return err
	})
	if problem.GetCode(err) == problem.VersionGone {
		s.Titles.InvalidateRevision(c.titleID)
	}
	if err != nil {
		return title, manifest
	}
	return subtitles, replacement
}
