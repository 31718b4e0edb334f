package cold

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentMerges = 16
	// maxListBytes holds some thousands of packs. Beyond it, a list names an earlier list instead of its packs.
	maxListBytes = model.MaxTableBytes / 4
)

// mergeDuePacks replaces the pack records of this node's share of index.OrderMergeable with one for each title version.
//
// A merge writes a list of the packs, and neither copies nor deletes an object. So it costs
// one small upload at any title size, and every pack that a backup references stays until a purge.
func (t *Tier) mergeDuePacks(ctx context.Context) error {
	var merges errgroup.Group
	merges.SetLimit(maxConcurrentMerges)
	for title, err := range t.index.ScanOrder(index.OrderMergeable, index.Title{}) {
		if err != nil || ctx.Err() != nil || !t.canMove() {
			return cmp.Or(merges.Wait(), err)
		} else if t.ownsTitle(title.TitleVersion, t.Pool.GetColdTierNodes().Writable) && !t.isMoving(title.TitleVersion) {
			merges.Go(func() error { return t.mergePacks(ctx, title.TitleVersion) })
		}
	}
	return cmp.Or(merges.Wait(), wait.Sleep(ctx, checkInterval))
}

func (t *Tier) mergePacks(ctx context.Context, title segment.TitleVersion) error {
	state := t.index.GetState()
	records, err := t.index.ListPacks(title)
	if err != nil || len(records) <= index.MaxPackRecords {
		return err
	}
	merge, encoded := index.MergePacks{TierID: state.ColdTier.ID}, []byte(listMagic)
	for _, record := range records {
		if len(encoded) > 2*maxListBytes {
			break
		}
		encoded = index.AppendPackList(encoded, t.expandList(ctx, record)...)
		merge.MergedIDs = append(merge.MergedIDs, record.ID)
	}
	if len(encoded) > model.MaxTableBytes || len(merge.MergedIDs) < 2 {
		return fmt.Errorf("a list of the packs of %s has %d bytes, expected at most %d", title, len(encoded), 2*maxListBytes)
	}
	merge.Pack = describePack(model.PackName{Title: title, ID: rand.Uint64() | 1}, encoded, 0)
	t.metrics.merges.Inc()
	err = t.storePack(ctx, state, packUpload{Pack: merge.Pack, encodedTable: encoded, commit: merge})
	if failpoint.IsActive(failpoint.MergeDeletesPacks) {
		return t.deleteObjects(ctx, records[0].PackName, false)
	}
	return err
}

// expandList returns the packs that record lists, which spares each reader one request. It
// returns record itself if that is no list, is too large, or cannot be read.
func (t *Tier) expandList(ctx context.Context, record index.PackRecord) []index.PackRecord {
	expanded := []index.PackRecord{record}
	if record.IsList() && record.TableSize <= maxListBytes {
		_ = t.callWhileReachable(ctx, readTimeout, func(ctx context.Context) error {
			list, err := t.loadTable(ctx, record.Pack)
			if err == nil {
				expanded = list.listedPacks
			}
			return err
		})
	}
	return expanded
}
