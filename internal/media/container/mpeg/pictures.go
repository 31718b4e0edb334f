package mpeg

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
)

// Start codes, extension IDs and picture types of ISO/IEC 13818-2.
const (
	pictureCode, sequenceCode, extensionCode, groupCode = 0x00, 0xB3, 0xB5, 0xB8
	sequenceExtensionID, pictureExtensionID             = 1, 8
	intraPicture, bidirectionalPicture                  = 1, 3
	// videoHeaderBytes covers a start code and the fields after it that are parsed.
	videoHeaderBytes = 10
	// minPauseSeconds exceeds the error of a time that is inferred from frame durations.
	minPauseSeconds = 0.25
)

// frameRates is indexed by frame_rate_code. The codes from 9 on are conventions of some encoders.
var frameRates = [16]float64{0, 24000.0 / 1001, 24, 25, 30000.0 / 1001, 30, 50, 60000.0 / 1001, 60, 15, 5, 10, 12, 15}

// elementaryStream is a part of an MPEG-1 or MPEG-2 video stream.
type elementaryStream struct {
	data       []byte
	timestamps []packetTimestamp
}

// packetTimestamp is the PTS of the first picture that starts at or after offset.
type packetTimestamp struct {
	// offset and endOffset delimit the payload of the packet.
	offset, endOffset int
	seconds           float64
	// delaySeconds is the distance from the DTS.
	delaySeconds float64
	// sourceOffset is that of the packet. Only a frameClock sets it.
	sourceOffset int64
}

// frame is a frame picture or two field pictures.
type frame struct {
	// start is the offset of the headers that precede the picture at pictureStart. lastPictureStart is that of a second field.
	start, pictureStart, lastPictureStart int
	pictureType                           byte
	hasSequenceHeader, lacksSecondField   bool
	// seconds is the presentation time, or NaN.
	seconds, durationSeconds float64
	// delaySeconds is that of the frame's packetTimestamp. flushSeconds is the decode time of the next reference frame, or NaN.
	delaySeconds, flushSeconds float64
	// minSeconds is a lower bound of seconds: see addAmbiguousTimestamp.
	minSeconds float64
	// sourceOffset is that of the frame's packetTimestamp, or 0.
	sourceOffset int64
}

// frameParser splits a stream into frames, from the first sequence header on.
type frameParser struct {
	frames []frame
	// next holds the headers that precede the next picture, if there are any.
	next          *frame
	frameRate     float64
	isProgressive bool
}

func (p *frameParser) addHeader(offset int, code byte, body []byte) {
	if code == sequenceCode {
		p.frameRate, p.next = frameRates[body[3]&0x0F], &frame{start: offset, hasSequenceHeader: true}
	}
	switch {
	case p.frameRate == 0:
	case code == extensionCode && body[0]>>4 == sequenceExtensionID:
		p.isProgressive = body[1]&0x08 != 0
		p.frameRate *= float64(body[5]>>5&3+1) / float64(body[5]&0x1F+1)
	case code == extensionCode && body[0]>>4 == pictureExtensionID && len(p.frames) > 0:
		p.addPictureExtension(&p.frames[len(p.frames)-1], body)
	case code == pictureCode && p.next == nil && len(p.frames) > 0 && p.frames[len(p.frames)-1].lacksSecondField:
		p.frames[len(p.frames)-1].lastPictureStart = offset
	case code == pictureCode || code == groupCode:
		if p.next == nil {
			p.next = &frame{start: offset}
		}
		if code == pictureCode {
			p.next.pictureStart, p.next.lastPictureStart, p.next.pictureType = offset, offset, body[1]>>3&7
			p.next.seconds, p.next.flushSeconds, p.next.durationSeconds = math.NaN(), math.NaN(), 1/p.frameRate
			p.next.minSeconds = math.Inf(-1)
			p.frames, p.next = append(p.frames, *p.next), nil
		}
	}
}

func (p *frameParser) addPictureExtension(last *frame, body []byte) {
	isField, isTopFieldFirst, repeatsFirstField := body[2]&3 != 3, body[3]&0x80 != 0, body[3]&0x02 != 0
	last.lacksSecondField = isField && !last.lacksSecondField
	switch {
	case !repeatsFirstField:
	case !p.isProgressive:
		last.durationSeconds *= 1.5
	case isTopFieldFirst:
		last.durationSeconds *= 3
	default:
		last.durationSeconds *= 2
	}
}

func (s *elementaryStream) parseFrames() []frame {
	var parser frameParser
	for offset := 0; ; offset += len(startCodePrefix) {
		distance := bytes.Index(s.data[offset:], startCodePrefix)
		if offset += distance; distance < 0 || offset+videoHeaderBytes > len(s.data) {
			break
		}
		parser.addHeader(offset, s.data[offset+3], s.data[offset+4:])
	}
	assignTimestamps(parser.frames, len(parser.frames), s.timestamps)
	return parser.frames
}

