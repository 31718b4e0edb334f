package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

const parallelRekeys = 64

func newRekeyCommand() *cobra.Command {
	var options sealOutputOptions
	command := &cobra.Command{
		Use:   "rekey LOCATION --identity FILE",
		Short: "Encrypt all chunk manifests to a new source key",
		Long: `Encrypt each NAME.playhead below LOCATION to the first key of --identity, if one
of its other keys opens it. LOCATION is the source, or the tree of --manifests.

Chunks are neither read nor changed, and titles keep their versions and segments.
Finished manifests are skipped, so an interrupted run resumes.`,
		Example: "  playhead rekey s3://manifests --identity archive.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			rekeyer, err := newRekeyer(options, arguments[0])
			if err != nil {
				return err
			}
			return runRekeyer(command, rekeyer)
		},
	}
	command.Flags().StringSliceVarP(&options.identityFiles, "identity", "i", nil, "age key file, with the new key first; repeatable")
	command.Flags().StringSliceVarP(&options.recipients, "recipient", "r", nil, "further age public key to encrypt to; repeatable")
	cobra.CheckErr(command.MarkFlagRequired("identity"))
	return command
}

func newRekeyer(options sealOutputOptions, location string) (rekeyer sealed.Rekeyer, _ error) {
	identities, err := sealed.LoadIdentities(options.identityFiles)
	if err != nil || len(identities) == 0 {
		return rekeyer, fmt.Errorf("--identity: %w", cmp.Or(err, errors.New("expected a key file")))
	}
	rekeyer.Current, rekeyer.Parallelism = identities[0], parallelRekeys
	options.recipients = append([]string{fmt.Sprint(rekeyer.Current.Recipient)}, options.recipients...)
	if rekeyer.Writer.Recipients, err = options.loadRecipients(); err != nil {
		return rekeyer, err
	}
	rekeyer.Retired = slices.DeleteFunc(identities, func(identity sealed.Identity) bool {
		return slices.Contains(options.recipients, fmt.Sprint(identity.Recipient))
	})
	if rekeyer.Writer.Store, err = objectstore.OpenExisting(location); err != nil {
		return rekeyer, fmt.Errorf("LOCATION: %w", err)
	}
	return rekeyer, nil
}

func runRekeyer(command *cobra.Command, rekeyer sealed.Rekeyer) error {
	progress := newTally[bool](command, "rekeying", "files")
	rekeyer.OnFile = progress.record
	err := closeProgressBar(progress.bar, rekeyer.Run(command.Context()))
	fmt.Fprintf(command.OutOrStdout(), "Files: %d rekeyed, %d skipped, %d failed. The key is %.62s.\n",
		progress.counts[true], progress.counts[false], progress.failureCount, rekeyer.Current.Recipient)
	switch {
	case err != nil:
		return err
	case progress.failureCount > 0:
		return fmt.Errorf("%d files failed, so keep the old keys. A single age file needs playhead seal --force FILE FILE",
			progress.failureCount)
	case len(progress.counts) == 0:
		return errors.New("LOCATION holds no manifest: if the cluster has --manifests, pass that location")
	}
	return nil
}
