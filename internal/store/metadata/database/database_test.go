package database

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// writeDatabase returns the latest manifest, which starts with a snapshot of the table of the key "old".
func writeDatabase(t *testing.T, config Config) vfs.File {
	for _, key := range []string{"old", "new"} {
		db, err := config.Open(&pebble.Options{DisableWAL: true})
		require.NoError(t, err)
		require.NoError(t, db.Set([]byte(key), nil, pebble.NoSync))
		require.NoError(t, db.Flush())
		require.NoError(t, db.Close())
	}
	names, err := config.FS.List(config.Directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	manifest, err := config.FS.OpenReadWrite(config.Join(slices.Max(names)).Directory, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return manifest
}

func TestDamagedManifestHidesNoKeyOfItsTables(t *testing.T) {
	for offset, value := int64(0), make([]byte, 1); ; offset++ {
		config := Config{FS: vfs.NewMem(), Directory: "/index", Logger: slog.New(slog.DiscardHandler)}
		manifest := writeDatabase(t, config)
		if count, _ := manifest.ReadAt(value, offset); count == 0 {
			require.Positive(t, offset)
			return
		}
		_, err := manifest.WriteAt([]byte{value[0] ^ 0x10}, offset)
		require.NoError(t, err)
		db, err := config.Open(&pebble.Options{DisableWAL: true})
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			continue
		}
		_, isFound, err := Get(db, []byte("old"), func([]byte) (any, error) { return nil, nil })
		require.True(t, isFound || db.Metrics().Total().TablesCount == 0, "offset %d: %v", offset, err)
		require.NoError(t, db.Close())
	}
}
