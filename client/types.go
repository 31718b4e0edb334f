package client

import (
	"strconv"
	"strings"
)

// Values of Window.Tier, most urgent first.
const (
	TierMust       = "must"
	TierSoon       = "soon"
	TierBackground = "background"
)

// Values of WindowStatus.Status.
const (
	StatusAccepted = "accepted"
	StatusBusy     = "busy"
)

// TitleSummary names a title.
type TitleSummary struct {
	ID string `json:"id"`
	// Name is the path of the title within the source.
	Name string `json:"name"`
}

// TitleList is one page of titles.
type TitleList struct {
	Titles []TitleSummary `json:"titles"`
	// Directories holds the paths of the subdirectories of ListOptions.Directory. They count toward the limit.
	Directories []string `json:"directories"`
	// NextCursor is empty after the last page.
	NextCursor string `json:"next_cursor"`
	// IsIncomplete marks a search that covers an unavailable directory, whose titles can be missing.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
}

// Title describes the current version of a title. Its URLs start with "/" and have no query.
type Title struct {
	TitleSummary
	Version         string  `json:"version"`
	DurationSeconds float64 `json:"duration_s"`
	PlaylistURL     string  `json:"playlist_url"`
	// Renditions lists the video tracks, lowest first. It is empty for an audio-only title.
	Renditions     []Track `json:"renditions"`
	AudioTracks    []Track `json:"audio_tracks"`
	SubtitleTracks []Track `json:"subtitle_tracks"`
	// Original is nil if the video must be encoded.
	Original *Original `json:"original,omitempty"`
	// IsIndexed means that the whole source has been read and recorded, without finding damage.
	IsIndexed bool `json:"is_indexed"`
	// Warnings name the streams and subtitle files that have no track, each with its cause. They are untrusted text.
	Warnings []string `json:"warnings,omitempty"`
}

// Original is the rendition that holds the source's own video. Its segments start at
// the source's keyframes, and their durations are in its media playlist.
type Original struct {
	Track
	// Codecs is the RFC 6381 codec of the video. A client that cannot decode it must play a rendition.
	Codecs string `json:"codecs"`
	// PlaylistURL locates a multivariant playlist without the encoded renditions.
	PlaylistURL string `json:"playlist_url"`
	// AudioTracks is Title.AudioTracks, with each track that needs no encode replaced by its copy.
	AudioTracks []Track `json:"audio_tracks"`
}

// Track is one sequence of segments: a video rendition, an audio track or a subtitle track.
type Track struct {
	// Name is "360p", "720p", "1080p", "original", "audio-N", "original-audio-N" or "subtitles-N".
	Name         string `json:"name"`
	SegmentCount int    `json:"segment_count"`
	// SegmentURLTemplate contains "{index}".
	SegmentURLTemplate string `json:"segment_url_template"`
	// InitURL locates the fMP4 initialization segment, if the track has one.
	InitURL       string `json:"init_url,omitempty"`
	Codec         string `json:"codec,omitempty"`
	BitsPerSecond int    `json:"bits_per_second,omitempty"`
	Width         int    `json:"width,omitempty"`
	Height        int    `json:"height,omitempty"`
	Language      string `json:"language,omitempty"`
	// Label is text from the source file, and is untrusted.
	Label string `json:"label,omitempty"`
	// DisplayName is the distinct name of an audio or subtitle track in the playlist. It can contain Label.
	DisplayName string `json:"display_name,omitempty"`
	IsDefault   bool   `json:"default,omitempty"`
	// IsForced marks subtitles that cover only foreign speech and signs.
	IsForced     bool `json:"forced,omitempty"`
	IsCommentary bool `json:"commentary,omitempty"`
	// IsDescription marks a track that describes the picture.
	IsDescription        bool `json:"description,omitempty"`
	IsForHearingImpaired bool `json:"hearing_impaired,omitempty"`
}

// FormatSegmentURL returns the URL of the segment at index.
func (t Track) FormatSegmentURL(index int) string {
	return strings.Replace(t.SegmentURLTemplate, "{index}", strconv.Itoa(index), 1)
}

