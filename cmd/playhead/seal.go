package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

const minSealChunkBytes, maxSealChunkBytes = 1 << 10, 256 << 20

// interruptDelay follows the end of standard input, because Ctrl-C can end the
// producer of a pipeline before this process has handled the same signal.
const interruptDelay = 250 * time.Millisecond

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
	input = io.TeeReader(&nonEmptyReader{input: input}, bar)
	if !sealed.IsManifestName(replaced.Name) {
		return closeProgressBar(bar, writer.WriteAgeFile(ctx, replaced, input))
	}
	keptNames, err := o.writeChunkedTitle(ctx, writer, replaced, input)
	if closeProgressBar(bar, err) == nil && len(keptNames) > 0 {
		command.PrintErrf("Kept %d old chunks: %s. Their old keys open them until you delete them.\n",
			len(keptNames), describeKeptChunks(keptNames))
	}
	return err
}

// nonEmptyReader fails instead of ending before its first byte, as the output of a failed producer does.
type nonEmptyReader struct {
	input    io.Reader
	hasBytes bool
}

func (r *nonEmptyReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if r.hasBytes = r.hasBytes || count > 0; errors.Is(err, io.EOF) && !r.hasBytes {
		err = errors.New("INPUT is empty")
	}
	return count, err
}

// openSealInput returns the plaintext at location and its size, which is -1 if unknown. Reads fail once ctx is done.
func openSealInput(ctx context.Context, location string, identities []sealed.Identity) (io.Reader, int64, error) {
	if location == "-" {
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
		go func() {
			_, err := io.Copy(writer, os.Stdin)
			time.Sleep(interruptDelay)
			writer.CloseWithError(cmp.Or(err, ctx.Err()))
		}()
		return reader, -1, nil
	}
	store, name, err := objectstore.OpenParent(location)
	if err := cmp.Or(err, checkManifestLink(location, false)); err != nil {
		return nil, 0, err
	}
	catalog, err := archive.New(store, archive.Config{Identities: identities})
	if err != nil {
		return nil, 0, err
	}
	file, err := catalog.OpenObject(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	return source.NewReader(ctx, file), file.Size(), nil
}
