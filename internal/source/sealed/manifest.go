package sealed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
)

const (
	// ManifestExtension marks the manifest of a chunked title. The directory with
	// the same name but without the extension holds chunks, and is not listed.
	ManifestExtension = ".playhead"
	// MaxChunkCount allows a 40 GB title in chunks of 1 MiB.
	MaxChunkCount = 65_536
	// MaxManifestBytes bounds the JSON text of a manifest.
	MaxManifestBytes = 16 << 20

	// manifestVersionWithETags adds Chunk.ETag.
	manifestVersion, manifestVersionWithETags = 1, 2
	// maxChunkBytes is the S3 object size limit. It keeps the sum of all sizes from overflowing.
	maxChunkBytes = 5 << 40
)

// manifest lists the chunks whose plaintexts, in order, form a title. It is
// stored as JSON inside an age file, which authenticates it and protects its keys.
type manifest struct {
	Version int      `json:"version"`
	Chunks  []*Chunk `json:"chunks"`
}

// IsManifestName reports whether the object name is the manifest of a chunked title.
func IsManifestName(name string) bool { return strings.HasSuffix(name, ManifestExtension) }

// getChunkDirectory returns the directory that is reserved for the chunks of a manifest.
func getChunkDirectory(manifestName string) string {
	return strings.TrimSuffix(manifestName, ManifestExtension)
}

func resolveChunkName(manifestName, chunkName string) string {
	return path.Join(path.Dir(manifestName), chunkName)
}

// IsManifestText reports whether text is the JSON of a manifest, even of an invalid one or of another version.
func IsManifestText(text []byte) bool {
	parsed, _ := parseManifest(text)
	return parsed != nil && len(parsed.Chunks) > 0
}

func parseManifest(text []byte) (*manifest, error) {
	var parsed manifest
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &parsed); err != nil {
		return nil, err
	}
	return &parsed, parsed.validate()
}

func (m *manifest) validate() error {
	if m.Version != manifestVersion && m.Version != manifestVersionWithETags {
		return fmt.Errorf("version is %d, expected %d or %d", m.Version, manifestVersion, manifestVersionWithETags)
	}
	if len(m.Chunks) == 0 || len(m.Chunks) > MaxChunkCount {
		return fmt.Errorf("the title has %d chunks, expected 1 to %d", len(m.Chunks), MaxChunkCount)
	}
	for index, chunk := range m.Chunks {
		if chunk == nil {
			return fmt.Errorf("chunk %d is null", index)
		}
		if m.Version == manifestVersion {
			chunk.ETag = "" // It is an unknown member there.
		}
		if err := chunk.validate(); err != nil {
			return fmt.Errorf("chunk %d (%.200q): %w", index, chunk.Name, err)
		}
	}
	return nil
}

func (c *Chunk) validate() error {
	keyBytes, minNonceBytes, maxBytes := ageKeyBytes, ageNonceBytes, int64(maxChunkBytes)
	if c.Cipher == CipherGCM {
		keyBytes, minNonceBytes, maxBytes = gcmKeyBytes, gcmNonceBytes, MaxGCMChunkBytes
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
	case c.ETag != "":
		if c.Cipher != CipherGCM || c.computeHeaderBytes() != gcmNonceBytes || len(c.Nonce)+len(c.Tag) > 0 {
			return fmt.Errorf("etag needs cipher %q, a header of %d bytes, and neither nonce nor tag", CipherGCM, gcmNonceBytes)
		}
	case len(c.Nonce) < minNonceBytes || len(c.Nonce) > ageNonceBytes:
		return fmt.Errorf("nonce has %d bytes, expected %d to %d", len(c.Nonce), minNonceBytes, ageNonceBytes)
	case len(c.Tag) != tagBytes:
		return fmt.Errorf("tag has %d bytes, expected %d", len(c.Tag), tagBytes)
	}
	return nil
}
