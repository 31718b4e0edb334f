package keycheck

import (
	"context"

	"github.com/dimora/playhead/internal/credential/keyring"
)

const lostKeyLogName = "lost-segment-keys"

// ReadLostKeys reports for each segment key ID whether the last node to start declared it lost.
func ReadLostKeys(ctx context.Context, store Store) (map[string]bool, error) {
	log, isLost := recordLog{store: store, name: lostKeyLogName}, map[string]bool{}
	return isLost, log.synchronize(ctx, record{}, func(seen record) error {
		isLost[seen.KeyID] = seen.IsLost
		return nil
	})
}

// recordLostKeys records the keys that have been declared lost, and those that have been found again.
func recordLostKeys(ctx context.Context, store Store, keys *keyring.Keyring) error {
	wasLost, err := ReadLostKeys(ctx, store)
	log := recordLog{store: store, name: lostKeyLogName}
	for id, isLost := range keys.GetLostByID() {
		if err == nil && isLost != wasLost[id] {
			err = log.synchronize(ctx, record{KeyID: id, IsLost: isLost}, func(record) error { return nil })
		}
	}
	return err
}
