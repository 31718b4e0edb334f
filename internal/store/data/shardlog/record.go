package shardlog

import (
	"encoding/binary"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
)

// A record is a header followed by the shard. The header holds, in big-endian
// order, the fields that start at these offsets.
const (
	recordMagic          = "\xd5PHS"
	addressOffset        = len(recordMagic)
	keyOffset            = addressOffset + 8
	uploadOffset         = keyOffset + segment.KeySize
	shardIndexOffset     = uploadOffset + 8
	sizeOffset           = shardIndexOffset + 1
	dataChecksumOffset   = sizeOffset + 4
	headerChecksumOffset = dataChecksumOffset + 4
	headerSize           = headerChecksumOffset + 4
)

// maxFileBytes is the size limit of a file. It is a power of two.
const maxFileBytes = 256 << 20

// Address is the permanent position of a record: its FileID plus its offset in that file.
type Address uint64

// FileID is the Address of the first byte of a file, a multiple of maxFileBytes.
type FileID uint64

// GetFile returns the file that holds the record.
func (a Address) GetFile() FileID { return FileID(a &^ (maxFileBytes - 1)) }

// GetOffset returns the position of the record in its file.
func (a Address) GetOffset() int64 { return int64(a % maxFileBytes) }

// ShardID identifies one shard of one upload.
type ShardID struct {
	Key    segment.Key
	Upload uint64
	Index  uint8
}

// Record describes a stored shard.
type Record struct {
	ShardID
	Address Address
	// Size is the size of the shard, without the header.
	Size int
}

func (r Record) getEndOffset() int64 { return r.Address.GetOffset() + int64(headerSize+r.Size) }

func appendHeader(buffer []byte, record Record, dataChecksum uint32) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, recordMagic...), uint64(record.Address))
	buffer = binary.BigEndian.AppendUint64(record.Key.AppendTo(buffer), record.Upload)
	buffer = binary.BigEndian.AppendUint32(append(buffer, record.Index), uint32(record.Size))
	buffer = binary.BigEndian.AppendUint32(buffer, dataChecksum)
	return binary.BigEndian.AppendUint32(buffer, storepb.ComputeChecksum(buffer[start:]))
}

// decodeHeader reports whether encoded starts with an intact header that was written at address.
func decodeHeader(encoded []byte, address Address) (record Record, dataChecksum uint32, ok bool) {
	if len(encoded) < headerSize || string(encoded[:addressOffset]) != recordMagic ||
		Address(binary.BigEndian.Uint64(encoded[addressOffset:])) != address ||
		binary.BigEndian.Uint32(encoded[headerChecksumOffset:]) != storepb.ComputeChecksum(encoded[:headerChecksumOffset]) {
		return Record{}, 0, false
	}
	key, err := segment.DecodeKey(encoded[keyOffset:uploadOffset])
	return Record{
		ShardID: ShardID{Key: key, Upload: binary.BigEndian.Uint64(encoded[uploadOffset:]), Index: encoded[shardIndexOffset]},
		Address: address,
		Size:    int(binary.BigEndian.Uint32(encoded[sizeOffset:])),
	}, binary.BigEndian.Uint32(encoded[dataChecksumOffset:]), err == nil
}

// FindRecord returns the record that entry references in the log of node.
func FindRecord(entry model.Entry, node model.NodeID) (record Record, isHolder bool) {
	for _, holder := range entry.Placement.Holders {
		if holder.Node == node {
			return Record{
				ShardID: ShardID{Key: entry.Key, Upload: uint64(entry.Placement.Upload), Index: holder.Shard},
				Address: Address(holder.Address),
				Size:    erasure.GetShardSize(entry.Size, int(entry.Placement.DataShardCount)),
			}, true
		}
	}
	return Record{}, false
}
