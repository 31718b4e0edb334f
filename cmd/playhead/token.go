package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/segment"
)

func newTokenCommand() *cobra.Command {
	var grant token.Grant
	var parser titleParser
	var keyFile string
	var directories []string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "token {TITLE | --directory PATH | --operator}",
		Short: "Print a playback token for one title or for directories, or an operator token",
		Long:  "Print a playback token for one title, given by its ID or path, or for directories, or an operator token.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			hasTitle := len(arguments) == 1 && arguments[0] != ""
			if grant.IsOperator == (hasTitle || len(directories) > 0) {
				return errors.New("expected either TITLE or --directory, or --operator")
			}
			if grant.Directories, err = token.ParseDirectories(directories); err != nil {
				return fmt.Errorf("--directory: %w", err)
			}
			if lifetime <= 0 {
				return fmt.Errorf("--ttl is %s, expected a positive duration", lifetime)
			}
			if hasTitle {
				// No cluster resolves an ambiguous argument here, so only an encoded "/" identifies an ID.
				lookUp := func(id string) (bool, error) { return strings.Contains(id, segment.EncodeTitleID("/")), nil }
				if grant.TitleID, err = parser.parseTitle(arguments[0], lookUp); err != nil {
					return err
				}
			}
			keys, err := token.Load(keyFile)
			if err != nil {
				return fmt.Errorf("--token-keys: %w", err)
			}
			grant.ExpiresAt = time.Now().Add(lifetime)
			text, err := keys.Mint(grant)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), text)
			}
			return err
		},
	}
	flags := command.Flags()
	parser.addFlags(flags)
	flags.StringVar(&keyFile, "token-keys", "", `key file from "playhead keygen --kind token"`)
	flags.BoolVar(&grant.IsOperator, "operator", false, "grant every title, the title list and the operator endpoints")
	flags.StringArrayVar(&directories, "directory", nil, "grant the titles below this path within the source; can be repeated")
	flags.StringVar(&grant.ID, "id", "", `"jti" claim, by which this token can be revoked`)
	flags.StringVar(&grant.Subject, "subject", "", "viewer or operator to name in the token")
	flags.DurationVar(&lifetime, "ttl", 12*time.Hour, "lifetime; it must cover the whole title, with pauses")
	_ = command.MarkFlagRequired("token-keys")
	return command
}
