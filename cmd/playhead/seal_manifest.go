package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/source/sealed"
)

type manifestOptions struct {
	sealOutputOptions
	aesKeyFile string
	chunkCount int
}

func newManifestCommand() *cobra.Command {
	var options manifestOptions
	command := &cobra.Command{
		Use:   "manifest NAME.playhead [CHUNK...]",
		Short: "Make a title of existing age or AES-256-GCM chunks, without rewriting them",
		Long: `Verify existing encrypted chunks and write the manifest that makes them one title.

Without CHUNK arguments, the chunks are the files in the directory NAME, which
must be numbered from 0 or 1. Otherwise they are the given paths or s3:// URLs.
A chunk is an age file, or a 12-byte nonce, AES-256-GCM ciphertext and its tag.`,
		Example: "  playhead manifest --identity archive.key --aes-keys film.keys s3://archive/film.playhead",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.writeManifest(command.Context(), arguments[0], arguments[1:])
		},
	}
	options.addFlags(command)
	command.Flags().StringVar(&options.aesKeyFile, "aes-keys", "", "file of AES-256 keys in hexadecimal or base64, one per line")
	command.Flags().IntVar(&options.chunkCount, "chunk-count", 0,
		"expected number of chunks; required where the first or last could be missing")
	return command
}

func (o manifestOptions) writeManifest(ctx context.Context, location string, chunkLocations []string) error {
	if !sealed.IsManifestName(location) {
		return fmt.Errorf("manifest name %q does not end with %s", location, sealed.ManifestExtension)
	}
	writer, replaced, err := o.openWriter(ctx, location)
	if err != nil {
		return err
	}
	inspector := sealed.Inspector{Store: writer.Store}
	if inspector.Identities, err = o.loadIdentities(); err != nil {
		return err
	}
	if o.aesKeyFile != "" {
		if inspector.GCMKeys, err = keyfile.Parse(o.aesKeyFile, sealed.ParseGCMKey); err != nil {
			return fmt.Errorf("--aes-keys: %w", err)
		}
	}
	names, err := makeChunkNames(location, chunkLocations)
	if len(chunkLocations) == 0 {
		names, err = sealed.ListChunkNames(ctx, writer.Store, replaced.Name)
	}
	if err != nil {
		return err
	}
	if o.chunkCount != 0 && o.chunkCount != len(names) {
		return fmt.Errorf("--chunk-count is %d, but found %d chunks, %q to %q", o.chunkCount, len(names), names[0], names[len(names)-1])
	}
	bar := newProgressBar(int64(len(names)), "verifying", progressbar.OptionSetItsString("chunks"))
	inspector.OnChunkVerified = func() { _ = bar.Add(1) }
	chunks, err := inspector.DescribeChunks(ctx, replaced.Name, names)
	if closeProgressBar(bar, err) != nil {
		return err
	}
	if o.chunkCount == 0 && len(chunkLocations) == 0 {
		if err := sealed.CheckChunkEnds(chunks); err != nil {
			return fmt.Errorf("%w: if the title is complete, pass --chunk-count %d", err, len(chunks))
		}
	}
	return writer.WriteManifest(ctx, replaced, chunks)
}

// makeChunkNames returns chunkLocations relative to the directory of the manifest.
func makeChunkNames(manifestLocation string, chunkLocations []string) ([]string, error) {
	var names []string
	for _, location := range chunkLocations {
		name, err := filepath.Rel(filepath.Dir(manifestLocation), location)
		if err != nil || !filepath.IsLocal(name) {
			return nil, fmt.Errorf("chunk path %q does not start with the directory of %q", location, manifestLocation)
		}
		names = append(names, name)
	}
	return names, sealed.CheckGivenOrder(names)
}
