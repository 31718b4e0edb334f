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
	// Nonce is the node's Member.GetReceiptNonce at WriteIndex, or zero in logs before format 5. The loss of
	// a majority of the disks reuses log indexes, and then only the nonce shows that the receipt is stale.
	Nonce uint32
}

// Upload describes shards that were written and are not yet in the index.
type Upload struct {
	ID             UploadID
	DataShardCount uint8
	Receipts       []Receipt
}

// flagNonces in the byte of DataShardCount means that each receipt ends with its nonce.
const flagNonces = 1 << 7

// ReadUpload reverses Upload.AppendTo.
func ReadUpload(input *codec.Decoder) Upload {
	id, flaggedCount := UploadID(input.ReadFixed64()), input.ReadUint8()
	upload := Upload{ID: id, DataShardCount: flaggedCount &^ flagNonces}
	upload.Receipts = make([]Receipt, input.ReadAtMost(uint64(input.Len())))
	for offset := range upload.Receipts {
		upload.Receipts[offset] = Receipt{Holder: readHolder(input), WriteIndex: input.ReadUvarint()}
		if flaggedCount&flagNonces != 0 {
			upload.Receipts[offset].Nonce = input.ReadUint32()
		}
	}
	return upload
}

// AppendTo appends the binary encoding of the upload.
func (u Upload) AppendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(u.ID)), u.DataShardCount|flagNonces)
	buffer = binary.AppendUvarint(buffer, uint64(len(u.Receipts)))
	for _, receipt := range u.Receipts {
		buffer = binary.AppendUvarint(receipt.appendTo(buffer), receipt.WriteIndex)
		buffer = binary.AppendUvarint(buffer, uint64(receipt.Nonce))
	}
	return buffer
}
