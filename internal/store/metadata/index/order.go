package index

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// MaxPackRecords is the number of pack records of a title version above which they are merged.
const MaxPackRecords = 3

// Order is a set of title versions, sorted by watch time. An unknown time is first.
type Order uint8

// The values are part of the on-disk format.
const (
	// OrderStored holds the versions with entries or packs.
	OrderStored Order = 1 << iota
	// OrderUnpacked holds those with an entry that is not packed.
	OrderUnpacked
	// OrderUnpackedSegments holds those with such an entry outside the tracks of segment.KindMetadata.
	OrderUnpackedSegments
	// OrderReplaceable holds those with Totals.IsSuperseded or Totals.HasSiblings.
	OrderReplaceable
	// OrderMergeable holds those with more than MaxPackRecords.
	OrderMergeable
)

// selectOrders returns the union of the orders that hold the version.
func (t *Totals) selectOrders() (orders Order) {
	if t.IsEmpty() {
		return 0
	}
	segmentCount, _ := t.Usage.CountEntries()
	for offset, isMember := range [...]bool{
		true, len(t.Usage) > 0, segmentCount > 0, t.IsSuperseded || t.HasSiblings, t.PackRecordCount > MaxPackRecords,
	} {
		if isMember {
			orders |= 1 << offset
		}
	}
	return orders
}

func encodeOrderKey(order Order, title Title) []byte {
	return title.AppendTo(binary.BigEndian.AppendUint64([]byte{prefixOrder, byte(order)}, uint64(max(title.WatchedAt.Unix(), 0))))
}

func (tx *transaction) addToOrders(title Title, orders Order) {
	for ; orders != 0; orders &= orders - 1 {
		tx.put(encodeOrderKey(orders&-orders, title), nil)
	}
}

func (tx *transaction) removeFromOrders(title Title, orders Order) {
	for ; orders != 0; orders &= orders - 1 {
		tx.delete(encodeOrderKey(orders&-orders, title))
	}
}

// ScanOrder yields the title versions of order that are at or after from, under the contract of
// ScanEntries. A version whose watch time rises during the scan can be yielded again.
func (x *Index) ScanOrder(order Order, from Title) iter.Seq2[Title, error] {
	readRecord := func(db *pebble.DB, iterator *pebble.Iterator) (Title, bool, error) {
		defer iterator.Next()
		input := codec.NewDecoder(iterator.Key()[2:])
		watchedAt := int64(input.ReadFixed64())
		title, err := getTitle(db, input.ReadTitle())
		return title, max(title.WatchedAt.Unix(), 0) == watchedAt, err // The iterator does not show a later TouchTitle.
	}
	return scanPages(x, encodeOrderKey(order, from), []byte{prefixOrder, byte(order) + 1}, readRecord)
}

func (c TouchTitle) apply(tx *transaction) Result {
	totals := tx.loadTotals(c.Title)
	if totals.IsEmpty() {
		return Result{Outcome: NotFound}
	}
	old, err := getTitle(tx.batch, c.Title)
	tx.recordError(err)
	title := old
	if c.TitleID != "" {
		title.ID = c.TitleID
	}
	if c.WatchedAt.After(old.WatchedAt) {
		title.WatchedAt = c.WatchedAt
		tx.removeFromOrders(old, failpoint.ChooseValue(failpoint.TouchKeepsOldOrder, totals.selectOrders(), 0))
		tx.addToOrders(title, totals.selectOrders())
	}
	tx.put(encodeWatchedKey(c.Title), appendTime(codec.AppendString(nil, title.ID), title.WatchedAt))
	if old.WatchedAt.IsZero() {
		tx.markSiblings(c.Title.TitleHash)
	}
	return Result{Outcome: Applied}
}

func (tx *transaction) markSiblings(titleHash uint64) {
	versions, err := listWatchedVersions(tx.batch, titleHash)
	if tx.recordError(err); len(versions) < 2 {
		return
	}
	for _, version := range versions {
		if !tx.loadTotals(version.TitleVersion).IsEmpty() { // The migration marks a later version when it reaches it.
			tx.updateTotals(version.TitleVersion, func(totals *Totals) { totals.HasSiblings = true })
		}
	}
}

// listWatchedVersions returns the versions with titleHash that have a watch time.
func listWatchedVersions(reader pebble.Reader, titleHash uint64) (versions []Title, err error) {
	err = useIterator(reader, newHashIterOptions(prefixWatched, titleHash), func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			title, err := decodeTitle(iterator.Value())
			if err != nil {
				return err
			}
			title.TitleVersion = decodeCurrentTitle(iterator)
			versions = append(versions, title)
		}
		return nil
	})
	return versions, err
}

// FindLatestWatchTime returns the latest Title.WatchedAt of the versions with titleHash.
func (x *Index) FindLatestWatchTime(titleHash uint64) (latest time.Time, err error) {
	err = x.read(func(db *pebble.DB) error {
		versions, err := listWatchedVersions(db, titleHash)
		for _, version := range versions {
			if version.WatchedAt.After(latest) {
				latest = version.WatchedAt
			}
		}
		return err
	})
	return latest, err
}
