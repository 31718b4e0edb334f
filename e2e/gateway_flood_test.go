package e2e

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// requestColdSegment requests a segment of a random title, and returns after the response or an error.
func requestColdSegment(ctx context.Context, gateway *client.Client, sessionID string) error {
	title, err := gateway.GetTitle(ctx, fake.FormatTitleID(rand.IntN(fake.TitleCount)))
	if err == nil {
		_, err = gateway.GetSegment(ctx,
			client.SegmentRequest{URL: title.Renditions[1].FormatSegmentURL(rand.IntN(50)), SessionID: sessionID, CMCD: "bl=0,su"})
	}
	return err
}

// BenchmarkGatewayFlood measures one viewer's cold seeks on 4 slots while another
// client floods. The flood without a session is not limited, and is the control.
func BenchmarkGatewayFlood(b *testing.B) {
	for _, flood := range []struct {
		name        string
		concurrency int
		sendRequest func(ctx context.Context, gateway *client.Client)
	}{
		{"none", 0, nil},
		{"demand", 1, func(ctx context.Context, gateway *client.Client) {
			_, _ = gateway.PutDemand(ctx, "flood", client.Demand{
				Title: fake.FormatTitleID(rand.IntN(fake.TitleCount)), Rendition: "720p", Rate: 16,
				Windows: []client.Window{{Tier: client.TierMust, EndSeconds: 1e6}},
			})
			time.Sleep(segment.Duration)
		}},
		{"requests", 50, func(ctx context.Context, gateway *client.Client) { _ = requestColdSegment(ctx, gateway, "flood") }},
		{"no-session", 50, func(ctx context.Context, gateway *client.Client) { _ = requestColdSegment(ctx, gateway, "") }},
	} {
		b.Run(flood.name, func(b *testing.B) {
			gateway := startBenchmarkGateway(b, 4096, "--fake-cost", "1s", "--workers", "4", "--worker-slots", "1")
			var group sync.WaitGroup
			b.Cleanup(group.Wait)
			for range flood.concurrency {
				group.Go(func() {
					for b.Context().Err() == nil {
						flood.sendRequest(b.Context(), gateway)
					}
				})
			}
			var waits []time.Duration
			var failureCount float64
			for b.Loop() {
				startedAt := time.Now()
				if requestColdSegment(b.Context(), gateway, "") != nil {
					failureCount++
				}
				waits = append(waits, time.Since(startedAt))
			}
			reportWaits(b, waits)
			b.ReportMetric(failureCount, "failures")
		})
	}
}
