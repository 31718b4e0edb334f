package segment

import (
	"encoding/json"
	"time"
)

// Manifest is the result of probing a title version. It is published under TrackManifest, and is enough
// to write every playlist. The tag "output" marks the fields in which two manifests of one version can differ.
type Manifest struct {
	// Duration is the media time of the title. No segment is empty.
	Duration time.Duration `json:"duration_ns"`
	// Tracks lists the encoded tracks: video renditions, lowest first, then audio, then subtitles.
	Tracks []TrackInfo `json:"tracks"`
	// SourceCosts has one element for each segment, or none if the source's keyframes are unknown.
	SourceCosts SourceCosts `json:"source_costs,omitempty" output:"-"`
	CostFactors CostFactors `json:"cost_factors,omitzero" output:"-"`
	// SourceBitsPerSecond estimates the average bitrate that H.264 needs for the source. It is zero if unknown.
	SourceBitsPerSecond int `json:"source_bits_per_second,omitempty"`
	// Warnings name the parts of the source that have no track, each with its cause. They hold untrusted text.
	Warnings []string `json:"warnings,omitempty" output:"-"`
	Original Original `json:"original,omitzero"`
	// Origin is set by the worker, not by the encoder.
	Origin Origin `json:"origin,omitzero" output:"-"`
	// Index is the argument of GetManifestKey, but IndexedManifestIndex for a first manifest from an index pass. The worker sets it.
	Index uint32 `json:"review_index,omitempty" output:"-"`
	// PagesHash is set if the index pages were published concurrently with the manifest, and so can be missing.
	PagesHash uint64 `json:"pages_hash,omitempty" output:"-"`
	// PageDigests holds 8 bytes of the hash of each index page, which another probe of the version can have published first.
	PageDigests []byte `json:"page_digests,omitempty" output:"-"`
	// PageBundles holds, for each index page, the index of its compressed bundle. Up to c36299b, each page was an object.
	PageBundles []uint32 `json:"page_bundles,omitempty" output:"-"`
	// NeedsIndex means that an earlier release has stored segments under assumptions that only an index pass can check.
	NeedsIndex bool `json:"needs_index,omitempty" output:"-"`
	// DeniedSidecarCount is the number of files for which the worker that made a subtitle version had no key or permission.
	DeniedSidecarCount int `json:"denied_sidecar_count,omitempty" output:"-"`
	// RevisionLag is ProbeRevision less the revision with which the manifest was stored.
	RevisionLag int `json:"-" output:"-"`
	// EncoderData is private to the encoder that probed the title.
	EncoderData json.RawMessage `json:"encoder_data,omitempty" output:"-"`
}

// TrackInfo describes one output track.
type TrackInfo struct {
	Track Track `json:"track"`
	// Version is set if the track's objects belong to another version than the manifest does.
	Version Version `json:"-"`
	// Codec is the RFC 6381 codec string. It is empty for subtitles.
	Codec string `json:"codec,omitempty"`
	// BitsPerSecond is the nominal bitrate. One segment can exceed it: see RateBufferDuration.
	BitsPerSecond int `json:"bits_per_second,omitempty"`
	Width         int `json:"width,omitempty"`
	Height        int `json:"height,omitempty"`
	// FrameRate counts video frames or audio packets. It is zero for subtitles.
	FrameRate FrameRate `json:"frame_rate,omitzero"`
	Language  string    `json:"language,omitempty"`
	// Label is text from the source file, and is untrusted.
	Label     string `json:"label,omitempty"`
	IsDefault bool   `json:"is_default,omitempty"`
	Roles     Roles  `json:"roles,omitzero"`
	// CopiesPackets marks a scheduled audio track whose segments hold the source's packets, unless those would not play.
	CopiesPackets bool `json:"copies_packets,omitempty"`
	// Phase is the media time of its packet 0, in samples.
	Phase int64 `json:"phase,omitempty"`
	// PeakBitsPerSecond and IsMono are set only for tracks that hold the source's packets.
	PeakBitsPerSecond int  `json:"peak_bits_per_second,omitempty"`
	IsMono            bool `json:"is_mono,omitempty"`
	// SurroundChannelCount is set for copied audio with more than two channels.
	SurroundChannelCount int `json:"surround_channel_count,omitempty"`
	// Starts is nil for a track on the grid.
	Starts *StartTimes `json:"start_intervals_us,omitempty"`
	// InitSegment is the fMP4 initialization segment, if the track has one.
	InitSegment []byte `json:"init_segment,omitempty"`
}

// FindFirstFrame is FrameRate.FirstFrame for frames that start Phase later, or for an index of Starts.
func (t *TrackInfo) FindFirstFrame(index uint32) int64 {
	rate := t.FrameRate
	if t.Starts != nil {
		return rate.FindFrameFrom(t.Starts.Get(index))
	}
	return (int64(GetStart(index)/time.Second)*rate.Frames - t.Phase + rate.Seconds - 1) / rate.Seconds
}

// FrameRate is the rational rate Frames/Seconds.
type FrameRate struct {
	Frames  int64 `json:"frames"`
	Seconds int64 `json:"seconds"`
}

// FirstFrame returns the number of the first frame of the segment at index:
// the first frame that starts at or after GetStart(index).
func (r FrameRate) FirstFrame(index uint32) int64 {
	return (&TrackInfo{FrameRate: r}).FindFirstFrame(index)
}

// FindFrameFrom returns the number of the first frame that starts at or after
// instant, which may have been rounded up by a millisecond.
func (r FrameRate) FindFrameFrom(instant time.Duration) int64 {
	divisor := r.Seconds * time.Second.Microseconds()
	return (max(instant-time.Millisecond, 0).Microseconds()*r.Frames + divisor - 1) / divisor
}

// FindSegment returns the index of the segment on the grid that holds a frame.
func (r FrameRate) FindSegment(frameNumber int64) uint32 {
	return ToIndex(time.Duration(frameNumber*r.Seconds/r.Frames) * time.Second)
}

// GetTimeline returns the timeline of one of the title's tracks.
func (m *Manifest) GetTimeline(track *TrackInfo) Timeline {
	return Timeline{Starts: track.Starts, End: m.Duration}
}

// SegmentCount returns the number of segments in each track on the grid.
func (m *Manifest) SegmentCount() uint32 { return CountSegments(m.Duration) }

// HasSegments reports whether the title has track, with the segments in indexes.
func (m *Manifest) HasSegments(track Track, indexes Range) bool {
	info := m.FindTrack(track)
	return info != nil && indexes.End <= m.GetTimeline(info).CountSegments()
}

// FindTrack returns the description of track, or nil if the title lacks it.
func (m *Manifest) FindTrack(track Track) *TrackInfo {
	tracks := m.Tracks
	if track.IsCopied() {
		tracks = m.Original.Tracks
	}
	for offset := range tracks {
		if info := &tracks[offset]; info.Track == track {
			return info
		} else if m.Original.HasAlignedRenditions && track.IsAligned() && info.Track == track.ToEncoded() {
			aligned := *info
			aligned.Track, aligned.Starts = track, m.FindTrack(TrackOriginal).Starts
			return &aligned
		}
	}
	return nil
}
