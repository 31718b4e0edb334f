// Package fmp4 writes the initialization and media segments of single-track fragmented MP4.
package fmp4

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/segment"
)

const (
	trackID = 1
	// minVideoTimescale gives players a fine enough unit for their own offsets.
	minVideoTimescale = 10_000
	// bFrameReorderDelay is the depth of x264's pyramid of B-frames.
	bFrameReorderDelay = 2
)

// Clock is the timing of a track whose samples all have the same duration.
type Clock struct {
	Timescale, SampleDuration uint32
	// ReorderDelay is the number of frames by which composition times run ahead
	// of decode times. An edit list takes it off again.
	ReorderDelay int64
}

// NewVideoClock returns the clock in which every frame time at rate is exact.
func NewVideoClock(rate segment.FrameRate, hasBFrames bool) Clock {
	factor := (minVideoTimescale + rate.Frames - 1) / rate.Frames
	clock := Clock{Timescale: uint32(rate.Frames * factor), SampleDuration: uint32(rate.Seconds * factor)}
	if hasBFrames {
		clock.ReorderDelay = bFrameReorderDelay
	}
	return clock
}

// HasEditList reports whether an initialization segment was built for a clock with B-frames.
func HasEditList(initSegment []byte) bool {
	file, err := mp4.DecodeFile(bytes.NewReader(initSegment))
	return err == nil && file.Moov != nil && file.Moov.Trak.Edts != nil
}

// Sample is one encoded frame.
type Sample struct {
	Data []byte
	// FrameNumber is the position in the title's presentation order.
	FrameNumber int64
	IsKeyframe  bool
}

// Display tells players how to show the decoded pictures. The zero value shows them as they are.
type Display struct {
	// Width counts square pixels before Matrix, that of the tkhd box, is applied.
	Width  int
	Matrix [9]int32
	// EntryBoxes are added to the sample entry.
	EntryBoxes []mp4.Box
}

// BuildAVCInit returns the initialization segment and the RFC 6381 codec string for the NAL units of one SPS and its PPSs.
func BuildAVCInit(clock Clock, spsUnit []byte, ppsUnits [][]byte) (data []byte, codec string, err error) {
	sps, err := avc.ParseSPSNALUnit(spsUnit, false)
	if err != nil {
		return nil, "", fmt.Errorf("parse the SPS: %w", err)
	}
	data, err = BuildInit(clock, func(track *mp4.TrakBox) error {
		return track.SetAVCDescriptor("avc1", [][]byte{spsUnit}, ppsUnits, true)
	}, Display{})
	return data, avc.CodecString("avc1", sps), err
}

// BuildInit returns the initialization segment of a video track whose sample entry addEntry adds.
func BuildInit(clock Clock, addEntry func(*mp4.TrakBox) error, display Display) ([]byte, error) {
	init := mp4.CreateEmptyInit()
	track := init.AddEmptyTrack(clock.Timescale, "video", "und")
	if err := addEntry(track); err != nil {
		return nil, fmt.Errorf("describe the video track: %w", err)
	}
	track.Tkhd.Width, track.Tkhd.Matrix = cmp.Or(mp4.Fixed32(display.Width<<16), track.Tkhd.Width), display.Matrix
	for _, box := range display.EntryBoxes {
		track.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox).AddChild(box)
	}
	if clock.ReorderDelay > 0 {
		edits := &mp4.EdtsBox{}
		edit := mp4.ElstEntry{MediaTime: clock.ReorderDelay * int64(clock.SampleDuration), MediaRateInteger: 1}
		edits.AddChild(&mp4.ElstBox{Entries: []mp4.ElstEntry{edit}})
		track.Children = []mp4.Box{track.Tkhd, edits, track.Mdia}
	}
	return encodeBoxes(init)
}

// BuildAudioInit returns the initialization segment of stereo AAC-LC whose sample rate is the timescale.
func BuildAudioInit(clock Clock) ([]byte, error) {
	init := mp4.CreateEmptyInit()
	if err := init.AddEmptyTrack(clock.Timescale, "audio", "und").SetAACDescriptor(aac.AAClc, int(clock.Timescale)); err != nil {
		return nil, fmt.Errorf("describe the audio track: %w", err)
	}
	return encodeBoxes(init)
}

// BuildSegment returns the media segment at index. samples are in decoding order and start with the earliest frame.
func BuildSegment(clock Clock, index uint32, samples []Sample) ([]byte, error) {
	fragment, err := mp4.CreateFragment(index+1, trackID)
	if err != nil {
		return nil, err
	}
	for offset, sample := range samples {
		flags := mp4.NonSyncSampleFlags
		if sample.IsKeyframe {
			flags = mp4.SyncSampleFlags
		}
		decodeNumber := samples[0].FrameNumber + int64(offset)
		compositionOffset := (sample.FrameNumber - decodeNumber + clock.ReorderDelay) * int64(clock.SampleDuration)
		fragment.AddFullSample(mp4.FullSample{
			Sample:     mp4.NewSample(flags, clock.SampleDuration, uint32(len(sample.Data)), int32(compositionOffset)),
			DecodeTime: uint64(decodeNumber) * uint64(clock.SampleDuration),
			Data:       sample.Data,
		})
	}
	return encodeBoxes(fragment)
}

// ParseSegment reverses BuildSegment. The samples refer to data, which can be empty.
func ParseSegment(clock Clock, data []byte) ([]Sample, error) {
	if len(data) == 0 {
		return nil, nil
	}
	box, err := mp4.DecodeBoxSR(0, bits.NewFixedSliceReader(data))
	fragment, _ := box.(*mp4.MoofBox)
	if err != nil || fragment == nil || fragment.Traf == nil || fragment.Traf.Tfdt == nil || fragment.Traf.Trun == nil {
		return nil, errors.Join(errors.New("the data does not start with a complete moof box"), err)
	}
	var samples []Sample
	decodeTime, offset := int64(fragment.Traf.Tfdt.BaseMediaDecodeTime()), int64(fragment.Traf.Trun.DataOffset)
	for _, sample := range fragment.Traf.Trun.Samples {
		end := offset + int64(sample.Size)
		if offset < 0 || end > int64(len(data)) {
			return nil, fmt.Errorf("sample %d is at bytes %d to %d, expected 0 to %d", len(samples), offset, end, len(data))
		}
		number := (decodeTime+int64(sample.CompositionTimeOffset))/int64(clock.SampleDuration) - clock.ReorderDelay
		samples = append(samples, Sample{Data: data[offset:end], FrameNumber: number, IsKeyframe: sample.IsSync()})
		decodeTime, offset = decodeTime+int64(sample.Dur), end
	}
	return samples, nil
}

type boxSequence interface {
	Size() uint64
	Encode(io.Writer) error
}

func encodeBoxes(boxes boxSequence) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, boxes.Size()))
	err := boxes.Encode(buffer)
	return buffer.Bytes(), err
}
