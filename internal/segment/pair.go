package segment

// A pair is one object that holds the segments of TrackOriginal and Original.PairedAudio with the same index, so that both
// take one call, one read of the source and one commit. If either cannot be copied, the pair is split: its object
// holds no segment, and each has its own key. Neither key is written before that. See journal/paired-segments.md.
const (
	// The low bits of these tracks are the ordinal of the audio track. The values are part of the store's key format.
	firstPairTrack, firstSplitTrack Track = 0x1c0, 0x1e0
	// MaxPairedOrdinal is the highest ordinal of an encoded audio track whose copy can be in a pair.
	MaxPairedOrdinal = 0x1f
)

// IsPair reports whether the objects of the track are pairs.
func (t Track) IsPair() bool { return t&^MaxPairedOrdinal == firstPairTrack }

// ToSplit returns the track that marks the split pairs of t. A marker is committed
// before its pair, so ready events alone tell whether a pair makes its segments ready.
func (t Track) ToSplit() Track { return firstSplitTrack | t&MaxPairedOrdinal }

// ListMembers returns the tracks whose segments an object of t holds.
func (t Track) ListMembers() []Track {
	if !t.IsPair() {
		return []Track{t}
	}
	return []Track{TrackOriginal, NewTrack(KindAudio, uint8(t&MaxPairedOrdinal)).ToCopied()}
}

// FindStoredTrack returns the track of the pairs that hold the segments of track, or else track.
func (m *Manifest) FindStoredTrack(track Track) Track {
	if audio := m.Original.PairedAudio; audio != 0 && (track == TrackOriginal || track == audio) {
		return firstPairTrack | audio&MaxPairedOrdinal
	}
	return track
}
