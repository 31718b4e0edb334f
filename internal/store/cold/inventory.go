package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// titlePacks holds the pack records of a title version.
type titlePacks struct {
	index.Title
	records []index.PackRecord
}

// FindIncompleteTitlesAt is Tier.FindIncompleteTitles for the index of a backup, and the tier at location.
func FindIncompleteTitlesAt(ctx context.Context, location string, backupIndex *index.Index) ([]index.Title, error) {
	objects, err := objectstore.OpenStrict(location)
	if err != nil {
		return nil, err
	}
	t := &Tier{index: backupIndex, objects: objects}
	// A wrong location lacks every pack, which is no reason to purge a title.
	if err := t.statMarker(ctx, backupIndex.GetState().ColdTier.ID); err != nil {
		return nil, err
	}
	return t.compareInventory(ctx)
}

// FindIncompleteTitles returns the title versions of which a pack is missing or truncated in the tier.
// It lists the tier, and reads only the lists that merges have written.
func (t *Tier) FindIncompleteTitles(ctx context.Context) (titles []index.Title, err error) {
	err = t.callIfUsed(ctx, scanTimeout, func(ctx context.Context) error {
		titles, err = t.compareInventory(ctx)
		return err
	})
	return titles, err
}

// compareInventory reads the records of a hash prefix before it lists that, because an upload precedes its commit.
func (t *Tier) compareInventory(ctx context.Context) (incomplete []index.Title, _ error) {
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxConcurrentListings)
	var mutex sync.Mutex
	compareBatch := func(parent string, batch []titlePacks) func() error {
		return func() error {
			stored, err := objectstore.ListTree(ctx, t.objects, parent)
			if err != nil {
				return fmt.Errorf("list %s: %w", parent, err)
			}
			for _, title := range batch {
				if isComplete, err := t.hasAllPacks(ctx, stored, title.records, false); err != nil {
					return err
				} else if !isComplete && !t.isPurged(title.TitleVersion) {
					mutex.Lock()
					incomplete = append(incomplete, title.Title)
					mutex.Unlock()
				}
			}
			return nil
		}
	}
	var batchParent string
	var batch []titlePacks
	for title, err := range t.index.ScanTitles(segment.TitleVersion{}) {
		records, listError := t.index.ListPacks(title.TitleVersion)
		if err := cmp.Or(err, listError, ctx.Err()); err != nil {
			return nil, cmp.Or(listings.Wait(), err)
		} else if len(records) == 0 {
			continue
		}
		parent := path.Dir(t.formatTitleDirectory(title.TitleVersion))
		if parent != batchParent && len(batch) > 0 {
			listings.Go(compareBatch(batchParent, batch))
			batch = nil
		}
		batchParent, batch = parent, append(batch, titlePacks{title, records})
	}
	if len(batch) > 0 {
		listings.Go(compareBatch(batchParent, batch))
	}
	err := listings.Wait()
	return incomplete, err
}

// hasAllPacks follows the lists among records. If areListed, records are from a list, which does not mark nested lists.
func (t *Tier) hasAllPacks(
	ctx context.Context, stored map[string]objectstore.Entry, records []index.PackRecord, areListed bool,
) (bool, error) {
	for _, record := range records {
		if stored[t.formatPackName(record.PackName)].Size < int64(record.Size) {
			return false, nil
		} else if mayBeList := record.IsList() || (areListed && record.Size == record.TableSize); !mayBeList {
			continue
		}
		list, err := t.readTable(ctx, record.Pack)
		if errors.Is(err, ErrDamaged) || problem.GetCode(err) == problem.TitleNotFound {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("read %s: %w", t.formatPackName(record.PackName), err)
		} else if isComplete, err := t.hasAllPacks(ctx, stored, list.listedPacks, true); !isComplete {
			return false, err
		}
	}
	return true, nil
}
