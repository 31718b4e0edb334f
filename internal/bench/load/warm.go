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
	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// warmRequestsPerSlot keeps one segment queued behind each running encode.
	warmRequestsPerSlot = 2
	warmLogInterval     = 10 * time.Second
)

// WarmPopularStretches returns once every popular segment of the archive workload is ready.
// titles is nil for synthetic titles.
func WarmPopularStretches(ctx context.Context, gateways *Gateways, titles *calibration.Catalog, logger *slog.Logger) error {
	status, err := gateways.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.WorkerSlots == 0 {
		return errors.New("the cluster has no worker slots")
	}
	urls, err := listPopularURLs(ctx, gateways.getClient(0), titles)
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

func listPopularURLs(ctx context.Context, gateway *client.Client, titles *calibration.Catalog) (urls []string, err error) {
	var tracks []client.Track
	for number := range workload.PopularTitleCount {
		title, err := gateway.GetTitle(ctx, workload.GetTitle(titles, number).ID)
		if err != nil {
			return nil, fmt.Errorf("resolve popular title %d: %w", number, err)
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
