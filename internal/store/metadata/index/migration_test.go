package index_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

func TestMigrationOfFormat7SurvivesACrashAtEachWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	x := openIndex(t, fs, 1)
	x.applyOne(index.SetColdTier{ID: testTierID})
	var titles []segment.TitleVersion
	for number := range uint64(30) {
		title := segment.TitleVersion{TitleHash: number / 2, Version: segment.Version(number)}
		var commands []index.Command
		for segmentIndex := range uint32(50 * number) {
			key := title.Key(segment.Track720p, segmentIndex)
			commands = append(commands, index.Commit{Key: key, Size: 900, Upload: x.newUpload(1, 1, 1)})
		}
		for packID := range number % 7 {
			begin, commit := newMove(packID+1, model.Entry{Key: title.Key(segment.Track720p, uint32(packID))})
			commands = append(commands, begin, commit)
		}
		x.applyAll(append(commands, index.TouchTitle{Title: title, WatchedAt: time.Unix(int64(1+number%5), 0)})...)
		titles = append(titles, title)
	}
	x.applyOne(index.RetireTitle{Title: titles[9]})
	state := x.GetState()
	require.NoError(t, x.DeleteKeysOfFormat8())
	require.NoError(t, x.Flush())
	require.NoError(t, x.Close())

	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	x = openIndex(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpCreate {
			crashedDisks = append(crashedDisks, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), 0)
	require.NoError(t, x.Close())
	for _, disk := range append(crashedDisks, fs) {
		migrated := openIndex(t, disk, 0)
		require.Equal(t, state, migrated.GetState())
		migrated.requireDerivedKeys(titles)
		startIndex, err := migrated.GetFreedStartIndex()
		require.NoError(t, err)
		require.Equal(t, state.AppliedIndex, startIndex)
		require.NoError(t, migrated.Close())
	}
}
