package ffmpeg

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

var changeRoundCount = flag.Uint64("change-rounds", 1, "number of random sources with each mid-title change")

// buildOriginal returns the init segment and segments of the original video as a worker builds them, and which are replacements.
func (title *testTitle) buildOriginal(t *testing.T) (segments [][]byte, isReplaced map[int]bool) {
	isReplaced = map[int]bool{}
	return title.buildTrack(t, segment.TrackOriginal, func(index uint32) ([]byte, error) {
		data, err := title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, index, index+1))
		if !errors.Is(err, media.ErrNeedsEncode) {
			return data, err
		}
		if isReplaced[int(index)] = true; index%2 == 1 {
			return title.encodeSplitReplacement(t, index)
		}
		encoded, err := title.encodeRun(t, segment.TrackOriginal, index, index+1)
		return slices.Concat(encoded...), err
	}), isReplaced
}

// encodeSplitReplacement joins three parts, of which one job encodes the last two.
func (title *testTitle) encodeSplitReplacement(t *testing.T, index uint32) ([]byte, error) {
	var parts [][]byte
	whole := title.newJob(segment.TrackOriginal, index, index+1)
	first, rest := whole, whole
	first.Part = segment.NewEvenPart(0, 3)
	rest.Part, rest.NextParts = segment.NewEvenPart(1, 3), []segment.Part{segment.NewEvenPart(2, 3)}
	for _, job := range []encoder.Job{first, rest} {
		if err := title.encoder.Encode(t.Context(), job, func(_ uint32, part []byte) error {
			parts = append(parts, part)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return title.encoder.JoinParts(whole, parts)
}

func readClip(t *testing.T, clip *mediatest.Clip, extension, muxerOptions string) []byte {
	path := filepath.Join(t.TempDir(), "clip."+extension)
	clip.WriteFile(t, path, muxerOptions)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestOriginalWithChangesMatchesSequentialDecode(t *testing.T) {
	t.Parallel()
	changes := maps.Clone(mediatest.CopyableChanges)
	maps.Copy(changes, mediatest.UncopyableChanges)
	for name, change := range changes {
		for round := *firstSeed; round < *firstSeed+*changeRoundCount; round++ {
			t.Run(fmt.Sprint(name, "_", round), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(round, segment.HashTitle(name)))
				rate := drawElement(random, segment.FrameRate{Frames: 12, Seconds: 1}, segment.FrameRate{Frames: 15000, Seconds: 1001},
					segment.FrameRate{Frames: 5, Seconds: 1}, segment.FrameRate{Frames: 25, Seconds: 1})
				clip := mediatest.Clip{
					FrameRate:      fmt.Sprint(rate.Frames, "/", rate.Seconds),
					GOPFrames:      int((125 + random.Int64N(200)) * rate.Frames / rate.Seconds / 100),
					X264Parameters: drawElement(random, "bframes=3", "bframes=2:b-pyramid=0:8x8dct=0", "bframes=0", "slices=2:aud=1"),
					IsLarge:        round%4 < 3,
				}.Encode(t)
				// The probe reads neither of these GOPs.
				start := drawElement(random, 3, 6, 9)
				end := start + 2
				if round%2 == 1 {
					start = 1 + random.IntN(mediatest.GOPCount-1)
					end = start + 1 + random.IntN(mediatest.GOPCount-start)
				}
				extension := drawElement(random, "mp4", "mkv")
				t.Logf("%s at %s fps, GOPs %d to %d of %d frames, %s",
					extension, clip.FrameRate, start, end, clip.GOPFrames, clip.X264Parameters)
				change(t, clip, start, end)
				title := probeWithOriginal(t, readClip(t, clip, extension, ""))
				if name == "inherited_weights" { // Its keyframes parse with either PPS.
					title.seekBackwardsUntilFullProbe(t)
				}
				expected := decodeFrameNumbers(t, title.encodeRandomly(t, random, segment.Track360p))
				require.Len(t, expected, mediatest.GOPCount*clip.GOPFrames)
				for index, number := range expected {
					require.Equal(t, index, number)
				}
				if title.Manifest.FindTrack(segment.TrackOriginal) == nil && mediatest.CopyableChanges[name] == nil {
					t.Log("no original:", title.Manifest.Original.Refusals)
					return
				}
				replacedCount := title.requireOriginalFrames(t, expected)
				require.Equal(t, mediatest.CopyableChanges[name] == nil, replacedCount > 0)
				require.LessOrEqual(t, replacedCount, end-start+1)
			})
		}
	}
}

// seekBackwardsUntilFullProbe checks the frames of each segment. If a job asks for a full probe, that replaces title.Probe.
func (title *testTitle) seekBackwardsUntilFullProbe(t *testing.T) {
	track := title.Manifest.FindTrack(segment.Track360p)
	for end := title.Manifest.SegmentCount(); end > 0; end-- {
		segments, err := title.encodeRun(t, track.Track, end-1, end)
		if errors.Is(err, encoder.ErrNeedsFullProbe) {
			title.indexSource(t)
			return
		}
		require.NoError(t, err)
		for offset, number := range decodeFrameNumbers(t, slices.Concat(track.InitSegment, segments[0])) {
			require.Equal(t, int(track.FindFirstFrame(end-1))+offset, number)
		}
	}
}

// requireOriginalFrames compares the original with a sequential decode of the source, in order and segment by segment.
func (title *testTitle) requireOriginalFrames(t *testing.T, expectedNumbers []int) (replacedCount int) {
	const decodeVideo = "-an -fps_mode passthrough -enc_time_base 1:120000"
	segments, isReplaced := title.buildOriginal(t)
	require.Equal(t, expectedNumbers, decodeFrameNumbers(t, slices.Concat(segments...)))
	expectedSeconds, expectedHashes := hashFrames(t, title.file.data, decodeVideo+" -noxerror")
	seconds, hashes := hashFrames(t, slices.Concat(segments...), decodeVideo)
	timeline := title.Manifest.GetTimeline(title.Manifest.FindTrack(segment.TrackOriginal))
	segmentHashes := make([][]string, timeline.CountSegments())
	for number, hash := range hashes {
		require.InDelta(t, expectedSeconds[number]-expectedSeconds[0], seconds[number], 0.0011, "frame %d", number)
		index := int(timeline.FindIndex(time.Duration(seconds[number]*1e9) + time.Millisecond))
		require.True(t, isReplaced[index] || hash == expectedHashes[number], "frame %d differs from the source", number)
		segmentHashes[index] = append(segmentHashes[index], hash)
	}
	// In reverse order, each segment follows a seek.
	slices.Reverse(segmentHashes)
	var samples []mp4.FullSample
	for _, data := range slices.Backward(segments[1:]) {
		parsed, err := fragment.ParseSamples(data)
		require.NoError(t, err)
		samples = append(samples, parsed...)
	}
	reversed, err := fragment.Build(0, samples)
	require.NoError(t, err)
	_, hashes = hashFrames(t, slices.Concat(segments[0], reversed), decodeVideo)
	require.Equal(t, slices.Concat(segmentHashes...), hashes)
	return len(isReplaced)
}
