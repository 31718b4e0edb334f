package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/credential/keyfile"
)

// secretFileFlags name files of secrets.
var secretFileFlags = []string{"identity", "segment-keys", "token-keys", "token-file", "aes-keys", "title-keys"}

// refuseSecretArguments stops every command below root that was given a secret instead
// of a path, before the value can reach an error message or the arguments of a node.
func refuseSecretArguments(root *cobra.Command) {
	applySettings := root.PersistentPreRunE
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		if index := slices.IndexFunc(arguments, keyfile.HasSecret); index >= 0 {
			return fmt.Errorf("argument %d: %w", index+1, keyfile.ErrSecretAsPath)
		}
		err := applySettings(command, arguments)
		if err != nil && keyfile.HasSecret(err.Error()) {
			err = fmt.Errorf("--config or a variable: %w", keyfile.ErrSecretAsPath)
		}
		command.Flags().Visit(func(flag *pflag.Flag) {
			if err == nil && holdsSecret(flag) {
				err = fmt.Errorf("--%s: %w", flag.Name, keyfile.ErrSecretAsPath)
			}
		})
		return err
	}
}

func holdsSecret(flag *pflag.Flag) bool {
	values := []string{flag.Value.String()}
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		values = list.GetSlice()
	}
	if slices.Contains(secretFileFlags, flag.Name) {
		return slices.ContainsFunc(values, func(path string) bool { return keyfile.CheckPath(path) != nil })
	}
	// No error quotes the values of these two.
	return flag.Name != "key-command" && flag.Name != "recipient" && slices.ContainsFunc(values, keyfile.HasSecret)
}
