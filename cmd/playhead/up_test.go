package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/cli"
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

func TestUpWritesNothingIntoItsSource(t *testing.T) {
	root := t.TempDir()
	source := filepath.Join(root, "source")
	require.NoError(t, errors.Join(os.MkdirAll(source+"/films", 0o700), os.Symlink("source/films", root+"/link")))
	t.Chdir(source)
	completeConfig := func(location, arguments string) error {
		flags := newUpCommand([]*cobra.Command{newGatewayCommand(), newWorkerCommand(), newStoreCommand()}).Flags()
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		options := upOptions{gateways: 1, schedulers: 1, stores: 1}
		options.config.DataDirectory = flags.Lookup("data-dir").Value.String()
		return options.completeConfig(flags, location)
	}
	for arguments, flagName := range map[string]string{
		"": "--data-dir", "--data-dir .": "--data-dir", "--data-dir ../link/new/data": "--data-dir",
		"--data-dir ../data --cold-tier films/tier": "--cold-tier", "--data-dir ../data --access-log log": "--access-log",
	} {
		require.ErrorContains(t, completeConfig(".", arguments), "pass a "+flagName+" outside it", arguments)
	}
	require.ErrorContains(t, completeConfig("s3://archive/", "--data-dir ../data --cold-tier s3://archive/tier"), "--cold-tier")
	require.NoError(t, completeConfig("s3://archive/titles", "--data-dir ../data --cold-tier s3://archive/titles-tier"))
	require.NoError(t, completeConfig(".", "--data-dir ../source-data"))
	require.NoError(t, completeConfig(".", "--data-dir .."))
	paths, _ := filepath.Glob(source + "/*/*")
	require.Empty(t, paths)

	require.NoError(t, os.WriteFile("films/layout.json", nil, 0o600))
	var warnings strings.Builder
	require.NoError(t, checkOutsideSource(&warnings, source, "films", map[string]string{"--data-dir": "films"}))
	require.Contains(t, warnings.String(), "--data-dir films is inside the source")
}

func TestUpPassesEachListItemOnUnchanged(t *testing.T) {
	parent, child := newGatewayCommand().Flags(), newGatewayCommand().Flags()
	require.NoError(t, parent.Set("public-directories", `"Lectures, Talks","The ""Ring""",open`))
	require.NoError(t, child.Parse(formatArguments(parent.Lookup("public-directories"), "/")))
	directories, err := child.GetStringSlice("public-directories")
	require.NoError(t, err)
	require.Equal(t, []string{"Lectures, Talks", `The "Ring"`, "open"}, directories)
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

func TestUpAppliesTheAccessSettingsOfTheGatewaySectionAndWarnsOfOthers(t *testing.T) {
	expectedValues := map[string]string{
		"token-keys": "token.keys", "token-jwks": "https://login.example/keys", "token-issuer": "login", "token-audience": "archive",
		"revoked-tokens": "revoked.txt", "encrypt-delivery": "true",
	}
	text := "store:\n  cold-tier: cold\ngateway:\n  public-directories: open\n  log-level: warn\n"
	for name, value := range expectedValues {
		text += "  " + name + ": " + value + "\n"
	}
	path := filepath.Join(t.TempDir(), "playhead.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	root, roles := &cobra.Command{Use: "playhead"}, []*cobra.Command{newGatewayCommand(), newWorkerCommand(), newStoreCommand()}
	up := newUpCommand(roles)
	up.RunE = func(*cobra.Command, []string) error { return nil }
	root.AddCommand(append(roles, up)...)
	cli.AddSettingSources(root)
	var warnings strings.Builder
	root.SetErr(&warnings)
	root.SetArgs([]string{"up", "--config", path, "--log-level", "info"})
	require.NoError(t, root.Execute())
	for name, value := range expectedValues {
		require.Equal(t, value, up.Flag(name).Value.String(), name)
		require.NotEmpty(t, formatArguments(up.Flag(name), "/"), name)
	}
	require.False(t, up.Flag("cold-tier").Changed)
	require.Contains(t, warnings.String(), "up ignores gateway.public-directories, store.cold-tier in the config file")
}
