package storeclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

func TestWatcherIsCurrentOnlyOnceANewStreamHasReportedEveryTitle(t *testing.T) {
	watcher := &Watcher{
		onEvent: func(model.Event) {}, hasChanges: wait.NewSignal(), position: &storepb.Position{},
		subscriptions: map[segment.TitleVersion]subscription{}, unsent: map[segment.TitleVersion]struct{}{},
	}
	var title segment.TitleVersion
	watcher.Subscribe(title)
	require.False(t, watcher.IsCurrent())
	require.NoError(t, watcher.deliverResponse(
		&storepb.WatchResponse{Snapshots: []*storepb.TitleSnapshot{storepb.NewTitleSnapshot(title, nil)}}))
	require.True(t, watcher.IsCurrent())
	watcher.resendSubscriptions()
	require.NoError(t, watcher.deliverResponse(&storepb.WatchResponse{}))
	require.False(t, watcher.IsCurrent())
	require.NoError(t, watcher.deliverResponse(&storepb.WatchResponse{RetiredTitles: [][]byte{title.AppendTo(nil)}}))
	require.True(t, watcher.IsCurrent())
}
