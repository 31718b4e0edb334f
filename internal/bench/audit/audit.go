// Package audit fetches every segment that a history reports ready.
//
// A fetch can succeed although the store has lost the segment: from the gateway's
// cache, or after a new encode. The audit records the gateways' count of store
// reads, which exposes the first, and each response's encode wait, which exposes the second.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const requestsPerGateway = 16

// Run fetches each ready segment of source once, from one of gateways, and writes the outcomes to output.
// gateways should list all of the cluster's, which have just started and have no other clients.
func Run(ctx context.Context, gateways []*client.Client, source history.Source, output *history.Writer) error {
	readyByStream := map[history.Stream]segment.IndexSet{}
	var withdrawals history.Withdrawals
	if err := source(withdrawals.AddEvent); err != nil {
		return err
	}
	err := source(func(event *history.Event) {
		if stream, indexes := event.GetReadyRange(); !indexes.IsEmpty() && math.IsInf(withdrawals.FindExpiry(event.Interval), 1) {
			ready := readyByStream[stream]
			ready.AddRange(indexes)
			readyByStream[stream] = ready
		}
	})
	if err != nil {
		return err
	}
	shares := make([][]history.Segment, len(gateways))
	for stream, ready := range readyByStream {
		for _, indexes := range ready {
			for index := indexes.Start; index < indexes.End; index++ {
				share := &shares[int(index)%len(shares)]
				*share = append(*share, history.Segment{Stream: stream, Index: index})
			}
		}
	}
	start := time.Now()
	initialReadCount, err := sumStoreReads(ctx, gateways)
	if err != nil {
		return err
	}
	var received sync.Map
	var group errgroup.Group
	for index, gateway := range gateways {
		group.Go(func() error { return auditGateway(ctx, gateway, shares[index], output, &received) })
	}
	waitErr := group.Wait()
	var receivedCount int64
	for range received.Range {
		receivedCount++
	}
	readCount, err := sumStoreReads(ctx, gateways)
	output.WriteEvent(history.Event{Interval: history.NewIntervalSince(start), Audit: &history.Audit{
		ReceivedCount: receivedCount, StoreReadCount: max(readCount-initialReadCount, 0),
	}})
	return cmp.Or(waitErr, err)
}

// auditGateway adds each stored object that it gets to received. The URLs of several epochs can share one.
func auditGateway(
	ctx context.Context, gateway *client.Client, segments []history.Segment, output *history.Writer, received *sync.Map,
) error {
	// hasFailed ends the audit early, because each unreadable segment takes 8 s.
	var hasFailed atomic.Bool
	var group errgroup.Group
	group.SetLimit(requestsPerGateway)
	for _, id := range segments {
		group.Go(func() error {
			if hasFailed.Load() {
				return nil
			}
			event, _ := FetchSegment(ctx, gateway, id, history.ClientAudit)
			output.WriteEvent(event)
			if event.Fetch.Code == "" {
				id.Version, _ = id.SplitVersion()
				received.Store(id, nil)
			} else if event.Fetch.Code != string(problem.VersionGone) {
				hasFailed.Store(true)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// sumStoreReads needs all gateways of the cluster, because they read for each other.
func sumStoreReads(ctx context.Context, gateways []*client.Client) (readCount int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, load.HeldRequestTimeout)
	defer cancel()
	for _, gateway := range gateways {
		status, err := gateway.GetStatus(ctx)
		if err != nil {
			return 0, fmt.Errorf("get the status of %s: %w", gateway.BaseURL, err)
		}
		readCount += status.Gateway.StoreReadsTotal
	}
	return readCount, nil
}

// FetchSegment makes one request outside any session. It returns the event, and the body if one was received.
func FetchSegment(ctx context.Context, gateway *client.Client, id history.Segment, clientName string) (history.Event, []byte) {
	ctx, cancel := context.WithTimeout(ctx, load.HeldRequestTimeout)
	defer cancel()
	start := time.Now()
	received, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: id.FormatURL()})
	interval := history.NewIntervalSince(start)
	if err == nil {
		err = load.VerifyContent(id.Title, id.Track, id.Index, received.Data)
	}
	fetch := &history.Fetch{
		Request: history.NewRequest(gateway.BaseURL, "", err), Segment: id, Client: clientName, FirstStart: interval.Start,
	}
	fetch.SetResponse(received)
	return history.Event{Interval: interval, Fetch: fetch}, received.Data
}
