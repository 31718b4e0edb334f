package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

type workerSettings struct {
	slots  int
	stores []string
}

func runWorker(t *testing.T, configText string, arguments ...string) (workerSettings, error) {
	var settings workerSettings
	worker := &cobra.Command{Use: "worker", Run: func(*cobra.Command, []string) {}}
	worker.Flags().IntVar(&settings.slots, "worker-slots", 1, "")
	worker.Flags().StringSliceVar(&settings.stores, "stores", []string{"default:1"}, "")
	gateway := &cobra.Command{Use: "gateway"}
	gateway.Flags().String("listen", "", "")
	root := &cobra.Command{Use: "playhead", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(worker, gateway)
	AddSettingSources(root)
	path := filepath.Join(t.TempDir(), "playhead.yaml")
	require.NoError(t, os.WriteFile(path, []byte(configText), 0o600))
	root.SetArgs(append([]string{"worker", "--config", path}, arguments...))
	err := root.Execute()
	return settings, err
}

func TestPrecedence(t *testing.T) {
	requireSlots := func(expected int, configText string, arguments ...string) {
		settings, err := runWorker(t, configText, arguments...)
		require.NoError(t, err)
		require.Equal(t, expected, settings.slots)
	}
	const withSection = "worker-slots: 2\nworker:\n  worker-slots: 3\ngateway:\n  listen: ':80'\n"
	requireSlots(1, "")
	requireSlots(2, "worker_slots: 2\nlisten: ':80'\nworker:\n")
	requireSlots(3, withSection)
	t.Setenv("PLAYHEAD_WORKER_SLOTS", "4")
	requireSlots(4, withSection)
	requireSlots(5, withSection, "--worker-slots=5")
}

func TestListForms(t *testing.T) {
	for _, text := range []string{"stores: a:1,b:2", "stores: [a:1, b:2]", "\ufeffstores:\r\n\r\n  - a:1\r\n  - b:2\r\n"} {
		settings, err := runWorker(t, text)
		require.NoError(t, err)
		require.Equal(t, []string{"a:1", "b:2"}, settings.stores)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	for text, expected := range map[string]string{
		"\nworker-slots: many":        `line 2: key "worker-slots"`,
		"worker-slots: [1, 2]":        `key "worker-slots": expected one int`,
		"slotz: 2":                    `key "slotz" is not a flag`,
		"gateway:\n  worker-slots: 2": `is not a flag or subcommand of "playhead gateway"`,
	} {
		_, err := runWorker(t, text)
		require.ErrorContains(t, err, expected)
	}
	t.Setenv("PLAYHEAD_WORKER_SLOTS", "many")
	_, err := runWorker(t, "")
	require.ErrorContains(t, err, "PLAYHEAD_WORKER_SLOTS")
}
