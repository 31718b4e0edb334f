package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestSealRefusesAManifestThatHidesOtherTitles(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	names := []string{"film.mp4", "talks/a.mkv", "courses/week/b.mp4.age", "notes/README", "notes/000.age", "own/film.mp4"}
	for _, name := range names {
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte("media"), 0o600)))
	}
	sealTitle := func(input, output string) error {
		command := newSealCommand()
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetArgs([]string{"--force", "--recipient", identity.Recipient().String(), input, output})
		return command.ExecuteContext(t.Context())
	}
	for directory, title := range map[string]string{"talks": "talks/a.mkv", "courses": "courses/week/b.mp4.age"} {
		require.ErrorContains(t, sealTitle("film.mp4", directory+".playhead"), title)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.NoFileExists(t, directory+".playhead")
	}
	require.NoError(t, sealTitle("film.mp4", "notes.playhead"))
	require.NoError(t, sealTitle("own/film.mp4", "own.playhead"))
	require.NoError(t, sealTitle("film.mp4", "new.playhead"))
	require.NoError(t, os.Remove("new.playhead"))
	require.NoError(t, sealTitle("film.mp4", "new.playhead"), "the chunks of an interrupted run are no titles")
}
