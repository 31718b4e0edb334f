package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/profile"
)

func TestDefaultWorkerCountDependsOnEncoder(t *testing.T) {
	for arguments, expectedCount := range map[string]int{"": 1, "--encoder=fake": 2, "--workers=3": 3} {
		options := upOptions{gateways: 1, schedulers: 1, stores: 1}
		flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
		flags.String("encoder", profile.NameFFmpeg, "")
		flags.IntVar(&options.workers, "workers", 0, "")
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		counts, err := options.buildNodeCounts(flags)
		require.NoError(t, err)
		require.Equal(t, expectedCount, counts[launcher.RoleWorker], arguments)
	}
}

func TestParentOfALinkedWorkingDirectoryIsThatOfItsTarget(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	link := filepath.Join(root, "link")
	require.NoError(t, errors.Join(os.MkdirAll(root+"/disk/work", 0o700), os.Symlink("disk/work", link)))
	for path, expected := range map[string]string{
		"../archive": "/disk/archive", "..": "/disk", "../new/../archive": "/disk/archive", "films/": "/link/films",
	} {
		require.Equal(t, root+expected, resolvePath(link, path), path)
	}
	require.NoError(t, errors.Join(os.Mkdir(root+"/state", 0o700), os.WriteFile(root+"/state/layout.json", nil, 0o600)))
	_, err = resolveDataDirectory(link, "../state")
	require.ErrorContains(t, err, root+"/state holds a store")
}

func TestWorkersOfOneMachineDivideItsCores(t *testing.T) {
	for arguments, expectedCount := range map[string]int{
		"": countCores(), "--workers 3": max(countCores()/3, 1), "--workers 3 --encode-threads 7": 7,
	} {
		options := upOptions{gateways: 1, schedulers: 1, stores: 1}
		flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
		flags.String("encoder", profile.NameFFmpeg, "")
		flags.IntVar(&options.workers, "workers", 0, "")
		threadCount := flags.Int("encode-threads", countCores(), "")
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		_, err := options.buildNodeCounts(flags)
		require.NoError(t, errors.Join(err, options.divideThreads(flags)))
		require.Equal(t, expectedCount, *threadCount, arguments)
	}
}
