package storebench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
)

// titleCount spreads consecutive publishes over the key space, as scattered viewers do.
const titleCount = 50_000

func getKey(number int) segment.Key {
	title := segment.TitleVersion{TitleHash: uint64(number%titleCount) * 0x9e3779b97f4a7c15}
	return title.Key(segment.Track720p, uint32(number/titleCount))
}

// payload is the content of every object of one benchmark. The store neither compresses nor deduplicates.
type payload struct {
	data   []byte
	digest segment.Digest
}

func newPayload(size int) payload {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return payload{data, segment.ComputeDigest(data)}
}

func (p payload) publishObject(ctx context.Context, client *admin.Client, number int) error {
	entry, _, err := client.Publish(ctx, getKey(number), p.data, false)
	if err == nil && entry.Digest != p.digest {
		return fmt.Errorf("%s was committed with digest %s, expected %s", entry.Key, entry.Digest, p.digest)
	}
	return err
}

func (p payload) getObject(ctx context.Context, client *admin.Client, number int) error {
	object, err := client.Get(ctx, getKey(number))
	if err == nil && !bytes.Equal(object.Data, p.data) {
		return fmt.Errorf("%s has wrong bytes", getKey(number))
	}
	return err
}

// runConcurrently calls operation with each number below count, from concurrency goroutines, and returns the latencies.
func runConcurrently(b *testing.B, count, concurrency int, operation func(number int) error) []time.Duration {
	latencies := make([]time.Duration, count)
	var startedCount atomic.Int64
	var group errgroup.Group
	for range concurrency {
		group.Go(func() error {
			for {
				number, startTime := int(startedCount.Add(1)-1), time.Now()
				if number >= count {
					return nil
				}
				if err := operation(number); err != nil {
					return err
				}
				latencies[number] = time.Since(startTime)
			}
		})
	}
	require.NoError(b, group.Wait())
	return latencies
}

// runAtRate starts count operations at a fixed rate, however slowly they complete, and returns the latencies.
func runAtRate(b *testing.B, count, perSecond int, operation func(number int) error) []time.Duration {
	latencies, startTime := make([]time.Duration, count), time.Now()
	var group errgroup.Group
	for number := range count {
		dueTime := startTime.Add(time.Duration(number) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(dueTime))
		group.Go(func() error {
			defer func() { latencies[number] = time.Since(dueTime) }()
			return operation(number)
		})
	}
	require.NoError(b, group.Wait())
	return latencies
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(1000*latencies[(len(latencies)-1)*percentile/100].Seconds(), unit)
	}
	b.ReportMetric(0, "ns/op")
}
