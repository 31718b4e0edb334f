package probe

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// Values of Description.Format that need special treatment.
const (
	FormatMP4       = "mov"
	FormatMatroska  = "matroska"
	FormatMPEGTS    = "mpegts"
	FormatMPEGPS    = "mpeg"
	FormatMPEGVideo = "mpegvideo"
)

// CodecDVDLPCM is the value of Stream.Codec for the PCM of DVDs.
const CodecDVDLPCM = "pcm_dvd"

// Description holds what the encodes of a source need to know about it. Its
// JSON form is stored. Instants are source timestamps as ffmpeg reports them.
type Description struct {
	// Format is the name of ffmpeg's demuxer.
	Format string
	// Start is the first timestamp of any stream.
	Start time.Duration
	// Origin is the timestamp of media time 0.
	Origin time.Duration
	// DeclaredDuration is the container's own figure, which can be 0 or an estimate.
	DeclaredDuration time.Duration `json:"-"`
	// ProgramStreamIDs lists the streams of the played program, if a transport stream has others.
	ProgramStreamIDs []int64 `json:",omitempty"`
	// Video is nil for an audio-only source.
	Video     *Video
	Audio     []*Audio
	Subtitles []*Stream
	// Warnings become segment.Manifest.Warnings.
	Warnings []string `json:"-"`

	// reports holds every stream of the played program.
	reports []streamReport
}

// Stream holds the properties common to all kinds of stream.
type Stream struct {
	// Index is ffmpeg's stream index, and ID is the container's identifier, if it has one.
	Index int
	ID    int64
	Codec string
	// Start is the timestamp of the first decodable frame. No frame lies after End.
	Start, End time.Duration
	// StartOffset is set if the stream starts too late for ffmpeg's analysis of the source. It precedes the first packet.
	StartOffset int64 `json:",omitempty"`
	// DecoderDelay is how much later than its presentation time ffmpeg stamps a decoded frame.
	DecoderDelay time.Duration
	// Language is a BCP 47 tag or empty.
	Language  string        `json:"-"`
	Label     string        `json:"-"`
	IsDefault bool          `json:"-"`
	Roles     segment.Roles `json:"-"`
	// FirstPacketOffset and FirstPacketPTS relate ffmpeg's timestamps to the container's.
	FirstPacketOffset int64 `json:"-"`
	FirstPacketPTS    int64 `json:"-"`
}

// Video describes a video stream.
type Video struct {
	Stream
	// Width and Height are the stored dimensions, without Crop.
	Width, Height int
	Crop          Crop `json:",omitzero"`
	// PixelAspectRatio is the width of a stored pixel divided by its height.
	PixelAspectRatio float64
	// FollowsAspectChanges means that each decoded frame states its own ratio, which the container does not override.
	FollowsAspectChanges bool `json:",omitempty"`
	// The displayed picture is the stored one transposed, then flipped, as these fields say.
	IsTransposed, IsFlippedHorizontally, IsFlippedVertically bool
	// MayBeInterlaced means that some frames can carry the interlaced flag.
	MayBeInterlaced bool
	// FieldOrder is "tff" or "bff" if the container marks the video as interlaced, but the frames do not.
	FieldOrder string `json:",omitempty"`
	// HasUnorderedTimestamps means that the container stamps reordered frames in decoding order.
	HasUnorderedTimestamps bool `json:",omitempty"`
	// UntimedFrameCount is the number of frames, if their times are known only by counting from the first.
	UntimedFrameCount int `json:",omitempty"`
	// HasUnknownKeyframes means that neither the container nor the decoder identifies keyframes, so no seek is safe.
	HasUnknownKeyframes bool `json:",omitempty"`
	// HasInheritedParameterSets means that the probe has seen an H.264 keyframe that needs the SPS or PPS of an earlier packet.
	HasInheritedParameterSets bool `json:",omitempty"`
	// X264Build is set if the decoder must imitate a bug of the x264 build that only the first packet names.
	X264Build int `json:",omitempty"`
	// FrameRate is the constant output rate.
	FrameRate segment.FrameRate
	// SourceFrameDuration is the nominal duration of a source frame, at most that of an output frame.
	SourceFrameDuration time.Duration
	// NALLengthSize is the size of the length prefix of H.264 NAL units, or 0.
	NALLengthSize int
	// PixelFormat is that of the first frames, such as "yuv420p".
	PixelFormat string
	// The colour properties use ffmpeg's names and are empty if unknown.
	ColorSpace, ColorPrimaries, ColorTransfer string
	IsFullRange                               bool `json:",omitempty"`

	mayExceedFrameRate bool
	reorderDepth       int
}

// Crop counts the pixels at each edge of a decoded frame that the container hides.
type Crop struct{ Left, Top, Right, Bottom int }

// Audio describes an audio stream.
type Audio struct {
	Stream
	SampleRate int64
	// The first frame decoded after a seek ends at sample FramePhase + n*FrameStep,
	// for an integer n. FrameStep is 0 if frames follow no such grid.
	FrameStep, FramePhase int64
	// CodecDelay is how much earlier than its timestamp in the index a frame is presented.
	CodecDelay time.Duration `json:",omitempty"`
	// FrameDuration is that of the shortest of the first frames.
	FrameDuration time.Duration `json:"-"`
	// ChannelLayout is ffprobe's description, such as "5.1" or "1 channels (FL)". It is empty if unknown.
	ChannelCount  int    `json:"-"`
	ChannelLayout string `json:"-"`
	// Gains holds the stereo mix of each channel. It is nil if ffmpeg's downmix is right.
	Gains []StereoGain `json:",omitempty"`
	// JoinsPrevious means that the stream holds a further channel of the track of the stream before it.
	JoinsPrevious bool `json:",omitempty"`
}

// ListMediaStreams returns the video and audio streams.
func (d *Description) ListMediaStreams() []*Stream {
	var streams []*Stream
	if d.Video != nil {
		streams = append(streams, &d.Video.Stream)
	}
	for _, audio := range d.Audio {
		streams = append(streams, &audio.Stream)
	}
	return streams
}

// SetOrigin derives Origin from the starts of the media streams, of which there must be one.
func (d *Description) SetOrigin() {
	streams := d.ListMediaStreams()
	d.Origin = streams[0].Start
	for _, stream := range streams {
		if stream.Start < d.Origin-maxDiscardedAudio {
			d.Origin = stream.Start
		}
	}
}

// IsMPEG reports whether the source is an MPEG transport or program stream.
func (d *Description) IsMPEG() bool { return d.Format == FormatMPEGTS || d.Format == FormatMPEGPS }

// FormatSelector returns ffmpeg's specifier of stream. MPEG streams are numbered in the order of discovery, which varies.
func (d *Description) FormatSelector(stream *Stream) string {
	if d.IsMPEG() {
		return fmt.Sprint("i:", stream.ID)
	}
	return fmt.Sprint(stream.Index)
}
