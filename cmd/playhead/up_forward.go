package main

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// perNodeFlags are the role flags that differ between nodes, so up sets them itself.
var perNodeFlags = []string{
	"name", "listen", "metrics-listen", "peer-listen", "data-dir", "id", "peers", "stores", "schedulers", "slots", "source",
}

// adoptRoleFlags adds the other flags of role to flags, and returns them. Roles share a flag of the same name.
func adoptRoleFlags(flags *pflag.FlagSet, role *cobra.Command) (adopted []*pflag.Flag) {
	role.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(perNodeFlags, flag.Name) {
			return
		}
		if flags.Lookup(flag.Name) == nil {
			flags.AddFlag(flag)
		}
		adopted = append(adopted, flags.Lookup(flag.Name))
	})
	return adopted
}

// formatArguments returns the arguments that give a child process the value of flag.
func formatArguments(flag *pflag.Flag, workingDirectory string) (arguments []string) {
	if !flag.Changed {
		return nil
	}
	values := []string{flag.Value.String()}
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		values = list.GetSlice()
	}
	_, isFile := flag.Annotations[cobra.BashCompFilenameExt]
	_, isDirectory := flag.Annotations[cobra.BashCompSubdirsInDir]
	for _, value := range values {
		if isFile || isDirectory {
			value = resolvePath(workingDirectory, value)
		}
		arguments = append(arguments, "--"+flag.Name+"="+value)
	}
	return arguments
}

// resolvePath makes a relative path absolute. It leaves an empty path, "-" or a URL unchanged.
func resolvePath(workingDirectory, path string) string {
	if path == "" || path == "-" || filepath.IsAbs(path) || strings.Contains(path, "://") {
		return path
	}
	return filepath.Join(workingDirectory, path)
}
