package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/bufferpool"
)

// digestRecordPrefix ends with the version of the format. No media segment starts with it.
const digestRecordPrefix = "playhead-sha256-1"

// Copy is a segment of a copied track. Data is nil if the store holds only Digest.
type Copy struct {
	Data   []byte
	Digest Digest
}

// EncodeDigestRecord returns the object that the store holds instead of copied segments that are rebuilt on request.
// Without digests it is a split pair.
func EncodeDigestRecord(digests ...Digest) []byte {
	record := []byte(digestRecordPrefix)
	for _, digest := range digests {
		record = append(record, digest[:]...)
	}
	return record
}

// EncodeCopies returns the object that holds one segment or a pair, in memory of package bufferpool. A single segment is
// stored as it is. A pair is its digest record, the length of the video in 4 bytes, the video and the audio.
func EncodeCopies(copies []Copy) []byte {
	var header []byte
	byteCount := len(copies[0].Data)
	if len(copies) == 2 {
		header = binary.BigEndian.AppendUint32(EncodeDigestRecord(copies[0].Digest, copies[1].Digest), uint32(byteCount))
		byteCount += len(header) + len(copies[1].Data)
	}
	object := bufferpool.Get(byteCount)[:0]
	object = append(object, header...)
	for _, copied := range copies {
		object = append(object, copied.Data...)
	}
	return object
}

// DecodeCopies reverses EncodeDigestRecord and EncodeCopies for an object of track, whose digest is given.
// The result follows Track.ListMembers, or is empty for a split pair.
func DecodeCopies(track Track, object []byte, digest Digest) ([]Copy, error) {
	const digestBytes, lengthBytes = len(digest), 4
	suffix, isRecord := bytes.CutPrefix(object, []byte(digestRecordPrefix))
	switch {
	case !track.IsPair() && isRecord && len(suffix) == digestBytes:
		return []Copy{{Digest: Digest(suffix)}}, nil
	case !track.IsPair():
		return []Copy{{Data: object, Digest: digest}}, nil
	case isRecord && len(suffix) == 0:
		return nil, nil
	case isRecord && len(suffix) >= 2*digestBytes:
		video, audio := Copy{Digest: Digest(suffix)}, Copy{Digest: Digest(suffix[digestBytes:])}
		if suffix = suffix[2*digestBytes:]; len(suffix) == 0 {
			return []Copy{video, audio}, nil
		} else if len(suffix) > lengthBytes && int(binary.BigEndian.Uint32(suffix)) <= len(suffix)-lengthBytes {
			end := lengthBytes + int(binary.BigEndian.Uint32(suffix))
			video.Data, audio.Data = suffix[lengthBytes:end], slices.Clone(suffix[end:]) // Cached audio must not retain the video.
			return []Copy{video, audio}, nil
		}
	}
	return nil, fmt.Errorf("an object of track %s with %d bytes is not a pair in format %s", track, len(object), digestRecordPrefix)
}
