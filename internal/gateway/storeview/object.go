package storeview

import (
	"encoding/base64"
	"strconv"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// entryOverheadBytes approximates the memory of a cache entry apart from its data.
const entryOverheadBytes = 512

// Object is verified bytes, with the header values that every response for them shares. All are read-only.
type Object struct {
	storeclient.Object
	// Data starts at Offset in an object of Size bytes, to which Digest belongs. Only Title.FetchRange returns less than all.
	Offset, Size                    int
	ETag, ReprDigest, ContentLength []string
	// isUnshared means that at most one response uses Data: see Title.keepUnsent.
	isUnshared bool
	// members is the only field of a pair. It follows segment.Track.ListMembers, and holds nil for a split pair.
	members []*Object
}

// NewObject formats the header values of stored.
func NewObject(stored storeclient.Object) *Object {
	return NewPartialObject(stored, 0, len(stored.Data))
}

// NewPartialObject is NewObject for the bytes from offset on of an object of the given size.
func NewPartialObject(stored storeclient.Object, offset, size int) *Object {
	return &Object{
		Object: stored, Offset: offset, Size: size,
		ETag:          []string{`"` + stored.Digest.String() + `"`},
		ReprDigest:    []string{"sha-256=:" + base64.StdEncoding.EncodeToString(stored.Digest[:]) + ":"},
		ContentLength: []string{strconv.Itoa(size)},
	}
}

func computeWeight(_ segment.Key, object *Object) uint32 {
	return uint32(cap(object.Data) + entryOverheadBytes)
}
