// Package remux copies the video and audio packets of a source into fMP4 segments, without a child process.
// A segment depends only on the source, its index pages and its Plan, and must stay the same in every release.
package remux

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// timestampTolerance is the error of a timestamp that was rounded to milliseconds twice.
const timestampTolerance = 1100 * time.Microsecond

// Source is one probed title. It is safe for concurrent use.
type Source struct {
	Content     *io.SectionReader
	Description *media.Description
	Index       container.CopyIndex
	LoadPage    container.PageLoader
	// Pages is needed only by NewPlan.
	Pages container.Pages
	// IsCached tells NewPlan that the probe has just read every packet.
	IsCached bool
	// MayReadAll tells NewPlan that the source is within the read budget, or that this is an index pass.
	MayReadAll bool
	// MayChange is set by an index pass. It tells NewPlan that later packets of a stream can differ from its first ones.
	MayChange func(*media.Stream) bool
	// OpenContent, if set, gives NewPlan a Content with its own read plan.
	OpenContent func() *io.SectionReader
	// StoredPlan, if set, gives NewPlan the plan of Limits.Stored, if that has an original.
	StoredPlan *Plan
	// VisitPacket, if set, receives each packet of a video segment. isFirst marks the keyframe at its start.
	VisitPacket func(packet []byte, offset int64, isFirst bool)
	// mode is set by RebuildSegment.
	mode copyMode
	// packetBuffer, if set, receives the memory of the one call of readFrames.
	packetBuffer *[]byte
}

// Plan holds the decisions of the probe that the bytes of segments depend on. Its JSON form is stored.
type Plan struct {
	Video videoPlan
	// Audio is keyed by the ordinal of the encoded track.
	Audio map[int]audioPlan `json:",omitempty"`
}

// BuildSegment returns the segment at index of a copied track of manifest. It
// fails with media.ErrNeedsEncode or media.ErrUnreplaceable if those packets would not play correctly.
func (p *Plan) BuildSegment(source *Source, manifest *segment.Manifest, track *segment.TrackInfo, index uint32) ([]byte, error) {
	source = new(*source)
	source.packetBuffer = new([]byte)
	var samples []mp4.FullSample
	var err error
	if ordinal := track.Track.ToEncoded().Ordinal(); track.Track == segment.TrackOriginal {
		samples, err = p.Video.readSegment(source, track.Starts, int(index))
	} else {
		samples, err = p.Audio[ordinal].readSegment(source, track, manifest.Duration, index)
	}
	if errors.Is(err, media.ErrNeedsEncode) && track.NeedsFallback() && source.mode == modeChecked {
		err = fmt.Errorf("%w: %s", media.ErrUnreplaceable, err.Error())
	}
	if err != nil {
		return nil, fmt.Errorf("copy segment %d of track %s: %w", index, track.Track, err)
	} else if track.Track == segment.TrackOriginal {
		return p.Video.buildFragment(index, samples, *source.packetBuffer)
	}
	return fragment.Build(index, samples)
}

// findExcerpt returns the packets of stream that cover media time start up to and including end.
func (s *Source) findExcerpt(stream *media.Stream, kind segment.TrackKind, start, end time.Duration) (*container.Excerpt, error) {
	origin := s.Description.Origin
	return s.Index.FindExcerpt(container.NewReader(s.Content), s.LoadPage,
		media.TimeRange{Stream: stream, Kind: kind, Start: origin + start, End: origin + end})
}

// readFrames returns the codec frames of each of samples. It reads their bytes only, to their positions in a segment.
func (s *Source) readFrames(samples []container.Sample) ([][][]byte, error) {
	var totalBytes int64
	for _, sample := range samples {
		if totalBytes += sample.Size; sample.Size < 0 || totalBytes > maxSegmentBytes {
			return nil, newRefusal("a segment has more than %d bytes", maxSegmentBytes)
		} else if sample.Offset+sample.Size > s.Content.Size() {
			return nil, problem.Errorf(problem.SourceDamaged, "the source is truncated within the packet at offset %d", sample.Offset)
		}
	}
	memory := cmp.Or(s.packetBuffer, new([]byte))
	headerBytes := fragment.CountHeaderBytes(len(samples))
	*memory = bufferpool.Get(headerBytes + int(totalBytes))
	buffer, frames := (*memory)[headerBytes:], make([][][]byte, len(samples))
	err := container.NewReader(s.Content).CopySamples(buffer, samples)
	if err != nil {
		return nil, err
	}
	for index, sample := range samples {
		if frames[index], err = s.Index.SplitFrames(buffer[:sample.Size]); err != nil {
			return nil, err
		}
		buffer = buffer[sample.Size:]
	}
	return frames, nil
}

func newRefusal(format string, arguments ...any) error {
	return problem.Errorf(problem.UnsupportedMedia, format, arguments...)
}

// convertToTicks returns the nearest tick.
func convertToTicks(instant time.Duration, timescale int64) int64 {
	return int64(math.Round(float64(instant) * float64(timescale) / float64(time.Second)))
}

// divideRounding returns the integer nearest to dividend/divisor.
func divideRounding(dividend, divisor int64) int64 {
	return int64(math.Round(float64(dividend) / float64(divisor)))
}
