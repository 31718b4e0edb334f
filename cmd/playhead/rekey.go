package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	parallelRekeys = 64
	excludeUsage   = "path or pattern within the archive that holds no title, such as an empty directory; repeatable"
)

type rekeyOptions struct {
	sealOutputOptions
	manifestLocation     string
	excludedPatterns     []string
	dropsOtherRecipients bool
}

func newRekeyCommand() *cobra.Command {
	var options rekeyOptions
	command := &cobra.Command{
		Use:   "rekey LOCATION --identity FILE",
		Short: "Encrypt all chunk manifests to a new source key",
		Long: `Encrypt each NAME.playhead to the first key of --identity, if one of its other
keys opens it. LOCATION is the cluster's source. Pass its --manifests too.

Chunks are neither read nor changed, and titles keep their versions and segments.
Finished manifests are skipped, so an interrupted run resumes. The exit status
is 0 only if every file was inspected, and none needs an old key.`,
		Example: "  playhead rekey s3://archive --manifests s3://manifests --identity archive.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(options.identityFiles) == 0 {
				return errors.New("--identity: expected a key file")
			}
			rekeyer, err := newRekeyer(options, arguments[0])
			if err != nil {
				return err
			}
			return runRekeyer(command, rekeyer)
		},
	}
	flags := command.Flags()
	flags.StringSliceVarP(&options.identityFiles, "identity", "i", nil, "age key file, with the new key first; repeatable")
	flags.StringSliceVarP(&options.recipients, "recipient", "r", nil, "further age public key to encrypt to; repeatable")
	flags.BoolVar(&options.dropsOtherRecipients, "drop-other-recipients", false,
		"remove every recipient except the new key and those of --recipient")
	flags.StringVar(&options.manifestLocation, "manifests", "", "directory or s3:// URL of chunk manifests outside the source")
	flags.StringArrayVar(&options.excludedPatterns, "exclude", nil, excludeUsage)
	cobra.CheckErr(command.MarkFlagRequired("identity"))
	return command
}

func newRekeyer(options rekeyOptions, location string) (sealed.Rekeyer, error) {
	rekeyer := sealed.Rekeyer{
		ExcludedPatterns:       appendNestedLocation(options.excludedPatterns, location, options.manifestLocation),
		SuspectsOtherManifests: options.manifestLocation == "", IsListedName: archive.IsListedName, Parallelism: parallelRekeys,
		DropsOtherRecipients: options.dropsOtherRecipients,
	}
	keyFile, err := keyfile.Read(options.identityFiles[0])
	if err != nil {
		return rekeyer, fmt.Errorf("--identity: %w", err)
	}
	identities, parseErr := keyfile.ParseFile(keyFile, sealed.ParseIdentity)
	others, err := sealed.LoadIdentities(options.identityFiles[1:])
	if err := cmp.Or(parseErr, err, keyFile.CheckPromoted(), keyFile.CheckOrderRecorded()); err != nil {
		return rekeyer, fmt.Errorf("--identity: %w", err)
	}
	options.identities = slices.Concat(identities, others)
	rekeyer.Current, rekeyer.OtherIdentities = options.identities[0], options.identities[1:]
	options.recipients = append([]string{fmt.Sprint(rekeyer.Current.Recipient)}, options.recipients...)
	if rekeyer.Recipients, err = options.loadRecipients(); err != nil {
		return rekeyer, err
	}
	if rekeyer.Source, err = objectstore.OpenStrict(location); err != nil {
		return rekeyer, fmt.Errorf("LOCATION: %w", err)
	}
	if options.manifestLocation != "" && !isSameLocation(location, options.manifestLocation) {
		if rekeyer.Manifests, err = objectstore.OpenStrict(options.manifestLocation); err != nil {
			return rekeyer, fmt.Errorf("--manifests: %w", err)
		}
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
		return fmt.Errorf("keep the old keys: %w", err)
	case progress.failureCount > 0:
		return fmt.Errorf("%d files failed, so keep the old keys. A title that is a single age file needs "+
			"playhead seal --force FILE FILE, and a path that holds no title needs --exclude", progress.failureCount)
	case len(progress.counts) == 0:
		return errors.New("LOCATION holds no manifest: if the cluster has --manifests, pass that location")
	}
	return nil
}
