// Package keycheck stops a node that was started with the wrong keys. The store
// holds the fingerprints of the keys that the cluster has used, and a starting
// node compares its own against them. Each call waits for the store until its
// context is done.
package keycheck

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/wait"
)

const (
	segmentKeyLogName, identityLogName = "segment-keys", "identities"

	sampleTitleCount = 100
	sampleTimeout    = 15 * time.Second
)

// CheckSegmentKeys fails with problem.WrongKey unless keys lists every segment key
// that the cluster has used, and then records its active key. A worker must pass
// it before it publishes, because an object sealed with the wrong key is permanent.
func CheckSegmentKeys(ctx context.Context, store Store, keys *keyring.Keyring) error {
	log := recordLog{store: store, name: segmentKeyLogName}
	err := log.synchronize(ctx, record{KeyID: keys.GetActiveID()}, func(used record) error {
		if keys.IsListed(used.KeyID) {
			return nil
		}
		return problem.Errorf(problem.WrongKey, "wrong key: --segment-keys lacks key %[1]s, with which this cluster seals "+
			"segments. Use the key file of the other nodes or, if that key is lost, add the line \"lost %[1]s\"", used.KeyID)
	})
	if err != nil {
		return err
	}
	return recordLostKeys(ctx, store, keys)
}

// CheckIdentities fails with problem.WrongKey if catalog lacks an identity that
// the cluster has used and cannot open the title recorded with it. An identity
// is therefore no longer required once that title is resealed or deleted. Until
// the cluster has used one of its identities, catalog must also pass checkFirstTitles.
func CheckIdentities(ctx context.Context, store Store, catalog *archive.Catalog) error {
	log := recordLog{store: store, name: identityLogName}
	err := log.synchronize(ctx, record{}, func(used record) error {
		name, err := segment.DecodeTitleID(used.TitleID)
		if err != nil || catalog.HasIdentity(used.KeyID) || !isWrongKey(ctx, catalog, name) {
			return nil
		}
		return problem.Errorf(problem.WrongKey,
			"wrong key: --identity does not decrypt %q, which this cluster decrypted with identity %s", name, used.KeyID)
	})
	isHeld := func(used record) bool { return catalog.HasIdentity(used.KeyID) }
	if err != nil || !catalog.HasIdentities() || slices.ContainsFunc(log.records, isHeld) {
		return err
	}
	return checkFirstTitles(ctx, catalog)
}

// checkFirstTitles fails with problem.WrongKey if all of the first titles need
// another identity. An empty, slow or unavailable source passes.
func checkFirstTitles(ctx context.Context, catalog *archive.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	names, _, _ := catalog.List(ctx, "", sampleTitleCount)
	isAccepted := func(name string) bool { return !isWrongKey(ctx, catalog, name) }
	if len(names) == 0 || slices.ContainsFunc(names, isAccepted) {
		return nil
	}
	return problem.Errorf(problem.WrongKey,
		"wrong key: --identity decrypts no title of the source (tried %d, starting with %q)", len(names), names[0])
}

// RecordKeys records each identity of catalog once it has decrypted a title, so a wrong one is never recorded. A restore
// of the store can undo records, so it repeats them, and that of the active one of keys, in each new epoch of the store.
// keys can be nil. It returns when ctx is done.
func RecordKeys(ctx context.Context, store Store, catalog *archive.Catalog, keys *keyring.Keyring) error {
	recordsByLog, declarationCounts := map[string][]record{}, map[string]int{}
	if keys != nil {
		recordsByLog[segmentKeyLogName] = []record{{KeyID: keys.GetActiveID()}}
	}
	for recordedEpoch := uint64(0); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case use := <-catalog.GetIdentityUses():
			own := record{KeyID: use.IdentityID, TitleID: segment.EncodeTitleID(use.TitleName)}
			recordsByLog[identityLogName] = append(recordsByLog[identityLogName], own)
		case <-time.After(wait.ComputeTickDelay(retryInterval)):
			if store.GetEpoch() == recordedEpoch {
				continue
			}
		}
		recordedEpoch = store.GetEpoch()
		for name, records := range recordsByLog {
			log := recordLog{store: store, name: name}
			for _, own := range records {
				if err := log.synchronize(ctx, own, acceptRecord); err != nil {
					return err
				}
			}
		}
		if keys != nil {
			if err := restoreLostKeys(ctx, store, keys, declarationCounts); err != nil {
				return err
			}
		}
	}
}

func isWrongKey(ctx context.Context, catalog *archive.Catalog, name string) bool {
	file, err := catalog.OpenObject(ctx, name)
	if err == nil {
		_ = file.Close()
	}
	return problem.GetCode(err) == problem.WrongKey
}
