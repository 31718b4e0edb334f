package mpeg

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// buildPackets returns one padded PES packet for each second in [startSecond, endSecond).
func buildPackets(streamID byte, startSecond, endSecond int64) (packets []byte) {
	for second := startSecond; second < endSecond; second++ {
		packet := append([]byte{0, 0, 1, streamID, 0, 0, 0x80, 0x80, timestampBytes, 0x21}, make([]byte, 2*searchBytes)...)
		putTimestamp(packet[9:], second*ticksPerSecond)
		packets = append(packets, packet...)
	}
	return packets
}

// An encoder's look-ahead stores the frames around a pause together, with no audio between them.
func TestWatchJumpsDistinguishesAPauseOfAdjacentVideoPackets(t *testing.T) {
	const videoID, audioID = 0xE0, 0xC0
	description := &media.Description{
		Video: &media.Video{Stream: media.Stream{ID: 0x100 | videoID}},
		Audio: []*media.Audio{{Stream: media.Stream{ID: 0x100 | audioID}}},
	}
	for name, test := range map[string]struct {
		resumedAudioSecond int64
		expected           error
	}{"pause": {20, nil}, "jump": {50, ErrMissedJump}} {
		t.Run(name, func(t *testing.T) {
			data := slices.Concat(
				buildPackets(audioID, 0, 20), buildPackets(videoID, 20, 21), buildPackets(videoID, 50, 51),
				buildPackets(audioID, test.resumedAudioSecond, 70), make([]byte, container.ReadBudgetBytes),
			)
			source := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
			if _, err := io.Copy(io.Discard, WatchJumps(source, description, nil)); !errors.Is(err, test.expected) {
				t.Errorf("the read returned %v, expected %v", err, test.expected)
			}
		})
	}
}
