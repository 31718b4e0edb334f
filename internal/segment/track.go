package segment

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// TrackKind classifies a Track.
type TrackKind uint8

// The values are part of the store's key format.
const (
	KindMetadata TrackKind = iota
	KindVideo
	KindAudio
	KindSubtitles
)

// Track identifies one sequence of objects within a title version. The high
// byte is the TrackKind and the low byte is the ordinal within that kind.
type Track uint16

// The values are part of the store's key format.
const (
	// TrackManifest holds the Manifest at index 0. Demand for it is a probe.
	TrackManifest Track = 0x000
	// TrackSourceIndex holds the pages of the encoder's index of the source.
	TrackSourceIndex Track = 0x001

	Track360p  Track = 0x100
	Track720p  Track = 0x101
	Track1080p Track = 0x102
	// TrackOriginal holds the source's own video packets.
	TrackOriginal = Track360p | copiedFlag
)

// Flags in the ordinal of a video or audio track.
const (
	copiedFlag  Track = 0x80
	alignedFlag Track = 0x40
)

const (
	originalName  = "original"
	alignedSuffix = "-aligned"
)

// Rendition describes one step of the video bitrate ladder.
type Rendition struct {
	Track         Track
	Name          string
	Width, Height int
	BitsPerSecond int
}

// Renditions is the ladder, lowest first, indexed by Track.Ordinal.
var Renditions = [...]Rendition{
	{Track360p, "360p", 640, 360, 800_000},
	{Track720p, "720p", 1280, 720, 3_000_000},
	{Track1080p, "1080p", 1920, 1080, 5_000_000},
}

// RateBufferDuration is the size of the video encoder's rate control buffer. A
// segment of duration d has at most BitsPerSecond * (d + RateBufferDuration) bits.
const RateBufferDuration = 2 * time.Second

// Roles marks an audio or subtitle track that serves a special purpose. The zero value is a main track.
type Roles struct {
	// IsForced marks subtitles that cover only foreign speech and signs.
	IsForced     bool `json:"is_forced,omitempty"`
	IsCommentary bool `json:"is_commentary,omitempty"`
	// IsDescription marks a track that describes the picture.
	IsDescription        bool `json:"is_description,omitempty"`
	IsForHearingImpaired bool `json:"is_for_hearing_impaired,omitempty"`
}

var kindNames = [...]string{"metadata", "video", "audio", "subtitles"}

// NewTrack returns the track of the given kind and ordinal.
func NewTrack(kind TrackKind, ordinal uint8) Track { return Track(kind)<<8 | Track(ordinal) }

// Kind returns the class of the track.
func (t Track) Kind() TrackKind { return TrackKind(t >> 8) }

// Ordinal returns the zero-based number of the track within its kind.
func (t Track) Ordinal() int { return int(t & 0xff) }

// IsCopied reports whether the track holds packets of the source. Its segments are remuxed on request,
// and scheduled only if that fails.
func (t Track) IsCopied() bool {
	return (t.Kind() == KindVideo || t.Kind() == KindAudio) && t&copiedFlag != 0
}

// IsAligned reports whether the track is an encoded rendition on the timeline of
// TrackOriginal. Its segments are never stored: gateways join them from those of ToEncoded.
func (t Track) IsAligned() bool {
	return t >= Track360p.ToAligned() && t < Track360p.ToAligned()+Track(len(Renditions))
}

// ToCopied returns the copied form of an encoded audio track.
func (t Track) ToCopied() Track { return t | copiedFlag }

// ToAligned returns the aligned form of an encoded rendition.
func (t Track) ToAligned() Track { return t | alignedFlag }

// ToEncoded reverses ToCopied and ToAligned. It returns any other track unchanged.
func (t Track) ToEncoded() Track {
	if t.IsAligned() || t.Kind() == KindAudio && t.IsCopied() {
		return t &^ (copiedFlag | alignedFlag)
	}
	return t
}

// String returns the name used in URLs, such as "720p", "audio-0" or "subtitles-1".
func (t Track) String() string {
	switch {
	case t == TrackOriginal:
		return originalName
	case t.IsPair():
		return originalName + "+" + t.ListMembers()[1].ToEncoded().String()
	case t.IsCopied() && t.Kind() == KindAudio:
		return originalName + "-" + (t &^ copiedFlag).String()
	case t.IsAligned():
		return t.ToEncoded().String() + alignedSuffix
	case t.Kind() == KindVideo && t.Ordinal() < len(Renditions):
		return Renditions[t.Ordinal()].Name
	case int(t.Kind()) < len(kindNames):
		return kindNames[t.Kind()] + "-" + strconv.Itoa(t.Ordinal())
	default:
		return "track-" + strconv.Itoa(int(t))
	}
}

// ParseTrack reverses Track.String for video, audio and subtitle tracks.
func ParseTrack(name string) (Track, error) {
	if name == originalName {
		return TrackOriginal, nil
	}
	for _, rendition := range Renditions {
		if suffix, hasPrefix := strings.CutPrefix(name, rendition.Name); hasPrefix && suffix == "" {
			return rendition.Track, nil
		} else if hasPrefix && suffix == alignedSuffix {
			return rendition.Track.ToAligned(), nil
		}
	}
	if ordinal, err := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 10, 8); err == nil {
		audio := NewTrack(KindAudio, uint8(ordinal))
		for _, track := range [...]Track{audio, audio.ToCopied(), NewTrack(KindSubtitles, uint8(ordinal))} {
			if track.String() == name {
				return track, nil
			}
		}
	}
	return 0, fmt.Errorf("track %.40q is not 360p, 720p, 1080p, original, audio-N, original-audio-N or subtitles-N", name)
}
