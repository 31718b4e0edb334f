package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentLookups = 64
	// warmRequestsPerSlot keeps one segment queued behind each running encode.
	warmRequestsPerSlot = 2
	warmLogInterval     = 10 * time.Second
)

// resolveTitles fetches the URLs and the ready segments of every title that the shard plays.
func (r *replay) resolveTitles(ctx context.Context) error {
	r.titles = make([]*client.Title, len(r.Trace.Titles))
	timelines := make([]*client.Timeline, len(r.Trace.Titles))
	tracksByTitle := r.listPlayedTracks()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for title := range tracksByTitle {
		group.Go(func() error {
			return r.Gateways.callAny(ctx, int(title.Index), func(ctx context.Context, gateway *client.Client) (err error) {
				if r.titles[title.Index], err = gateway.GetTitle(ctx, title.ID); err == nil {
					timelines[title.Index], err = gateway.GetTimeline(ctx, title.ID)
				}
				if err != nil {
					return fmt.Errorf("resolve title %.80q: %w", title.ID, err)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for title, tracks := range tracksByTitle {
		title.Duration = trace.ConvertSeconds(r.titles[title.Index].DurationSeconds)
		for _, track := range tracks {
			if findRendition(r.titles[title.Index], track) == nil {
				return fmt.Errorf("title %.80q has no rendition %s", title.ID, track)
			}
			r.addReadySegments(trace.Stream{TitleIndex: title.Index, Track: track}, timelines[title.Index])
		}
	}
	return nil
}

func (r *replay) listPlayedTracks() map[*trace.Title][]segment.Track {
	tracksByTitle := map[*trace.Title][]segment.Track{}
	titles := make([]*trace.Title, len(r.Trace.ViewerIDs))
	tracks := make([]segment.Track, len(r.Trace.ViewerIDs))
	for _, event := range r.Trace.Events {
		index := event.ViewerIndex
		title, track := cmp.Or(event.Title, titles[index]), cmp.Or(event.Track, tracks[index], viewer.DefaultTrack)
		titles[index], tracks[index] = title, track
		if r.Shard.Contains(index) && !slices.Contains(tracksByTitle[title], track) {
			tracksByTitle[title] = append(tracksByTitle[title], track)
		}
	}
	return tracksByTitle
}

func (r *replay) addReadySegments(stream trace.Stream, timeline *client.Timeline) {
	for _, track := range timeline.Tracks {
		if track.Name != stream.Track.String() {
			continue
		}
		for _, ready := range track.Ready {
			r.recorder.Cluster.ReadyAtStart.AddRange(stream, segment.Range(ready))
		}
	}
}

func findRendition(title *client.Title, track segment.Track) *client.Track {
	for index := range title.Renditions {
		if title.Renditions[index].Name == track.String() {
			return &title.Renditions[index]
		}
	}
	return nil
}

// WarmPopularStretches returns once every popular segment of the archive workload is ready.
func WarmPopularStretches(ctx context.Context, gateways *Gateways, logger *slog.Logger) error {
	status, err := gateways.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.WorkerSlots == 0 {
		return errors.New("the cluster has no worker slots")
	}
	urls, err := listPopularURLs(ctx, gateways.getClient(0))
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(warmRequestsPerSlot * status.WorkerSlots)
	progress := rate.Sometimes{Interval: warmLogInterval}
	for index := 0; index < len(urls) && groupCtx.Err() == nil; index++ {
		progress.Do(func() { logger.Info("warming", "requested_count", index, "segment_count", len(urls)) })
		group.Go(func() error {
			for {
				err := gateways.callAny(groupCtx, index, func(ctx context.Context, gateway *client.Client) error {
					_, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: urls[index]})
					return err
				})
				if !isBusy(err) {
					return err
				}
				_ = wait.Sleep(groupCtx, computeRetryDelay(err))
			}
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func listPopularURLs(ctx context.Context, gateway *client.Client) (urls []string, err error) {
	var renditions []client.Track
	for number := range workload.PopularTitleCount {
		title, err := gateway.GetTitle(ctx, fake.FormatTitleID(number))
		if err != nil {
			return nil, fmt.Errorf("resolve popular title %d: %w", number, err)
		}
		renditions = append(renditions, title.Renditions...)
	}
	// Titles alternate, so that the requests spread over the scheduler shards.
	for index := range int(segment.CountSegments(workload.PopularDuration)) {
		for _, rendition := range renditions {
			urls = append(urls, rendition.FormatSegmentURL(index))
		}
	}
	return urls, nil
}
