package sealed

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// parallelChunks is the number of chunks that are sealed or verified at once.
const parallelChunks = 4

// Writer writes encrypted titles. A title appears atomically, once it is complete.
type Writer struct {
	Store objectstore.Store
	// Recipients is not empty.
	Recipients []age.Recipient
}

// WriteAgeFile stores plaintext as a single age file. replaced is that of objectstore.Store.Replace, as in all methods.
func (w Writer) WriteAgeFile(ctx context.Context, replaced objectstore.Object, plaintext io.Reader) error {
	ciphertext, err := age.EncryptReader(plaintext, w.Recipients...)
	if err != nil {
		return err
	}
	return w.replaceObject(ctx, replaced, ciphertext)
}

// WriteChunkedTitle stores plaintext as age files of chunkBytes each, and then the manifest. After a
// failure it deletes those chunks, unless it has sent the manifest, which may then have been stored.
func (w Writer) WriteChunkedTitle(ctx context.Context, replaced objectstore.Object, plaintext io.Reader, chunkBytes int64) error {
	chunks, err := w.writeChunks(ctx, replaced.Name, plaintext, chunkBytes)
	var names []string
	for _, chunk := range chunks {
		names = append(names, resolveChunkName(replaced.Name, chunk.Name))
	}
	if err == nil {
		err = cmp.Or(objectstore.CheckReplaceable(ctx, w.Store, replaced), w.checkChunksExist(ctx, replaced.Name, names), ctx.Err())
	}
	if err == nil {
		return w.WriteManifest(ctx, replaced, chunks)
	}
	if deleteErr := DeleteChunks(ctx, w.Store, names); deleteErr != nil {
		return fmt.Errorf("%w. Unused chunks such as %q remain: %w", err, names[len(names)-1], deleteErr)
	}
	return err
}

// writeChunks also returns the chunks whose upload has failed.
func (w Writer) writeChunks(
	ctx context.Context, manifestName string, plaintext io.Reader, chunkBytes int64,
) (chunks []*Chunk, _ error) {
	// The random prefix keeps the chunks of an earlier manifest of this name intact.
	namePrefix := path.Base(getChunkDirectory(manifestName)) + "/" + writtenChunkPrefix + strings.ToLower(rand.Text()[:8])
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	var readErr error
	for groupContext.Err() == nil {
		var content bytes.Buffer
		content.Grow(int(chunkBytes) + bytes.MinRead)
		if _, readErr = content.ReadFrom(io.LimitReader(plaintext, chunkBytes)); readErr != nil || content.Len() == 0 {
			break
		}
		if len(chunks) == MaxChunkCount {
			readErr = fmt.Errorf("the input needs more than %d chunks of %d bytes", MaxChunkCount, chunkBytes)
			break
		}
		chunk := &Chunk{Name: fmt.Sprintf("%s-%05d%s", namePrefix, len(chunks), AgeExtension)}
		chunks = append(chunks, chunk)
		group.Go(func() error { return w.writeChunk(groupContext, manifestName, chunk, content.Bytes()) })
	}
	return chunks, cmp.Or(readErr, group.Wait(), ctx.Err())
}

func (w Writer) checkChunksExist(ctx context.Context, manifestName string, names []string) error {
	storedNames, err := ListWrittenChunks(ctx, w.Store, manifestName)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, isStored := slices.BinarySearch(storedNames, name); !isStored {
			return fmt.Errorf("chunk %q was deleted by another process", name)
		}
	}
	return nil
}

// writeChunk stores plaintext under chunk.Name, and sets the other fields of chunk.
func (w Writer) writeChunk(ctx context.Context, manifestName string, chunk *Chunk, plaintext []byte) error {
	stored, fileKey, err := w.encrypt(plaintext)
	if err != nil {
		return err
	}
	chunk.Cipher, chunk.Key = CipherAge, fileKey
	chunk.Size, chunk.StoredSize = int64(len(plaintext)), int64(len(stored))
	chunk.Nonce = slices.Clone(stored[chunk.computeHeaderBytes()-ageNonceBytes:][:ageNonceBytes])
	chunk.Tag = slices.Clone(stored[len(stored)-tagBytes:])
	return objectstore.PutPart(ctx, w.Store, resolveChunkName(manifestName, chunk.Name), manifestName, stored)
}

