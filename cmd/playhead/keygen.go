package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/source/sealed"
)

var keyPrefixByKind = map[string]string{"source": "AGE-SECRET-KEY-", "segment": keyring.KeyPrefix, "token": token.KeyPrefix}

type keygenOptions struct {
	kind                                    string
	isPostQuantum, shouldAdd, shouldPromote bool
}

func newKeygenCommand() *cobra.Command {
	var options keygenOptions
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create or rotate a key file",
		Long: `Create or rotate a key file. Print the public key of a new source key, and
the ID of a new segment key.

The first key of a file seals or signs, and every key opens or verifies. To
rotate, run --add and restart the nodes that use the file, then run --promote
and restart them again.`,
		Example: "  playhead keygen archive.key\n  playhead keygen --kind segment --add segment.keys",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.updateKeyFile(command, arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.kind, "kind", "source", "source (for --identity), segment (--segment-keys) or token (--token-keys)")
	flags.BoolVar(&options.isPostQuantum, "post-quantum", false, "make a post-quantum source key, which needs age 1.3 or newer")
	flags.BoolVar(&options.shouldAdd, "add", false, "append a new key to FILE")
	flags.BoolVar(&options.shouldPromote, "promote", false, "move the last key of FILE to the top")
	command.MarkFlagsMutuallyExclusive("add", "promote")
	return command
}

func (o keygenOptions) updateKeyFile(command *cobra.Command, path string) error {
	keyPrefix, isKnown := keyPrefixByKind[o.kind]
	if !isKnown {
		return fmt.Errorf("--kind is %q, expected source, segment or token", o.kind)
	}
	if o.shouldPromote {
		err := keyfile.PromoteLast(command.Context(), path, keyPrefix)
		if errors.Is(err, keyfile.ErrAlreadyPromoted) {
			command.PrintErrf("%s is unchanged: %v.\n", path, err)
			return nil
		}
		return err
	}
	lines, publicName, err := o.generateKey()
	if err != nil {
		return err
	}
	if o.shouldAdd {
		err = o.appendKey(command.Context(), path, lines)
	} else if err = keyfile.Create(path, lines...); errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%w: pass --add to append a key to it", err)
	}
	if err == nil && publicName != "" {
		_, err = fmt.Fprintln(command.OutOrStdout(), publicName)
	}
	return err
}

func (o keygenOptions) generateKey() (lines []string, publicName string, err error) {
	switch o.kind {
	case "segment":
		key := keyring.GenerateKey()
		id, err := keyring.ComputeKeyID(key)
		return []string{"# key ID: " + id, key}, id, err
	case "token":
		return []string{token.GenerateKey()}, "", nil
	}
	secretKey, publicKey, err := sealed.GenerateIdentity(o.isPostQuantum)
	return []string{"# public key: " + publicKey, secretKey}, publicKey, err
}

// appendKey refuses a file that nodes cannot load. It may be of another kind or encrypted, and a rewrite would damage it.
func (o keygenOptions) appendKey(ctx context.Context, path string, lines []string) error {
	_, err := keyfile.Parse(path, func(line string) (string, error) {
		for kind, prefix := range keyPrefixByKind {
			if kind != o.kind && strings.HasPrefix(line, prefix) {
				return "", fmt.Errorf("found a %s key, but --kind is %s", kind, o.kind)
			}
		}
		if !utf8.ValidString(line) || strings.ContainsFunc(line, isBinaryCharacter) {
			return "", errors.New("expected a key, but found binary data")
		}
		return line, nil
	})
	if err := cmp.Or(err, o.checkKeyFile(path)); err != nil {
		return err
	}
	return keyfile.Append(ctx, path, append(lines, keyfile.PendingMark)...)
}

func isBinaryCharacter(character rune) bool { return unicode.IsControl(character) && character != '\t' }

func (o keygenOptions) checkKeyFile(path string) (err error) {
	switch o.kind {
	case "segment":
		_, err = keyfile.Parse(path, keyring.ComputeKeyID)
	case "token":
		_, err = token.Load(path)
	default:
		_, err = sealed.LoadIdentities([]string{path})
	}
	return err
}
