package index

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model"
)

// newEntry returns the entry without Placement and LogIndex.
func (c Commit) newEntry() model.Entry {
	return model.Entry{Key: c.Key, Digest: c.Digest, Size: c.Size, IsSealed: c.IsSealed, Provenance: c.Provenance, Value: c.Value}
}

func (c Commit) apply(tx *transaction) Result {
	block, bit := locateInBlock(c.Key)
	known := tx.presence.current[block]
	if known.isRetired || tx.presence.retired[c.Key.Title] {
		if c.Value != nil {
			tx.scheduleLogErasure()
		}
		return Result{Outcome: Retired}
	}
	if known.bitmap&bit != 0 && !failpoint.IsActive(failpoint.LastWriteWins) {
		winner, isHot := tx.getEntry(c.Key)
		if !isHot {
			packed, _, err := findPackedEntry(tx.batch, c.Key)
			tx.recordError(err)
			return Result{Outcome: Conflict, Entry: packed}
		}
		if winner.Placement.Upload == c.Upload.ID && winner.Digest == c.Digest {
			return Result{Outcome: Applied, Entry: winner}
		}
		return Result{Outcome: Conflict, Entry: winner}
	}
	if c.Series != nil && tx.state.Series.HasEnded(*c.Series) {
		return Result{Outcome: SeriesEnded}
	}
	if c.AbsentKey != nil {
		if block, bit := locateInBlock(*c.AbsentKey); tx.presence.current[block].bitmap&bit != 0 {
			return Result{Outcome: ConditionFailed}
		}
	}
	placement, _ := tx.mergeReceipts(nil, c.Upload)
	if c.Value == nil && !placement.IsDurable(tx.state.GetFaultTolerance()) {
		return Result{Outcome: NotDurable}
	}
	entry := c.newEntry()
	entry.Placement, entry.LogIndex = placement, tx.state.AppliedIndex
	tx.putEntry(entry)
	tx.presence.current[block] = presence{bitmap: known.bitmap | bit}
	tx.state.EntryCount++
	tx.countEntries(1, entry)
	tx.changes.Committed = append(tx.changes.Committed, entry)
	return Result{Outcome: Applied, Entry: entry}
}

// mergeReceipts returns the placement of holders and the current receipts of
// upload, sorted by shard. A receipt overrides a holder with its node or shard.
func (tx *transaction) mergeReceipts(holders []model.Holder, upload model.Upload) (placement model.Placement, staleCount int) {
	holders = append(make([]model.Holder, 0, len(tx.state.Members)), holders...)
	for _, receipt := range upload.Receipts {
		if !tx.state.IsCurrent(receipt) {
			staleCount++
			continue
		}
		holders = slices.DeleteFunc(holders, func(holder model.Holder) bool {
			return holder.Node == receipt.Node || holder.Shard == receipt.Shard
		})
		holders = append(holders, receipt.Holder)
	}
	slices.SortFunc(holders, func(left, right model.Holder) int { return cmp.Compare(left.Shard, right.Shard) })
	return model.Placement{Upload: upload.ID, DataShardCount: upload.DataShardCount, Holders: holders}, staleCount
}

func (c ReplacePlacement) apply(tx *transaction) Result {
	old, isFound := tx.getEntry(c.Key)
	if !isFound {
		if tx.isRetired(c.Key.Title) {
			return Result{Outcome: Retired}
		}
		return Result{Outcome: NotFound}
	}
	placement, outcome := c.computePlacement(tx, old)
	isUnchanged := placement.Upload == old.Placement.Upload && slices.Equal(placement.Holders, old.Placement.Holders)
	if outcome != Applied || isUnchanged {
		return Result{Outcome: outcome, Entry: old}
	}
	entry := old
	entry.Placement, entry.Revision = placement, old.Revision+1
	tx.putEntry(entry)
	tx.countEntries(1, entry)
	tx.countEntries(-1, old)
	tx.recordFreedShards(old, &placement)
	tx.changes.Replaced = append(tx.changes.Replaced, Replacement{Old: old, New: entry})
	return Result{Outcome: Applied, Entry: entry}
}

func (c ReplacePlacement) computePlacement(tx *transaction, old model.Entry) (model.Placement, Outcome) {
	isSameUpload := c.Upload.ID == old.Placement.Upload
	if isSameUpload && c.Upload.DataShardCount == old.Placement.DataShardCount {
		// After growth a placement may need several merges to become durable, so a
		// merge only has to keep the number of holders.
		placement, staleCount := tx.mergeReceipts(old.Placement.Holders, c.Upload)
		if staleCount > 0 || len(placement.Holders) < len(old.Placement.Holders) {
			return placement, NotDurable
		}
		return placement, Applied
	}
	if isSameUpload || c.ExpectedRevision != old.Revision || !old.HasShards() {
		return model.Placement{}, Conflict
	}
	placement, _ := tx.mergeReceipts(nil, c.Upload)
	if !placement.IsDurable(tx.state.GetFaultTolerance()) {
		return placement, NotDurable
	}
	return placement, Applied
}

func (c AbortUploads) apply(tx *transaction) Result {
	tx.state.AbortIndex = max(tx.state.AbortIndex, min(c.BeforeIndex, tx.state.AppliedIndex))
	return Result{Outcome: Applied}
}

func (c RetireTitle) apply(tx *transaction) Result {
	if tx.isRetired(c.Title) {
		return Result{Outcome: Applied}
	}
	var entries []model.Entry
	tx.recordError(useIterator(tx.batch, nil, func(iterator *pebble.Iterator) error {
		for iterator.SeekPrefixGE(encodeTombstoneKey(c.Title)); isAtEntry(iterator); iterator.Next() {
			entry, err := decodeCurrentEntry(iterator)
			if err != nil {
				return err
			}
			entries = append(entries, entry)
		}
		return nil
	}))
	tx.state.EntryCount -= uint64(len(entries))
	tx.removeEntries(entries)
	tx.retirePacks(c.Title)
	tx.updateTotals(c.Title, func(totals *Totals) { *totals = Totals{} })
	tx.scheduleErasure(c.Title)
	title, err := getTitle(tx.batch, c.Title)
	tx.recordError(err)
	tx.delete(encodeWatchedKey(c.Title))
	if !failpoint.IsActive(failpoint.NoTombstone) {
		tx.put(encodeTombstoneKey(c.Title), []byte(title.ID))
	}
	tx.presence.retired[c.Title] = true
	tx.changes.Retired = append(tx.changes.Retired, c.Title)
	return Result{Outcome: Applied}
}
