package keycheck

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

type memoryStore struct {
	objects sync.Map
	// getErrors are returned by the next calls of Get.
	getErrors     []error
	epoch         atomic.Uint64
	beforePublish func()
}

func (s *memoryStore) GetEpoch() uint64 { return s.epoch.Load() }

func (s *memoryStore) Get(ctx context.Context, key segment.Key) (object storeclient.Object, err error) {
	if len(s.getErrors) > 0 {
		err, s.getErrors = s.getErrors[0], s.getErrors[1:]
		return object, err
	}
	return s.Read(ctx, model.Entry{Key: key})
}

func (s *memoryStore) Read(_ context.Context, entry model.Entry) (storeclient.Object, error) {
	if data, ok := s.objects.Load(entry.Key); ok {
		return storeclient.Object{Data: data.([]byte)}, nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

func (s *memoryStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	if s.beforePublish != nil {
		s.beforePublish()
	}
	if content.Epoch != nil && *content.Epoch != s.GetEpoch() {
		return model.Entry{}, false, storeclient.ErrEpochEnded
	}
	_, existed := s.objects.LoadOrStore(key, content.Data)
	return model.Entry{Key: key}, !existed, nil
}

func writeKeyFile(t *testing.T, lines ...string) string {
	path := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, keyfile.Create(path, lines...))
	return path
}

func TestSegmentKeys(t *testing.T) {
	store := &memoryStore{}
	oldKey, newKey, wrongKey := keyring.GenerateKey(), keyring.GenerateKey(), keyring.GenerateKey()
	loadKeyring := func(lines ...string) *keyring.Keyring {
		keys, err := keyring.Load(writeKeyFile(t, lines...))
		require.NoError(t, err)
		return keys
	}
	startNode := func(lines ...string) error { return CheckSegmentKeys(t.Context(), store, loadKeyring(lines...)) }

	require.NoError(t, startNode(oldKey))
	require.ErrorContains(t, startNode(wrongKey), "wrong key")
	store.getErrors = []error{errors.New("unavailable"), model.ErrNotFound}
	require.ErrorContains(t, startNode(wrongKey), "wrong key", "after an outage and a stale miss")
	require.NoError(t, startNode(oldKey, newKey))
	require.NoError(t, startNode(oldKey), "an added key is not required until it is promoted")
	require.NoError(t, startNode(newKey, oldKey))
	require.ErrorContains(t, startNode(oldKey), loadKeyring(newKey).GetActiveID())
	require.ErrorContains(t, startNode(newKey), loadKeyring(oldKey).GetActiveID())
	require.NoError(t, startNode(newKey, "lost "+loadKeyring(oldKey).GetActiveID()))
	store.getErrors = []error{model.ErrRetired}
	require.NoError(t, startNode(newKey), "a purged log starts again")
}

func TestIdentities(t *testing.T) {
	store, directory := &memoryStore{}, t.TempDir()
	openCatalog := func(identityFile string) *archive.Catalog {
		catalog, err := archive.Open(archive.Config{Location: directory, IdentityFiles: []string{identityFile}})
		require.NoError(t, err)
		return catalog
	}
	sealToNewIdentity := func(name string) (identityFile string) {
		secretKey, publicKey, err := sealed.GenerateIdentity(false)
		require.NoError(t, err)
		recipient, err := sealed.ParseRecipient(publicKey)
		require.NoError(t, err)
		objects, err := objectstore.OpenExisting(directory)
		require.NoError(t, err)
		replaced, err := objectstore.StatReplaced(t.Context(), objects, name)
		require.NoError(t, err)
		writer := sealed.Writer{Store: objects, Recipients: []age.Recipient{recipient}}
		require.NoError(t, writer.WriteAgeFile(t.Context(), replaced, strings.NewReader("video")))
		return writeKeyFile(t, secretKey)
	}
	startWorker := func(identityFile string) error { return CheckIdentities(t.Context(), store, openCatalog(identityFile)) }
	unusedFile := sealToNewIdentity("film.age")
	rightFile, wrongFile := sealToNewIdentity("film.age"), sealToNewIdentity("foreign.age")
	require.ErrorContains(t, startWorker(unusedFile), "decrypts no title")
	require.NoError(t, startWorker(wrongFile), "it decrypts a title, and nothing is recorded yet")

	catalog := openCatalog(rightFile)
	go func() { _ = RecordKeys(t.Context(), store, catalog, nil) }()
	revision, err := catalog.GetRevision(t.Context(), "film.age")
	require.NoError(t, err)
	_, err = catalog.Open(t.Context(), "film.age", revision)
	require.NoError(t, err)
	isRefused := func() bool { return problem.GetCode(startWorker(wrongFile)) == problem.WrongKey }
	require.Eventually(t, isRefused, time.Minute, time.Millisecond)
	require.NoError(t, startWorker(rightFile))

	require.NoError(t, startWorker(sealToNewIdentity("film.age")), "the old identity is not required after resealing")
	require.NoError(t, startWorker(rightFile), "one title with another key stops no worker")
}

func TestActiveKeyIsRecordedAgainAfterARestore(t *testing.T) {
	store := &memoryStore{}
	used, err := keyring.Load(writeKeyFile(t, keyring.GenerateKey()))
	require.NoError(t, err)
	catalog, err := archive.Open(archive.Config{Location: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, CheckSegmentKeys(t.Context(), store, used))
	go func() { _ = RecordKeys(t.Context(), store, catalog, used) }()

	store.objects.Clear()
	store.epoch.Add(1)
	require.Eventually(t, func() bool {
		log := recordLog{store: store, name: segmentKeyLogName}
		return log.synchronize(t.Context(), record{}, func(record) error { return nil }) == nil &&
			log.isRecorded(record{KeyID: used.GetActiveID()})
	}, time.Minute, time.Millisecond)
}

func TestLostKeyIsReportedUnlessItsSegmentsWerePurged(t *testing.T) {
	oldKey, newKey := keyring.GenerateKey(), keyring.GenerateKey()
	oldKeys, err := keyring.Load(writeKeyFile(t, oldKey))
	require.NoError(t, err)
	newKeys, err := keyring.Load(writeKeyFile(t, newKey, "lost "+oldKeys.GetActiveID()))
	require.NoError(t, err)
	allKeys, err := keyring.Load(writeKeyFile(t, newKey, oldKey))
	require.NoError(t, err)
	for steps, expectedCount := range map[string]int{
		"use lose": 1, "use purge lose": 0, "use lose purge": 0, "use lose purge lose": 0, "use purge use lose": 1,
		"use purge lose restore": 1, "use lose find": 0,
	} {
		store := &memoryStore{}
		ctx, cancel := context.WithCancel(t.Context())
		for step := range strings.FieldsSeq(steps) {
			if keys := map[string]*keyring.Keyring{"use": oldKeys, "lose": newKeys, "find": allKeys}[step]; keys != nil {
				require.NoError(t, CheckSegmentKeys(ctx, store, keys))
			} else if step == "restore" {
				store.objects.Clear()
			} else {
				require.NoError(t, RecordPurge(ctx, store, oldKeys.GetActiveID()))
			}
		}
		WatchLostKeys(ctx, store, newKeys, func(keyIDs []string) {
			cancel()
			require.Len(t, keyIDs, expectedCount, steps)
		})
	}
}

func TestSecondLossOfAKeyIsRecordedAgainAfterARestore(t *testing.T) {
	const keyID = "0123456789abcdef"
	keys, err := keyring.Load(writeKeyFile(t, keyring.GenerateKey(), "lost "+keyID))
	require.NoError(t, err)
	declarationCounts := map[string]int{}
	// The second store is a backup of the first.
	for _, lostStates := range [][]bool{{true, false, true}, {true, false}} {
		log := recordLog{store: &memoryStore{}, name: lostKeyLogName}
		for _, isLost := range lostStates {
			require.NoError(t, log.synchronize(t.Context(), record{KeyID: keyID, IsLost: isLost}, acceptRecord))
		}
		require.NoError(t, restoreLostKeys(t.Context(), log.store, keys, declarationCounts))
		isLost, err := ReadLostKeys(t.Context(), log.store)
		require.NoError(t, err)
		require.True(t, isLost[keyID])
	}
}

func TestRecordThatIsPublishedAcrossARestoreLeavesNoGap(t *testing.T) {
	store := &memoryStore{}
	require.NoError(t, RecordPurge(t.Context(), store, "undone"))
	store.beforePublish = sync.OnceFunc(func() {
		store.objects.Clear()
		store.epoch.Add(1)
	})
	require.NoError(t, RecordPurge(t.Context(), store, "later"))
	isLost, err := ReadLostKeys(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"later": false}, isLost)
}
