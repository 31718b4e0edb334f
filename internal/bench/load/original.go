package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

// maxHeldOriginalCount is the number of copied segments that a viewer keeps: for each track, one more than its must window has.
const maxHeldOriginalCount = 2 * 4

// copiedTrack holds the times of a track of an original, which only its playlist states.
type copiedTrack struct {
	// semaphore is held during the request of the playlist.
	semaphore chan struct{}
	timeline  atomic.Pointer[segment.Timeline]
}

// heldOriginal is a segment of an original, which several 2 s steps of one viewer can share.
type heldOriginal struct {
	id trace.SegmentID
	// semaphore guards isReceived. It is held during the request.
	semaphore  chan struct{}
	isReceived bool
}

// selectTrack returns the rendition that a viewer plays where its trace names track.
func (r *replay) selectTrack(title *client.Title, track segment.Track) segment.Track {
	if r.PrefersOriginals && title.Original != nil {
		return segment.TrackOriginal
	}
	return track
}

// fetchStep is fetchSegment for all the segments that overlap the 2 s of id.
func (r *replay) fetchStep(
	ctx context.Context, session *session, id trace.SegmentID, track *client.Track, cmcd string,
) (wasCold bool) {
	if !id.Track.IsCopied() {
		return r.fetchSegment(ctx, session, id, track, cmcd)
	}
	timeline := r.waitForTimeline(ctx, session, id.Stream, track)
	if timeline == nil {
		return false
	}
	last := timeline.FindIndex(segment.GetStart(id.Index+1) - 1)
	for id.Index = timeline.FindIndex(segment.GetStart(id.Index)); id.Index <= last; id.Index++ {
		held := session.holdOriginal(id)
		select {
		case held.semaphore <- struct{}{}:
		case <-ctx.Done():
			return false
		}
		if !held.isReceived {
			wasCold = r.fetchSegment(ctx, session, id, track, cmcd) || wasCold
			held.isReceived = ctx.Err() == nil
		}
		<-held.semaphore
	}
	return wasCold
}

func (s *session) holdOriginal(id trace.SegmentID) *heldOriginal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offset := slices.IndexFunc(s.originals, func(held *heldOriginal) bool { return held.id == id }); offset >= 0 {
		return s.originals[offset]
	}
	held := &heldOriginal{id: id, semaphore: make(chan struct{}, 1)}
	s.originals = append(s.originals[max(len(s.originals)+1-maxHeldOriginalCount, 0):], held)
	return held
}

// findTimeline returns nil unless track is copied and its playlist has been read.
func (s *titleState) findTimeline(track segment.Track) *segment.Timeline {
	if copied, isKnown := s.copiedTracks.Load(track); isKnown {
		return copied.(*copiedTrack).timeline.Load()
	}
	return nil
}

// waitForTimeline returns the timeline of a copied track, or nil if ctx ends first.
func (r *replay) waitForTimeline(ctx context.Context, session *session, id trace.Stream, track *client.Track) *segment.Timeline {
	stored, _ := r.titles[id.TitleIndex].copiedTracks.LoadOrStore(id.Track, &copiedTrack{semaphore: make(chan struct{}, 1)})
	copied := stored.(*copiedTrack)
	select {
	case copied.semaphore <- struct{}{}:
		defer func() { <-copied.semaphore }()
	case <-ctx.Done():
		return nil
	}
	if copied.timeline.Load() == nil {
		r.sendUntilSuccess(ctx, session, &Exchange{Method: http.MethodGet}, func(ctx context.Context, gateway *client.Client) error {
			durations, err := gateway.GetSegmentDurations(ctx, *track)
			if err != nil {
				return err
			} else if len(durations) != track.SegmentCount {
				return fmt.Errorf("%w: the playlist has %d segments, expected %d", ErrWrongContent, len(durations), track.SegmentCount)
			}
			starts := make([]time.Duration, len(durations)+1)
			for index, duration := range durations {
				starts[index+1] = starts[index] + duration
			}
			count := len(durations)
			copied.timeline.Store(&segment.Timeline{Starts: segment.NewStartTimes(starts[:count]...), End: starts[count]})
			return nil
		})
	}
	return copied.timeline.Load()
}
