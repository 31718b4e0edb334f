package segment

import (
	"slices"
	"sort"
	"strings"
)

// Original describes the tracks of a title that are copied from the source instead of encoded.
type Original struct {
	// Tracks is empty, or lists TrackOriginal and then the audio tracks that can be copied.
	Tracks []TrackInfo `json:"tracks,omitempty"`
	// HasAlignedRenditions means that encoded video has a keyframe at each segment start of TrackOriginal.
	// It is set if those segments are too long for a player to switch between them and the grid.
	HasAlignedRenditions bool `json:"has_aligned_renditions,omitempty"`
	// PairedAudio, if set, is the track that is stored in pairs with TrackOriginal. All copied audio then has its Starts.
	PairedAudio Track `json:"paired_audio,omitempty"`
	// IsStandalone means that players cannot switch between TrackOriginal and a rendition, so no playlist lists both.
	IsStandalone bool `json:"is_standalone,omitempty"`
	// IsRotated means that players must apply the matrix in the init segment of TrackOriginal.
	IsRotated bool `json:"is_rotated,omitempty"`
	// HasOverlaps means that the segments of TrackOriginal have several track fragments, which not every player reads.
	HasOverlaps bool `json:"has_overlaps,omitempty"`
	// Refusals holds the reason for each copied track that the title lacks.
	Refusals map[Track]string `json:"refusals,omitempty" output:"-"`
}

// MaxUnalignedDuration is the longest segment of TrackOriginal that one playlist can offer beside segments on the grid.
// A longer one that overlaps the playhead after a switch freezes the picture: see journal/originals.md.
const MaxUnalignedDuration = Duration * 5 / 4

// NeedsFallback reports whether some players cannot decode the track. All decode H.264, and AAC with up to two channels.
func (t *TrackInfo) NeedsFallback() bool {
	name, _, _ := strings.Cut(t.Codec, ".")
	return slices.Contains([]string{"hvc1", "vp09", "av01", "opus"}, name) || t.SurroundChannelCount > 0
}

// OmitAddedCopies returns m without the copied tracks that stored, an earlier manifest of its version, lacks.
// A version can gain those, because they change no other track.
func (m *Manifest) OmitAddedCopies(stored *Manifest) *Manifest {
	m = new(*m)
	m.Original.Tracks = slices.DeleteFunc(slices.Clone(m.Original.Tracks),
		func(info TrackInfo) bool { return stored.FindTrack(info.Track) == nil })
	if len(m.Original.Tracks) == 0 {
		m.Original = Original{HasAlignedRenditions: m.Original.HasAlignedRenditions}
	}
	return m
}

// PreferCopy returns the copied form of an audio track if the title has one, and otherwise track.
func (m *Manifest) PreferCopy(track Track) Track {
	if track.Kind() == KindAudio && m.FindTrack(track.ToCopied()) != nil {
		return track.ToCopied()
	}
	return track
}

// ListAlignedKeyframes returns the frames in [start, end) of an encoded rendition
// that must be keyframes, because a segment of its aligned track starts there.
func (m *Manifest) ListAlignedKeyframes(track Track, start, end int64) (frames []int64) {
	aligned := m.FindTrack(track.ToAligned())
	if aligned == nil {
		return nil
	}
	count := int(aligned.Starts.Len())
	findFrame := func(index int) int64 { return aligned.FindFirstFrame(uint32(index)) }
	first := sort.Search(count, func(index int) bool { return findFrame(index) >= start })
	for index := first; index < count && findFrame(index) < end; index++ {
		frames = append(frames, findFrame(index))
	}
	return frames
}
