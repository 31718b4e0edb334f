package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
	"github.com/dimora/playhead/internal/stage"
)

const (
	maxDemandBytes = 16 << 10
	maxWindowCount = 32
	// maxStatedRate is the highest playback rate that browsers allow.
	maxStatedRate = 16
	// viewer.Statement.Sequence is the stated value plus 1, so that 0 is ordered too. absentSequence wraps to "unordered".
	absentSequence = math.MaxUint64
)

func (s *server) putDemand(c *call) error {
	document, err := readDemand(c)
	if err := cmp.Or(err, c.selectTitle(document.Title), c.selectSession(c.request.PathValue("session_id"))); err != nil {
		return err
	}
	c.trace.EnterStage(stage.Admission)
	if retryDelay, isStarted := s.Sessions.StartSession(c.session); !isStarted {
		return s.deferStatement(c, retryDelay)
	}
	c.trace.EnterStage(stage.Title)
	title, manifest, err := s.resolveWithTracks(c, document.Rendition, document.Audio)
	if err := cmp.Or(context.Cause(c.cluster), err); err != nil {
		return err
	}
	if document.Subtitles != "" {
		if manifest, err = s.selectSessionSubtitles(c, title, manifest, document.Subtitles); err != nil {
			return err
		}
	}
	statement, err := buildStatement(&document, title, manifest.Manifest)
	tracks, trackErr := selectTracks(&document, manifest.Manifest)
	if err := cmp.Or(err, trackErr); err != nil {
		return err
	}
	if retryDelay := s.admitStatement(c, title, manifest.Manifest, tracks, statement.Position); retryDelay > 0 {
		return s.deferStatement(c, retryDelay)
	}
	if video := manifest.FindTrack(tracks[0]); tracks[0].IsAligned() {
		index := manifest.GetTimeline(video).FindIndex(statement.Position)
		statement.JoinedSources = fragment.NewCut(manifest.Manifest, video, index).Sources
	}
	for _, track := range tracks {
		if manifest.FindTrack(track).Version != 0 {
			statement.SubtitleTracks, statement.SubtitleVersion = []segment.Track{track}, manifest.SubtitleVersion
		} else if !track.IsCopied() {
			statement.Tracks = append(statement.Tracks, track.ToEncoded())
		}
	}
	result := client.DemandResult{TTLSeconds: viewer.TTL.Seconds(), Version: s.formatVersion(title.Version)}
	s.applyStatement(c, statement, manifest.Manifest, tracks, &result)
	if c.retryDelay = result.Waiting.GetRetryDelay(); c.retryDelay > 0 {
		closeAfterResponse(c.writer, c.request)
	}
	// A client that warms a title exits on this value, whereas a player fetches the segments.
	isBackground := len(document.Windows) == 1 && document.Windows[0].Tier == client.TierBackground
	if isBackground && s.View.MayBeRestored != nil && s.View.MayBeRestored() {
		result.ReadyUntilSeconds = 0
	}
	result.ReadyUntilSeconds = max(document.PositionSeconds, result.ReadyUntilSeconds)
	s.counters.demandStatements.Add(1)
	return c.writeJSON(&result)
}

