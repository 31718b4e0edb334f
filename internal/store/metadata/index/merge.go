package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// MergePacks replaces the records of the packs MergedIDs with that of a pending pack, which lists them and is durable in the
// tier with TierID. The merged packs stay in the tier, so the index of a backup still finds them.
// Outcomes are those of CommitPack.
type MergePacks struct {
	model.Pack
	TierID    uint64
	MergedIDs []uint64
}

func (c MergePacks) apply(tx *transaction) Result {
	records, err := listPacks(tx.batch, c.Title)
	tx.recordError(err)
	merged := slices.DeleteFunc(records, func(record PackRecord) bool { return !slices.Contains(c.MergedIDs, record.ID) })
	if result, isDecided := tx.checkPackCommit(c.PackName, c.TierID, len(merged) == len(c.MergedIDs)); isDecided {
		return result
	}
	list := PackRecord{Pack: c.Pack, mergeIndex: tx.state.AppliedIndex}
	for _, record := range merged {
		list.runs = append(list.runs, record.runs...)
		list.mergedCount += 1 + record.mergedCount
		list.mergedBytes += record.getTotalBytes()
	}
	list.runs = joinRuns(list.runs)
	tx.commitPackRecord(list)
	for _, record := range merged {
		tx.delete(encodePackKey(record.PackName))
		tx.countPack(-1, record)
	}
	return Result{Outcome: Applied}
}

// joinRuns sorts disjoint runs, and joins the adjacent ones.
func joinRuns(runs []keyRun) (joined []keyRun) {
	slices.SortFunc(runs, func(left, right keyRun) int {
		return cmp.Or(cmp.Compare(left.track, right.track), cmp.Compare(left.start, right.start))
	})
	for _, run := range runs {
		joined = appendRun(joined, run)
	}
	return joined
}

// findMergeIndex returns the log index of the latest merge of title, or 0.
func (tx *transaction) findMergeIndex(title segment.TitleVersion) (logIndex uint64) {
	scan := tx.batch.scans[title]
	if scan == nil || !scan.hasPacks {
		records, err := listPacks(tx.batch, title)
		tx.recordError(err)
		scan = &titleScan{packs: records}
	}
	for _, record := range scan.packs {
		logIndex = max(logIndex, record.mergeIndex)
	}
	return failpoint.ChooseValue(failpoint.MergeForgetsCommits, logIndex, 0)
}

func (c MergePacks) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(c.AppendValue(c.AppendTo(append(buffer, tagMergePacks))), c.TierID)
	buffer = binary.AppendUvarint(buffer, uint64(len(c.MergedIDs)))
	for _, id := range c.MergedIDs {
		buffer = binary.BigEndian.AppendUint64(buffer, id)
	}
	return buffer
}

func readMergePacks(input *codec.Decoder) MergePacks {
	command := MergePacks{Pack: model.ReadPackValue(input, model.ReadPackName(input)), TierID: input.ReadUvarint()}
	for range input.ReadAtMost(uint64(input.Len())) {
		command.MergedIDs = append(command.MergedIDs, input.ReadFixed64())
	}
	return command
}

// AppendPackList appends the ID, the description and the keys of each of records.
func AppendPackList(buffer []byte, records ...PackRecord) []byte {
	for _, record := range records {
		buffer = record.appendFields(binary.BigEndian.AppendUint64(buffer, record.ID))
	}
	return buffer
}

// ReadPackList reverses AppendPackList for packs of title, and consumes the rest of input.
func ReadPackList(input *codec.Decoder, title segment.TitleVersion) (records []PackRecord) {
	for input.Len() > 0 {
		records = append(records, readPackRecord(input, model.PackName{Title: title, ID: input.ReadFixed64()}))
	}
	return records
}
