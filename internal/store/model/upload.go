package model

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/store/model/codec"
)

// Receipt is a node's acknowledgement that it has synced a shard.
//
// WriteIndex is the node's State.AppliedIndex when it accepted the write. A node
// issues receipts only after it has applied its own StartIncarnation. A receipt
// is stale, and is ignored, if WriteIndex is below the node's current
// incarnation or below State.AbortIndex.
type Receipt struct {
	Holder
	WriteIndex uint64
}

// Upload describes shards that were written and are not yet in the index.
type Upload struct {
	ID             UploadID
	DataShardCount uint8
	Receipts       []Receipt
}

// ReadUpload reverses Upload.AppendTo.
func ReadUpload(input *codec.Decoder) Upload {
	upload := Upload{ID: UploadID(input.ReadFixed64()), DataShardCount: input.ReadUint8()}
	upload.Receipts = make([]Receipt, input.ReadAtMost(uint64(input.Len())))
	for offset := range upload.Receipts {
		upload.Receipts[offset] = Receipt{Holder: readHolder(input), WriteIndex: input.ReadUvarint()}
	}
	return upload
}

// AppendTo appends the binary encoding of the upload.
func (u Upload) AppendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(u.ID)), u.DataShardCount)
	buffer = binary.AppendUvarint(buffer, uint64(len(u.Receipts)))
	for _, receipt := range u.Receipts {
		buffer = binary.AppendUvarint(receipt.appendTo(buffer), receipt.WriteIndex)
	}
	return buffer
}
