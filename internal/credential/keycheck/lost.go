package keycheck

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/wait"
)

const (
	lostKeyLogName      = "lost-segment-keys"
	lostKeyPollInterval = time.Second
)

// readLastRecords reads the new records of the log, and returns the last one of each key ID.
func (l *recordLog) readLastRecords(ctx context.Context) (map[string]record, error) {
	err := l.synchronize(ctx, record{}, acceptRecord)
	lastRecords := map[string]record{}
	for _, seen := range l.records {
		lastRecords[seen.KeyID] = seen
	}
	return lastRecords, err
}

func acceptRecord(record) error { return nil }

// ReadLostKeys reports for each segment key ID whether the last node to start declared it lost.
func ReadLostKeys(ctx context.Context, store Store) (map[string]bool, error) {
	log, isLost := recordLog{store: store, name: lostKeyLogName}, map[string]bool{}
	lastRecords, err := log.readLastRecords(ctx)
	for id, last := range lastRecords {
		isLost[id] = last.IsLost
	}
	return isLost, err
}

// recordLostKeys records the keys that have been declared lost, and those that have been found again.
func recordLostKeys(ctx context.Context, store Store, keys *keyring.Keyring) error {
	log := recordLog{store: store, name: lostKeyLogName}
	lastRecords, err := log.readLastRecords(ctx)
	for id, isLost := range keys.GetLostByID() {
		last := lastRecords[id]
		isPurged := last.IsPurged && id != keys.GetActiveID()
		if err == nil && (isLost != last.IsLost || isPurged != last.IsPurged) {
			err = log.synchronize(ctx, record{KeyID: id, IsLost: isLost, IsPurged: isPurged}, acceptRecord)
		}
	}
	return err
}

// restoreLostKeys records each lost one of keys whose declaration a restore of the store has undone. It does not override
// a node that has found the key again. declarationCounts holds, by key ID, the number that the previous call left in the log.
func restoreLostKeys(ctx context.Context, store Store, keys *keyring.Keyring, declarationCounts map[string]int) error {
	log := recordLog{store: store, name: lostKeyLogName}
	lastRecords, err := log.readLastRecords(ctx)
	for id, isLost := range keys.GetLostByID() {
		if err == nil && isLost && log.countLossDeclarations(id) < max(declarationCounts[id], 1) {
			err = log.synchronize(ctx, record{KeyID: id, IsLost: true, IsPurged: lastRecords[id].IsPurged}, acceptRecord)
		}
		declarationCounts[id] = log.countLossDeclarations(id)
	}
	return err
}

func (l *recordLog) countLossDeclarations(keyID string) (count int) {
	for _, seen := range l.records {
		if seen.KeyID == keyID && seen.IsLost {
			count++
		}
	}
	return count
}

// RecordPurge records that all segments under the segment key keyID have been purged.
func RecordPurge(ctx context.Context, store Store, keyID string) error {
	log := recordLog{store: store, name: lostKeyLogName}
	lastRecords, err := log.readLastRecords(ctx)
	if err != nil {
		return err
	}
	return log.synchronize(ctx, record{KeyID: keyID, IsLost: lastRecords[keyID].IsLost, IsPurged: true}, acceptRecord)
}

// WatchLostKeys passes to report the sorted IDs of the keys that were declared lost without a recorded purge of their
// segments, until ctx is done. While there is none, it reads the store again only after a restore.
func WatchLostKeys(ctx context.Context, store Store, keys *keyring.Keyring, report func(keyIDs []string)) {
	var keyIDs []string
	declarationCounts := map[string]int{}
	for readEpoch, hasRead := uint64(0), false; ctx.Err() == nil; _ = wait.Sleep(ctx, lostKeyPollInterval) {
		if hasRead && len(keyIDs) == 0 && store.GetEpoch() == readEpoch {
			continue
		}
		readEpoch, hasRead = store.GetEpoch(), true
		if restoreLostKeys(ctx, store, keys, declarationCounts) != nil {
			return
		}
		log := recordLog{store: store, name: lostKeyLogName}
		lastRecords, err := log.readLastRecords(ctx)
		if err != nil {
			return // The log has a malformed record, or ctx is done.
		}
		needsNoPurge := func(id string) bool { return !lastRecords[id].IsLost || lastRecords[id].IsPurged }
		keyIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(lastRecords)), needsNoPurge)
		report(keyIDs)
	}
}
