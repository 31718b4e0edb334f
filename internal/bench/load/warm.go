package load

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// warmRequestsPerSlot keeps one segment queued behind each running encode.
	warmRequestsPerSlot = 2
	fillRequestCount    = 16
	progressInterval    = 10 * time.Second
)

// WarmPopularStretches returns once the popular stretch of every title is ready. With
// fillsCaches, every gateway has served each of its segments.
func WarmPopularStretches(
	ctx context.Context, gateways *Gateways, titles []*trace.Title, fillsCaches bool, logger *slog.Logger,
) error {
	status, err := gateways.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.WorkerSlots == 0 {
		return errors.New("the cluster has no worker slots")
	}
	urls, err := listPopularURLs(ctx, gateways, titles)
	if err != nil {
		return err
	}
	if err := gateways.requestPrefixes(ctx, urls, warmRequestsPerSlot*status.WorkerSlots, logger); err != nil || !fillsCaches {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, gateway := range gateways.clients {
		single := Gateways{clients: []*client.Client{gateway}}
		group.Go(func() error {
			return single.requestPrefixes(ctx, urls, fillRequestCount, logger.With("gateway", gateway.BaseURL))
		})
	}
	return group.Wait()
}

// requestPrefixes keeps requestCount requests in flight, and repeats those that are answered as busy.
func (g *Gateways) requestPrefixes(ctx context.Context, urls []string, requestCount int, logger *slog.Logger) error {
	return requestSegments(ctx, len(urls), requestCount, logger, func(ctx context.Context, index int) error {
		for {
			err := g.callAny(ctx, index, func(ctx context.Context, gateway *client.Client) error {
				_, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: urls[index], PrefixBytes: prefixBytes})
				return err
			})
			if !isBusy(err) {
				return err
			}
			_ = wait.Sleep(ctx, computeRetryDelay(err))
		}
	})
}

// requestSegments calls request for each index below segmentCount, requestCount at a time, until one call fails.
func requestSegments(
	ctx context.Context, segmentCount, requestCount int, logger *slog.Logger, request func(ctx context.Context, index int) error,
) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(requestCount)
	progress := rate.Sometimes{Interval: progressInterval}
	for index := 0; index < segmentCount && groupCtx.Err() == nil; index++ {
		progress.Do(func() { logger.Info("requesting segments", "requested_count", index, "segment_count", segmentCount) })
		group.Go(func() error { return request(groupCtx, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func listPopularURLs(ctx context.Context, gateways *Gateways, titles []*trace.Title) (urls []string, err error) {
	var tracks []client.Track
	for _, popular := range titles {
		title, err := gateways.getTitle(ctx, popular)
		if err != nil {
			return nil, err
		}
		tracks = slices.Concat(tracks, title.Renditions, title.AudioTracks)
	}
	// Titles alternate, so that the requests spread over the schedulers.
	for index := range int(segment.CountSegments(workload.PopularDuration)) {
		for _, track := range tracks {
			if index < track.SegmentCount {
				urls = append(urls, track.FormatSegmentURL(index))
			}
		}
	}
	return urls, nil
}