// WriteManifest stores the manifest of chunks that are already stored.
func (w Writer) WriteManifest(ctx context.Context, replaced objectstore.Object, chunks []*Chunk) error {
	document := manifest{Version: manifestVersion, Chunks: chunks}
	if slices.ContainsFunc(chunks, func(chunk *Chunk) bool { return chunk.ETag != "" }) {
		document.Version = manifestVersionWithETags
	}
	if err := document.validate(); err != nil {
		return err
	}
	text, err := json.Marshal(document)
	if err != nil {
		return err
	}
	if len(text) > MaxManifestBytes {
		return fmt.Errorf("the manifest of %d chunks has %d bytes, expected at most %d", len(chunks), len(text), MaxManifestBytes)
	}
	return w.writeManifestText(ctx, replaced, text)
}

func (w Writer) writeManifestText(
	ctx context.Context, replaced objectstore.Object, text []byte, leadingStanzas ...*age.Stanza,
) error {
	if len(w.Recipients) > 1 {
		w.Recipients = slices.Clone(w.Recipients)
		for index, recipient := range w.Recipients {
			w.Recipients[index] = &recipientWrapper{Recipient: recipient, leadingStanzas: []*age.Stanza{newRecipientStanza(recipient)}}
		}
	}
	stored, _, err := w.encrypt(text, leadingStanzas...)
	if err != nil {
		return err
	}
	return w.replaceObject(ctx, replaced, bytes.NewReader(stored))
}

// replaceObject succeeds if S3 has stored the age file although its response was lost. The header is unique.
func (w Writer) replaceObject(ctx context.Context, replaced objectstore.Object, ciphertext io.Reader) error {
	var head bytes.Buffer
	header, err := age.ExtractHeader(io.TeeReader(ciphertext, &head))
	if err != nil {
		return err
	} else if len(header)+ageNonceBytes > maxHeaderBytes {
		return fmt.Errorf("too many recipients: the age header exceeds %d bytes, the limit of readers", maxHeaderBytes)
	}
	err = w.Store.Replace(ctx, replaced, io.MultiReader(&head, ciphertext))
	if err != nil && w.Store.IsRemote() {
		_, stored, _ := w.Store.ReadHead(context.WithoutCancel(ctx), replaced.Name, int64(len(header)))
		if bytes.Equal(stored, header) {
			return nil
		}
	}
	return err
}

func (w Writer) encrypt(plaintext []byte, leadingStanzas ...*age.Stanza) (stored, fileKey []byte, _ error) {
	first := &recipientWrapper{Recipient: w.Recipients[0], leadingStanzas: leadingStanzas}
	reader, err := age.EncryptReader(bytes.NewReader(plaintext), append([]age.Recipient{first}, w.Recipients[1:]...)...)
	if err != nil {
		return nil, nil, err
	}
	stored, err = io.ReadAll(reader)
	return stored, first.fileKey, err
}

// recipientWrapper keeps the file key that age generates, and puts leadingStanzas before those of its recipient.
type recipientWrapper struct {
	age.Recipient
	leadingStanzas []*age.Stanza
	fileKey        []byte
}

func (r *recipientWrapper) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	r.fileKey = slices.Clone(fileKey)
	if labelled, ok := r.Recipient.(age.RecipientWithLabels); ok {
		stanzas, labels, err = labelled.WrapWithLabels(fileKey)
	} else {
		stanzas, err = r.Wrap(fileKey)
	}
	return slices.Concat(r.leadingStanzas, stanzas), labels, err
}
