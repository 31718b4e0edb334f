package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

const maxConcurrentLookups = 64

// titleState is what the viewers have learned about one title.
type titleState struct {
	// lookupSemaphore guards document. It is held during a look-up.
	lookupSemaphore chan struct{}
	document        *client.Title
	// copiedTracks maps a segment.Track of the original to its *copiedTrack.
	copiedTracks sync.Map
	// initSegments maps an init URL to its bytes.
	initSegments sync.Map
}

// resolveTitles fetches the URLs and the ready segments of the titles that the subset plays. It skips
// calibrated titles: their duration is known, and a look-up would take the probe out of the first play.
func (r *replay) resolveTitles(ctx context.Context) error {
	r.titles = make([]titleState, len(r.Trace.Titles))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for title, tracks := range r.Trace.ListPlayedTracks(r.Subset) {
		r.titles[title.Index].lookupSemaphore = make(chan struct{}, 1)
		if title.Cost == nil {
			group.Go(func() error { return r.resolveTitle(groupCtx, title, tracks) })
		}
	}
	for _, title := range r.Download.Titles {
		group.Go(func() error { return r.resolveTitle(groupCtx, title, []segment.Track{trace.DefaultTrack}) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.addReadySegments(ctx, r.recorder.Cluster.ReadyAtStart)
}

func (r *replay) resolveTitle(ctx context.Context, title *trace.Title, tracks []segment.Track) error {
	state := &r.titles[title.Index]
	var err error
	if state.document, err = r.Gateways.getTitle(ctx, title); err != nil {
		return err
	}
	title.Duration = trace.ConvertSeconds(state.document.DurationSeconds)
	for _, track := range tracks {
		if findRendition(state.document, track) == nil {
			return fmt.Errorf("title %.80q has no rendition %s", title.ID, track)
		}
	}
	return nil
}

// waitForTitle returns the document of a title, which the first viewer requests for all. It returns nil if ctx ends first.
func (r *replay) waitForTitle(ctx context.Context, session *session, titleIndex int32) *client.Title {
	state, title := &r.titles[titleIndex], r.Trace.Titles[titleIndex]
	if title.Cost == nil {
		return state.document
	}
	select {
	case state.lookupSemaphore <- struct{}{}:
		defer func() { <-state.lookupSemaphore }()
	case <-ctx.Done():
		return nil
	}
	if state.document == nil {
		exchange := Exchange{Method: http.MethodGet}
		r.sendUntilSuccess(ctx, session, &exchange, func(ctx context.Context, gateway *client.Client) (err error) {
			state.document, err = gateway.GetSessionTitle(ctx, title.ID, session.id)
			return err
		})
	}
	return state.document
}

func (s *titleState) fetchInitSegment(ctx context.Context, gateway *client.Client, url string) ([]byte, error) {
	if cached, isCached := s.initSegments.Load(url); isCached {
		return cached.([]byte), nil
	}
	received, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: url})
	if err == nil {
		s.initSegments.Store(url, received.Data)
	}
	return received.Data, err
}

// addReadySegments adds the ready video segments of every resolved title to segments. No viewer may be active.
func (r *replay) addReadySegments(ctx context.Context, segments trace.SegmentSet) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, title := range r.Trace.Titles {
		if r.titles[title.Index].document == nil {
			continue
		}
		group.Go(func() error {
			return r.Gateways.callAny(ctx, int(title.Index), func(ctx context.Context, gateway *client.Client) error {
				timeline, err := gateway.GetTimeline(ctx, title.ID)
				if err != nil {
					return fmt.Errorf("get the timeline of title %.80q: %w", title.ID, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, listed := range timeline.Tracks {
					if track, err := segment.ParseTrack(listed.Name); err == nil && track.Kind() == segment.KindVideo &&
						track.Ordinal() < title.CountRenditions() {
						for _, ready := range listed.Ready {
							segments.AddRange(trace.Stream{TitleIndex: title.Index, Track: track}, segment.Range(ready))
						}
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func findRendition(title *client.Title, track segment.Track) *client.Track {
	if track == segment.TrackOriginal && title.Original != nil {
		return &title.Original.Track
	}
	return findTrack(title.Renditions, func(listed client.Track) bool { return listed.Name == track.String() })
}

func findTrack(tracks []client.Track, isMatch func(client.Track) bool) *client.Track {
	if index := slices.IndexFunc(tracks, isMatch); index >= 0 {
		return &tracks[index]
	}
	return nil
}

func findDefaultTrack(tracks []client.Track) *client.Track {
	return findTrack(tracks, func(track client.Track) bool { return track.IsDefault })
}