// applyStatement states the demand of a started session, and describes it in result. tracks includes the copied ones.
func (s *server) applyStatement(
	c *call, statement viewer.Statement, manifest *segment.Manifest, tracks []segment.Track, result *client.DemandResult,
) {
	title := statement.Title.TitleRef
	var intervals []viewer.Interval
	var isContinuous bool
	s.Sessions.UseViewer(c.session, func(now time.Duration, v *viewer.Viewer) {
		intervals, result.IsStale = v.StateDemand(now, statement)
		isContinuous = v.PlaysContinuously(now)
		c.hasPlayed = v.HasPlayed()
	})
	result.PrefersOtherGateway = s.Sessions.ShouldMove(c.hasPlayed)
	readyEnd := manifest.Duration
	for _, name := range tracks {
		track := manifest.FindTrack(name)
		readyEnd = min(readyEnd, s.findReadyEnd(title, manifest, track, statement.Position))
		if name.IsCopied() && !result.PrefersOtherGateway {
			s.originals.PrefetchSegments(title, name, manifest, intervals, isContinuous)
		}
	}
	// The scheduler's report predates this statement, which may have taken an offer.
	needsEncode := !tracks[0].IsCopied() && readyEnd < computeOfferEnd(manifest, statement.Position)
	if sessionWait, isWaiting := s.Schedulers.GetSessionWait(c.session.ComputeHash()); isWaiting && needsEncode {
		result.Waiting = &client.Waiting{Offer: s.findOffer(title, manifest, tracks[0], statement.Position)}
		// The client plays what is ready before it stops its requests.
		if sessionWait >= maxHeldWait && readyEnd <= statement.Position+segment.Duration {
			result.Waiting.RetryAfterSeconds = sessions.ComputeRetryDelay(sessionWait, maxAdmissionRetryDelay).Seconds()
		}
	}
	result.Windows, result.ReadyUntilSeconds = s.reportWindows(&statement, tracks, intervals), convertToSeconds(readyEnd)
}

func (s *server) deleteSession(c *call) error {
	if err := c.selectSession(c.request.PathValue("session_id")); err != nil {
		return err
	}
	s.Sessions.EndSession(c.session)
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

// readDemand decodes the request body, and checks everything that does not depend on the title.
func readDemand(c *call) (client.Demand, error) {
	document := client.Demand{PositionSeconds: math.NaN(), Rate: 1, Sequence: absentSequence}
	body, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, maxDemandBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return document, problem.Errorf(codeRequestTooLarge, "the demand has more than %d bytes", maxDemandBytes)
	}
	if err = cmp.Or(err, json.Unmarshal(body, &document)); err != nil {
		if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
			return document, problem.Errorf(codeInvalidDemand,
				"%s cannot be a JSON %.80s", cmp.Or(mismatch.Field, "the demand"), mismatch.Value)
		}
		return document, problem.Errorf(codeInvalidDemand, "the demand is not valid JSON: %w", err)
	}
	return document, validateDemand(&document)
}

func validateDemand(document *client.Demand) error {
	switch {
	case document.Title == "":
		return problem.Errorf(codeInvalidDemand, "title is missing")
	case math.IsNaN(document.PositionSeconds):
		return problem.Errorf(codeInvalidDemand, "position_s is missing")
	case document.Rate < 0 || document.Rate > maxStatedRate:
		return problem.Errorf(codeInvalidDemand, "rate is %g, expected 0 to %d", document.Rate, maxStatedRate)
	case len(document.Windows) > maxWindowCount:
		return problem.Errorf(codeInvalidDemand, "windows has %d elements, expected at most %d", len(document.Windows), maxWindowCount)
	}
	return nil
}

func buildStatement(document *client.Demand, title segment.TitleRef, manifest *segment.Manifest) (viewer.Statement, error) {
	statement := viewer.Statement{
		Title: viewer.NewTitle(title, manifest), Rate: document.Rate, Sequence: document.Sequence + 1,
	}
	// A player's clock can pass the end of the title by the length of the last frame.
	if document.PositionSeconds < 0 || document.PositionSeconds > convertToSeconds(manifest.Duration+segment.Duration) {
		return statement, problem.Errorf(codeInvalidDemand,
			"position_s is %g, expected 0 to %g", document.PositionSeconds, convertToSeconds(manifest.Duration))
	}
	statement.Position = convertFromSeconds(document.PositionSeconds, manifest.Duration)
	var err error
	statement.Intervals, err = convertWindows(document.Windows, manifest.Duration)
	if title.Revision == "" {
		statement.Intervals = []viewer.Interval{} // No worker could open the source.
	}
	return statement, err
}

