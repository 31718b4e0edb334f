package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	defaultPageSize   = 100
	maxPageSize       = 1000
	maxListingIDBytes = 64
	// storeEventDelay is twice the interval of a store node's reports to a watcher.
	storeEventDelay = 200 * time.Millisecond
)

// parseLimit returns the size of the page that the call requests.
func parseLimit(c *call, defaultLimit int) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(c.query.Get("limit"), strconv.Itoa(defaultLimit)))
	if err != nil || limit < 1 {
		return 0, problem.Errorf(codeInvalidRequest, "limit is %.40q, expected a positive integer", c.query.Get("limit"))
	}
	return min(limit, maxPageSize), nil
}

func (s *server) listTitles(c *call) error {
	limit, err := parseLimit(c, defaultPageSize)
	query := titleindex.Query{
		Directory: unescapeDirectory(c.query.Get("directory")), Text: c.query.Get("q"),
		Cursor: c.query.Get("cursor"), Limit: limit, ListingID: c.query.Get("listing_id"),
	}
	name := c.query.Get("name")
	if err := cmp.Or(c.checkListing(name, query), err); err != nil {
		return err
	}
	var page titleindex.Page
	switch {
	case name != "":
		page.Titles, err = s.lookUpName(c, name)
	case max(len(query.Text), len(query.Directory)) > segment.MaxTitleNameBytes:
		err = problem.Errorf(codeInvalidRequest, "q or directory has more than %d bytes", segment.MaxTitleNameBytes)
	case len(query.ListingID) > maxListingIDBytes:
		err = problem.Errorf(codeInvalidRequest, "listing_id has more than %d bytes", maxListingIDBytes)
	case query.Text != "" || c.query.Has("directory"):
		if query.ListingID != "" {
			if err := s.Titles.LoadMountPoints(c.getContext()); err != nil {
				return err
			}
		}
		page, err = s.TitleIndex.FindPage(c.getContext(), query)
	default:
		page.Titles, page.NextCursor, err = s.Catalog.List(c.getContext(), query.Cursor, query.Limit)
	}
	if problem.GetCode(err) == problem.TitleNotFound {
		return problem.Errorf(codeInvalidRequest, "cursor %.80q is not the next_cursor of a page", c.query.Get("cursor"))
	} else if err != nil {
		return err
	}
	list := client.TitleList{
		Titles: []client.TitleSummary{}, Directories: []string{}, NextCursor: page.NextCursor, IsIncomplete: page.IsIncomplete,
	}
	for _, name := range page.Directories {
		list.Directories = append(list.Directories, escapeDirectory(name))
	}
	for _, name := range page.Titles {
		list.Titles = append(list.Titles, client.TitleSummary{ID: segment.EncodeTitleID(name), Name: name})
	}
	return c.writeJSON(list)
}

// lookUpName returns name if it is a title, and otherwise nothing.
func (s *server) lookUpName(c *call, name string) ([]string, error) {
	if len(name) > segment.MaxTitleNameBytes {
		return nil, nil
	}
	_, err := s.Titles.FindCurrentVersion(c.getContext(), segment.EncodeTitleID(name))
	if problem.GetCode(err) == problem.TitleNotFound {
		return nil, nil
	}
	return []string{name}, err
}

func (s *server) getTitle(c *call) error {
	prefix, err := parsePathPrefix(c.request.Header)
	if err := cmp.Or(err, c.selectSession(c.query.Get("session"))); err != nil {
		return err
	}
	title, manifest, err := s.resolveAllTracks(c, s.resolvePlayableVersion)
	if err != nil {
		return err
	}
	document := client.Title{
		TitleSummary: summarizeTitle(title.ID), Version: s.formatVersion(title.Version),
		DurationSeconds: convertToSeconds(manifest.Duration), PlaylistURL: "/v1/titles/" + title.ID + "/" + playlist.FileName,
		Renditions:     s.describeTracks(title, manifest.Manifest, segment.KindVideo),
		AudioTracks:    s.describeTracks(title, manifest.Manifest, segment.KindAudio),
		SubtitleTracks: s.describeTracks(title, manifest.Manifest, segment.KindSubtitles),
		Original:       s.describeOriginal(title, manifest.Manifest),
		Warnings:       manifest.Warnings,
	}
	if document.IsIndexed, err = s.isIndexed(c, title); err != nil {
		return err
	}
	addPathPrefix(&document, prefix)
	return c.writeJSON(document)
}

