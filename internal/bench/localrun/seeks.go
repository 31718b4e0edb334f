package localrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// cancellationDelay lets the workers end the look-ahead of one seek before the next.
	cancellationDelay = 500 * time.Millisecond
	// seekTimeout bounds the repetitions of a seek that the gateway refuses for now.
	seekTimeout = time.Minute
)

// listSeekTitles returns Config.SeekCount titles for each clip, so that no seek finds a segment or a cached chunk.
func (b *benchmark) listSeekTitles() (titles []*trace.Title) {
	for index := range b.clips {
		for number := range b.SeekCount {
			name := fmt.Sprint(number+1, "/", b.formatPlainName(index), Formats[b.Format])
			titles = append(titles, &trace.Title{ID: segment.EncodeTitleID(name)})
		}
	}
	return titles
}

// measureSeeks plays one title at a time from a random position, and writes the waits of each clip.
func (b *benchmark) measureSeeks(ctx context.Context, output io.Writer) error {
	random, timelyCount := rand.New(rand.NewPCG(b.Workload.Seed, 0)), 0
	for index, clip := range b.clips {
		var waits []time.Duration
		for _, title := range b.trace.Titles[index*b.SeekCount:][:b.SeekCount] {
			position := time.Duration(random.Float64() * float64(max(b.TitleDuration-2*demand.MustHorizon, 0)))
			elapsed, err := b.measureSeek(ctx, title.ID, position)
			if err := cmp.Or(err, wait.Sleep(ctx, cancellationDelay)); err != nil {
				return fmt.Errorf("play %s from %s: %w", title.ID, position, err)
			}
			waits = append(waits, elapsed.Round(10*time.Millisecond))
		}
		if slices.Sort(waits); slices.Max(waits) <= demand.MustDeadline {
			timelyCount++
		}
		fmt.Fprintf(output, "%-28s %v\n", filepath.Base(cmp.Or(clip.path, b.formatPlainName(index))), waits)
	}
	_, err := fmt.Fprintf(output, "clips_within_%s %d of %d\n", demand.MustDeadline, timelyCount, len(b.clips))
	return err
}

// measureSeek returns the time from the request for a title to the last segment of its must window, at up to 720p.
func (b *benchmark) measureSeek(ctx context.Context, id string, position time.Duration) (time.Duration, error) {
	gateway, start, sessionID := b.gateways.ListClients()[0], time.Now(), fmt.Sprint("seek-", rand.Uint64())
	for {
		err := fetchMustWindow(ctx, gateway, sessionID, id, position)
		elapsed := time.Since(start)
		if refusal, isRefusal := errors.AsType[*client.Problem](err); !isRefusal || !refusal.IsRetryable() || elapsed > seekTimeout {
			return elapsed, cmp.Or(err, gateway.DeleteSession(ctx, sessionID))
		} else if err := wait.Sleep(ctx, refusal.RetryAfter); err != nil {
			return elapsed, err
		}
	}
}

func fetchMustWindow(ctx context.Context, gateway *client.Client, sessionID, id string, position time.Duration) error {
	title, err := gateway.GetTitle(ctx, id)
	if err != nil {
		return err
	} else if len(title.Renditions) == 0 {
		return fmt.Errorf("title %s has no video", title.Name)
	}
	video := title.Renditions[min(trace.DefaultTrack.Ordinal(), len(title.Renditions)-1)]
	stated := client.Demand{Title: id, Rendition: video.Name, PositionSeconds: position.Seconds(), Rate: 1}
	if _, err := gateway.PutDemand(ctx, sessionID, stated); err != nil {
		return err
	}
	var group errgroup.Group
	window := demand.ComputeCaps(position, stated.Rate, uint32(video.SegmentCount))[demand.Must]
	for _, track := range append(title.AudioTracks[:min(len(title.AudioTracks), 1)], video) {
		for index := window.Start; index < window.End; index++ {
			group.Go(func() error {
				_, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: track.FormatSegmentURL(int(index)), SessionID: sessionID})
				return err
			})
		}
	}
	return group.Wait()
}
