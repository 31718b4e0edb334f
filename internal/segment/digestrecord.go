package segment

import "bytes"

// digestRecordPrefix ends with the version of the format. No media segment starts with it.
const digestRecordPrefix = "playhead-sha256-1"

// EncodeDigestRecord returns the object that the store holds instead of a copied segment that is rebuilt on request.
func EncodeDigestRecord(digest Digest) []byte {
	return append([]byte(digestRecordPrefix), digest[:]...)
}

// DecodeDigestRecord reverses EncodeDigestRecord. isRecord is false for any other object.
func DecodeDigestRecord(object []byte) (digest Digest, isRecord bool) {
	suffix, hasPrefix := bytes.CutPrefix(object, []byte(digestRecordPrefix))
	if !hasPrefix || len(suffix) != len(digest) {
		return digest, false
	}
	return Digest(suffix), true
}
