package sealed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

const (
	// ManifestExtension marks the manifest of a chunked title. The directory with
	// the same name but without the extension holds chunks, and is not listed.
	ManifestExtension = ".playhead"
	// MaxManifestBytes holds about 80,000 chunks.
	MaxManifestBytes = 16 << 20

	manifestVersion = 1
	// maxChunkBytes is the S3 object size limit. It keeps the sum of all sizes from overflowing.
	maxChunkBytes = 5 << 40
)

// Manifest lists the chunks whose plaintexts, in order, form a title. It is
// stored as JSON inside an age file, which authenticates it and protects its keys.
type Manifest struct {
	Version int     `json:"version"`
	Chunks  []Chunk `json:"chunks"`
}

// IsManifestName reports whether the object name is the manifest of a chunked title.
func IsManifestName(name string) bool { return strings.HasSuffix(name, ManifestExtension) }

func parseManifest(text []byte) (*Manifest, error) {
	var manifest Manifest
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &manifest); err != nil {
		return nil, err
	}
	return &manifest, manifest.validate()
}

func (m *Manifest) validate() error {
	if m.Version != manifestVersion {
		return fmt.Errorf("version is %d, expected %d", m.Version, manifestVersion)
	}
	if len(m.Chunks) == 0 {
		return errors.New("the title has no chunks")
	}
	for index, chunk := range m.Chunks {
		if err := chunk.validate(); err != nil {
			return fmt.Errorf("chunk %d (%.200q): %w", index, chunk.Name, err)
		}
	}
	return nil
}

func (c *Chunk) validate() error {
	keyBytes, minNonceBytes, maxBytes := ageKeyBytes, ageNonceBytes, int64(maxChunkBytes)
	if c.Cipher == CipherGCM {
		keyBytes, minNonceBytes, maxBytes = GCMKeyBytes, gcmNonceBytes, MaxGCMChunkBytes
	}
	switch {
	case c.Cipher != CipherAge && c.Cipher != CipherGCM:
		return fmt.Errorf("cipher is %.40q, expected %q or %q", c.Cipher, CipherAge, CipherGCM)
	case !fs.ValidPath(c.Name) || c.Name == ".":
		return errors.New("name is not a path below the directory of the manifest")
	case c.Size < 1 || c.Size > maxBytes:
		return fmt.Errorf("size is %d, expected 1 to %d", c.Size, maxBytes)
	case c.StoredSize < c.Size || c.computeHeaderBytes() < 0:
		return fmt.Errorf("stored_size %d is too small for size %d", c.StoredSize, c.Size)
	case len(c.Key) != keyBytes:
		return fmt.Errorf("key has %d bytes, expected %d", len(c.Key), keyBytes)
	case len(c.Nonce) < minNonceBytes || len(c.Nonce) > ageNonceBytes:
		return fmt.Errorf("nonce has %d bytes, expected %d to %d", len(c.Nonce), minNonceBytes, ageNonceBytes)
	case len(c.Tag) != tagBytes:
		return fmt.Errorf("tag has %d bytes, expected %d", len(c.Tag), tagBytes)
	}
	return nil
}
