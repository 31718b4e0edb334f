package peercache

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

type sharingCache struct{ Cache }

func (sharingCache) CheckSharing() error { return nil }

// listingGateway is a gateway whose catalog has the number of titles in titleCount, and counts its listings.
type listingGateway struct {
	group         *Group
	index         *titleindex.Index
	stop          context.CancelFunc
	titleCount    *atomic.Int64
	latency       time.Duration
	listingCount  atomic.Int64
	isUnavailable atomic.Bool
}

func (g *listingGateway) ListDirectory(ctx context.Context, _ string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		g.listingCount.Add(1)
		if g.isUnavailable.Load() {
			yield("", problem.Errorf(problem.SourceUnavailable, "offline"))
			return
		}
		for index := range g.titleCount.Load() {
			if !yield(fmt.Sprintf("lecture %d.mp4", index), nil) {
				return
			}
		}
		_ = wait.Sleep(ctx, g.latency)
	}
}

func (g *listingGateway) searchTitles(ctx context.Context, text string) ([]string, error) {
	page, err := g.index.FindPage(ctx, titleindex.Query{Text: text, Limit: 10})
	return page.Titles, err
}

// startGateway returns once the new gateway and others reach each other.
func startGateway(
	t *testing.T, id uint64, titleCount *atomic.Int64, latency time.Duration, others ...*listingGateway,
) *listingGateway {
	ctx, stop := context.WithCancel(t.Context())
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	started := &listingGateway{stop: stop, titleCount: titleCount, latency: latency}
	started.index = titleindex.New(ctx, started, 1<<30)
	started.group = New(Config{Listener: listener, Titles: started.index, Logger: slog.New(slog.DiscardHandler)})
	started.group.self.ID = id
	started.index.CopyFrom(started.group.RequestTitles)
	go func() { _ = started.group.Run(ctx, sharingCache{}) }()
	all, peers := append([]*listingGateway{started}, others...), []schedulerpb.Peer(nil)
	for _, gateway := range all {
		peers = append(peers, gateway.group.GetSelf())
	}
	for _, gateway := range all {
		gateway.group.UpdatePeers(t.Context(), peers)
		require.Eventually(t, func() bool { return gateway.group.CountPeers() == int64(len(others)) }, time.Minute, time.Millisecond)
	}
	return started
}

func TestOneGatewayListsTheSourceForAll(t *testing.T) {
	t.Parallel()
	var titleCount atomic.Int64
	titleCount.Store(5000)
	const latency = 2500 * time.Millisecond
	first := startGateway(t, 1, &titleCount, latency)
	second := startGateway(t, 2, &titleCount, latency, first)
	ctx, cancel := context.WithTimeout(t.Context(), latency-time.Second/2)
	defer cancel()
	_, err := first.searchTitles(ctx, "4321")
	require.Equal(t, problem.Busy, problem.GetCode(err))
	titles, err := first.searchTitles(t.Context(), "4321")
	require.NoError(t, err)
	require.Equal(t, []string{"lecture 4321.mp4"}, titles)

	// A new gateway with the highest ID copies the list, also after the end of the one that made it.
	second.stop()
	require.Eventually(t, func() bool { return first.group.CountPeers() == 0 }, time.Minute, time.Millisecond)
	third := startGateway(t, 3, &titleCount, latency, first)
	titles, err = third.searchTitles(t.Context(), "4999")
	require.NoError(t, err)
	require.Equal(t, []string{"lecture 4999.mp4"}, titles)
	require.Equal(t, []int64{0, 1, 0}, []int64{first.listingCount.Load(), second.listingCount.Load(), third.listingCount.Load()})
}

func TestCopiedListFollowsTheSourceAlsoIfTheListerLosesIt(t *testing.T) {
	t.Parallel()
	var titleCount atomic.Int64
	first := startGateway(t, 1, &titleCount, 0)
	lister := startGateway(t, 2, &titleCount, 0, first)
	for _, count := range []int64{300, 600, 900} {
		require.Zero(t, first.listingCount.Load())
		lister.isUnavailable.Store(count == 900)
		titleCount.Store(count)
		require.Eventually(t, func() bool {
			titles, err := first.searchTitles(t.Context(), fmt.Sprint(count-1))
			return err == nil && len(titles) == 1
		}, time.Minute, 10*time.Millisecond)
		// Until a ping reports the lister's list, the first gateway takes itself for the only one that has a list.
		require.Eventually(t, first.group.peers[0].hasTitleList.Load, time.Minute, time.Millisecond)
	}
}

func TestGatewayWithoutSearchesKeepsACopyOfTheList(t *testing.T) {
	t.Parallel()
	var titleCount atomic.Int64
	titleCount.Store(10)
	idle := startGateway(t, 1, &titleCount, time.Hour)
	lister := startGateway(t, 2, &titleCount, time.Second, idle)
	_, err := lister.searchTitles(t.Context(), "9")
	require.NoError(t, err)
	require.Eventually(t, idle.index.HasList, 20*time.Second, time.Millisecond)
}

func TestFirstScanMovesToAnotherGatewayWhenItsListerEnds(t *testing.T) {
	t.Parallel()
	var titleCount atomic.Int64
	titleCount.Store(10)
	first := startGateway(t, 1, &titleCount, 0)
	lister := startGateway(t, 2, &titleCount, time.Hour, first)
	time.AfterFunc(time.Second/2, lister.stop)
	titles, err := first.searchTitles(t.Context(), "9")
	require.NoError(t, err)
	require.Equal(t, []string{"lecture 9.mp4"}, titles)
}
