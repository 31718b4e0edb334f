package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/source/sealed"
)

const minSealChunkBytes, maxSealChunkBytes = 1 << 10, 256 << 20

type sealOptions struct {
	sealOutputOptions
	chunkBytes       int64
	shouldKeepChunks bool
}

func newSealCommand() *cobra.Command {
	var options sealOptions
	var chunkSize string
	command := &cobra.Command{
		Use:   "seal INPUT OUTPUT",
		Short: "Encrypt a title as one age file or as chunks with a manifest",
		Long: `Encrypt a title as one age file or, if OUTPUT ends with .playhead, as chunks
with a manifest. The chunks of NAME.playhead go to the directory NAME.

INPUT and OUTPUT are paths or s3:// URLs, and INPUT may be - for standard input.
An INPUT file that is already sealed is decrypted in memory with --identity, so
that it is sealed to the new recipients alone. With --force, the chunks that
seal wrote for the replaced title are then deleted, if --identity opens it.`,
		Example: `  playhead seal --identity archive.key film.mp4 archive/film.mp4.age
  playhead seal --recipient age1... film.mp4 s3://archive/film.playhead`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			chunkBytes, err := humanize.ParseBytes(chunkSize)
			if err != nil || chunkBytes < minSealChunkBytes || chunkBytes > maxSealChunkBytes {
				return fmt.Errorf("--chunk-size is %q, expected 1KiB to 256MiB", chunkSize)
			}
			if command.Flags().Changed("chunk-size") && !sealed.IsManifestName(arguments[1]) {
				return errors.New("--chunk-size needs an OUTPUT that ends with " + sealed.ManifestExtension)
			}
			options.chunkBytes = int64(chunkBytes)
			return options.sealTitle(command, arguments[0], arguments[1])
		},
	}
	options.addFlags(command)
	command.Flags().BoolVar(&options.shouldKeepChunks, "keep-chunks", false, "keep the chunks of the replaced title")
	command.Flags().StringVar(&chunkSize, "chunk-size", "16MiB", "plaintext size of each chunk")
	return command
}

func (o *sealOptions) sealTitle(command *cobra.Command, inputLocation, outputLocation string) error {
	ctx := command.Context()
	// OUTPUT is read first, so that it is not overwritten with an older revision of itself.
	writer, replaced, err := o.openWriter(ctx, outputLocation)
	if err != nil {
		return err
	}
	input, size, err := openSealInput(ctx, inputLocation, o.identities)
	if err != nil {
		return fmt.Errorf("INPUT: %w", err)
	}
	bar := newProgressBar(size, "sealing "+replaced.Name, progressbar.OptionShowBytes(true))
	input = io.TeeReader(&plaintextReader{input: input}, bar)
	if !sealed.IsManifestName(replaced.Name) {
		return closeProgressBar(bar, writer.WriteAgeFile(ctx, replaced, input))
	}
	keptNames, err := o.writeChunkedTitle(ctx, writer, replaced, input, findSiblingName(outputLocation, inputLocation))
	if closeProgressBar(bar, err) == nil && len(keptNames) > 0 {
		command.PrintErrf("Kept %d old chunks: %s. Their old keys open them until you delete them.\n",
			len(keptNames), describeKeptChunks(keptNames))
	}
	return err
}
