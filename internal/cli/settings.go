package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// EnvironmentPrefix starts the name of every variable that sets a flag.
const EnvironmentPrefix = "PLAYHEAD_"

// AddSettingSources lets every flag below root also come from the environment or
// from a YAML file named by --config. The command line takes precedence, then
// the environment, then the file's section for the command, then its top level.
func AddSettingSources(root *cobra.Command) {
	path := root.PersistentFlags().String("config", "",
		"YAML file of flag values; "+EnvironmentPrefix+"FLAG_NAME variables also set flags")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := applyEnvironment(command.Flags()); err != nil || *path == "" {
			return err
		}
		if err := applyConfigFile(command, *path); err != nil {
			return fmt.Errorf("config file %s: %w", *path, err)
		}
		return nil
	}
}

func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	return errors.Join(errs...)
}

func applyConfigFile(command *cobra.Command, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var section map[string]yaml.Node
	if err := yaml.Unmarshal(text, &section); err != nil {
		return err
	}
	return applySection(command, command.Root(), section)
}

// applySection validates the section of owner, and applies it to the flags of
// running if owner is running or one of its ancestors.
func applySection(running, owner *cobra.Command, section map[string]yaml.Node) error {
	for _, child := range owner.Commands() {
		value, exists := section[child.Name()]
		if !exists || value.Kind != yaml.MappingNode && value.Tag != "!!null" {
			continue
		}
		delete(section, child.Name())
		var childSection map[string]yaml.Node
		if err := value.Decode(&childSection); err != nil {
			return err
		}
		if err := applySection(running, child, childSection); err != nil {
			return err
		}
	}
	isActive := strings.HasPrefix(running.CommandPath()+" ", owner.CommandPath()+" ")
	for key, value := range section {
		name := strings.ReplaceAll(key, "_", "-")
		if !hasFlag(owner, name) {
			return fmt.Errorf("line %d: key %q is not a flag or subcommand of %q", value.Line, key, owner.CommandPath())
		}
		if flag := running.Flags().Lookup(name); isActive && flag != nil && !flag.Changed {
			if err := setFlag(running.Flags(), flag, &value); err != nil {
				return fmt.Errorf("line %d: key %q: %w", value.Line, key, err)
			}
		}
	}
	return nil
}

func hasFlag(command *cobra.Command, name string) bool {
	return command.Flag(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return hasFlag(child, name) })
}

func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, value *yaml.Node) error {
	var items []string
	if _, isList := flag.Value.(pflag.SliceValue); !isList || value.Decode(&items) != nil {
		items = make([]string, 1)
		if value.Decode(&items[0]) != nil {
			return fmt.Errorf("expected one %s value", flag.Value.Type())
		}
	}
	for _, item := range items {
		if err := flags.Set(flag.Name, item); err != nil {
			return err
		}
	}
	return nil
}
