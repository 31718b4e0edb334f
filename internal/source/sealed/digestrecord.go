package sealed

import (
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/source/gcmrange"
)

// A digest record is its format, and for each of its chunks the index, the length, and the sealed nonce, tag and digests.
// Record i holds chunk i, and record MaxChunkCount + i all GCM chunks that start in group i of the plaintext.
const (
	digestRecordFormat = 1
	digestGroupBytes   = 256 << 20
	entryHeaderBytes   = 8
)

// ErrRecordUnavailable means that a read has waited in vain for the store of its digest record. It says nothing about the chunk.
var ErrRecordUnavailable = errors.New("load block digest record")

// DigestStore keeps the digest records of one version of a title. Nothing that it returns is trusted.
type DigestStore interface {
	// GetID returns a comparable value that is equal for stores with the same records.
	GetID() any
	// LoadRecord returns a read-only record, or nil if its chunks are to be read whole. It fails only with ErrRecordUnavailable.
	LoadRecord(ctx context.Context, number uint32) ([]byte, error)
	// ReadRecord is LoadRecord for a chunk that cannot be read without its record. It fails unless the store answers.
	ReadRecord(ctx context.Context, number uint32) ([]byte, error)
	// ReadOtherRecords is ReadRecord for all other versions of the title.
	ReadOtherRecords(ctx context.Context, number uint32) ([][]byte, error)
	// SaveRecord succeeds once a record with that number is durable, and reports whether it is this one.
	SaveRecord(ctx context.Context, number uint32, record []byte) (isWinner bool, _ error)
	// StartSave runs save in the background, unless the version may store nothing yet, and reports whether it does.
	StartSave(save func(ctx context.Context)) bool
}

type digestStoreKey struct{}

// WithDigestStore returns a context whose reads of GCM chunks use and add to the records of store.
func WithDigestStore(ctx context.Context, store DigestStore) context.Context {
	return context.WithValue(ctx, digestStoreKey{}, store)
}

func findDigestStore(ctx context.Context) DigestStore {
	store, _ := ctx.Value(digestStoreKey{}).(DigestStore)
	return store
}

// findDigestStoreID returns nil without a store.
func findDigestStoreID(ctx context.Context) any {
	if store := findDigestStore(ctx); store != nil {
		return store.GetID()
	}
	return nil
}

// chunkRecords locates the digests of one chunk in the records of its title.
type chunkRecords struct {
	// chunk is the element of the manifest.
	chunk              *Chunk
	index, groupNumber uint32
}

func (t *ChunkedTitle) locateRecords(index int) chunkRecords {
	start := t.endOffsets[index] - t.chunks[index].Size
	return chunkRecords{t.chunks[index], uint32(index), MaxChunkCount + uint32(start/digestGroupBytes)}
}

// newCipher derives its key from that of the chunk, because whoever reads the digests can forge the chunk.
// The records therefore outlast a rotation of the identity. associatedData binds them to the chunk's element of the manifest.
func (r chunkRecords) newCipher() (_ cipher.AEAD, associatedData []byte) {
	description := *r.chunk
	description.Key = nil
	associatedData, _ = json.Marshal(description) // No field can fail.
	return deriveCipher(r.chunk.Key, "playhead block digests v1"), associatedData
}

// appendEntry adds the chunk to record, which may be nil.
func (r chunkRecords) appendEntry(record []byte, authentic authenticChunk) []byte {
	if record == nil {
		record = []byte{digestRecordFormat}
	}
	aead, associatedData := r.newCipher()
	entry := sealBytes(aead, slices.Concat(authentic.nonce, authentic.tag, authentic.digests), associatedData)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(record, r.index), uint32(len(entry))), entry...)
}

// findEntry fails unless record holds an authentic entry of the chunk.
func (r chunkRecords) findEntry(record []byte) (_ authenticChunk, isFound bool) {
	if len(record) == 0 || record[0] != digestRecordFormat {
		return authenticChunk{}, false
	}
	for record = record[1:]; len(record) >= entryHeaderBytes; {
		index, length := binary.BigEndian.Uint32(record), int64(binary.BigEndian.Uint32(record[4:]))
		if record = record[entryHeaderBytes:]; length > int64(len(record)) {
			break
		} else if index == r.index {
			return r.openEntry(record[:length])
		}
		record = record[length:]
	}
	return authenticChunk{}, false
}

func (r chunkRecords) openEntry(entry []byte) (_ authenticChunk, isValid bool) {
	aead, associatedData := r.newCipher()
	text, isValid := openBytes(aead, entry, associatedData)
	nonceBytes := cmp.Or(len(r.chunk.Nonce), gcmNonceBytes)
	if !isValid || int64(len(text)-nonceBytes-tagBytes) != gcmrange.CountDigestBytes(r.chunk.Size) {
		return authenticChunk{}, false
	}
	return authenticChunk{nonce: text[:nonceBytes], tag: text[nonceBytes:][:tagBytes], digests: text[nonceBytes+tagBytes:]}, true
}

// loadDigests tries the record of an indexed title, and then that of a chunk that playback has read.
func (r chunkRecords) loadDigests(ctx context.Context) (_ authenticChunk, isFound bool, _ error) {
	if store := findDigestStore(ctx); store != nil {
		for _, number := range []uint32{r.groupNumber, r.index} {
			record, err := store.LoadRecord(ctx, number)
			if authentic, isFound := r.findEntry(record); isFound || err != nil {
				authentic.storeID = store.GetID()
				return authentic, isFound, err
			}
		}
	}
	return authenticChunk{}, false, nil
}

// findEntryInAny is findEntry for the first of records that has the chunk.
func (r chunkRecords) findEntryInAny(records [][]byte) (_ authenticChunk, isFound bool) {
	for _, record := range records {
		if authentic, isFound := r.findEntry(record); isFound {
			return authentic, true
		}
	}
	return authenticChunk{}, false
}
