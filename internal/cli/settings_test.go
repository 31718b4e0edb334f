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
	gateway.Flags().String("worker", "", "") // A flag can have the name of a command.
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

func TestAlternativeOfHigherPrecedenceWins(t *testing.T) {
	for name, test := range map[string]struct {
		configText, variable, expectedError string
		arguments, expectedStores           []string
	}{
		"flag over file":        {configText: "stores: a:1", arguments: []string{"--data-dir=trial"}},
		"flag over variable":    {variable: "PLAYHEAD_STORES", arguments: []string{"--data-dir=trial"}},
		"variable over file":    {configText: "stores: a:1", variable: "PLAYHEAD_DATA_DIR"},
		"section over top":      {configText: "stores: a:1\nstore: {wait: {data-dir: trial}}"},
		"lower alternative":     {configText: "data-dir: trial", arguments: []string{"--stores=a:1"}, expectedStores: []string{"a:1"}},
		"same level":            {configText: "stores: a:1\ndata-dir: node", expectedStores: []string{"a:1"}},
		"section of the parent": {configText: "stores: a:1\nstore: {data-dir: node}", expectedStores: []string{"a:1"}},
		"both flags":            {arguments: []string{"--stores=a:1", "--data-dir=trial"}, expectedError: "exclude each other"},
	} {
		t.Run(name, func(t *testing.T) {
			if test.variable != "" {
				t.Setenv(test.variable, "value")
			}
			command := &cobra.Command{Use: "wait", Run: func(*cobra.Command, []string) {}}
			stores := command.Flags().StringSlice("stores", nil, "")
			command.Flags().String("data-dir", "", "")
			MarkAlternative(command.Flags(), "data-dir", "stores")
			parent, root := &cobra.Command{Use: "store"}, &cobra.Command{Use: "playhead", SilenceErrors: true, SilenceUsage: true}
			parent.AddCommand(command)
			root.AddCommand(parent)
			AddSettingSources(root)
			path := filepath.Join(t.TempDir(), "playhead.yaml")
			require.NoError(t, os.WriteFile(path, []byte(test.configText), 0o600))
			root.SetArgs(append([]string{"store", "wait", "--config", path}, test.arguments...))
			if err := root.Execute(); test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
			} else {
				require.NoError(t, err)
				require.ElementsMatch(t, test.expectedStores, *stores)
			}
		})
	}
}

func TestItemOfAYAMLListIsNeverSplit(t *testing.T) {
	settings, err := runWorker(t, `stores: ["Lectures, Talks", 'The "Ring"', c]`)
	require.NoError(t, err)
	require.Equal(t, []string{"Lectures, Talks", `The "Ring"`, "c"}, settings.stores)
}

func TestListItemsAreTrimmed(t *testing.T) {
	requireTrimmed := func(configText string, arguments ...string) {
		settings, err := runWorker(t, configText, arguments...)
		require.NoError(t, err)
		require.Equal(t, []string{"a:1", "b:2"}, settings.stores)
	}
	requireTrimmed("stores: a:1, b:2")
	requireTrimmed("", "--stores", " a:1, b:2 ")
	t.Setenv("PLAYHEAD_STORES", "a:1 ,\tb:2")
	requireTrimmed("")
}

func TestNoFormOfASectionIsIgnored(t *testing.T) {
	for text, expected := range map[string]string{
		"---\nlisten: ':80'\n---\nworker:\n  worker-slots: 2": "several YAML documents",
		"worker:\n  - worker-slots: 2":                        `line 2: section "worker" is no mapping`,
		"worker:\n  worker-slots:2":                           `line 2: section "worker" is no mapping`,
	} {
		_, err := runWorker(t, text)
		require.ErrorContains(t, err, expected)
	}
	for _, text := range []string{
		"gateway: &shared {config: a}\nworker: *shared\nworker-slots: 2",
		"---\nworker-slots: 2\nworker: http://host:80\n---\n",
	} {
		settings, err := runWorker(t, text)
		require.NoError(t, err)
		require.Equal(t, 2, settings.slots)
	}
	_, err := runWorker(t, "gateway: &shared {listen: ':80'}\nworker: *shared")
	require.ErrorContains(t, err, `key "listen" is not a flag or subcommand of "playhead worker"`)
}
