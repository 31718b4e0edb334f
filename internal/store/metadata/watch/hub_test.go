package watch_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/metadata/watch"
	"github.com/dimora/playhead/internal/store/model"
)

var oldTitle = segment.NewTitleRef("old", "revision", "profile", 0)

// testNode applies proposals directly to an index in which oldTitle was last watched in 1970.
type testNode struct {
	watch.Config
	t          *testing.T
	mutex      sync.Mutex
	isReadOnly atomic.Bool
}

func newTestNode(t *testing.T) *testNode {
	opened, err := index.Open(index.Config{Config: database.Config{FS: vfs.NewMem(), Directory: "/index", Logger: slog.Default()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	n := &testNode{t: t}
	n.Config = watch.Config{
		Index: opened, Propose: n.applyCommands, Logger: slog.Default(), BacklogPath: filepath.Join(t.TempDir(), "backlog"),
	}
	upload := model.Upload{DataShardCount: 1, Receipts: []model.Receipt{{Holder: model.Holder{Node: 1}, WriteIndex: 1}}}
	_, err = n.applyCommands(t.Context(), index.AddMember{Process: index.Process{Node: 1, Nonce: 1}},
		index.Commit{Key: oldTitle.Key(segment.Track720p, 0), Upload: upload},
		index.TouchTitle{Title: oldTitle.TitleVersion, WatchedAt: time.Unix(1, 0)})
	require.NoError(t, err)
	return n
}

func (n *testNode) applyCommands(_ context.Context, commands ...index.Command) ([]index.Result, error) {
	if n.isReadOnly.Load() {
		return nil, errors.New("no quorum")
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	results, _, err := n.Index.Apply([]index.LogEntry{{Index: n.Index.GetState().AppliedIndex + 1, Term: 1, Commands: commands}})
	return results[0], err
}

type testStream struct {
	storepb.StoreService_WatchServer
	ctx      context.Context
	requests chan *storepb.WatchRequest
	onSend   func(*storepb.WatchResponse)
}

func (s testStream) Context() context.Context { return s.ctx }

func (s testStream) Send(response *storepb.WatchResponse) error {
	s.onSend(response)
	return nil
}

func (s testStream) Recv() (*storepb.WatchRequest, error) {
	select {
	case request := <-s.requests:
		return request, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// crashAtSnapshot subscribes to title, loses the hub at the moment of the snapshot, and returns the record after a restart.
func (n *testNode) crashAtSnapshot(title segment.TitleRef) index.Title {
	hub, err := watch.NewHub(n.Config)
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(n.t.Context())
	defer cancel()
	stream := testStream{ctx: ctx, requests: make(chan *storepb.WatchRequest, 1), onSend: func(response *storepb.WatchResponse) {
		if len(response.Snapshots) > 0 {
			n.isReadOnly.Store(true)
			cancel()
		}
	}}
	stream.requests <- &storepb.WatchRequest{Subscriptions: []*storepb.Subscription{{Title: title.AppendTo(nil), TitleId: title.ID}}}
	var running sync.WaitGroup
	running.Go(func() { hub.Run(ctx) })
	require.ErrorIs(n.t, hub.Serve(stream), context.Canceled)
	running.Wait()

	n.isReadOnly.Store(false)
	hub, err = watch.NewHub(n.Config)
	require.NoError(n.t, err)
	require.NoError(n.t, hub.RecordAllTitles(n.t.Context()))
	recorded, err := n.Index.GetTitle(title.TitleVersion)
	require.NoError(n.t, err)
	return recorded
}

func TestWatchOfAnOldTitleSurvivesACrash(t *testing.T) {
	for _, isReadOnly := range []bool{false, true} {
		n := newTestNode(t)
		n.isReadOnly.Store(isReadOnly)
		require.WithinDuration(t, time.Now(), n.crashAtSnapshot(oldTitle).WatchedAt, time.Minute, "read-only: %t", isReadOnly)
	}
}

func TestVersionWithoutEntriesGetsNoRecord(t *testing.T) {
	n, unknown := newTestNode(t), segment.NewTitleRef("unknown", "revision", "profile", 0)
	require.Zero(t, n.crashAtSnapshot(unknown).WatchedAt)
	require.EqualValues(t, 1, n.Index.GetState().AppliedIndex, "the subscription caused a proposal")
	results, err := n.applyCommands(t.Context(), index.TouchTitle{Title: unknown.TitleVersion, WatchedAt: time.Now()})
	require.NoError(t, err)
	require.Equal(t, index.NotFound, results[0].Outcome)
}

func TestTouchThatCommitsAfterItsTimeoutIsNotRepeated(t *testing.T) {
	n := newTestNode(t)
	var proposalCount atomic.Int64
	n.Propose = func(ctx context.Context, commands ...index.Command) ([]index.Result, error) {
		proposalCount.Add(1)
		_, err := n.applyCommands(ctx, commands...)
		return nil, errors.Join(err, context.DeadlineExceeded)
	}
	hub, err := watch.NewHub(n.Config)
	require.NoError(t, err)
	hub.MarkWatched(oldTitle.TitleVersion)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	hub.Run(ctx)
	require.LessOrEqual(t, proposalCount.Load(), int64(1))
}
