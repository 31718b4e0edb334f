package sealed

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

// digestLedger records which stores have the digests of the chunks that a worker has read of one title. The plaintext cache
// hides later reads of a chunk, so a save that was declined or has failed cannot wait for one.
type digestLedger struct {
	mutex        sync.Mutex
	chunkByIndex map[int]ledgerChunk
	stateByStore map[any]*ledgerState
}

type ledgerChunk struct {
	// id is the key of the digests in GCMReader.chunks.
	id SliceID
	// unsaved keeps them beyond that cache's lifetime, until any store has them.
	unsaved *authenticChunk
}

// ledgerState describes one DigestStore. The keys of isSaved are a subset of those of chunkByIndex.
type ledgerState struct {
	isSaved  map[int]bool
	isSaving bool
}

// ensureState requires the mutex.
func (l *digestLedger) ensureState(storeID any) *ledgerState {
	if l.stateByStore == nil {
		l.chunkByIndex, l.stateByStore = map[int]ledgerChunk{}, map[any]*ledgerState{}
	}
	if l.stateByStore[storeID] == nil {
		l.stateByStore[storeID] = &ledgerState{isSaved: map[int]bool{}}
	}
	return l.stateByStore[storeID]
}

// markSaved requires the mutex.
func (l *digestLedger) markSaved(state *ledgerState, index int, id SliceID) {
	l.chunkByIndex[index], state.isSaved[index] = ledgerChunk{id: id}, true
}

// addToLedger notes a read of chunk index, and offers its digests if they are new.
func (t *ChunkedTitle) addToLedger(ctx context.Context, index int, id SliceID, authentic authenticChunk) {
	storeID, ledger := findDigestStoreID(ctx), &t.ledger
	if storeID == nil {
		return
	}
	ledger.mutex.Lock()
	state := ledger.ensureState(storeID)
	if authentic.storeID == storeID {
		ledger.markSaved(state, index, id)
	}
	isNew := !state.isSaved[index] && ledger.chunkByIndex[index].unsaved == nil
	if isNew {
		ledger.chunkByIndex[index] = ledgerChunk{id, new(authentic)}
	}
	ledger.mutex.Unlock()
	if isNew {
		t.OfferDigests(ctx)
	}
}

// OfferDigests implements DigestSaver.
func (t *ChunkedTitle) OfferDigests(ctx context.Context) {
	store, ledger := findDigestStore(ctx), &t.ledger
	if store == nil {
		return
	}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if state := ledger.ensureState(store.GetID()); !state.isSaving && len(state.isSaved) < len(ledger.chunkByIndex) {
		state.isSaving = store.StartSave(func(ctx context.Context) { t.saveLedger(ctx, store, state) })
	}
}

// saveLedger runs until state lacks no chunk, or a save fails. The next OfferDigests then tries again.
func (t *ChunkedTitle) saveLedger(ctx context.Context, store DigestStore, state *ledgerState) {
	for hasFailed := false; ; {
		chunkByIndex := t.takeUnsavedChunks(state, hasFailed)
		if len(chunkByIndex) == 0 {
			return
		}
		saves, ctx := errgroup.WithContext(ctx)
		saves.SetLimit(parallelRecordSaves)
		for index, chunk := range chunkByIndex {
			saves.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				} else if err := (digestEntry{t.locateRecords(index), *chunk.unsaved}).saveAlone(ctx, store); err != nil {
					return err
				}
				t.ledger.mutex.Lock()
				defer t.ledger.mutex.Unlock()
				t.ledger.markSaved(state, index, chunk.id)
				return nil
			})
		}
		hasFailed = saves.Wait() != nil
	}
}

// takeUnsavedChunks returns the chunks that state lacks, with their digests. With none, or after a failure, it ends the save.
func (t *ChunkedTitle) takeUnsavedChunks(state *ledgerState, hasFailed bool) map[int]ledgerChunk {
	ledger, chunkByIndex := &t.ledger, map[int]ledgerChunk{}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for index, chunk := range ledger.chunkByIndex {
		if hasFailed || state.isSaved[index] {
			continue
		} else if chunk.unsaved != nil {
			chunkByIndex[index] = chunk
		} else if cached, isCached := t.gcm.chunks.GetIfPresent(chunk.id); isCached {
			chunkByIndex[index] = ledgerChunk{chunk.id, &cached}
		} else { // Another version has saved it long ago.
			delete(ledger.chunkByIndex, index)
			for _, other := range ledger.stateByStore {
				delete(other.isSaved, index)
			}
		}
	}
	state.isSaving = len(chunkByIndex) > 0
	return chunkByIndex
}
