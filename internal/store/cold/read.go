package cold

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxConcurrentReads fills a link of 10 Gbit/s with 750 KB segments at 75 ms each.
	maxConcurrentReads = 128
	// maxCachedTableBytes holds the rows of about a million objects.
	maxCachedTableBytes = 128 << 20
	// recordBytes is about the memory of a table without its rows, and of each pack that it lists.
	recordBytes = 256
	readTimeout = 6 * time.Second
)

// ErrDamaged means that the tier is reachable, and lacks bytes of a pack.
var ErrDamaged = errors.New("the pack is damaged")

func newTableCache() *otter.Cache[model.Pack, *table] {
	return otter.Must(&otter.Options[model.Pack, *table]{
		MaximumWeight: maxCachedTableBytes,
		Weigher: func(_ model.Pack, decoded *table) uint32 {
			return uint32(len(decoded.encoded) + 8*cap(decoded.rows) + recordBytes*(1+len(decoded.listedPacks)))
		},
	})
}

func newReadLimiter() *fairshare.Limiter[model.PackName] {
	return fairshare.NewLimiter(fairshare.NewSemaphore[model.PackName](maxConcurrentReads), &fairshare.Stalls[model.PackName]{},
		fairshare.StallLimits{RetryWeight: maxConcurrentReads / 4, OverflowWeight: 4 * maxConcurrentReads})
}

// CompleteEntry returns a packed entry with the fields from the table of its pack. Its Pack is not a list.
func (t *Tier) CompleteEntry(ctx context.Context, packed model.Entry) (complete model.Entry, err error) {
	err = t.readPack(ctx, packed, false, func(_ context.Context, row tableRow) error {
		complete = row.entry
		return nil
	})
	return complete, err
}

// ReadObject is CompleteEntry, and also returns the verified bytes. An audit sets skipsCache.
func (t *Tier) ReadObject(
	ctx context.Context, packed model.Entry, skipsCache bool,
) (complete model.Entry, data []byte, err error) {
	startTime := time.Now()
	err = t.readPack(ctx, packed, skipsCache, func(ctx context.Context, row tableRow) (err error) {
		if complete, data = row.entry, row.entry.Value; data != nil {
			return nil // The digest of the table covers it.
		}
		if data, err = t.readRange(ctx, complete.Pack.PackName, row.offset, complete.Size); err == nil &&
			segment.ComputeDigest(data) != complete.Digest {
			return fmt.Errorf("%w: %s does not match digest %s", ErrDamaged, packed.Key, complete.Digest)
		}
		return err
	})
	if err != nil {
		t.metrics.readFailures.Inc()
		return model.Entry{}, nil, err
	}
	t.metrics.readBytes.Add(float64(len(data)))
	t.metrics.readSeconds.Observe(time.Since(startTime).Seconds())
	return complete, data, nil
}

// readPack passes the row of packed to useRow, and tells damage from an unavailable tier.
func (t *Tier) readPack(
	ctx context.Context, packed model.Entry, skipsCache bool, useRow func(context.Context, tableRow) error,
) error {
	reachability := t.reachability.Load()
	err := t.callWhileReachable(ctx, readTimeout, func(ctx context.Context) error {
		permit, err := t.concurrentReads.AcquirePermit(ctx, packed.Pack.PackName, 1, nil)
		if err != nil {
			return err
		}
		defer func() { permit.Release(err == nil) }()
		row, err := t.findRow(ctx, &packed, skipsCache)
		if err == nil {
			err = useRow(ctx, row)
		}
		if err != nil && !errors.Is(err, ErrDamaged) && t.isMissingOrTruncated(ctx, *packed.Pack) {
			return fmt.Errorf("%w: it is missing or truncated", ErrDamaged)
		}
		return err
	})
	switch {
	case err == nil:
		t.failedReads.recordSuccess(packed.Pack.PackName)
	case !t.isReferenced(packed):
	case errors.Is(err, ErrDamaged):
		t.damage.addEntry(packed)
	case ctx.Err() == nil && reachability.Err() == nil:
		t.failedReads.recordFailure(packed.Pack.PackName, err)
	}
	return err
}

// findRow follows lists, and leaves in packed.Pack the last pack that it has tried to read.
func (t *Tier) findRow(ctx context.Context, packed *model.Entry, skipsCache bool) (tableRow, error) {
	loadTable := t.loadTable
	if skipsCache {
		loadTable = t.readTable
	}
	decoded, err := loadTable(ctx, *packed.Pack)
	if err != nil {
		return tableRow{}, err
	}
	for _, listed := range decoded.listedPacks {
		if listed.ContainsKey(packed.Key) {
			packed.Pack = new(listed.Pack)
			return t.findRow(ctx, packed, skipsCache)
		}
	}
	row, isFound := decoded.findRow(packed.Key)
	if !isFound {
		err = fmt.Errorf("pack %016x does not hold %s", packed.Pack.ID, packed.Key)
	}
	return row, err
}

func (t *Tier) loadTable(ctx context.Context, pack model.Pack) (*table, error) {
	return t.tables.Get(ctx, pack, otter.LoaderFunc[model.Pack, *table](t.readTable))
}

func (t *Tier) readTable(ctx context.Context, pack model.Pack) (*table, error) {
	encoded, err := t.readRange(ctx, pack.PackName, 0, pack.TableSize)
	if err != nil {
		return nil, err
	}
	return decodeTable(pack, encoded)
}

func (t *Tier) readRange(ctx context.Context, name model.PackName, offset, length int) ([]byte, error) {
	return objectstore.ReadBytes(ctx, t.objects, objectstore.Object{Name: t.formatPackName(name)}, int64(offset), int64(length))
}

func (t *Tier) isMissingOrTruncated(ctx context.Context, pack model.Pack) (isIncomplete bool) {
	err := t.callWhileMounted(ctx, readTimeout, func(ctx context.Context) error {
		object, err := t.objects.Stat(ctx, t.formatPackName(pack.PackName))
		isIncomplete = problem.GetCode(err) == problem.TitleNotFound || (err == nil && object.Size < int64(pack.Size))
		return nil
	})
	return isIncomplete && err == nil
}

// isReferenced is false for the entry of a reader that a purge has overtaken.
func (t *Tier) isReferenced(packed model.Entry) bool {
	current, _ := t.index.Lookup(packed.Key)
	return current.Pack != nil
}
