package storeview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// useRecorder records the arguments of SetInUse.
type useRecorder struct {
	subscriptionSet
	values []bool
}

func (r *useRecorder) SetInUse(_ segment.TitleVersion, isInUse bool) {
	r.values = append(r.values, isInUse)
}

func TestSupersededVersionIsInUseOnlyWhileItIsServed(t *testing.T) {
	watcher, version := &useRecorder{subscriptionSet: subscriptionSet{}}, segment.TitleVersion{TitleHash: 1}
	view := New(Config{NewWatcher: func(func(model.Event)) Watcher { return watcher }, CacheBytes: 1})
	title := view.AcquireTitle("a", version)
	title.MarkServed(version)
	title.applyEvent(model.Event{Kind: model.EventReady, Entry: model.Entry{Key: version.Key(segment.TrackSuperseded, 0)}})
	require.Empty(t, watcher.values)
	for range 2 {
		title.MarkServed(version)
		view.sweepStripe(view.getStripe(version))
	}
	require.Equal(t, []bool{true}, watcher.values)
	view.sweepStripe(view.getStripe(version))
	require.Equal(t, []bool{true, false}, watcher.values)
}