// assignTimestamps gives the first count of frames their elements of timestamps, and returns the others.
func assignTimestamps(frames []frame, count int, timestamps []packetTimestamp) []packetTimestamp {
	for index := range count {
		for current := &frames[index]; len(timestamps) > 0 && timestamps[0].offset <= current.lastPictureStart; {
			if timestamps[0].offset <= current.start {
				current.seconds, current.delaySeconds = timestamps[0].seconds, timestamps[0].delaySeconds
				current.sourceOffset = timestamps[0].sourceOffset
			} else {
				addAmbiguousTimestamp(frames[index:], timestamps[0])
			}
			timestamps = timestamps[1:]
		}
	}
	return timestamps
}

// addAmbiguousTimestamp handles a packet that starts within the headers or the first field of frames[0]. The standard gives
// its timestamp to that frame, and ffmpeg to the next one. As a lower bound, it cannot shift video with a constant frame rate.
func addAmbiguousTimestamp(frames []frame, timestamp packetTimestamp) {
	if len(frames) > 1 && frames[1].start < timestamp.endOffset &&
		(frames[1].pictureType != bidirectionalPicture || timestamp.delaySeconds == 0) {
		frames[1].minSeconds = timestamp.seconds
	} else if timestamp.offset <= frames[0].pictureStart {
		frames[0].minSeconds = timestamp.seconds
	}
}

// listSamples returns the frames in decoding order, with times in microseconds, or nothing if none has a timestamp.
// The times before firstStoredPTS are inferred backwards, so they can differ from those of a read from an earlier offset.
func (s *elementaryStream) listSamples(reference time.Duration) (samples []container.Sample, firstStoredPTS int64) {
	// Earlier timestamps belong to the pictures before the first sequence header, which are not decodable.
	firstSequence := max(bytes.Index(s.data, []byte{0, 0, 1, sequenceCode}), 0)
	lastSkippedPicture := bytes.LastIndex(s.data[:firstSequence], pictureStartCode)
	s.timestamps = slices.DeleteFunc(s.timestamps, func(t packetTimestamp) bool { return t.offset <= lastSkippedPicture })
	frames := s.parseFrames()
	setFlushTimes(frames)
	firstTimed := interpolateTimes(sortByPresentation(frames))
	if firstTimed == nil {
		return nil, 0
	}
	convertToPTS := func(seconds float64) int64 { return reference.Microseconds() + int64(math.Round(seconds*1e6)) }
	for index, current := range frames {
		end := len(s.data)
		if index+1 < len(frames) {
			end = frames[index+1].start
		}
		samples = append(samples, container.Sample{
			Offset: int64(current.start), Size: int64(end - current.start),
			PTS: convertToPTS(current.seconds), Duration: int64(current.durationSeconds * 1e6),
			IsKeyframe: current.hasSequenceHeader && current.pictureType == intraPicture,
		})
	}
	return samples, convertToPTS(firstTimed.seconds)
}

// setFlushTimes sets frame.flushSeconds. A reference frame is presented when the next one is decoded.
func setFlushTimes(frames []frame) {
	var previous *frame
	for index := range frames {
		if current := &frames[index]; current.pictureType != bidirectionalPicture {
			if previous != nil && current.delaySeconds > 0 {
				previous.flushSeconds = current.seconds - current.delaySeconds
			}
			previous = current
		}
	}
}

// sortByPresentation delays each reference frame until the next one.
func sortByPresentation(frames []frame) (presented []*frame) {
	for index := range frames {
		presented = append(presented, &frames[index])
		if index > 0 && frames[index].pictureType == bidirectionalPicture {
			slices.Reverse(presented[index-1:])
		}
	}
	return presented
}

// interpolateTimes gives each frame a time, and returns the first that had one, or nil.
func interpolateTimes(presented []*frame) *frame {
	first := slices.IndexFunc(presented, func(current *frame) bool { return !math.IsNaN(current.seconds) })
	if first < 0 {
		return nil
	}
	for index := first - 1; index >= 0; index-- {
		presented[index].seconds = presented[index+1].seconds - presented[index].durationSeconds
	}
	for index := first + 1; index < len(presented); index++ {
		if previous, current := presented[index-1], presented[index]; math.IsNaN(current.seconds) {
			if current.seconds = previous.seconds + previous.durationSeconds; current.flushSeconds > current.seconds+minPauseSeconds {
				current.seconds = current.flushSeconds
			}
			current.seconds = max(current.seconds, current.minSeconds)
		}
	}
	return presented[first]
}