// summarizeTitle takes the ID of a title that has been resolved, which is therefore valid.
func summarizeTitle(id string) client.TitleSummary {
	name, _ := segment.DecodeTitleID(id)
	return client.TitleSummary{ID: id, Name: name}
}

func (s *server) describeTracks(title segment.TitleRef, manifest *segment.Manifest, kind segment.TrackKind) []client.Track {
	tracks := []client.Track{}
	displayNames := map[segment.Track]string{}
	if kind != segment.KindVideo {
		for _, alternative := range playlist.ListAlternatives(manifest, kind) {
			displayNames[alternative.Track] = alternative.Name
		}
	}
	for _, info := range manifest.Tracks {
		if info.Track.Kind() == kind {
			tracks = append(tracks, s.describeTrack(title, manifest, &info, displayNames[info.Track]))
		}
	}
	return tracks
}

func (s *server) describeTrack(
	title segment.TitleRef, manifest *segment.Manifest, info *segment.TrackInfo, displayName string,
) client.Track {
	directory := fmt.Sprintf("/v1/titles/%s/%s/%s/", title.ID, s.formatVersion(cmp.Or(info.Version, title.Version)), info.Track)
	track := client.Track{
		Name: info.Track.String(), SegmentCount: int(manifest.GetTimeline(info).CountSegments()),
		SegmentURLTemplate: directory + "{index}" + playlist.GetSegmentExtension(info.Track),
		Codec:              info.Codec, BitsPerSecond: info.BitsPerSecond, Width: info.Width, Height: info.Height,
		Language: info.Language, Label: info.Label, DisplayName: displayName, IsDefault: info.IsDefault,
		IsForced: info.Roles.IsForced, IsCommentary: info.Roles.IsCommentary, IsDescription: info.Roles.IsDescription,
		IsForHearingImpaired: info.Roles.IsForHearingImpaired,
	}
	if len(info.InitSegment) > 0 {
		track.InitURL = directory + playlist.InitFileName
	}
	return track
}

// resolveCurrentVersion returns the current version of the call's title, and has it probed or upgraded if necessary.
func (s *server) resolveCurrentVersion(c *call) (segment.TitleRef, titles.Manifest, error) {
	title, manifest, err := s.findProbedVersion(c)
	if err == nil && manifest.IsOutdated() {
		if err = s.Titles.WaitForUpgrade(c.getContext(), title, manifest, s.newUpgrader()); err == nil {
			title, manifest, err = s.findProbedVersion(c)
		}
	}
	if err == nil && manifest.NeedsIndex {
		s.Titles.DemandIndexPass(title, s.newUpgrader())
	}
	return title, manifest, err
}

func (s *server) newUpgrader() titles.Upgrader {
	return titles.Upgrader{
		StateDemand: s.Sessions.StateDemand,
		HasWorkers:  func() bool { return s.GetSchedulerContext().Err() == nil && s.Workers.HasReachableWorker() },
	}
}

func (s *server) findProbedVersion(c *call) (title segment.TitleRef, manifest titles.Manifest, err error) {
	// The second attempt follows a probe that found the cached revision replaced.
	for range 2 {
		if title, err = s.Titles.FindCurrentVersion(c.getContext(), c.titleID); err != nil {
			break
		}
		if manifest, err = s.getManifest(c, title.TitleVersion); problem.GetCode(err) != problem.VersionGone {
			break
		}
	}
	return title, manifest, err
}

// getManifest returns the manifest of one version of the call's title. Only a probe needs the source.
func (s *server) getManifest(c *call, version segment.TitleVersion) (titles.Manifest, error) {
	isHeld := false
	manifest, err := s.Titles.GetManifest(c.getContext(), c.titleID, version, func() error {
		if err := s.requireLatestEpoch(c); err != nil {
			return err
		}
		title, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, version.Version)
		if err != nil {
			return err
		}
		isHeld = true
		return s.holdRequest(c, viewer.Title{TitleRef: title}, version.Key(segment.TrackManifest, 0), 0)
	})
	if isHeld {
		err = s.explainWorkerFailure(c, version.Version, err)
	}
	if err == nil && version == c.version {
		err = s.View.CheckEpoch(c.epoch, manifest.Epochs)
	}
	return manifest, err
}