// Window is the media time [StartSeconds, EndSeconds), needed at one tier.
type Window struct {
	Tier         string  `json:"tier"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
}

// Demand is everything that one session needs.
type Demand struct {
	// Title is a title ID.
	Title string `json:"title"`
	// Rendition names a video track. It is empty only for an audio-only title.
	Rendition string `json:"rendition,omitempty"`
	// Audio names an audio track. Empty selects the default track.
	Audio string `json:"audio,omitempty"`
	// Subtitles names a subtitle track. Empty selects none.
	Subtitles       string  `json:"subtitles,omitempty"`
	PositionSeconds float64 `json:"position_s"`
	// Rate is the playback rate. Zero is a pause.
	Rate float64 `json:"rate"`
	// Windows is nil for the default windows. An empty slice demands nothing.
	Windows []Window `json:"windows,omitzero"`
	// Sequence is not sent if it is zero, so count from 1. A statement with a lower value than one of the last 10 s is ignored.
	Sequence uint64 `json:"sequence,omitempty"`
}

// WindowStatus is a window after the caps were applied, and whether it was admitted.
type WindowStatus struct {
	Window
	Status string `json:"status"`
	// RetryAfterSeconds is set if Status is StatusBusy.
	RetryAfterSeconds float64 `json:"retry_after_s,omitempty"`
}

// DemandResult describes the demand that is in force for a session.
type DemandResult struct {
	// TTLSeconds is the time after which demand that is not restated expires.
	TTLSeconds float64 `json:"ttl_s"`
	// ReadyUntilSeconds is the end of the media that is ready from the position on, in every demanded track.
	ReadyUntilSeconds float64        `json:"ready_until_s"`
	Windows           []WindowStatus `json:"windows"`
	// Version is the title version that the demand and ReadyUntilSeconds apply to. It is empty if a saturated gateway
	// has deferred the statement.
	Version string `json:"version,omitempty"`
	// IsStale reports that the statement was ignored because of its sequence. Windows is then empty.
	IsStale bool `json:"stale,omitempty"`
	// Waiting is set while the session gets no encodes because the cluster is full. Restating the demand keeps its turn.
	Waiting *Waiting `json:"waiting,omitempty"`
	// PrefersOtherGateway reports that this gateway is slow or full, and many others are not. The result holds nonetheless.
	PrefersOtherGateway bool `json:"prefers_other_gateway,omitempty"`
}

// Waiting describes a wait for admission.
type Waiting struct {
	// RetryAfterSeconds, if set, is the time after which to restate the demand. Until a result lacks
	// it, the client should request no segment, and the gateway closes its connections.
	RetryAfterSeconds float64 `json:"retry_after_s,omitempty"`
	// Offer is nil if no other rendition would play sooner.
	Offer *Offer `json:"offer,omitempty"`
}

// Offer is an alternative for a waiting session, which takes it by stating demand for Rendition.
type Offer struct {
	Rendition string `json:"rendition"`
	Reason    string `json:"reason"`
}

// Values of Offer.Reason, best first.
const (
	OfferOriginal = "original"
	OfferReady    = "ready"
	OfferCheaper  = "cheaper"
)

// IndexRange is the half-open interval of segment indexes [Start, End).
type IndexRange struct {
	Start uint32 `json:"start"`
	End   uint32 `json:"end"`
}

// Timeline is the state of every segment of a title's current version.
type Timeline struct {
	Version      string          `json:"version"`
	SegmentCount int             `json:"segment_count"`
	Tracks       []TrackTimeline `json:"tracks"`
	// Original lists the copied tracks, which have no scheduling state.
	Original []CopyTimeline `json:"original,omitempty"`
}

// CopyTimeline is the state of one copied track.
type CopyTimeline struct {
	Name  string       `json:"name"`
	Ready []TimedRange `json:"ready"`
}

// TimedRange is a range of segments and the media time that it covers.
type TimedRange struct {
	IndexRange
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
}

// TrackTimeline is the state of one track. Its lists can overlap: ready takes
// precedence over encoding, and encoding over the demanded tiers.
type TrackTimeline struct {
	Name     string       `json:"name"`
	Ready    []IndexRange `json:"ready"`
	Encoding []IndexRange `json:"encoding"`
	// Demanded is the merged demand of all viewers.
	Demanded ByTier[[]IndexRange] `json:"demanded"`
}

// ByTier holds one value for each tier.
type ByTier[Value any] struct {
	Must       Value `json:"must"`
	Soon       Value `json:"soon"`
	Background Value `json:"background"`
}
