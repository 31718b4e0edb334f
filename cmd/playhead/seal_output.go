package main

import (
	"context"
	"errors"
	"fmt"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// sealOutputOptions holds the flags that "seal" and "manifest" share.
type sealOutputOptions struct {
	recipients, identityFiles []string
	shouldReplace             bool
	// identities is nil until loadIdentities has read identityFiles.
	identities []sealed.Identity
}

// loadIdentities reads each file only once, because it can be a pipe.
func (o *sealOutputOptions) loadIdentities() (_ []sealed.Identity, err error) {
	if o.identities == nil {
		o.identities, err = sealed.LoadIdentities(o.identityFiles)
	}
	return o.identities, err
}

func (o *sealOutputOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVarP(&o.recipients, "recipient", "r", nil,
		"age public key to encrypt to; repeatable (default: that of the first key of --identity)")
	flags.StringSliceVarP(&o.identityFiles, "identity", "i", nil, "age key file; repeatable")
	flags.BoolVar(&o.shouldReplace, "force", false, "replace OUTPUT if it exists")
}

func (o *sealOutputOptions) loadRecipients() (recipients []age.Recipient, _ error) {
	for _, text := range o.recipients {
		recipient, err := sealed.ParseRecipient(text)
		if err != nil {
			return nil, fmt.Errorf("--recipient: %w", err)
		}
		if !sealed.ContainsRecipient(recipients, recipient) {
			recipients = append(recipients, recipient)
		}
	}
	identities, err := o.loadIdentities()
	switch {
	case err != nil:
		return nil, fmt.Errorf("--identity: %w", err)
	case len(recipients)+len(identities) == 0:
		return nil, errors.New(`--recipient or --identity is required: "playhead keygen FILE" creates both`)
	case len(recipients) == 0:
		recipients = append(recipients, identities[0].Recipient)
	}
	return recipients, nil
}

// openWriter returns a writer for the store that holds location, and the object that it may replace there.
func (o *sealOutputOptions) openWriter(
	ctx context.Context, location string,
) (writer sealed.Writer, replaced objectstore.Object, err error) {
	if writer.Recipients, err = o.loadRecipients(); err != nil {
		return writer, replaced, err
	}
	if err := checkManifestLink(location, true); err != nil {
		return writer, replaced, fmt.Errorf("OUTPUT: %w", err)
	}
	if writer.Store, replaced.Name, err = objectstore.OpenParent(location); err != nil {
		return writer, replaced, fmt.Errorf("OUTPUT: %w", err)
	}
	switch replaced, err = objectstore.StatReplaced(ctx, writer.Store, replaced.Name); {
	case err != nil:
		return writer, replaced, fmt.Errorf("OUTPUT: %w", err)
	case replaced.Revision != "" && !o.shouldReplace:
		return writer, replaced, fmt.Errorf("%s exists: pass --force to replace it", location)
	}
	identities, err := o.loadIdentities()
	if err == nil {
		err = writer.CheckRecipientsKept(ctx, replaced, identities, len(o.recipients) > 0)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", location, err)
	}
	return writer, replaced, err
}
