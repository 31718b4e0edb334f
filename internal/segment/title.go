package segment

import (
	"encoding/binary"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// MaxTitleNameBytes is the longest title name, equal to the S3 key limit.
const MaxTitleNameBytes = 1024

// Version is a hash of everything that determines a title's segments: the
// source revision, the encoding profile and the generation.
type Version uint64

func (v Version) String() string { return fmt.Sprintf("%016x", uint64(v)) }

// ParseVersion reverses Version.String.
func ParseVersion(text string) (Version, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("version %q is not 16 hexadecimal digits", text)
	}
	return Version(value), nil
}

// TitleRef holds what a worker needs to open exactly one version of a title.
type TitleRef struct {
	TitleVersion
	ID string
	// Revision is the source's change token, such as an S3 ETag.
	Revision   string
	Generation Generation
}

// NewTitleRef derives the version of a title. profile names the encoder and the
// revision of its output settings.
func NewTitleRef(id, revision, profile string, generation Generation) TitleRef {
	version := hashText(fmt.Sprintf("%q %q %q %d", id, revision, profile, generation))
	return TitleRef{
		TitleVersion: TitleVersion{TitleHash: HashTitle(id), Version: Version(version)},
		ID:           id,
		Revision:     revision,
		Generation:   generation,
	}
}

// HashTitle returns the hash that all versions of the title id share. It
// selects the scheduler and prefixes the store keys.
func HashTitle(id string) uint64 { return hashText(id) }

func hashText(text string) uint64 {
	digest := ComputeDigest([]byte(text))
	return binary.BigEndian.Uint64(digest[:])
}

// EncodeTitleID returns the URL-safe ID of the title at path name. Letters,
// digits and "-._" stay; every other byte becomes "~" and two hexadecimal
// digits. The mapping is reversible, so a look-up needs no catalog.
func EncodeTitleID(name string) string {
	id := make([]byte, 0, len(name))
	for _, char := range []byte(name) {
		switch {
		case 'a' <= char && char <= 'z', 'A' <= char && char <= 'Z', '0' <= char && char <= '9',
			char == '-', char == '.', char == '_':
			id = append(id, char)
		default:
			id = fmt.Appendf(id, "~%02X", char)
		}
	}
	return string(id)
}

// DecodeTitleID reverses EncodeTitleID. It accepts only the canonical ID of a
// relative path without empty, "." or ".." elements.
func DecodeTitleID(id string) (string, error) {
	name, err := url.PathUnescape(strings.ReplaceAll(id, "~", "%"))
	if err != nil || len(name) > MaxTitleNameBytes || EncodeTitleID(name) != id {
		return "", fmt.Errorf("title ID %.80q is malformed", id)
	}
	for element := range strings.SplitSeq(name, "/") {
		if element == "" || element == "." || element == ".." || strings.ContainsRune(element, 0) {
			return "", fmt.Errorf("title ID %.80q does not name a path within the source", id)
		}
	}
	return name, nil
}
