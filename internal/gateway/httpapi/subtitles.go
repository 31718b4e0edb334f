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

// resolveAllTracks is resolve, with the subtitle tracks of the title's current sidecars.
func (s *server) resolveAllTracks(
	c *call, resolve func(*call) (segment.TitleRef, titles.Manifest, error),
) (segment.TitleRef, titles.Manifest, error) {
	waitForSidecars := s.Titles.RefreshSidecars(c.getContext(), c.titleID)
	title, manifest, err := resolve(c)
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
	if subtitles != title && replacement.IsOutdated() &&
		s.Titles.WaitForUpgrade(c.getContext(), subtitles, replacement, s.newUpgrader()) == nil {
		subtitles, replacement = s.findSubtitleManifest(c, title, manifest)
	}
	if subtitles == title {
		return manifest
	}
	s.Titles.RecheckSidecars(subtitles, replacement, s.newUpgrader())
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

// selectSessionSubtitles returns manifest with the subtitle tracks that the call's session plays, which outlast a change of the
// sidecars. For a session without any, those are the current ones or, if they lack trackName, the latest that had it.
func (s *server) selectSessionSubtitles(
	c *call, title segment.TitleRef, manifest titles.Manifest, trackName string,
) (selected titles.Manifest, err error) {
	track, err := segment.ParseTrack(trackName)
	if err != nil || track.Kind() != segment.KindSubtitles {
		return manifest, nil //nolint:nilerr // selectTracks names the cause.
	}
	var played segment.TitleVersion
	s.useViewer(c, func(_ time.Duration, v *viewer.Viewer) { played = v.SubtitleVersion })
	selected, isFound := s.Titles.FindSubtitleTrack(c.getContext(), title, manifest, played.Key(track, 0))
	if !isFound {
		if selected = s.updateSubtitles(c, title, manifest); selected.FindTrack(track) == nil {
			selected, err = s.Titles.FindRemovedSubtitleTrack(c.getContext(), title, manifest, track)
		}
	}
	if info := selected.FindTrack(track); info != nil {
		s.setSubtitleVersion(c, info.GetKey(title.TitleVersion, 0).Title)
	}
	return selected, err
}

func (s *server) observeSubtitleRequest(c *call, key segment.Key) {
	if key.Track.Kind() == segment.KindSubtitles {
		s.setSubtitleVersion(c, key.Title)
	}
}

func (s *server) setSubtitleVersion(c *call, version segment.TitleVersion) {
	s.useViewer(c, func(_ time.Duration, v *viewer.Viewer) { v.SubtitleVersion = version })
}
