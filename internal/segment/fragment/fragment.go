// Package fragment writes the fMP4 media segments that are rebuilt on request
// instead of read from the store. For the same samples, its bytes must stay the
// same in every release: viewers and the store hold their digests.
package fragment

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/segment"
)

const trackID = 1

// Build returns the media segment at index. samples are in decoding order, and only the first needs a DecodeTime.
func Build(index uint32, samples []mp4.FullSample) ([]byte, error) {
	return BuildInPlace(index, samples, nil)
}

// CountHeaderBytes returns the most bytes that precede the data of sampleCount samples in a segment.
func CountHeaderBytes(sampleCount int) int { return 96 + 16*sampleCount }

// BuildInPlace is Build that takes over buffer, which is from package bufferpool. It copies
// no data if that of samples already fills buffer, after the first CountHeaderBytes.
func BuildInPlace(index uint32, samples []mp4.FullSample, buffer []byte) ([]byte, error) {
	built, err := mp4.CreateFragment(index+1, trackID)
	if err != nil {
		return nil, err
	}
	dataBytes := 0
	for _, sample := range samples {
		built.AddSample(sample.Sample, sample.DecodeTime)
		dataBytes += len(sample.Data)
	}
	var header bytes.Buffer
	err = built.Encode(&header)
	if start := len(buffer) - dataBytes - header.Len(); start >= 0 && isContiguous(samples, buffer[start+header.Len():]) {
		copy(buffer[start:], header.Bytes())
		return buffer[start:], err
	}
	defer bufferpool.Put(buffer)
	encoded := bufferpool.Get(header.Len() + dataBytes)[:0]
	encoded = append(encoded, header.Bytes()...)
	for _, sample := range samples {
		encoded = append(encoded, sample.Data...)
	}
	return encoded, err
}

// isContiguous reports whether the data of samples are consecutive parts of buffer.
func isContiguous(samples []mp4.FullSample, buffer []byte) bool {
	for _, sample := range samples {
		if len(sample.Data) == 0 || &sample.Data[0] != &buffer[0] {
			return false
		}
		buffer = buffer[len(sample.Data):]
	}
	return true
}

// Cut selects the frames of one segment of an aligned track from the segments of its encoded track.
type Cut struct {
	// Sources is the range of segments on the grid that hold the frames.
	Sources segment.Range

	index                uint32
	rate                 segment.FrameRate
	firstFrame, endFrame int64
}

// NewCut returns the cut for the segment at index of the aligned track of manifest.
func NewCut(manifest *segment.Manifest, track *segment.TrackInfo, index uint32) Cut {
	rate := track.FrameRate
	cut := Cut{
		index: index, rate: rate,
		firstFrame: rate.FindFrameFrom(track.Starts.Get(index)), endFrame: rate.FirstFrame(manifest.SegmentCount()),
	}
	if index+1 < track.Starts.Len() {
		cut.endFrame = rate.FindFrameFrom(track.Starts.Get(index + 1))
	}
	cut.Sources = segment.Range{Start: rate.FindSegment(cut.firstFrame), End: rate.FindSegment(cut.endFrame-1) + 1}
	return cut
}

// Join returns the aligned segment, given the bytes of each of c.Sources. If an encoder left out
// the keyframe at a boundary, the segments on both sides are cut at the keyframe before it.
func (c Cut) Join(sources [][]byte) ([]byte, error) {
	var samples []mp4.FullSample
	for offset, source := range sources {
		parsed, err := ParseSamples(source)
		if err != nil {
			return nil, fmt.Errorf("parse segment %d: %w", int(c.Sources.Start)+offset, err)
		}
		samples = append(samples, parsed...)
	}
	findBoundary := func(frameNumber int64) int {
		offset := min(int(frameNumber-c.rate.FirstFrame(c.Sources.Start)), len(samples))
		for offset > 0 && offset < len(samples) && !samples[offset].IsSync() {
			offset--
		}
		return offset
	}
	if samples = samples[findBoundary(c.firstFrame):findBoundary(c.endFrame)]; len(samples) == 0 {
		return nil, fmt.Errorf("frames %d to %d have no keyframe", c.firstFrame+1, c.endFrame)
	}
	return Build(c.index, samples)
}

// ParseSamples reverses Build. The samples refer to data.
func ParseSamples(data []byte) ([]mp4.FullSample, error) {
	file, err := mp4.DecodeFileSR(bits.NewFixedSliceReader(data))
	if err != nil {
		return nil, err
	}
	if len(file.Segments) != 1 || len(file.Segments[0].Fragments) != 1 {
		return nil, errors.New("the segment is not one movie fragment")
	}
	return file.Segments[0].Fragments[0].GetFullSamples(nil)
}
