package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"filippo.io/age/armor"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// interruptDelay follows the end of standard input, because Ctrl-C can end the
// producer of a pipeline before this process has handled the same signal.
const interruptDelay = 250 * time.Millisecond

// plaintextReader fails its first read unless input passes checkPlaintext.
type plaintextReader struct {
	input     io.Reader
	isChecked bool
	checkErr  error
}

func (r *plaintextReader) Read(buffer []byte) (int, error) {
	if !r.isChecked {
		r.input, r.checkErr = checkPlaintext(r.input)
	}
	if r.isChecked = true; r.checkErr != nil {
		return 0, r.checkErr
	}
	return r.input.Read(buffer)
}

// checkPlaintext returns a reader of all of input. It fails if input is empty,
// as the output of a failed producer is, or is an age file or the JSON text of a manifest.
func checkPlaintext(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	switch head, err := buffered.Peek(len(armor.Header)); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case len(head) == 0:
		return nil, errors.New("INPUT is empty")
	case bytes.HasPrefix(head, []byte(objectstore.AgeMagic)) || string(head) == armor.Header:
		return nil, errors.New("INPUT would be encrypted twice: pass the path of a sealed title, or decrypt it with age first")
	case !bytes.HasPrefix(bytes.TrimLeft(head, "\uFEFF \t\r\n"), []byte("{")):
		return buffered, nil
	}
	text, err := io.ReadAll(io.LimitReader(buffered, sealed.MaxManifestBytes))
	if sealed.IsManifestText(text) {
		return nil, errors.New("INPUT is a manifest, so its name must end with " + sealed.ManifestExtension)
	}
	return io.MultiReader(bytes.NewReader(text), buffered), err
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
