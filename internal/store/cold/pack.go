package cold

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// A pack is a table, followed by the stored bytes of its objects in the same order.
// The table is packMagic, and for each object its key, digest, size and attributes, which include a model.Entry.Value.
// An optional first row has the zero key, no bytes, and the title ID as its provenance. No reader looks up that key.
const (
	// packMagic ends with the version of the format.
	packMagic = "playhead-pack-2\n"
	// firstPackMagic differs only in that no attributes have an epoch, so all objects are of epoch 0.
	firstPackMagic = "playhead-pack-1\n"
	// A pack that starts with listMagic is only a table, which lists other packs. See index.MergePacks.
	listMagic = "playhead-list-1\n"
)

func isPackMagic(magic []byte) bool {
	return string(magic) == packMagic || string(magic) == firstPackMagic
}

// maxTitleRowEnd exceeds the offset at which the row of the longest title ID ends.
const maxTitleRowEnd = 3*segment.MaxTitleNameBytes + 256

// tableRow locates one object in its pack.
type tableRow struct {
	entry  model.Entry
	offset int
}

// table is the verified table of a pack. It keeps the rows encoded, which takes a third of the memory.
type table struct {
	pack    model.Pack
	encoded []byte
	// rows is in key order.
	rows []rowOffsets
	// listedPacks is set instead of rows if the pack is a list.
	listedPacks []index.PackRecord
}

type rowOffsets struct{ inTable, inPack uint32 }

func (t *table) findRow(key segment.Key) (row tableRow, isFound bool) {
	position, isFound := slices.BinarySearchFunc(t.rows, key.AppendTo(nil), func(row rowOffsets, encodedKey []byte) int {
		return bytes.Compare(t.encoded[row.inTable:][:segment.KeySize], encodedKey)
	})
	if isFound {
		row.offset = int(t.rows[position].inPack)
		row.entry = readRow(codec.NewDecoder(t.encoded[t.rows[position].inTable:]), &t.pack, row.offset)
	}
	return row, isFound
}

func appendRow(buffer []byte, entry model.Entry) []byte {
	buffer = binary.AppendUvarint(append(entry.Key.AppendTo(buffer), entry.Digest[:]...), uint64(entry.Size))
	return entry.AppendAttributes(buffer)
}

// readRow reverses appendRow, for the object at offset in pack.
func readRow(input *codec.Decoder, pack *model.Pack, offset int) model.Entry {
	entry := pack.NewEntry(input.ReadKey())
	entry.Digest, entry.Size = input.ReadDigest(), int(input.ReadUint32())
	if entry.ReadAttributes(input); getDataSize(entry) > max(pack.Size-offset, 0) {
		input.Fail()
		entry.Size = 0
	}
	return entry
}

// getDataSize returns the number of bytes that entry has after the table of its pack.
func getDataSize(entry model.Entry) int { return entry.Size - len(entry.Value) }

// decodeTitleID returns the title ID in the first maxTitleRowEnd bytes of a pack, or "" unless it has titleHash.
func decodeTitleID(prefix []byte, titleHash uint64) string {
	input := codec.NewDecoder(prefix)
	hasMagic := isPackMagic(input.ReadFixed(len(packMagic)))
	if id := string(readRow(input, &model.Pack{}, 0).Provenance); hasMagic && segment.HashTitle(id) == titleHash {
		return id
	}
	return ""
}

// encodeTable returns the description and the table of a pack that holds entries. titleID may be empty.
func encodeTable(name model.PackName, titleID string, entries []model.Entry) (model.Pack, []byte) {
	encoded, dataBytes := []byte(packMagic), 0
	if titleID != "" {
		encoded = appendRow(encoded, model.Entry{Provenance: []byte(titleID)})
	}
	for _, entry := range entries {
		encoded, dataBytes = appendRow(encoded, entry), dataBytes+getDataSize(entry)
	}
	return describePack(name, encoded, dataBytes), encoded
}

func describePack(name model.PackName, encodedTable []byte, dataBytes int) model.Pack {
	return model.Pack{
		PackName: name, Size: len(encodedTable) + dataBytes, TableSize: len(encodedTable),
		TableDigest: segment.ComputeDigest(encodedTable),
	}
}

// decodeTable reverses encodeTable, or the encoding of a list. The result aliases encoded.
func decodeTable(pack model.Pack, encoded []byte) (*table, error) {
	if segment.ComputeDigest(encoded) != pack.TableDigest {
		return nil, fmt.Errorf("%w: its table does not match digest %s", ErrDamaged, pack.TableDigest)
	}
	input, decoded := codec.NewDecoder(encoded), &table{pack: pack, encoded: encoded}
	if magic := input.ReadFixed(len(packMagic)); string(magic) == listMagic {
		decoded.listedPacks = index.ReadPackList(input, pack.Title)
	} else if !isPackMagic(magic) {
		return nil, fmt.Errorf("the pack starts with %q, expected %q", magic, packMagic)
	}
	for offset := pack.TableSize; input.Len() > 0; {
		decoded.rows = append(decoded.rows, rowOffsets{inTable: uint32(len(encoded) - input.Len()), inPack: uint32(offset)})
		offset += getDataSize(readRow(input, &pack, offset))
	}
	return decoded, input.Finish("pack table")
}

// splitEntries divides entries into groups, each of which ends once it has dataBytes of objects or tableBytes of rows.
func splitEntries(entries []model.Entry, dataBytes, tableBytes int) (groups [][]model.Entry) {
	var rows []byte
	start, groupBytes := 0, 0
	for offset, entry := range entries {
		rows, groupBytes = appendRow(rows, entry), groupBytes+entry.Size
		if groupBytes >= dataBytes || len(rows) >= tableBytes || offset == len(entries)-1 {
			groups = append(groups, entries[start:offset+1])
			start, groupBytes, rows = offset+1, 0, rows[:0]
		}
	}
	return groups
}
