package gateway

import (
	"context"
	"fmt"
	"sync"

	"github.com/dimora/playhead/internal/gateway/peercache"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// startView runs the view of the store until ctx is done. group is nil unless config.SharesCache.
func startView(
	ctx context.Context, components *sync.WaitGroup, n *node.Node, config Config, titles *titleindex.Index,
) (view *storeview.View, group *peercache.Group, _ error) {
	var watcher *storeclient.Watcher
	viewConfig := storeview.Config{
		Store: config.Store, CacheBytes: config.CacheBytes,
		NewWatcher: func(onEvent func(model.Event)) storeview.Watcher {
			watcher = config.Store.NewWatcher(onEvent)
			return watcher
		},
	}
	if config.SharesCache {
		listener, err := n.ListenForPeers(ctx, config.PeerListen, config.Schedulers)
		if err != nil {
			return nil, nil, fmt.Errorf("--peer-listen: %w", err)
		}
		group = peercache.New(peercache.Config{
			Listener: listener, Transport: n.Transport, Sealer: config.Sealer, Titles: titles, Logger: n.Logger,
		})
		viewConfig.Peers = group
		titles.CopyFrom(group.RequestTitles)
	}
	view = storeview.New(viewConfig)
	if group != nil {
		components.Go(func() {
			if err := group.Run(ctx, view); err != nil {
				n.Logger.Error("the cache is no longer shared", "error", err)
			}
		})
	}
	components.Go(func() { view.Run(ctx) })
	view.MayBeRestored = watcher.MayBeRestored
	components.Go(func() {
		view.MonitorStore(ctx, func() bool { return isStoreReachable(ctx, config.Store) && watcher.IsCurrent() })
	})
	return view, group, nil
}
