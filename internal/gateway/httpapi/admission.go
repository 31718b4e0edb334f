package httpapi

import (
	"time"

	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

// sessionlessRetryDelay is the pause of a request outside any session, while remuxes have no capacity for it.
const sessionlessRetryDelay = 250 * time.Millisecond

// admitToOriginal returns zero if the call may fetch copied segments from key on, and otherwise the time after which
// it should ask again. A request outside any session yields to the sessions that wait.
func (s *server) admitToOriginal(c *call, manifest *segment.Manifest, key segment.Key) (retryDelay time.Duration) {
	defer c.trace.EnterStage(c.trace.EnterStage(stage.Admission))
	remuxLoad := s.Schedulers.GetBackpressure(key.Title.TitleHash).RemuxLoad
	isFree := s.Sessions.Remuxes.GetState(remuxLoad) == capacity.Free && (c.session.Name != "" || !s.Sessions.HasRemuxWaiters())
	switch {
	case !isFree && s.isStoredAhead(c, manifest, key):
		return 0
	case c.session.Name != "" && c.isAuthorization():
		return s.Sessions.AdmitToOriginal(c.session, remuxLoad, time.Time{})
	case c.session.Name != "":
		return s.Sessions.AdmitToOriginal(c.session, remuxLoad, c.startedAt)
	case isFree:
		return 0
	default:
		return sessionlessRetryDelay
	}
}

// isStoredAhead reports whether the store has the bytes of the segment at key and, for a session, of the next demand.SoonHorizon.
func (s *server) isStoredAhead(c *call, manifest *segment.Manifest, key segment.Key) bool {
	timeline, lastIndex := manifest.GetTimeline(manifest.FindTrack(key.Track)), key.Index
	if c.session.Name != "" {
		lastIndex = timeline.FindIndex(computeOfferEnd(manifest, timeline.GetStart(key.Index)) - 1)
	}
	title := s.View.AcquireTitle(c.titleID, key.Title)
	defer title.Release()
	return title.WaitUntilSynchronized(c.getContext()) == nil && !title.HasDigestRecords() &&
		title.FindNextMissing([]segment.Track{key.Track}, key.Index) > lastIndex
}

// requireRemuxAdmission fails, or holds the call, while a newcomer must not have the segment at key remuxed.
func (s *server) requireRemuxAdmission(c *call, key segment.Key) error {
	if c.hasPlayed || !key.Track.IsCopied() || s.Sessions.MayRemux(c.session) {
		return nil
	}
	manifest, _, err := s.findSegment(c, key)
	if err != nil {
		return err
	}
	defer c.trace.EnterStage(c.trace.EnterStage(stage.Admission))
	return s.waitForAdmission(c, func() time.Duration { return s.admitToOriginal(c, manifest.Manifest, key) })
}

// admitStatement returns zero if the session may play tracks of title from position on, and otherwise the time until its retry.
func (s *server) admitStatement(
	c *call, title segment.TitleRef, manifest *segment.Manifest, tracks []segment.Track, position time.Duration,
) (retryDelay time.Duration) {
	if !tracks[0].IsCopied() || s.Sessions.MayRemux(c.session) {
		return 0
	}
	index := manifest.GetTimeline(manifest.FindTrack(tracks[0])).FindIndex(position)
	return s.admitToOriginal(c, manifest, title.Key(tracks[0], index))
}
