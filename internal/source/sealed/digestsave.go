package sealed

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// parallelRecordSaves bounds the concurrent saves of one title's records.
const parallelRecordSaves = 4

// DigestSaver is an open title that can have GCM chunks. Both methods use the DigestStore of ctx, and return at once.
type DigestSaver interface {
	// OfferDigests saves the digests of each chunk that this worker has read, and that the store lacks.
	OfferDigests(ctx context.Context)
	// InheritDigests copies the records of the title's other versions, which retention purges first.
	InheritDigests(ctx context.Context)
}

// digestEntry holds the digests of one chunk.
type digestEntry struct {
	chunkRecords
	authentic authenticChunk
}

func (e digestEntry) saveAlone(ctx context.Context, store DigestStore) error {
	_, err := store.SaveRecord(ctx, e.index, e.appendEntry(nil, e.authentic))
	return err
}

func (t *ChunkedTitle) endsGroup(index int) bool {
	return index+1 == len(t.chunks) || t.locateRecords(index+1).groupNumber != t.locateRecords(index).groupNumber
}

// saveGroup stores entries of one group. A record is write-once, so each chunk that an earlier one lacks gets its own.
func saveGroup(ctx context.Context, store DigestStore, entries []digestEntry) error {
	if len(entries) == 0 {
		return nil
	}
	var record []byte
	for _, entry := range entries {
		record = entry.appendEntry(record, entry.authentic)
	}
	if isWinner, err := store.SaveRecord(ctx, entries[0].groupNumber, record); isWinner || err != nil {
		return err
	}
	return saveOutsideGroup(ctx, store, entries)
}

// saveOutsideGroup gives its own record to each of entries that the record of their group lacks.
func saveOutsideGroup(ctx context.Context, store DigestStore, entries []digestEntry) error {
	if len(entries) == 0 {
		return nil
	}
	record, err := store.ReadRecord(ctx, entries[0].groupNumber)
	if err != nil {
		return err
	}
	var saves errgroup.Group
	saves.SetLimit(parallelRecordSaves)
	for _, entry := range entries {
		if _, isFound := entry.findEntry(record); !isFound {
			saves.Go(func() error { return entry.saveAlone(ctx, store) })
		}
	}
	return saves.Wait()
}

// InheritDigests implements DigestSaver. After a failure, requireDigests still finds the records while their version exists.
func (t *ChunkedTitle) InheritDigests(ctx context.Context) {
	store := findDigestStore(ctx)
	if store == nil || !slices.ContainsFunc(t.chunks, func(chunk *Chunk) bool { return chunk.Cipher == CipherGCM }) {
		return
	}
	store.StartSave(func(ctx context.Context) {
		var group []chunkRecords
		for index := range t.chunks {
			if group = append(group, t.locateRecords(index)); !t.endsGroup(index) {
				continue
			} else if inheritGroup(ctx, store, group) != nil {
				return
			}
			group = nil
		}
	})
}

// inheritGroup copies only authentic entries: that of a chunk which has been replaced would occupy the new one's record.
func inheritGroup(ctx context.Context, store DigestStore, group []chunkRecords) error {
	groupRecords, err := store.ReadOtherRecords(ctx, group[0].groupNumber)
	if err != nil {
		return err
	}
	var entries []digestEntry
	save := saveOutsideGroup // The record of the group stays free for an index pass, unless one has supplied it.
	for _, records := range group {
		authentic, isFound := records.findEntryInAny(groupRecords)
		if isFound {
			save = saveGroup
		} else if singleRecords, err := store.ReadOtherRecords(ctx, records.index); err != nil {
			return err
		} else if authentic, isFound = records.findEntryInAny(singleRecords); !isFound {
			continue
		}
		entries = append(entries, digestEntry{records, authentic})
	}
	return save(ctx, store, entries)
}
