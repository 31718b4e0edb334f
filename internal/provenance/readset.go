package provenance

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// The values are part of the stored formats.
const (
	readSetFormat = 1
	digestBytes   = 8
	// blockBytes equals the unit in which a directory is read, so hashing reads nothing more.
	blockBytes  = 256 << 10
	sampleCount = 32
	sampleBytes = 4 << 10
)

var errMalformed = errors.New("the provenance is malformed")

// readSet is the decoded provenance of an object: the source blocks that it was made from, and the sum of their digests.
type readSet struct {
	blocks segment.IndexSet
	digest uint64
}

// encode returns the format, the digest, and for each range its distance from the previous one and its length.
func (e readSet) encode() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{readSetFormat}, e.digest)
	var end uint32
	for _, blocks := range e.blocks {
		encoded = binary.AppendUvarint(encoded, uint64(blocks.Start-end))
		encoded, end = binary.AppendUvarint(encoded, uint64(blocks.Len())), blocks.End
	}
	return encoded
}

// decodeReadSet reverses readSet.encode for a file of fileBytes.
func decodeReadSet(encoded []byte, fileBytes int64) (readSet, error) {
	if len(encoded) < 1+digestBytes || encoded[0] != readSetFormat {
		return readSet{}, errMalformed
	}
	decoded := readSet{digest: binary.BigEndian.Uint64(encoded[1:])}
	blockCount := uint64((fileBytes + blockBytes - 1) / blockBytes)
	var position uint64
	isLength := false
	for encoded = encoded[1+digestBytes:]; len(encoded) > 0 || isLength; isLength = !isLength {
		distance, size := binary.Uvarint(encoded)
		if size <= 0 || distance > blockCount-position {
			return readSet{}, errMalformed
		}
		if isLength {
			decoded.blocks.AddRange(segment.Range{Start: uint32(position), End: uint32(position + distance)})
		}
		position, encoded = position+distance, encoded[size:]
	}
	return decoded, nil
}

var blockBuffers = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// blockHasher hashes each block of a file at most once. It is safe for concurrent use.
type blockHasher struct {
	readAt    func(ctx context.Context, buffer []byte, offset int64) (int, error)
	fileBytes int64

	mutex   sync.Mutex
	digests map[uint32]uint64
	// hashed covers the keys of digests.
	hashed readSet
}

func (h *blockHasher) hashBlock(ctx context.Context, index uint32) (uint64, error) {
	h.mutex.Lock()
	digest, isHashed := h.digests[index]
	h.mutex.Unlock()
	if isHashed {
		return digest, nil
	}
	buffer := blockBuffers.Get().(*[blockBytes]byte)
	defer blockBuffers.Put(buffer)
	count, err := h.readAt(ctx, buffer[:], int64(index)*blockBytes)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failed read.
		return 0, err
	}
	hash := xxhash.NewWithSeed(uint64(index))
	_, _ = hash.Write(buffer[:count])
	digest = hash.Sum64()

	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.hashed.blocks.Contains(index) {
		if h.digests == nil {
			h.digests = map[uint32]uint64{}
		}
		h.digests[index] = digest
		h.hashed.blocks.Add(index)
		h.hashed.digest += digest
	}
	return digest, nil
}

// encodeHashed returns the provenance of all blocks that were hashed.
func (h *blockHasher) encodeHashed() []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hashed.encode()
}

// matchesProvenance reports whether the file has the content that provenance describes.
func (h *blockHasher) matchesProvenance(ctx context.Context, provenance []byte) (bool, error) {
	expected, err := decodeReadSet(provenance, h.fileBytes)
	if err != nil {
		return false, err
	}
	sum, err := h.sumDigests(ctx, expected.blocks)
	return err == nil && sum == expected.digest, err
}

func (h *blockHasher) sumDigests(ctx context.Context, indexes segment.IndexSet) (sum uint64, err error) {
	for _, blocks := range indexes {
		for index := blocks.Start; index < blocks.End; index++ {
			digest, err := h.hashBlock(ctx, index)
			if err != nil {
				return 0, err
			}
			sum += digest
		}
	}
	return sum, nil
}

// hashSamples returns the digest of sampleCount evenly spaced ranges of file.
func hashSamples(ctx context.Context, file source.StampedFile) (uint64, error) {
	hash := xxhash.New()
	var sample [sampleBytes]byte
	for index := range int64(sampleCount) {
		offset := file.Size() * (index + 1) / (sampleCount + 1) / sampleBytes * sampleBytes
		count, err := file.ReadUncached(ctx, sample[:], offset)
		if err != nil {
			return 0, err
		}
		_, _ = hash.Write(sample[:count])
	}
	return hash.Sum64(), nil
}
