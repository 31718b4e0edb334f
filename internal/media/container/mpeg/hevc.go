package mpeg

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// HEVCKeyframe is a random access point in a transport stream. Decoding must start exactly at one:
// after earlier pictures without their references, ffmpeg can output frames in the wrong order until the next IDR picture.
type HEVCKeyframe struct {
	IsOpenGOP bool

	section Section
	offset  int64
	// Time is a timestamp of section.
	Time time.Duration
}

// HasHEVCVideo reports whether FindHEVCKeyframe supports a source.
func HasHEVCVideo(description *media.Description) bool {
	return description.Format == media.FormatMPEGTS && description.Video != nil && description.Video.Codec == "hevc"
}

// FindHEVCKeyframe returns the last keyframe at or before the start of timeRange, or nil if there is none.
func (l Layout) FindHEVCKeyframe(source *io.SectionReader, timeRange media.TimeRange) (*HEVCKeyframe, error) {
	section, earliestTime := l.FindTimeRangeSection(source, timeRange), time.Duration(0)
	if section.TimestampOffset == 0 {
		earliestTime = timeRange.Stream.Start.Truncate(time.Second) - media.MaxInterleaveError
	}
	getTime := func(h header) time.Duration {
		ticks := (parseTimestamp(h.fields) - timescale.ConvertToTicks(earliestTime)) & (1<<timestampBits - 1)
		return earliestTime + timescale.ConvertToDuration(ticks)
	}
	isEarly := func(h header) bool { return getTime(h) <= timeRange.Start-section.TimestampOffset }
	s := &search{source: section.Source, isTransport: true, referenceID: timeRange.Stream.ID, firstOffsets: map[int64]int64{}}
	// The pictures that precede a keyframe in the stream are also presented before it.
	low, high := int64(0), section.Source.Size()
	for high-low > searchBytes {
		if headers, err := s.searchHeaders((low+high)/2, searchBytes); err != nil {
			return nil, err
		} else if len(headers) > 0 && isEarly(headers[0]) {
			low = (low + high) / 2
		} else {
			high = (low + high) / 2
		}
	}
	for end := high; end > max(high-container.MaxRangeBytes, 0); end -= scanBytes {
		start := max(end-scanBytes, 0)
		data, headers, err := s.readHeaders(start, end+searchBytes)
		if err != nil {
			return nil, err
		}
		for _, h := range slices.Backward(slices.DeleteFunc(headers, s.isOtherStream)) {
			unitType := findHEVCPictureType(data[h.offset-start:])
			if data = data[:h.offset-start]; isEarly(h) && unitType >= hevc.NALU_BLA_W_LP {
				return &HEVCKeyframe{IsOpenGOP: unitType == hevc.NALU_CRA, section: section, offset: h.offset, Time: getTime(h)}, nil
			}
		}
	}
	return nil, nil
}

// findHEVCPictureType returns the NAL unit type of the first slice in data, or 0.
func findHEVCPictureType(data []byte) hevc.NaluType {
	for unit := range bytes.SplitSeq(data, startCodePrefix) {
		if len(unit) > 0 && unit[0]>>1 < byte(hevc.NALU_VPS) {
			return hevc.GetNaluType(unit[0])
		}
	}
	return 0
}

// OpenView returns a transport stream whose video starts with the keyframe. Its timestamps are lower by shift.
func (k *HEVCKeyframe) OpenView() (view *io.SectionReader, shift time.Duration) {
	// The bytes before the keyframe hold the program tables. The shift keeps a wraparound out of the input.
	start, shift := max(k.offset-scanBytes, 0), k.Time.Truncate(time.Second)-time.Hour
	view = io.NewSectionReader(k.section.Source, start, k.section.Source.Size()-start)
	view = rewriteRanges(view, func(data []byte, offset int64) {
		// This also erases the PES headers without a timestamp.
		for position := range min(len(data)-len(startCodePrefix), int(k.offset-start-offset)) {
			if bytes.HasPrefix(data[position:], startCodePrefix) && data[position+3] >= privateStreamID &&
				findPacketStart(data, position) >= 0 {
				eraseHeader(data[position:])
			}
		}
	})
	view = ApplySpans(view, []Span{{Shift: -timescale.ConvertToTicks(shift)}})
	return view, shift
}
