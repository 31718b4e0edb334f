package mpeg

import (
	"io"
	"slices"
	"sync/atomic"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// maxNeighbourTicks is the distance within which one timestamp confirms another.
	maxNeighbourTicks = ticksPerSecond
	// neighbourCount headers on each side of a header confirm it without a further read.
	neighbourCount = 4
	// The decode times of reordered video reach the presentation time of a frame within maxDelayedFrameCount frames.
	maxDelayedFrameCount = container.MaxReorderDistance * 3 / 2
	// maxContextBytes is how far on each side of a header its neighbours are searched.
	maxContextBytes = 4 << 20
)

// OutlierFilter removes each timestamp that a transmission error has moved far from its neighbours, so that ffmpeg infers it.
// It also removes the packets of isDroppablePES, whose timestamps belong to no frame.
type OutlierFilter struct {
	source      *io.SectionReader
	isTransport bool
	video       *media.Video
	hasOutlier  atomic.Bool
	// recent holds the last headers of a read, which spare a short read after it the search for neighbours.
	recent atomic.Pointer[[]header]
}

// NewOutlierFilter returns the filter for a transport or program stream.
func NewOutlierFilter(source *io.SectionReader, description *media.Description) *OutlierFilter {
	return &OutlierFilter{source: source, isTransport: description.Format == media.FormatMPEGTS, video: description.Video}
}

// OpenView returns a view of the source without the outliers.
func (f *OutlierFilter) OpenView() *io.SectionReader {
	return io.NewSectionReader(f, 0, f.source.Size())
}

// HasOutlier reports whether a read has removed a timestamp.
func (f *OutlierFilter) HasOutlier() bool { return f.hasOutlier.Load() }

// ReadAt implements io.ReaderAt for ranges inside the source.
func (f *OutlierFilter) ReadAt(buffer []byte, offset int64) (int, error) {
	start := max(offset-2*transportPacketBytes, 0)
	data, err := readRange(f.source, start, offset+int64(len(buffer))+maxHeaderBytes)
	if err != nil {
		return 0, err
	}
	var outliers []header
	headers := identifyHeaders(data, start, f.isTransport)
	known := f.exchangeRecentHeaders(headers)
	for index, h := range headers {
		if h.hasNeighbours(headers[max(index-neighbourCount, 0):min(index+1+neighbourCount, len(headers))], maxNeighbourTicks) ||
			h.hasNeighbours(known, maxNeighbourTicks) {
			continue
		} else if isOutlier, err := f.checkHeader(h); err != nil {
			return 0, err
		} else if isOutlier {
			outliers = append(outliers, h)
		}
	}
	if err := f.eraseDroppablePackets(data, start, headers); err != nil {
		return 0, err
	}
	for _, h := range outliers {
		f.hasOutlier.Store(true)
		removeTimestamps(data[h.offset-start:], h.fields)
	}
	return copy(buffer, data[offset-start:]), nil
}

// eraseDroppablePackets takes the headers in data, which lies at offset.
func (f *OutlierFilter) eraseDroppablePackets(data []byte, offset int64, headers []header) error {
	for _, h := range headers {
		if !f.isTransport || f.video == nil || h.id != f.video.ID {
			continue
		}
		start := findPacketStart(data, int(h.offset-offset))
		if isDroppable, err := isDroppablePES(f.video.Codec, f.source, offset+int64(start), data[start:]); err != nil {
			return err
		} else if isDroppable {
			f.hasOutlier.Store(true)
			eraseHeader(data[h.offset-offset:])
		}
	}
	return nil
}

// exchangeRecentHeaders replaces f.recent with the last of headers, if there are any, and returns the earlier ones near them.
func (f *OutlierFilter) exchangeRecentHeaders(headers []header) []header {
	if len(headers) == 0 {
		return nil
	}
	latest := slices.Clone(headers[max(len(headers)-neighbourCount, 0):])
	for index := range latest {
		latest[index].fields = slices.Clone(latest[index].fields)
	}
	if earlier := f.recent.Swap(&latest); earlier != nil {
		if distance := headers[0].offset - (*earlier)[0].offset; max(distance, -distance) < scanBytes {
			return *earlier
		}
	}
	return nil
}

