package main

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// runDuringKeyCheck calls runRole at once, and cancels it if the segment keys are
// wrong. A gateway seals nothing, so it need not wait for the store. reportLostKeys is that of keycheck.WatchLostKeys.
func (f *contentFlags) runDuringKeyCheck(
	ctx context.Context, store keycheck.Store, reportLostKeys func(keyIDs []string), runRole func(context.Context) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := f.checkSegmentKeys(ctx, store)
		if err == nil && f.segmentKeys != nil {
			go keycheck.WatchLostKeys(ctx, store, f.segmentKeys, reportLostKeys)
		}
		return err
	})
	group.Go(func() error { return runRole(ctx) })
	return group.Wait()
}

// runAfterKeyCheck calls runRole once the worker's segment keys and identities have passed their checks.
func (o *workerOptions) runAfterKeyCheck(
	ctx context.Context, self *node.Node, store *storeclient.Client, catalog source.Catalog, runRole func(context.Context) error,
) error {
	if len(o.archive.IdentityFiles) > 0 && o.segmentKeys == nil {
		return errors.New(`--identity needs --segment-keys: "playhead keygen --kind segment FILE" creates the file`)
	}
	self.SetReadinessCheck(func() error { return errors.New("waiting for the store to check the keys") })
	if err := o.checkSegmentKeys(ctx, keycheck.StartupStore{Client: store}); err != nil {
		return err
	}
	titles, isArchive := catalog.(*archive.Catalog)
	if !isArchive {
		return runRole(ctx)
	}
	if err := keycheck.CheckIdentities(ctx, keycheck.StartupStore{Client: store}, titles); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return keycheck.RecordKeys(ctx, store, titles, o.segmentKeys) })
	group.Go(func() error { return runRole(ctx) })
	return group.Wait()
}

func (f *contentFlags) checkSegmentKeys(ctx context.Context, store keycheck.Store) error {
	if f.segmentKeys == nil {
		return nil
	}
	return keycheck.CheckSegmentKeys(ctx, store, f.segmentKeys)
}
