package ffmpeg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// generateAlternatingSource returns 14 s of video whose audio alternates between two options at each index of changeFrames.
func generateAlternatingSource(t *testing.T, extension, video string, audios [2]string, changeFrames []int) []byte {
	var sources [2][]byte
	for index, audio := range audios {
		sources[index] = recordingPart{0, 14, video + " -c:a " + audio}.generateSource(t, extension)
	}
	joined := sources[0]
	for index, frame := range changeFrames {
		_, _, removed := splitAtFrame(extension, sources[index%2], frame)
		header, _, added := splitAtFrame(extension, sources[(index+1)%2], frame)
		joined = slices.Concat(joined[:len(joined)-len(removed)], header, added)
	}
	return joined
}

func TestVideoContinuesThroughPassagesWithoutAKeyframe(t *testing.T) {
	t.Parallel()
	const largeVideo = "-q:v 2 -g 100 -sc_threshold 1000000000 -muxrate 50M"
	transportAudios, flvAudios := [2]string{"mp2", "ac3 -streamid 1:258"}, [2]string{"aac -ac 2", "aac"}
	// No change is in the middle second of a segment, where the tone is measured.
	for _, test := range []struct {
		extension, video string
		audios           [2]string
		changeFrames     []int
	}{
		{"ts", h264Options + "-g 100", transportAudios, []int{106, 156, 206, 256}},
		{"ts", h264Options + "-g 175", transportAudios, []int{56, 106, 156, 256}},
		{"ts", largeVideo, transportAudios, []int{106, 156}},
		{"flv", h264Options + "-g 100 -bf 0", flvAudios, []int{106, 156, 306}},
	} {
		t.Run(fmt.Sprint(test.extension, test.changeFrames), func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateAlternatingSource(t, test.extension, test.video, test.audios, test.changeFrames))
			require.Equal(t, listNumbers(0, 350), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
			for index := range uint32(7) {
				samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
				require.InDelta(t, 2*index+1, measureToneTime(samples), 0.3, "tone of segment %d", index)
			}
		})
	}
}
