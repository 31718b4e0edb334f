package httpapi

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// File names within the URL directory of a title.
const (
	posterName, thumbnailName    = "poster.jpg", "thumbnail.jpg"
	storyboardName, chaptersName = "storyboard.vtt", "chapters.vtt"
)

const (
	defaultPosterHeight, defaultThumbnailHeight = 720, 360
	// posterShare of a title precedes its poster, because many start with black.
	posterShare = 0.1
	// coarseLead is the time by which the demand for a coarse image outranks that for a fine one.
	coarseLead = demand.MustHorizon
)

// describePreviews sets the URLs of the images and chapters that manifest has.
func describePreviews(document *client.Title, manifest *segment.Manifest) {
	directory := "/v1/titles/" + document.ID + "/"
	if manifest.FindTrack(segment.TrackStoryboard) != nil {
		document.PosterURL, document.StoryboardURL = directory+posterName, directory+storyboardName
		document.ThumbnailURLTemplate = directory + thumbnailName + "?time={time}"
	}
	if len(manifest.Chapters) > 0 {
		document.ChaptersURL = directory + chaptersName
	}
}

func (s *server) getChapters(c *call) error {
	_, manifest, err := s.resolveAllTracks(c, s.resolvePlayableVersion)
	if err != nil {
		return err
	} else if len(manifest.Chapters) == 0 {
		return problem.Errorf(codeTrackNotFound, "title %q has no chapters", c.titleID)
	}
	return c.writeWebVTT(playlist.BuildChapters(manifest.Chapters))
}

// writeWebVTT forbids caching, because file describes the current version, and can contain a token.
func (c *call) writeWebVTT(file []byte) error {
	header := c.writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentTypes[segment.KindSubtitles], cacheNever
	_, err := c.writer.Write(file)
	return err
}

// resolveImages selects the current version of the call's title, and returns its image tracks and their timeline.
func (s *server) resolveImages(c *call) ([]segment.TrackInfo, segment.Timeline, error) {
	title, manifest, err := s.resolvePlayableVersion(c)
	if err != nil {
		return nil, segment.Timeline{}, err
	}
	c.version, c.epoch = title.TitleVersion, s.View.GetLineage().GetLatest()
	tracks := manifest.ListImageTracks()
	if len(tracks) == 0 {
		err = problem.Errorf(codeTrackNotFound, "title %q has no images, because it has no video", c.titleID)
	}
	return tracks, segment.Timeline{Starts: manifest.ListPreviewTimes(), End: manifest.Duration}, err
}

func (s *server) getStoryboard(c *call) error {
	level := cmp.Or(c.query.Get("level"), "fine")
	if level != "fine" && level != "coarse" {
		return problem.Errorf(codeInvalidRequest, "level is %.40q, expected fine or coarse", level)
	}
	tracks, timeline, err := s.resolveImages(c)
	if err != nil {
		return err
	} else if level == "coarse" {
		timeline.Starts = segment.SelectCoarseTimes(timeline.Starts)
	}
	return c.writeWebVTT(playlist.BuildStoryboard(timeline, &tracks[0], s.formatVersion(c.version.Version), s.formatChildQuery(c)))
}

func (s *server) getPoster(c *call) error {
	return s.serveRoundedImage(c, defaultPosterHeight, func(timeline segment.Timeline) time.Duration {
		share := timeline.FindIndex(time.Duration(posterShare * float64(timeline.End)))
		return timeline.Starts[min(max(int(share), 1), len(timeline.Starts)-1)]
	})
}

func (s *server) getThumbnail(c *call) error {
	seconds, err := strconv.ParseFloat(c.query.Get("time"), 64)
	if err != nil || math.IsNaN(seconds) || seconds < 0 {
		return problem.Errorf(codeInvalidRequest, "time is %.40q, expected seconds, such as 61.5", c.query.Get("time"))
	}
	return s.serveRoundedImage(c, defaultThumbnailHeight, func(timeline segment.Timeline) time.Duration {
		return timeline.Starts[timeline.FindIndex(convertFromSeconds(seconds, timeline.End))]
	})
}

