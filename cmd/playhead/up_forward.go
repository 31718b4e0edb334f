package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/cli"
	"github.com/dimora/playhead/internal/launcher"
)

// perNodeFlags are the role flags that differ between nodes, so up sets them itself.
var perNodeFlags = []string{
	"name", "listen", "metrics-listen", "peer-listen", "data-dir", "id", "peers", "stores", "schedulers", "slots", "source",
}

// accessFlags are the flags that restrict access to titles. up takes them from the gateway's section of the config file.
var accessFlags = []string{"token-keys", "token-jwks", "token-issuer", "token-audience", "revoked-tokens", "encrypt-delivery"}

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
		arguments = append(arguments, "--"+flag.Name+"="+cli.QuoteListItem(flag, value))
	}
	return arguments
}

// resolvePath makes a relative path absolute. It leaves an empty path, "-" or a URL unchanged.
func resolvePath(workingDirectory, path string) string {
	if path == "" || path == "-" || filepath.IsAbs(path) || strings.Contains(path, "://") {
		return path
	}
	// Join would remove each ".." with the element before it, which names another directory if that element is a link.
	elements := strings.Split(path, "/")
	for count := len(elements); count > 0; count-- {
		if elements[count-1] != ".." {
			continue
		}
		if parent, err := filepath.EvalSymlinks(workingDirectory + "/" + strings.Join(elements[:count], "/")); err == nil {
			return filepath.Join(parent, strings.Join(elements[count:], "/"))
		}
	}
	return filepath.Join(workingDirectory, path)
}

// resolveDataDirectory refuses to create a second store if an earlier release, which used Join, has one at path.
func resolveDataDirectory(workingDirectory, path string) (string, error) {
	resolved, joined := resolvePath(workingDirectory, path), filepath.Join(workingDirectory, path)
	if !filepath.IsAbs(path) && launcher.HasStore(joined) && !launcher.HasStore(resolved) {
		return "", fmt.Errorf("--data-dir %s is %s, but %s holds a store: pass an absolute path", path, resolved, joined)
	}
	return resolved, nil
}
