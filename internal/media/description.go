// Package media describes the streams of a source. Its subpackages parse and write containers, without a child process.
package media

import (
	"fmt"
	"maps"
	"slices"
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
	FormatFLV       = "flv"
)

// maxDiscardedAudio is the longest audio before the first video frame that is not played.
const maxDiscardedAudio = 5 * time.Second

// TimestampPrecision is the coarsest usual time base.
const TimestampPrecision = time.Millisecond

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
	// ProgramCount is the number of programs that the association table of a transport stream lists.
	ProgramCount int `json:"-"`
	// Video is nil for an audio-only source.
	Video     *Video
	Audio     []*Audio
	Subtitles []*Stream
	// Warnings become segment.Manifest.Warnings.
	Warnings []string `json:"-"`

	// Listed holds every stream that the headers list for the played program.
	Listed []ListedStream `json:"-"`
}

// ListedStream is a stream that may or may not be played.
type ListedStream struct {
	Index int
	ID    int64
	// Type, Codec and CodecTag use ffmpeg's names.
	Type, Codec, CodecTag string
	ChannelCount          int
	// HasParameters means that the picture size or the sample rate is known.
	HasParameters bool
}

// Stream holds the properties common to all kinds of stream.
type Stream struct {
	// Index is ffmpeg's stream index, and ID is the container's identifier, if it has one.
	Index int
	ID    int64
	Codec string
	// ProgramID is set for TrueHD in M2TS. ffmpeg gives its AC-3 substream the same ID, but no program.
	ProgramID int `json:",omitempty"`
	// Start is the timestamp of the first decodable frame. No frame lies after End.
	Start, End time.Duration
	// IsCut means that the container has packets before Start or after End, within the time of the title, that it does not present.
	IsCut bool `json:",omitempty"`
	// HasUnreliableSeeks means that ffmpeg yields wrong frames or timestamps after a seek, without an error.
	HasUnreliableSeeks bool `json:",omitempty"`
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

// MeasureSkippedTime returns the position of media time 0 in a player of the source file, to which subtitle files refer.
func (d *Description) MeasureSkippedTime() time.Duration {
	// Negative timestamps before Origin, and a difference of about one audio frame, are the priming of a codec.
	const maxPrimingDuration = 50 * time.Millisecond
	if skipped := d.Origin - max(d.Start, min(d.Origin, 0)); skipped.Abs() > maxPrimingDuration {
		return skipped
	}
	return 0
}

// IsMPEG reports whether the source is an MPEG transport or program stream.
func (d *Description) IsMPEG() bool { return d.Format == FormatMPEGTS || d.Format == FormatMPEGPS }

// FormatSelector returns ffmpeg's specifier of stream. MPEG streams are numbered in the order of discovery, which varies.
func (d *Description) FormatSelector(stream *Stream) string {
	if stream.ProgramID != 0 {
		return fmt.Sprintf("p:%d:i:%d", stream.ProgramID, stream.ID)
	} else if d.IsMPEG() {
		return fmt.Sprint("i:", stream.ID)
	}
	return fmt.Sprint(stream.Index)
}

// ListAudioTracks returns the streams of each audio track.
func (d *Description) ListAudioTracks() (tracks [][]*Audio) {
	for _, audio := range d.Audio {
		if !audio.JoinsPrevious {
			tracks = append(tracks, nil)
		}
		tracks[len(tracks)-1] = append(tracks[len(tracks)-1], audio)
	}
	return tracks
}

// IsStreamKnown reports whether the probe has seen enough of the MPEG stream with id to play or to reject it.
func (d *Description) IsStreamKnown(id int64) bool {
	return slices.ContainsFunc(d.Listed, func(stream ListedStream) bool {
		isOtherKind := stream.Codec != "" && stream.Type != "audio" && (stream.Type != "video" || d.Video != nil)
		return stream.ID == id && (stream.HasParameters || isOtherKind)
	})
}

// SetEnds applies ends, which maps stream indexes to measured ends, and reports
// whether it covers any of streams. The others get the latest end.
func SetEnds(streams []*Stream, ends map[int]time.Duration) bool {
	maps.DeleteFunc(ends, func(index int, _ time.Duration) bool {
		return !slices.ContainsFunc(streams, func(stream *Stream) bool { return stream.Index == index })
	})
	if len(ends) == 0 {
		return false
	}
	for _, stream := range streams {
		var isMeasured bool
		if stream.End, isMeasured = ends[stream.Index]; !isMeasured {
			stream.End = slices.Max(slices.Collect(maps.Values(ends)))
		}
	}
	return true
}

// maxAudioOverhang is the longest audio after the last video frame that is not played.
const maxAudioOverhang = 500 * time.Millisecond

// FindEnd returns the timestamp at which the title ends.
func (d *Description) FindEnd() time.Duration {
	streams := d.ListMediaStreams()
	end := streams[0].End
	for _, stream := range streams {
		if stream.End > end+maxAudioOverhang {
			end = stream.End
		}
	}
	return end
}

// ListLateStreamArguments returns the options with which the analysis of ffmpeg reaches the first packet of each stream
// in an FLV file, whose header lists none. A muxer can store sparse video minutes after the audio of the same time.
func (d *Description) ListLateStreamArguments(streams ...*Stream) []string {
	// A longer analysis would report damage that it reads before the first frame, where that counts as an effect of a seek.
	const analysisBytes = 32 << 10
	var offset int64
	for _, stream := range streams {
		offset = max(offset, stream.StartOffset)
	}
	if d.Format != FormatFLV || offset == 0 {
		return nil
	}
	return []string{"-analyzeduration", "100G", "-probesize", fmt.Sprint(offset + analysisBytes)}
}