// selectVersion sets the call's version, unless its title was deleted from the source.
func (s *server) selectVersion(c *call, text string) error {
	version, epoch, err := segment.ParseVersionInEpoch(text)
	if err != nil {
		return problem.Errorf(codeNotFound, "%w", err)
	}
	c.version, c.epoch = segment.TitleVersion{TitleHash: segment.HashTitle(c.titleID), Version: version}, epoch
	if err := s.requireKnownEpoch(c); err != nil {
		return err
	}
	if c.request.Header.Get(proxyHeader) == proxyAuthorizeWithFailover {
		// Once the context has ended, the result may rest on an answer of the source that has expired.
		err = s.Titles.RequirePresence(c.getContext(), c.titleID, c.version)
		return cmp.Or(context.Cause(c.ctx), err)
	}
	return s.Titles.RequirePresence(c.request.Context(), c.titleID, c.version)
}

// explainWorkerFailure compares a worker's view of the source with this gateway's, which decides whether a version has ended.
func (s *server) explainWorkerFailure(c *call, version segment.Version, failure error) error {
	code := problem.GetCode(failure)
	if code != problem.VersionGone && code != problem.SourceUnavailable ||
		errors.Is(failure, storeview.ErrPurged) || errors.Is(failure, storeview.ErrEpochEnded) { // The store has confirmed these.
		return failure
	}
	s.Titles.InvalidateRevision(c.titleID)
	_, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, version)
	if err == nil && code == problem.VersionGone {
		// The worker's report can overtake the store's event of a superseded or purged version.
		_ = wait.Sleep(c.getContext(), storeEventDelay)
		_, err = s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, version)
		failure = problem.Errorf(problem.SourceUnavailable, "a worker's source differs from this gateway's: %w", failure)
	}
	return cmp.Or(err, failure)
}

// parseTrackPath returns the key of segment 0 of the track that the URL names.
func parseTrackPath(c *call) (segment.Key, error) {
	track, err := segment.ParseTrack(c.request.PathValue("track"))
	if err != nil {
		return segment.Key{}, problem.Errorf(codeTrackNotFound, "%w", err)
	}
	return c.version.Key(track, 0), nil
}

// confirmTrack returns manifest, that of version, unless it lacks track and a later one can add that.
func (s *server) confirmTrack(
	c *call, version segment.TitleVersion, manifest titles.Manifest, track segment.Track,
) (titles.Manifest, error) {
	if (track.IsCopied() || track.IsAligned()) && manifest.FindTrack(track) == nil {
		return s.Titles.ConfirmManifest(c.getContext(), c.titleID, version, manifest)
	}
	return manifest, nil
}

// resolveWithTracks is resolvePlayableVersion for a call that fails unless the manifest has the tracks with names.
func (s *server) resolveWithTracks(c *call, names ...string) (segment.TitleRef, titles.Manifest, error) {
	title, manifest, err := s.resolvePlayableVersion(c)
	for _, name := range names {
		if track, parseErr := segment.ParseTrack(name); parseErr == nil && err == nil {
			manifest, err = s.confirmTrack(c, title.TitleVersion, manifest, track)
		}
	}
	return title, manifest, err
}

// findTrack returns the manifest of the version in key, and the description of its track.
func (s *server) findTrack(c *call, key segment.Key) (titles.Manifest, *segment.TrackInfo, error) {
	manifest, err := s.getManifest(c, key.Title)
	if err == nil {
		manifest, err = s.confirmTrack(c, key.Title, manifest, key.Track)
	}
	if err != nil {
		return manifest, nil, err
	}
	track := manifest.FindTrack(key.Track)
	if track == nil {
		// An index pass can add the original, so a restore can undo it.
		if err := s.requireLatestEpoch(c); err != nil && key.Track.IsCopied() {
			return manifest, nil, err
		}
		return manifest, nil, problem.Errorf(codeTrackNotFound, "title %q has no track %s", c.titleID, key.Track)
	}
	return manifest, track, nil
}
