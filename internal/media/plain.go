package media

import (
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"
)

const (
	// HeadPacketCount is the number of packets of all streams from which a source is described.
	HeadPacketCount = 100
	// AACFrameSamples is the length of a frame of plain audio.
	AACFrameSamples = 1024
)

// PlainFile is an MP4 or Matroska file whose container adds nothing to the codec configurations.
type PlainFile struct {
	Format string
	// Duration is zero if the tracks state it.
	Duration time.Duration
	// Tracks starts with the only video track.
	Tracks []PlainTrack
}

// PlainTrack is one track of a PlainFile.
type PlainTrack struct {
	ID, Timescale, StartTicks int64
	// MediaTicks is the duration of all SampleCount samples, and PresentedTicks what the edit list leaves of it. Matroska has none.
	SampleCount, MediaTicks, PresentedTicks int64
	// Tags and Disposition use ffmpeg's names.
	Tags        map[string]string
	Disposition map[string]int
	// Exactly one of SPS, AAC and SubtitleCodec is set.
	SPS           *avc.SPS
	AAC           *aac.AudioSpecificConfig
	SubtitleCodec string
	// FrameDuration is the declared duration of a video frame.
	FrameDuration time.Duration
	// Packets are the first ones.
	Packets []PlainPacket
}

// PlainPacket locates one packet of a PlainTrack.
type PlainPacket struct {
	PTS, Offset int64
	IsKeyframe  bool
}