// serveRoundedImage sends the image at the time that selectTime returns, in the first size that has the requested height.
func (s *server) serveRoundedImage(c *call, defaultHeight int, selectTime func(segment.Timeline) time.Duration) error {
	height, err := parseHeight(c.query, "height")
	if err != nil {
		return err
	}
	ordinal, _ := slices.BinarySearch(segment.ImageHeights[:], cmp.Or(height, defaultHeight))
	// The second attempt follows a worker's report that the source was replaced. An img element would not retry.
	for range 2 {
		tracks, timeline, err := s.resolveImages(c)
		if err != nil {
			return err
		}
		track, instant := tracks[min(ordinal, len(tracks)-1)].Track, selectTime(timeline)
		// The path is relative, because of a proxy's prefix.
		location := []string{s.formatVersion(c.version.Version), track.String(), playlist.FormatImageName(instant)}
		c.writer.Header().Set("Content-Location", strings.Join(location, "/"))
		if err = s.serveImage(c, c.version.Key(track, uint32(instant/segment.ImageUnit))); err != nil {
			c.writer.Header().Del("Content-Location")
		}
		if problem.GetCode(err) != problem.VersionGone {
			return err
		}
	}
	return problem.Errorf(problem.Busy, "title %q has a new version", c.titleID) // This URL names none, so a retry succeeds.
}

// serveImage sends the object at key, and holds the request while it is missing. It concerns no session.
func (s *server) serveImage(c *call, key segment.Key) error {
	c.segmentKey = key
	if err := s.requireIndex(c); err != nil {
		return err
	}
	title := s.View.AcquireTitle(c.titleID, key.Title)
	defer title.Release()
	object := title.GetCached(key)
	if object == nil {
		err := s.Sessions.HoldWithoutDemand(func() (err error) {
			object, err = title.Fetch(c.getContext(), key, func() error { return s.demandImage(c, key) })
			return err
		})
		if err != nil && c.releaseDemand != nil && !errors.Is(err, storeview.ErrEpochEnded) {
			return s.explainWorkerFailure(c, key.Title.Version, err)
		} else if err != nil {
			return err
		}
	}
	return s.writeObject(c, key, object)
}

// demandImage checks that key has one of the times of previews, and makes the call demand for it.
func (s *server) demandImage(c *call, key segment.Key) error {
	manifest, _, err := s.findTrack(c, key)
	if err := cmp.Or(err, s.requireLatestEpoch(c)); err != nil {
		return err
	}
	times, instant := manifest.ListPreviewTimes(), segment.GetImageTime(key.Index)
	// The grid remains, for the storyboards from before an index pass has found the keyframes.
	gridTimes := (&segment.Manifest{Duration: manifest.Duration}).ListPreviewTimes()
	if !slices.Contains(times, instant) && !slices.Contains(gridTimes, instant) {
		return problem.Errorf(codeSegmentNotFound, "title %q has no image at %s: its storyboard lists the times", c.titleID, instant)
	}
	title, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, key.Title.Version)
	if err != nil {
		return err
	}
	stated := viewer.BuildRequestDemand(viewer.Title{TitleRef: title}, key, 0, demand.Must, 0)
	if stated.Session.Client = c.session.Client; slices.Contains(segment.SelectCoarseTimes(times), instant) {
		stated.SinceSeek = coarseLead
	}
	if c.releaseDemand != nil {
		c.releaseDemand(sessions.Answered)
	}
	withdraw := s.Sessions.StateDemand(stated)
	c.releaseDemand = func(outcome sessions.Outcome) {
		if outcome == sessions.TimedOut {
			time.AfterFunc(viewer.RequestTimeout, withdraw) // A slow decode must outlast the retries.
		} else {
			withdraw()
		}
	}
	c.cancelAfter(s.GetSchedulerLinkContext(), ErrNoScheduler)
	return nil
}
