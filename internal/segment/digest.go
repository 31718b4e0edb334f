package segment

import (
	"crypto/sha256"
	"encoding/hex"
)

// Digest is the SHA-256 of an object.
type Digest [sha256.Size]byte

// ComputeDigest returns the digest of data.
func ComputeDigest(data []byte) Digest { return sha256.Sum256(data) }

// String returns the digest in lower-case hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }
