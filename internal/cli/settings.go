package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// EnvironmentPrefix starts the name of every variable that sets a flag.
const EnvironmentPrefix = "PLAYHEAD_"

const alternativeAnnotation, countAnnotation, fallbackAnnotation = "alternative", "count", "fallback"

// supervisedAnnotation is the key of MarkSupervised in a command's annotations.
const supervisedAnnotation = "supervised"

// AddSettingSources lets every flag below root also come from the environment or
// from a YAML file named by --config. The command line takes precedence, then
// the environment, then the file's section for the command, then its top level.
func AddSettingSources(root *cobra.Command) {
	path := root.PersistentFlags().String("config", "",
		"YAML file of flag values; "+EnvironmentPrefix+"FLAG_NAME variables also set flags")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		flags := command.Flags()
		if err := resolveAlternatives(flags, true); err != nil {
			return err
		}
		if err := cmp.Or(applyEnvironment(flags), resolveAlternatives(flags, false)); err != nil {
			return err
		}
		if *path != "" {
			if err := applyConfigFile(command, *path); err != nil {
				return fmt.Errorf("config file %s: %w", *path, err)
			}
		}
		return trimLists(flags)
	}
}

// MarkAlternative makes the flag alternative replace the flag preferred, which the caller reads first.
// If a source of higher precedence sets alternative, preferred stays unset. The command line cannot set both.
func MarkAlternative(flags *pflag.FlagSet, alternative, preferred string) {
	_ = flags.SetAnnotation(preferred, alternativeAnnotation, []string{alternative}) // It fails only for an unknown flag.
}

// MarkCount marks a number of nodes whose flag name other commands use for
// the nodes' addresses. It ignores addresses in the environment and at the top level of the file.
func MarkCount(flags *pflag.FlagSet, name string) {
	_ = flags.SetAnnotation(name, countAnnotation, nil) // It fails only for an unknown flag.
}

// MarkFallback gives the flag name, if nothing else sets it, its value in the file's section of the command commandName,
// which MarkSupervised must name.
func MarkFallback(flags *pflag.FlagSet, name, commandName string) {
	_ = flags.SetAnnotation(name, fallbackAnnotation, []string{commandName}) // It fails only for an unknown flag.
}

// MarkSupervised makes command, which starts the commands commandNames, warn of the settings in their sections that it ignores.
func MarkSupervised(command *cobra.Command, commandNames ...string) {
	command.Annotations = map[string]string{supervisedAnnotation: strings.Join(commandNames, " ")}
}

// isForOtherCommands reports whether flag is one of MarkCount, and value holds HOST:PORT addresses.
func isForOtherCommands(flag *pflag.Flag, value yaml.Node) bool {
	if value.Alias != nil {
		value = *value.Alias
	}
	_, isCount := flag.Annotations[countAnnotation]
	return isCount && (value.Kind == yaml.SequenceNode || strings.Contains(value.Value, ":"))
}

// resolveAlternatives runs after each source. It marks a flag whose alternative is set as changed, so later sources skip it.
func resolveAlternatives(flags *pflag.FlagSet, isCommandLine bool) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, alternative := range flag.Annotations[alternativeAnnotation] {
			if flags.Lookup(alternative).Value.String() == "" {
				continue
			} else if isCommandLine && flag.Value.String() != flag.DefValue {
				err = fmt.Errorf("--%s and --%s exclude each other", flag.Name, alternative)
			}
			flag.Changed = true
		}
	})
	return err
}

// trimLists removes the spaces around the items of comma-separated lists, as in "a:1, b:2".
func trimLists(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && flag.Changed && flag.Value.Type() == "stringSlice" {
			items := list.GetSlice()
			for offset, item := range items {
				items[offset] = strings.TrimSpace(item)
			}
			err = cmp.Or(err, list.Replace(items))
		}
	})
	return err
}

func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed && !isForOtherCommands(flag, yaml.Node{Value: value}) {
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
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document map[string]yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if len(section) > 0 && len(document) > 0 {
			return errors.New(`it has several YAML documents, expected one: remove each "---" between them`)
		} else if len(document) > 0 {
			section = document
		}
	}
	if err := applySection(command, command.Root(), maps.Clone(section)); err != nil {
		return err
	}
	return applyFallbacks(command, section)
}

// applyFallbacks sets the flags of MarkFallback from document, which applySection has validated.
func applyFallbacks(command *cobra.Command, document map[string]yaml.Node) error {
	flags := command.Flags()
	var ignoredKeys []string
	for commandName := range strings.FieldsSeq(command.Annotations[supervisedAnnotation]) {
		var section map[string]yaml.Node
		node := document[commandName]
		_ = node.Decode(&section) // The value of a flag leaves it empty.
		for key, value := range section {
			switch flag := flags.Lookup(strings.ReplaceAll(key, "_", "-")); {
			case flag == nil || flag.Changed:
			case !slices.Contains(flag.Annotations[fallbackAnnotation], commandName):
				ignoredKeys = append(ignoredKeys, commandName+"."+key)
			default:
				if err := setFlag(flags, flag, &value); err != nil {
					return fmt.Errorf("line %d: key %q: %w", value.Line, key, err)
				}
			}
		}
	}
	if slices.Sort(ignoredKeys); len(ignoredKeys) > 0 {
		command.PrintErrf("Warning: %[1]s ignores %[2]s in the config file: set them in the section %[1]q to apply them\n",
			command.Name(), strings.Join(ignoredKeys, ", "))
	}
	return nil
}

// applySection validates the section of owner, and applies it to the flags of
// running if owner is running or one of its ancestors.
func applySection(running, owner *cobra.Command, section map[string]yaml.Node) error {
	for _, child := range owner.Commands() {
		value, exists := section[child.Name()]
		if value.Alias != nil {
			value = *value.Alias
		}
		if !exists || isFlagValue(owner, child, value) {
			continue
		} else if value.Kind != yaml.MappingNode && value.Tag != "!!null" {
			return fmt.Errorf(`line %d: section %q is no mapping, expected lines of "key: value"`, value.Line, child.Name())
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
		flag := running.Flags().Lookup(name)
		if isActive && flag != nil && !flag.Changed && (owner == running || !isForOtherCommands(flag, value)) {
			if err := setFlag(running.Flags(), flag, &value); err != nil {
				return fmt.Errorf("line %d: key %q: %w", value.Line, key, err)
			}
		}
	}
	// The section of a parent, such as that of a store node, can have a flag of the same name with another meaning.
	if owner == running {
		return resolveAlternatives(running.Flags(), false)
	}
	return nil
}

// isFlagValue reports whether value, whose key is the name of child, is meant for a flag of that name and not for child.
func isFlagValue(owner, child *cobra.Command, value yaml.Node) bool {
	key, _, _ := strings.Cut(value.Value, ":")
	isMistypedSection := hasFlag(child, strings.ReplaceAll(key, "_", "-"))
	return hasFlag(owner, child.Name()) && value.Kind == yaml.ScalarNode && value.Tag != "!!null" && !isMistypedSection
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
		return flags.Set(flag.Name, items[0])
	}
	for _, item := range items {
		if err := flags.Set(flag.Name, QuoteListItem(flag, item)); err != nil {
			return err
		}
	}
	return nil
}

// QuoteListItem returns the argument that adds item to flag as one item. pflag reads that of a comma-separated list as CSV.
func QuoteListItem(flag *pflag.Flag, item string) string {
	if flag.Value.Type() != "stringSlice" || !strings.ContainsAny(item, ",\"\r\n") {
		return item
	}
	return `"` + strings.ReplaceAll(item, `"`, `""`) + `"`
}
