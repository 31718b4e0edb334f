package storeview

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

type subscriptionSet map[segment.TitleVersion]bool

func (subscriptionSet) SetInUse(segment.TitleVersion, bool)      {}
func (s subscriptionSet) SubscribeRef(title segment.TitleRef)    { s[title.TitleVersion] = true }
func (s subscriptionSet) Unsubscribe(title segment.TitleVersion) { delete(s, title) }
func (s subscriptionSet) Close()                                 {}

func TestEvictionBoundsSubscriptionsAndKeepsTitlesInUse(t *testing.T) {
	subscriptions := subscriptionSet{}
	view := New(Config{CacheBytes: 1, NewWatcher: func(func(model.Event)) Watcher { return subscriptions }})
	inUse := segment.TitleVersion{Version: 1}
	defer view.AcquireTitle("film", inUse).Release()
	for number := range uint64(2 * stripeCount * maxTitlesPerStripe) {
		view.AcquireTitle("film", segment.TitleVersion{TitleHash: number}).Release()
	}
	require.Equal(t, stripeCount*maxTitlesPerStripe, len(subscriptions))
	require.EqualValues(t, len(subscriptions), view.CountTitles())
	require.True(t, subscriptions[inUse])
}

func TestLongTitleIDsLowerTheNumberOfSubscriptions(t *testing.T) {
	subscriptions := subscriptionSet{}
	view := New(Config{CacheBytes: 1, NewWatcher: func(func(model.Event)) Watcher { return subscriptions }})
	id := strings.Repeat("~20", segment.MaxTitleNameBytes)
	for number := range uint64(maxTitlesPerStripe) {
		view.AcquireTitle(id, segment.TitleVersion{TitleHash: number * stripeCount}).Release()
	}
	require.LessOrEqual(t, len(subscriptions)*len(id), maxTitlesPerStripe*idBytesPerTitle)
}
