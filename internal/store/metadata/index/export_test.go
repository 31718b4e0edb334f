package index

import (
	"github.com/cockroachdb/pebble/v2"
)

// DeleteKeysOfFormat8 leaves the keys that format 7 has.
func (x *Index) DeleteKeysOfFormat8() error {
	return x.db.DeleteRange([]byte{prefixErasure}, []byte{prefixFreed + 1}, pebble.NoSync)
}
