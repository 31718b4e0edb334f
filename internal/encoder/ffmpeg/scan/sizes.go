package scan

import (
	"strconv"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
)

// maxSizeChangeCount bounds the keyframes that a probe decodes one by one.
const maxSizeChangeCount = 16

// SizeChange is the first keyframe with a header that can state another picture size than the first.
type SizeChange struct {
	// Offset is container.Packet.Offset. Time is valid for an indexed video.
	Offset int64
	Time   time.Duration
}

// sizeVisitor compares the headers that state the picture size.
type sizeVisitor struct {
	changes []SizeChange
	// largest is the largest size that a frame of VP9 states, although it is no keyframe.
	largest media.FrameFormat
	// counts is keyed by header. It is nil before the first header or keyframe.
	counts map[string]int
	// needsDecoder means that a size can lie outside changes.
	needsDecoder bool
}

// addSizeVisitor returns nil for a codec whose headers it cannot find.
func (s *scanner) addSizeVisitor() *sizeVisitor {
	format := container.PacketFormat{Codec: s.video.Codec, LengthSize: h264.LengthSize}
	if !format.HasSizeHeaders() && format.Codec != "dvvideo" {
		return nil
	}
	v, minCount, hasNALUnits := &sizeVisitor{}, 1, container.HasNALUnits(format.Codec)
	if s.Data.Description.IsMPEG() {
		minCount = 2 // A single header can be the result of a transmission error.
	}
	s.addVideoVisitor(func(current *packet) {
		var header []byte
		switch {
		case format.Codec == "dvvideo":
			header = strconv.AppendInt(nil, current.Size, 10) // Each profile has its own frame size.
		case current.IsKeyframe || hasNALUnits:
			header = format.FindSizeHeader(current.Headers)
		case format.Codec == "vp9":
			v.addVP9Frame(current.Headers)
		}
		if v.counts == nil && (header != nil || current.IsKeyframe) {
			v.counts = map[string]int{string(header): minCount}
		} else if header != nil && !v.needsDecoder {
			if v.counts[string(header)]++; v.counts[string(header)] == minCount {
				v.changes = append(v.changes, SizeChange{Offset: current.Offset, Time: current.Time + tickMargin})
				v.needsDecoder = len(v.changes) > maxSizeChangeCount || !current.IsKeyframe && minCount == 1
			}
		}
	})
	return v
}

func (v *sizeVisitor) addVP9Frame(data []byte) {
	if width, height := container.ParseVP9InterFrameSize(data); width*height > v.largest.Width*v.largest.Height {
		v.largest = media.FrameFormat{
			Width: width, Height: height, ColorSpace: "unknown", ColorPrimaries: "unknown", ColorTransfer: "unknown",
		}
	}
}

// ListSizeChanges returns the keyframes to decode for all sizes of the video, and one size that needs no decoder, or zero.
// isComplete is false if only a decoder can find them. f can be nil.
func (f *Facts) ListSizeChanges() (changes []SizeChange, stated media.FrameFormat, isComplete bool) {
	if f == nil || f.sizes == nil || f.sizes.counts == nil || f.sizes.needsDecoder {
		return nil, stated, false
	}
	return f.sizes.changes, f.sizes.largest, true
}
