package index

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// The first byte of a database key. The values are part of the on-disk format.
const (
	// prefixWatched and a title version hold the fields of TouchTitle.
	prefixWatched byte = iota + 1
	// prefixState alone holds the State.
	prefixState
	// prefixEntry and a segment key hold an Entry. prefixEntry and only a title
	// version are the tombstone of a retired version, which has no entries.
	// Its value is the title ID, or empty if that is unknown.
	// The pack records of a version follow its entries: see encodePackKey.
	prefixEntry
	// prefixSpan and a log index hold the ID of the model.Span that starts there.
	prefixSpan
	// prefixRetention alone holds the fields of the latest SetRetention.
	prefixRetention
	// prefixPending and a pack name hold the fields of BeginPack, until the pack is committed or deleted.
	prefixPending
	// prefixEpochs alone holds the model.EpochState.
	prefixEpochs
)

const (
	// prefixErasure alone holds the result of GetErasureIndex. With a retired title
	// version, it is an empty record that exists while the tables of this database may hold values of that version.
	prefixErasure byte = 0x20 + iota
	// prefixTotals alone holds the model.Usage of all titles. With a title version that has entries or packs, it holds its Totals.
	prefixTotals
	// prefixOrder, an Order, a watch time and a title version are an empty record.
	prefixOrder
	// prefixFreed alone holds the result of GetFreedStartIndex. With a log index and a counter, it holds a FreedShards.
	prefixFreed
)

const titleKeySize = 1 + segment.TitleVersionSize

// titleComparer makes Bloom filters hold title versions instead of keys. They
// then fit in the cache at any index size, and serve scans of one title.
var titleComparer = func() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "playhead.title"
	comparer.Split = func(key []byte) int { return min(len(key), titleKeySize) }
	return &comparer
}()

// titleIterOptions is for iterators that call SeekPrefixGE on titles that may be absent.
var titleIterOptions = &pebble.IterOptions{UseL6Filters: true}

func encodeEntryKey(key segment.Key) []byte {
	return key.AppendTo(append(make([]byte, 0, 1+segment.KeySize), prefixEntry))
}

func encodeTombstoneKey(title segment.TitleVersion) []byte {
	return title.AppendTo(append(make([]byte, 0, titleKeySize), prefixEntry))
}

func encodeWatchedKey(title segment.TitleVersion) []byte {
	return title.AppendTo([]byte{prefixWatched})
}

// encodeTitleEnd returns a key that is greater than those of title and less than those of later titles.
func encodeTitleEnd(title segment.TitleVersion) []byte {
	return append(encodeLastEntryKey(title), 1)
}

func encodeLastEntryKey(title segment.TitleVersion) []byte {
	return encodeEntryKey(title.Key(^segment.Track(0), ^uint32(0)))
}

func encodePackKey(name model.PackName) []byte {
	return binary.BigEndian.AppendUint64(append(encodeLastEntryKey(name.Title), 0), name.ID)
}

func decodeCurrentPackID(iterator *pebble.Iterator) uint64 {
	return binary.BigEndian.Uint64(iterator.Key()[1+segment.KeySize+1:])
}

func encodePendingKey(name model.PackName) []byte { return name.AppendTo([]byte{prefixPending}) }

func isAtEntry(iterator *pebble.Iterator) bool {
	return iterator.Valid() && len(iterator.Key()) == 1+segment.KeySize
}

func isAtTombstone(iterator *pebble.Iterator) bool { return len(iterator.Key()) == titleKeySize }

func decodeCurrentKey(iterator *pebble.Iterator) (segment.Key, error) {
	return segment.DecodeKey(iterator.Key()[1:])
}

// decodeCurrentTitle requires a key in which a title version follows the prefix.
func decodeCurrentTitle(iterator *pebble.Iterator) segment.TitleVersion {
	return codec.NewDecoder(iterator.Key()[1:]).ReadTitle()
}