// convertWindows preserves the difference between nil and empty windows.
func convertWindows(windows []client.Window, titleDuration time.Duration) ([]viewer.Interval, error) {
	if windows == nil {
		return nil, nil
	}
	intervals := make([]viewer.Interval, len(windows))
	for offset, window := range windows {
		tier, err := demand.ParseTier(window.Tier)
		if err != nil {
			return nil, problem.Errorf(codeInvalidDemand, "windows[%d]: %w", offset, err)
		}
		if window.StartSeconds < 0 || window.EndSeconds < window.StartSeconds {
			return nil, problem.Errorf(codeInvalidDemand,
				"windows[%d] has start_s %g and end_s %g, expected 0 <= start_s <= end_s", offset, window.StartSeconds, window.EndSeconds)
		}
		intervals[offset] = viewer.Interval{
			Tier: tier, Start: convertFromSeconds(window.StartSeconds, titleDuration),
			End: convertFromSeconds(window.EndSeconds, titleDuration),
		}
	}
	return intervals, nil
}

// selectTracks returns at least one track.
func selectTracks(document *client.Demand, manifest *segment.Manifest) ([]segment.Track, error) {
	if document.Rendition == "" && manifest.Tracks[0].Track.Kind() == segment.KindVideo {
		return nil, problem.Errorf(codeInvalidDemand, "rendition is missing")
	}
	var tracks []segment.Track
	for _, selection := range [...]struct {
		kind        segment.TrackKind
		field, name string
	}{
		{segment.KindVideo, "rendition", document.Rendition},
		{segment.KindAudio, "audio", document.Audio},
		{segment.KindSubtitles, "subtitles", document.Subtitles},
	} {
		if selection.name == "" {
			if audio := playlist.FindDefaultAudio(manifest); audio != nil && selection.kind == segment.KindAudio {
				tracks = append(tracks, audio.Track)
				if tracks[0].IsCopied() || tracks[0].IsAligned() {
					tracks[1] = manifest.PreferCopy(audio.Track)
				}
			}
			continue
		}
		track, err := segment.ParseTrack(selection.name)
		if err != nil || track.Kind() != selection.kind || manifest.FindTrack(track) == nil {
			return nil, problem.Errorf(codeInvalidDemand, "title %q has no %s %.40q", document.Title, selection.field, selection.name)
		}
		tracks = append(tracks, track)
	}
	return tracks, nil
}

// findReadyEnd returns the start of the first segment of track, from position on, that is missing.
func (s *server) findReadyEnd(
	title segment.TitleRef, manifest *segment.Manifest, track *segment.TrackInfo, position time.Duration,
) time.Duration {
	readiness, timeline := s.View.AcquireTitle(title.ID, track.GetKey(title.TitleVersion, 0).Title), manifest.GetTimeline(track)
	defer readiness.Release()
	index := timeline.FindIndex(position)
	if track.Track.IsAligned() {
		index = findMissingAligned(readiness, manifest, track, index)
	} else {
		index = readiness.FindNextMissing([]segment.Track{track.Track}, index)
	}
	return timeline.GetStart(failpoint.ChooseValue(failpoint.ReadyOffByOne, index, index+1))
}

func (s *server) reportWindows(
	statement *viewer.Statement, tracks []segment.Track, intervals []viewer.Interval,
) []client.WindowStatus {
	scheduler, store := demand.Backpressure{}, s.Store.GetBackpressure()
	if len(statement.Tracks) > 0 {
		scheduler = s.Schedulers.GetBackpressure(statement.Title.TitleHash)
	}
	if s.GetWorkerLinkContext().Err() != nil && slices.ContainsFunc(tracks, segment.Track.IsCopied) {
		for tier := range scheduler.IsBusy {
			scheduler.IsBusy[tier] = true
		}
	}
	windows := make([]client.WindowStatus, len(intervals))
	for offset, interval := range intervals {
		window := &windows[offset]
		window.Tier, window.Status = interval.Tier.String(), client.StatusAccepted
		window.StartSeconds, window.EndSeconds = convertToSeconds(interval.Start), convertToSeconds(interval.End)
		if scheduler.IsBusy[interval.Tier] || store.IsBusy[interval.Tier] {
			window.Status, window.RetryAfterSeconds = client.StatusBusy, max(scheduler.RetryAfter, store.RetryAfter, time.Second).Seconds()
			s.counters.busyWindows[interval.Tier].Add(1)
		}
	}
	return windows
}
