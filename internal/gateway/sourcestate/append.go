package sourcestate

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// Readers count the records of a track up to its first gap, and take the last one. So a record at an index from
// before a restore would stay hidden, and would count once later records have filled the gap.

// confirmPredecessor returns the store's epoch in which the record before key exists. The view can predate a restore.
func (t *Tracker) confirmPredecessor(ctx context.Context, key segment.Key) (epoch uint64, err error) {
	if epoch = t.config.Store.GetEpoch(); key.Index > 0 {
		_, err = t.config.Store.Get(ctx, key.Title.Key(key.Track, key.Index-1))
	}
	if errors.Is(err, model.ErrNotFound) {
		return epoch, fmt.Errorf("record %s has no predecessor: %w", key, storeclient.ErrEpochEnded)
	} else if errors.Is(err, model.ErrDestroyed) {
		return epoch, nil // Its index is still taken.
	}
	return epoch, err
}

// appendRecord publishes data at key, whose index the view has given. It reports whether key then holds data.
func (t *Tracker) appendRecord(ctx context.Context, key segment.Key, data []byte) (isStored bool, _ error) {
	epoch, err := t.confirmPredecessor(ctx, key)
	if err != nil {
		return false, err
	}
	winner, isWinner, err := t.config.Store.PublishContent(ctx, key, storeclient.Content{Data: data, Epoch: &epoch})
	return isWinner || winner.Digest == segment.ComputeDigest(data), err
}
