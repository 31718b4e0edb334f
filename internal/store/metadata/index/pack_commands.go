package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// SetColdTier replaces the cold tier. The outcome is Conflict unless the current one has PreviousID and is empty.
type SetColdTier struct {
	ID, PreviousID uint64
}

// BeginPack makes a pack pending before its upload starts, so that the index knows every object that may need deletion.
// The outcome is Conflict if the move must not start.
type BeginPack struct {
	// In a pending pack, the ID 0 stands for all objects of a retired title version.
	model.PackName
	// Node and Nonce identify the uploading process. Both are 0 once the pack is aborted.
	Node  model.NodeID
	Nonce uint64
	// StartIndex is the node's applied index. It must not be below the ForgetIndex of the state, or precede
	// a merge of the title version, so that a late repetition cannot revive a pack that was deleted or merged.
	StartIndex uint64
}

// CommitPack replaces the entries of a pending pack, which is durable in the tier with TierID, with its record.
// If one of them is missing, or the pack is no longer committable, it aborts the pack, and the outcome is Conflict.
type CommitPack struct {
	PackRecord
	TierID uint64
}

// AbortPack permits the deletion of a pending pack that Node began, or that is no longer committable.
// For any other pack the outcome is Conflict.
type AbortPack struct {
	model.PackName
	Node model.NodeID
}

// ForgetPack removes an aborted pack from the index, after its deletion from the tier.
type ForgetPack struct {
	model.PackName
}

// IsCommittable reports whether the process that began the pack is still a member. Once false, it stays false.
func (c BeginPack) IsCommittable(state *model.State) bool {
	member, isFound := state.FindMember(c.Node)
	return isFound && member.Nonce == c.Nonce && !state.LostNodes.Contains(c.Node)
}

func (c SetColdTier) apply(tx *transaction) Result {
	tier := &tx.state.ColdTier
	if tier.ID != c.ID && (tier.ID != c.PreviousID || !tier.IsEmpty()) {
		return Result{Outcome: Conflict}
	}
	tier.ID = c.ID
	return Result{Outcome: Applied}
}

func (c BeginPack) apply(tx *transaction) Result {
	if !c.IsCommittable(&tx.state) || tx.isRetired(c.Title) ||
		c.StartIndex < max(tx.state.ColdTier.ForgetIndex, tx.findMergeIndex(c.Title)) {
		return Result{Outcome: Conflict}
	}
	if _, isPending := tx.getPendingPack(c.PackName); !isPending && !tx.hasPack(c.PackName) {
		tx.putPendingPack(c)
	}
	return Result{Outcome: Applied}
}

func (c CommitPack) apply(tx *transaction) Result {
	entries, hasAllEntries := tx.listRunEntries(c.PackRecord)
	if result, isDecided := tx.checkPackCommit(c.PackName, c.TierID, hasAllEntries); isDecided {
		return result
	}
	tx.commitPackRecord(c.PackRecord)
	tx.removeEntries(entries)
	tx.state.ColdTier.EntryCount += uint64(len(entries))
	return Result{Outcome: Applied}
}

func (tx *transaction) listRunEntries(record PackRecord) (entries []model.Entry, isComplete bool) {
	if scan := tx.batch.scans[record.Title]; scan != nil && !scan.hasPacks && slices.Equal(scan.runs, record.runs) {
		return scan.entries, scan.isComplete
	}
	tx.recordError(useIterator(tx.batch, nil, func(iterator *pebble.Iterator) (err error) {
		entries, isComplete, err = readRunEntries(iterator, record)
		return err
	}))
	return entries, isComplete
}

// readRunEntries returns the entries of the keys of record. One iterator costs a tenth of a lookup for each key.
func readRunEntries(iterator *pebble.Iterator, record PackRecord) (entries []model.Entry, isComplete bool, _ error) {
	keys := record.ListKeys()
	entries = make([]model.Entry, 0, len(keys))
	for _, key := range keys {
		encodedKey := encodeEntryKey(key)
		if len(entries) == 0 || !iterator.Next() || !bytes.Equal(iterator.Key(), encodedKey) {
			if !iterator.SeekPrefixGE(encodedKey) || !bytes.Equal(iterator.Key(), encodedKey) {
				return nil, false, iterator.Error()
			}
		}
		entry, err := model.DecodeEntryValue(key, iterator.Value())
		if entries = append(entries, entry); err != nil {
			return nil, false, err
		}
	}
	return entries, true, nil
}

