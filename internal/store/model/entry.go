// Package model defines the types that the store's nodes and clients share. It performs no I/O.
package model

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

var (
	// ErrNotFound means that the queried node has applied no commit of the key.
	ErrNotFound = errors.New("key is not in the index")
	// ErrDestroyed means that too few shards of an object are left, even if all unreachable nodes return.
	ErrDestroyed = errors.New("too few shards are left")
	// ErrFull means that fewer than f+1 nodes have disk space.
	ErrFull = errors.New("the store's disks are full: free space with `playhead purge`, enlarge the disks or " +
		"--capacity, or add two or more nodes of the same capacity with `playhead store add`")
	// ErrRetired means that the title version was purged.
	ErrRetired = errors.New("title version is retired")
	// ErrConditionFailed means that nothing was committed, because the key that had to be absent has an entry.
	ErrConditionFailed = errors.New("the key that the commit required to be absent has an entry")
)

// MaxValueBytes is the size of the largest object that is stored in its entry, without shards.
const MaxValueBytes = 256

// UploadID names one set of shards of one object. It is random, and unique
// together with the object's key.
type UploadID uint64

// Holder states that Node stores the shard with index Shard.
type Holder struct {
	Node  NodeID
	Shard uint8
	// Address locates the shard on the node. The index does not interpret it.
	Address uint64
}

// Placement locates the shards of an object. Any DataShardCount of the holders
// reconstruct it. No node and no shard index appears twice.
type Placement struct {
	Upload         UploadID
	DataShardCount uint8
	Holders        []Holder
}

// IsDurable reports whether the object survives the loss of any faultTolerance nodes.
func (p Placement) IsDurable(faultTolerance int) bool {
	if failpoint.IsActive(failpoint.OneShardTooFew) {
		faultTolerance--
	}
	return p.DataShardCount > 0 && len(p.Holders)-faultTolerance >= int(p.DataShardCount)
}

// GetNodes returns the nodes of Holders.
func (p Placement) GetNodes() (nodes NodeSet) {
	for _, holder := range p.Holders {
		nodes |= NewNodeSet(holder.Node)
	}
	return nodes
}

// Entry is the record of a ready object. Only Placement, Revision and Pack ever change.
type Entry struct {
	Key segment.Key
	// Digest and Size describe the stored bytes, which are ciphertext if IsSealed.
	Digest   segment.Digest
	Size     int
	IsSealed bool
	// Provenance is the publisher's record of what the object was made from. The store does not interpret it.
	Provenance []byte
	// Value is nil, or holds the stored bytes. Placement then has only an upload ID, and never changes.
	Value []byte
	// LogIndex is that of the commit, or 0 before format 8. It determines Epochs, which EpochState.LabelEntry sets.
	LogIndex uint64
	Epochs   segment.EpochRange
	// Revision counts the replacements of Placement.
	Revision  uint32
	Placement Placement
	// Pack is set once the object is in the cold tier. It then has no placement, and the fields from
	// Digest to Epochs.First are zero until they are read from the table of the pack.
	Pack *Pack
}

// AppendTo appends the binary encoding of the entry, for use on the wire.
func (e Entry) AppendTo(buffer []byte) []byte {
	if buffer = binary.AppendUvarint(e.AppendValue(e.Key.AppendTo(buffer)), uint64(e.Epochs.Last)); e.Pack != nil {
		buffer = e.Pack.AppendValue(binary.BigEndian.AppendUint64(buffer, e.Pack.ID))
	}
	return buffer
}

// DecodeEntry reverses Entry.AppendTo. The result does not alias encoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	input := codec.NewDecoder(encoded)
	entry := readEntry(input, input.ReadKey())
	if entry.Epochs.Last = segment.Epoch(input.ReadUint32()); input.Len() > 0 {
		entry.Pack = new(ReadPackValue(input, PackName{Title: entry.Key.Title, ID: input.ReadFixed64()}))
	}
	return entry, input.Finish("entry")
}

// AppendValue appends the binary encoding of the entry without its key.
func (e Entry) AppendValue(buffer []byte) []byte {
	buffer = append(buffer, e.Digest[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(e.Size))
	buffer = e.AppendAttributes(buffer)
	buffer = binary.AppendUvarint(buffer, uint64(e.Revision))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.Placement.Upload))
	buffer = append(buffer, e.Placement.DataShardCount, byte(len(e.Placement.Holders)))
	for _, holder := range e.Placement.Holders {
		buffer = holder.appendTo(buffer)
	}
	return binary.AppendUvarint(buffer, e.LogIndex)
}

func readEntry(input *codec.Decoder, key segment.Key) Entry {
	entry := Entry{Key: key, Digest: input.ReadDigest(), Size: int(input.ReadUint32())}
	entry.ReadAttributes(input)
	entry.Revision = input.ReadUint32()
	entry.Placement = Placement{Upload: UploadID(input.ReadFixed64()), DataShardCount: input.ReadUint8()}
	entry.Placement.Holders = make([]Holder, input.ReadUint8())
	for offset := range entry.Placement.Holders {
		entry.Placement.Holders[offset] = readHolder(input)
	}
	if input.Len() > 0 {
		entry.LogIndex = input.ReadUvarint()
	}
	return entry
}

// An optional field of an entry has a flag, so that entries without it keep their encoding.
const (
	flagSealed = 1 << iota
	flagProvenance
	flagEpoch
	flagValue
	allFlags = 1<<iota - 1
)

// AppendAttributes appends the flags of the entry and the optional fields that they announce.
func (e Entry) AppendAttributes(buffer []byte) []byte {
	flagOffset := len(buffer)
	buffer = append(buffer, 0)
	if e.IsSealed {
		buffer[flagOffset] |= flagSealed
	}
	if len(e.Provenance) > 0 {
		buffer[flagOffset] |= flagProvenance
		buffer = codec.AppendString(buffer, string(e.Provenance))
	}
	if e.Epochs.First != 0 {
		buffer[flagOffset] |= flagEpoch
		buffer = binary.AppendUvarint(buffer, uint64(e.Epochs.First))
	}
	if e.Value != nil {
		buffer[flagOffset] |= flagValue
		buffer = append(buffer, e.Value...)
	}
	return buffer
}

// ReadAttributes reverses AppendAttributes. Size must be set.
func (e *Entry) ReadAttributes(input *codec.Decoder) {
	flags := input.ReadAtMost(allFlags)
	e.IsSealed = flags&flagSealed != 0
	if flags&flagProvenance != 0 {
		e.Provenance = []byte(input.ReadString())
	}
	if flags&flagEpoch != 0 {
		e.Epochs.First = segment.Epoch(input.ReadUint32())
	}
	if flags&flagValue != 0 && (e.Size == 0 || e.Size > input.Len()) {
		input.Fail()
	} else if flags&flagValue != 0 {
		e.Value = bytes.Clone(input.ReadFixed(e.Size))
	}
}

// HasShards reports whether the bytes of the object are in the shard logs.
func (e Entry) HasShards() bool { return e.Placement.DataShardCount > 0 }

func (h Holder) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, byte(h.Node), h.Shard), h.Address)
}

func readHolder(input *codec.Decoder) Holder {
	return Holder{Node: NodeID(input.ReadUint8()), Shard: input.ReadUint8(), Address: input.ReadUvarint()}
}

// DecodeEntryValue reverses Entry.AppendValue.
func DecodeEntryValue(key segment.Key, value []byte) (Entry, error) {
	input := codec.NewDecoder(value)
	entry := readEntry(input, key)
	return entry, input.Finish("entry")
}
