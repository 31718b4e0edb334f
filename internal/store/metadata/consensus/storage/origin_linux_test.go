package storage_test

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
)

func TestOriginTellsACopyFromARestart(t *testing.T) {
	const fileTimeResolution = 12 * time.Millisecond
	for name, test := range map[string]struct {
		// script runs in the parent of the directories "live" and "backup".
		script     string
		isRestored bool
		expected   storage.Origin
	}{
		"restart":            {script: "true", expected: storage.Original},
		"rename and chmod":   {script: "mv live other && chmod -R g+r other && mv other live", expected: storage.Original},
		"earlier format":     {script: "rm live/origin-*", expected: storage.Original},
		"move":               {script: "mv live old && cp -a old live", expected: storage.Copied},
		"restore":            {script: "rm -r live && cp -a backup live", expected: storage.Copied},
		"restore in place":   {script: "cp -a backup/origin-* live", expected: storage.Copied},
		"declared, no trace": {script: "true", isRestored: true, expected: storage.Restored},
	} {
		t.Run(name, func(t *testing.T) {
			parent := t.TempDir()
			runScript := func(script string) {
				time.Sleep(fileTimeResolution)
				command := exec.CommandContext(t.Context(), "sh", "-c", script)
				command.Dir, command.Stderr = parent, os.Stderr
				require.NoError(t, command.Run())
			}
			useStorage := func(isRestored bool, use func(*storage.Storage)) {
				opened, err := storage.Open(storage.Config{
					ID: 1, FS: vfs.Default, Directory: filepath.Join(parent, "live"), Logger: slog.New(slog.DiscardHandler),
					GetFileID: storage.GetFileID, IsRestored: isRestored,
				})
				require.NoError(t, err)
				use(opened)
				require.NoError(t, opened.RenewOriginMarker())
				require.NoError(t, opened.Close())
			}
			useStorage(false, func(*storage.Storage) { runScript("mkdir backup && cp -a live/origin-* live/marker.* backup") })
			runScript(test.script)
			useStorage(test.isRestored, func(opened *storage.Storage) { require.Equal(t, test.expected, opened.GetOrigin()) })
			useStorage(false, func(opened *storage.Storage) {
				require.Equal(t, test.expected, opened.GetOrigin(), "the origin lasts until a recovery completes")
				require.NoError(t, opened.MarkOriginal())
			})
			useStorage(false, func(opened *storage.Storage) { require.Equal(t, storage.Original, opened.GetOrigin()) })
		})
	}
}