// removeTimestamps replaces fields, which are those of packet, with stuffing.
func removeTimestamps(packet, fields []byte) {
	const flagsOffset, timestampFlags, stuffing, noTimestamps = 7, 0xC0, 0xFF, 0x0F
	isMPEG2 := packet[packetPrefixBytes]>>6 == 2
	copy(fields, slices.Repeat([]byte{stuffing}, len(fields)))
	if isMPEG2 {
		packet[flagsOffset] &^= timestampFlags
	} else {
		fields[len(fields)-1] = noTimestamps
	}
}

func (h header) getPresentationTime() int64 { return parseTimestamp(h.fields) }

// hasNeighbours reports whether each timestamp of h is within maxTicks of one of another element of headers.
func (h header) hasNeighbours(headers []header, maxTicks int64) bool {
	hasNeighbour := func(ticks int64) bool {
		return slices.ContainsFunc(headers, func(other header) bool {
			early, late := subtractTimestamps(ticks, other.getDecodeTime()), subtractTimestamps(ticks, other.getPresentationTime())
			return other.offset != h.offset && min(max(early, -early), max(late, -late)) <= maxTicks
		})
	}
	return hasNeighbour(h.getDecodeTime()) && hasNeighbour(h.getPresentationTime())
}

// checkHeader reads ever more bytes around h, until it is known whether h is an outlier.
func (f *OutlierFilter) checkHeader(h header) (isOutlier bool, _ error) {
	for size := int64(searchBytes / 4); ; size *= 4 {
		start := max(h.offset-size, 0)
		data, err := readRange(f.source, start, h.offset+size)
		headers := identifyHeaders(data, start, f.isTransport)
		if err != nil || h.hasNeighbours(headers, maxNeighbourTicks) {
			return false, err
		}
		context := headerContext{isAtEnd: h.offset+size >= f.source.Size(), isIsolated: !h.hasNeighbours(headers, maxForwardJump)}
		context.isComplete = size >= maxContextBytes || start == 0 && context.isAtEnd
		for _, other := range headers {
			if other.id == h.id && other.offset < h.offset {
				context.earlier = append(context.earlier, other)
			} else if other.id == h.id && other.offset > h.offset {
				context.later = append(context.later, other)
			}
		}
		if isOutlier, isKnown := context.classifyHeader(h); isKnown || context.isComplete {
			return isOutlier, nil
		}
	}
}

// headerContext holds the other headers of a stream near one header.
type headerContext struct {
	earlier, later []header
	// isIsolated means that a timestamp of the header is over maxForwardJump from those of all streams.
	isIsolated bool
	// isAtEnd means that the context reaches the end of the source, and isComplete that it grows no further.
	isAtEnd, isComplete bool
}

func (c headerContext) classifyHeader(h header) (isOutlier, isKnown bool) {
	delay := subtractTimestamps(h.getPresentationTime(), h.getDecodeTime())
	hasBothSides := len(c.earlier) > 0 && len(c.later) > 0
	if hasBothSides {
		previous, next := c.earlier[len(c.earlier)-1], c.later[0]
		if step := measureDistance(previous, next); step > 0 && step <= maxForwardJump &&
			min(measureDistance(previous, h), measureDistance(h, next)) < -maxNeighbourTicks {
			return true, true
		}
	}
	switch {
	case delay < -maxNeighbourTicks:
		return true, true
	case delay <= maxNeighbourTicks:
		// The first and the last header of video are jumps, which ScanLayout removes.
		isEdge := !hasBothSides && !h.isVideo() && c.isComplete
		return isEdge && c.isIsolated && isDense(slices.Concat(c.earlier, c.later)), hasBothSides
	case len(c.later) >= maxDelayedFrameCount:
		following := c.later[:maxDelayedFrameCount]
		return isDense(append([]header{h}, following...)) &&
			measureDistance(h, following[len(following)-1]) < delay-maxNeighbourTicks, true
	default:
		recent := c.earlier[max(len(c.earlier)-container.MaxReorderDistance, 0):]
		return c.isComplete && c.isAtEnd && c.isIsolated && isDense(slices.Concat(recent, []header{h}, c.later)), false
	}
}

// isDense reports whether there are several headers, and the decode time of each closely follows that of the one before.
func isDense(headers []header) bool {
	for index := 1; index < len(headers); index++ {
		if distance := measureDistance(headers[index-1], headers[index]); distance < 0 || distance > maxNeighbourTicks {
			return false
		}
	}
	return len(headers) > 2
}
