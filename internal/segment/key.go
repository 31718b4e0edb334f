// Package segment defines the names that every role shares: titles, tracks,
// keys, digests, the 2-second timeline and the manifest of a probed title.
package segment

import (
	"encoding/binary"
	"fmt"
)

// Sizes of the binary encodings, in bytes.
const (
	TitleVersionSize = 16
	KeySize          = TitleVersionSize + 2 + 4
)

// TitleVersion identifies one immutable version of one title. It is the prefix
// of every Key of that version.
type TitleVersion struct {
	// TitleHash is HashTitle of the title ID.
	TitleHash uint64
	Version   Version
}

// Key identifies one write-once object in the store.
type Key struct {
	Title TitleVersion
	Track Track
	Index uint32
}

// Key returns the key of the object at index in track.
func (t TitleVersion) Key(track Track, index uint32) Key {
	return Key{Title: t, Track: track, Index: index}
}

// AppendTo appends TitleVersionSize bytes to buffer.
func (t TitleVersion) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, t.TitleHash)
	return binary.BigEndian.AppendUint64(buffer, uint64(t.Version))
}

// AppendTo appends KeySize bytes to buffer. Encoded keys sort by title, version,
// track and index.
func (k Key) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(k.Title.AppendTo(buffer), uint16(k.Track))
	return binary.BigEndian.AppendUint32(buffer, k.Index)
}

// DecodeTitleVersion reverses TitleVersion.AppendTo.
func DecodeTitleVersion(encoded []byte) (TitleVersion, error) {
	if len(encoded) != TitleVersionSize {
		return TitleVersion{}, fmt.Errorf("title version has %d bytes, expected %d", len(encoded), TitleVersionSize)
	}
	return TitleVersion{
		TitleHash: binary.BigEndian.Uint64(encoded),
		Version:   Version(binary.BigEndian.Uint64(encoded[8:])),
	}, nil
}

// DecodeKey reverses Key.AppendTo.
func DecodeKey(encoded []byte) (Key, error) {
	if len(encoded) != KeySize {
		return Key{}, fmt.Errorf("segment key has %d bytes, expected %d", len(encoded), KeySize)
	}
	title, err := DecodeTitleVersion(encoded[:TitleVersionSize])
	suffix := encoded[TitleVersionSize:]
	return title.Key(Track(binary.BigEndian.Uint16(suffix)), binary.BigEndian.Uint32(suffix[2:])), err
}

func (t TitleVersion) String() string {
	return fmt.Sprintf("%016x/%s", t.TitleHash, t.Version)
}

func (k Key) String() string {
	return fmt.Sprintf("%s/%s/%d", k.Title, k.Track, k.Index)
}