// checkPackCommit decides the result of a commit of a pack that is a repetition, or that aborts the pack.
func (tx *transaction) checkPackCommit(name model.PackName, tierID uint64, hasContent bool) (_ Result, isDecided bool) {
	pending, isPending := tx.getPendingPack(name)
	// A merge may have replaced the record of an earlier commit, so a missing one permits no deletion.
	if tx.hasPack(name) || (!isPending && tx.findMergeIndex(name.Title) > 0) {
		return Result{Outcome: Applied}, true
	}
	if !hasContent || !pending.IsCommittable(&tx.state) || tierID != tx.state.ColdTier.ID {
		tx.putPendingPack(BeginPack{PackName: name, StartIndex: tx.state.AppliedIndex})
		return Result{Outcome: Conflict}, true
	}
	return Result{}, false
}

func (tx *transaction) commitPackRecord(record PackRecord) {
	tx.deletePendingPack(record.PackName)
	tx.put(encodePackKey(record.PackName), record.appendValue(nil))
	tx.countPack(1, record)
	tx.state.ColdTier.PackCount++
	tx.state.ColdTier.PackBytes += uint64(record.Size)
}

func (c AbortPack) apply(tx *transaction) Result {
	pending, isPending := tx.getPendingPack(c.PackName)
	if !isPending || (pending.Node != c.Node && pending.IsCommittable(&tx.state)) {
		return Result{Outcome: Conflict}
	}
	tx.putPendingPack(BeginPack{PackName: c.PackName, StartIndex: pending.StartIndex})
	return Result{Outcome: Applied}
}

func (c ForgetPack) apply(tx *transaction) Result {
	if tx.deletePendingPack(c.PackName); c.ID != 0 {
		tx.state.ColdTier.ForgetIndex = tx.state.AppliedIndex
	}
	return Result{Outcome: Applied}
}

// retirePacks schedules the deletion of all objects of title, which includes those that a restore has left unreferenced.
func (tx *transaction) retirePacks(title segment.TitleVersion) {
	if tx.state.ColdTier.ID == 0 {
		return
	}
	records, err := listPacks(tx.batch, title)
	tx.recordError(err)
	for _, record := range records {
		entryCount := record.countKeys()
		tx.delete(encodePackKey(record.PackName))
		tx.state.EntryCount -= entryCount
		tx.state.ColdTier.PackCount -= 1 + record.mergedCount
		tx.state.ColdTier.EntryCount -= entryCount
		tx.state.ColdTier.PackBytes -= record.getTotalBytes()
	}
	tx.putPendingPack(BeginPack{PackName: model.PackName{Title: title}})
}

func (tx *transaction) hasPack(name model.PackName) bool {
	isFound, err := hasKey(tx.batch, encodePackKey(name))
	tx.recordError(err)
	return isFound
}

func (tx *transaction) putPendingPack(pending BeginPack) {
	if _, isPending := tx.getPendingPack(pending.PackName); !isPending {
		tx.state.ColdTier.PendingCount++
	}
	tx.put(encodePendingKey(pending.PackName), pending.appendFields(nil))
}

func (tx *transaction) deletePendingPack(name model.PackName) {
	if _, isPending := tx.getPendingPack(name); isPending {
		tx.state.ColdTier.PendingCount--
		tx.delete(encodePendingKey(name))
	}
}

func (tx *transaction) getPendingPack(name model.PackName) (BeginPack, bool) {
	pending, isFound, err := database.Get(tx.batch, encodePendingKey(name), decodePendingPack)
	tx.recordError(err)
	return pending, isFound
}

func decodePendingPack(value []byte) (BeginPack, error) {
	input := codec.NewDecoder(value)
	return readBeginPack(input), input.Finish("pending pack")
}

func readBeginPack(input *codec.Decoder) BeginPack {
	return BeginPack{
		PackName: model.ReadPackName(input), Node: model.NodeID(input.ReadUint8()),
		Nonce: input.ReadUvarint(), StartIndex: input.ReadUvarint(),
	}
}

func (c BeginPack) appendFields(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(c.AppendTo(buffer), byte(c.Node)), c.Nonce), c.StartIndex)
}

func (c BeginPack) appendTo(buffer []byte) []byte {
	return c.appendFields(append(buffer, tagBeginPack))
}

func (c SetColdTier) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, tagSetColdTier), c.ID), c.PreviousID)
}

func (c CommitPack) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(c.appendFields(c.AppendTo(append(buffer, tagCommitPack))), c.TierID)
}

func (c AbortPack) appendTo(buffer []byte) []byte {
	return append(c.AppendTo(append(buffer, tagAbortPack)), byte(c.Node))
}

func (c ForgetPack) appendTo(buffer []byte) []byte { return c.AppendTo(append(buffer, tagForgetPack)) }
