package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

// maxHeldOriginalCount is the number of segments of originals that a viewer keeps: one more than its must window has.
const maxHeldOriginalCount = 4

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

// fetchOriginal is fetchSegment for all the segments of an original that overlap the 2 s of id.
func (r *replay) fetchOriginal(
	ctx context.Context, session *session, id trace.SegmentID, track *client.Track, cmcd string,
) (wasCold bool) {
	timeline := r.waitForTimeline(ctx, session, id.TitleIndex)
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

// waitForTimeline returns the timeline of the original of a resolved title, or nil if ctx ends first.
func (r *replay) waitForTimeline(ctx context.Context, session *session, titleIndex int32) *segment.Timeline {
	state := &r.titles[titleIndex]
	select {
	case state.lookupSemaphore <- struct{}{}:
		defer func() { <-state.lookupSemaphore }()
	case <-ctx.Done():
		return nil
	}
	if state.originalTimeline == nil {
		r.sendUntilSuccess(ctx, session, &Exchange{Method: http.MethodGet}, func(ctx context.Context, gateway *client.Client) error {
			original := state.document.Original
			durations, err := gateway.GetSegmentDurations(ctx, original.Track)
			if err != nil {
				return err
			} else if len(durations) != original.SegmentCount {
				return fmt.Errorf("%w: the playlist has %d segments, expected %d", ErrWrongContent, len(durations), original.SegmentCount)
			}
			timeline := &segment.Timeline{}
			for _, duration := range durations {
				timeline.Starts, timeline.End = append(timeline.Starts, timeline.End), timeline.End+duration
			}
			state.originalTimeline = timeline
			return nil
		})
	}
	return state.originalTimeline
}
