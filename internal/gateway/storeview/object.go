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
	ETag, ReprDigest, ContentLength []string
}

// NewObject formats the header values of stored.
func NewObject(stored storeclient.Object) *Object {
	return &Object{
		Object:        stored,
		ETag:          []string{`"` + stored.Digest.String() + `"`},
		ReprDigest:    []string{"sha-256=:" + base64.StdEncoding.EncodeToString(stored.Digest[:]) + ":"},
		ContentLength: []string{strconv.Itoa(len(stored.Data))},
	}
}

func computeWeight(_ segment.Key, object *Object) uint32 {
	return uint32(cap(object.Data) + entryOverheadBytes)
}
