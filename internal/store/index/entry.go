package index

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/segment"
)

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
	return p.DataShardCount > 0 && len(p.Holders)-faultTolerance >= int(p.DataShardCount)
}

// Entry is the record of a ready object. Only Placement and Revision ever change.
type Entry struct {
	Key segment.Key
	// Digest and Size describe the stored bytes, which are ciphertext if IsSealed.
	Digest   segment.Digest
	Size     int
	IsSealed bool
	// Revision counts the replacements of Placement.
	Revision  uint32
	Placement Placement
}

// AppendTo appends the binary encoding of the entry, for use on the wire.
func (e Entry) AppendTo(buffer []byte) []byte { return e.appendValue(e.Key.AppendTo(buffer)) }

// DecodeEntry reverses Entry.AppendTo. The result does not alias encoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	input := decoder{remaining: encoded}
	entry := input.readEntry(input.readKey())
	return entry, input.finish("entry")
}

func (e Entry) appendValue(buffer []byte) []byte {
	buffer = append(buffer, e.Digest[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(e.Size))
	buffer = appendBool(buffer, e.IsSealed)
	buffer = binary.AppendUvarint(buffer, uint64(e.Revision))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.Placement.Upload))
	buffer = append(buffer, e.Placement.DataShardCount, byte(len(e.Placement.Holders)))
	for _, holder := range e.Placement.Holders {
		buffer = holder.appendTo(buffer)
	}
	return buffer
}

func (d *decoder) readEntry(key segment.Key) Entry {
	entry := Entry{
		Key: key, Digest: d.readDigest(), Size: int(d.readUint32()), IsSealed: d.readBool(), Revision: d.readUint32(),
		Placement: Placement{Upload: UploadID(d.readFixed64()), DataShardCount: d.readByte()},
	}
	entry.Placement.Holders = make([]Holder, d.readByte())
	for offset := range entry.Placement.Holders {
		entry.Placement.Holders[offset] = d.readHolder()
	}
	return entry
}

func (h Holder) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, byte(h.Node), h.Shard), h.Address)
}

func (d *decoder) readHolder() Holder {
	return Holder{Node: NodeID(d.readByte()), Shard: d.readByte(), Address: d.readUvarint()}
}
