package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/onboard"
	"github.com/dimora/playhead/internal/source/sealed"
)

type onboardOptions struct {
	sealOutputOptions
	config                                                            onboard.Config
	manifestLocation, aesKeyFile, keyTableFile, keyCommand, partition string
}

func newOnboardCommand() *cobra.Command {
	var options onboardOptions
	command := &cobra.Command{
		Use:   "onboard ARCHIVE --chunks PATTERN",
		Short: "Write the manifests of all chunked titles in an archive, without reading the titles",
		Long: `Write NAME.playhead for each directory NAME below ARCHIVE that has files matching
--chunks. AES chunks in S3 are taken from the listing, and of others only the
two ends are read. The end of each title is authenticated. Titles that have a
manifest are skipped, so an interrupted run resumes.`,
		Example: "  playhead onboard s3://archive --chunks 'part-*' --identity archive.key --title-keys keys.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.completeConfig(arguments[0]); err != nil {
				return err
			}
			return options.onboardArchive(command)
		},
	}
	options.addFlags(command)
	flags, config := command.Flags(), &options.config
	flags.Lookup("force").Usage = "replace the manifests whose chunks or keys have changed; other titles keep their versions"
	flags.StringVar(&config.ChunkPattern, "chunks", "", "pattern of the chunks' file names, such as 'part-*'")
	flags.StringVar(&options.manifestLocation, "manifests", "", "directory or s3:// URL for the manifests (default: ARCHIVE)")
	flags.StringVar(&options.aesKeyFile, "aes-keys", "", "file with the AES-256 key of all titles")
	flags.StringVar(&options.keyTableFile, "title-keys", "", "CSV file of DIRECTORY,KEY records")
	flags.StringVar(&options.keyCommand, "key-command", "", "shell command that prints the keys of the directory in $1")
	flags.StringVar((*string)(&config.AssociatedData), "associated-data", "",
		"associated data of each chunk, with {path}, {directory}, {file}, {index}, {index+1}, {index:be32} or {index:be64}")
	flags.BoolVar(&config.AssumesComplete, "assume-complete", false, "accept titles whose first or last chunk could be missing")
	flags.BoolVar(&config.ChecksAllKeys, "check-keys", false,
		"check existing manifests, and replace those with a wrong AES key or a partial chunk")
	flags.BoolVar(&config.IsPortable, "portable", false,
		"read the tag of each AES chunk in S3, so that the manifests stay valid if ETags change")
	flags.StringArrayVar(&config.ExcludedPatterns, "exclude", nil, excludeUsage)
	flags.StringVar(&options.partition, "partition", "0/1", "INDEX/COUNT: onboard only one of COUNT disjoint sets of titles")
	flags.IntVar(&config.Partition.Depth, "partition-depth", 1, "leading path elements that select the partition of a title")
	flags.IntVar(&config.Parallelism, "parallel-titles", 16, "number of titles in progress")
	command.MarkFlagsMutuallyExclusive("aes-keys", "title-keys", "key-command")
	cobra.CheckErr(command.MarkFlagRequired("chunks"))
	return command
}

func (o *onboardOptions) completeConfig(location string) (err error) {
	config := &o.config
	if config.Parallelism < 1 {
		return fmt.Errorf("--parallel-titles is %d, expected at least 1", config.Parallelism)
	}
	partition := &config.Partition
	_, err = fmt.Sscanf(o.partition+"\n", "%d/%d\n", &partition.Index, &partition.Count)
	if err != nil || partition.Index < 0 || partition.Index >= partition.Count {
		return fmt.Errorf("--partition is %q, expected INDEX/COUNT with an INDEX from 0 to COUNT-1", o.partition)
	} else if partition.Depth < 1 {
		return fmt.Errorf("--partition-depth is %d, expected at least 1", partition.Depth)
	}
	if err := config.AssociatedData.Validate(); err != nil {
		return fmt.Errorf("--associated-data: %w", err)
	}
	if config.Archive, err = objectstore.OpenStrict(location); err != nil {
		return fmt.Errorf("ARCHIVE: %w", err)
	}
	if config.Writer.Store, err = objectstore.OpenExisting(cmp.Or(o.manifestLocation, location)); err != nil {
		return fmt.Errorf("--manifests: %w", err)
	}
	config.HasSeparateManifests = o.manifestLocation != "" && !isSameLocation(o.manifestLocation, location)
	config.ExcludedPatterns = appendNestedLocation(config.ExcludedPatterns, location, o.manifestLocation)
	if config.Writer.Recipients, err = o.loadRecipients(); err != nil {
		return err
	}
	if config.ManifestIdentities, err = o.loadIdentities(); err != nil {
		return err
	}
	config.ShouldReplace, config.AreRecipientsExplicit = o.shouldReplace, len(o.recipients) > 0
	return o.selectKeySource()
}

func (o *onboardOptions) selectKeySource() (err error) {
	keys := onboard.Keys{Identities: o.config.ManifestIdentities}
	o.config.GetKeys = func(context.Context, string) (onboard.Keys, error) { return keys, nil }
	switch {
	case o.keyCommand != "":
		o.config.GetKeys = onboard.KeyCommand(o.keyCommand).GetKeys
	case o.keyTableFile != "":
		file, err := os.Open(o.keyTableFile)
		if err != nil {
			return fmt.Errorf("--title-keys: %w", err)
		}
		defer file.Close()
		table, err := onboard.ReadKeyTable(file)
		if err != nil {
			return fmt.Errorf("--title-keys: %w", err)
		}
		o.config.GetKeys = table.GetKeys
	case o.aesKeyFile != "":
		if keys.AESKeys, err = keyfile.Parse(o.aesKeyFile, sealed.ParseGCMKey); err != nil {
			return fmt.Errorf("--aes-keys: %w", err)
		}
	}
	return nil
}

func (o *onboardOptions) onboardArchive(command *cobra.Command) error {
	archive := &objectstore.CountingStore{Store: o.config.Archive}
	progress := newTally[onboard.Outcome](command, "onboarding", "titles")
	o.config.Archive, o.config.OnTitle = archive, progress.record
	counts, err := progress.counts, closeProgressBar(progress.bar, onboard.Run(command.Context(), o.config))
	fmt.Fprintf(command.OutOrStdout(), "Titles: %d written, %d skipped, %d failed. Read %s of the archive.\n",
		counts[onboard.Written], counts[onboard.Skipped], progress.failureCount,
		humanize.Bytes(uint64(archive.ReadBytes.Load())))
	switch {
	case err != nil:
		return err
	case progress.failureCount > 0:
		return fmt.Errorf("%d titles failed: run the command again to retry them. A path that holds no title needs --exclude",
			progress.failureCount)
	case len(counts) == 0 && o.config.Partition.Count == 1:
		return fmt.Errorf("no directory below ARCHIVE has a file that matches --chunks %q", o.config.ChunkPattern)
	}
	return nil
}
