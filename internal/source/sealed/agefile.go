package sealed

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const (
	// AgeExtension is the conventional suffix of an age file. Files are recognized by content.
	AgeExtension = ".age"

	// HeadBytes is the size of the first read of OpenAgeFile.
	HeadBytes = 4 << 10

	// maxHeaderBytes holds about 650 X25519 or 40 post-quantum recipients.
	maxHeaderBytes = 64 << 10
)

// ErrNotEncrypted means that an object is not an age file and is not named like one.
var ErrNotEncrypted = errors.New("it is not an age file")

// IsEncryptedName reports whether an object called name must be an age file.
func IsEncryptedName(name string) bool {
	return strings.HasSuffix(name, AgeExtension) || IsManifestName(name)
}

// AgeFile is the blockcache.Content of a single age file.
type AgeFile struct {
	// Identity is the key that opened the file.
	Identity Identity

	store  objectstore.RangeReader
	object objectstore.Object
	chunk  Chunk
}

// OpenAgeFile authenticates the header and the length of object.
func OpenAgeFile(
	ctx context.Context, store objectstore.RangeReader, object objectstore.Object, identities []Identity,
) (*AgeFile, error) {
	file, err := openAgeHeader(ctx, store, object, identities, HeadBytes)
	if err != nil {
		return nil, err
	}
	_, err = file.LoadBlocks(ctx, file.chunk.locateLastAgeUnit())
	if errors.Is(err, ErrAuthentication) {
		return nil, newTruncationError(object)
	}
	return file, err
}

func newTruncationError(object objectstore.Object) error {
	return problem.Errorf(problem.SourceDamaged, "%q is truncated, or its last chunk is damaged", object.Name)
}

// openAgeHeader authenticates only the header. It reads headBytes, and twice as many while the header is longer.
func openAgeHeader(
	ctx context.Context, store objectstore.RangeReader, object objectstore.Object, identities []Identity, headBytes int64,
) (*AgeFile, error) {
	header, nonce, err := readAgeHeader(ctx, store, object, headBytes)
	if err != nil {
		return nil, err
	}
	fileKey, identity, err := unwrapFileKey(object.Name, header, identities)
	if err != nil {
		return nil, err
	}
	headerBytes := int64(len(header) + ageNonceBytes)
	payloadBytes := object.Size - headerBytes
	unitCount := (payloadBytes + AgeUnitBytes + tagBytes - 1) / (AgeUnitBytes + tagBytes)
	file := &AgeFile{Identity: identity, store: store, object: object, chunk: Chunk{
		Name: object.Name, Cipher: CipherAge, Size: payloadBytes - unitCount*tagBytes, StoredSize: object.Size,
		Key: fileKey, Nonce: nonce,
	}}
	if file.Size() < 0 || file.chunk.computeHeaderBytes() != headerBytes {
		return nil, newTruncationError(object)
	}
	return file, nil
}

func readAgeHeader(
	ctx context.Context, store objectstore.RangeReader, object objectstore.Object, headBytes int64,
) (header, nonce []byte, err error) {
	head, err := objectstore.ReadBytes(ctx, store, object, 0, min(object.Size, headBytes))
	switch {
	case err != nil:
		return nil, nil, err
	case bytes.HasPrefix(head, []byte(armor.Header)):
		return nil, nil, problem.Errorf(problem.UnsupportedMedia,
			"%q is an ASCII-armored age file, which cannot be read by range: encrypt it without --armor", object.Name)
	case !bytes.HasPrefix(head, []byte(objectstore.AgeMagic)) && !IsEncryptedName(object.Name):
		return nil, nil, ErrNotEncrypted
	}
	// The library's error is omitted because it quotes the file's content.
	header, err = age.ExtractHeader(bytes.NewReader(head))
	if err != nil || len(head) < len(header)+ageNonceBytes {
		if headBytes < min(object.Size, maxHeaderBytes) {
			return readAgeHeader(ctx, store, object, 2*headBytes)
		}
		return nil, nil, problem.Errorf(problem.SourceDamaged,
			"%q has no valid age header in its first %d bytes", object.Name, len(head))
	}
	return header, bytes.Clone(head[len(header):][:ageNonceBytes]), nil
}

// Size implements blockcache.Content.
func (f *AgeFile) Size() int64 { return f.chunk.Size }

// LocateExtent implements blockcache.Content.
func (f *AgeFile) LocateExtent(int64) source.Range {
	return source.Range{End: f.Size()}
}

// LoadBlocks implements blockcache.Content.
func (f *AgeFile) LoadBlocks(ctx context.Context, block source.Range) ([]byte, error) {
	plaintext, err := f.chunk.readAgeUnits(ctx, f.store, f.object, block)
	if errors.Is(err, ErrAuthentication) {
		return nil, source.MarkBlockDamage(problem.Errorf(problem.SourceDamaged,
			"%q has a damaged chunk in plaintext bytes %d to %d: %w", f.object.Name, block.Start, block.End, err))
	}
	return plaintext, err
}
