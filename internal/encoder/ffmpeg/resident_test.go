package ffmpeg

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/segment"
)

func requireResidentEncoder(t testing.TB) {
	if residentEncoderPath == "" {
		t.Skip(`the libraries of playhead-encoder are not installed: "make test" installs them`)
	}
}

func TestResidentEncoderWritesTheBytesOfFFmpeg(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	for name, testCase := range commonTimingCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, testCase.generateSource(t))
			title.threadCount = 1
			for _, track := range title.Manifest.Tracks {
				title.openEncoder(t, Config{PrefersQuality: true})
				expected := title.encodeTrack(t, track.Track, 3)
				title.openEncoder(t, Config{ResidentEncoderPath: residentEncoderPath, PrefersQuality: true})
				require.True(t, bytes.Equal(expected, title.encodeTrack(t, track.Track, 3)), "track %s differs", track.Track)
			}
			require.Empty(t, title.warnings.String())
		})
	}
}

func TestFFmpegEncodesIfTheResidentEncoderDoesNotStart(t *testing.T) {
	title := probeTitle(t, signal{extension: "mp4"}.generateSource(t))
	path := writeTemporaryFile(t, "encoder", []byte("#!/bin/sh\necho libavcodec.so is missing >&2; exit 127"))
	require.NoError(t, os.Chmod(path, 0o700))
	title.openEncoder(t, Config{ResidentEncoderPath: path, IdleProcessCount: 1})
	require.Contains(t, title.warnings.String(), "libavcodec.so is missing")
	require.Len(t, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)), 163)
}

func TestSuddenNoiseKeepsItsFramesAndThePeakBitRate(t *testing.T) {
	t.Parallel()
	const frameCount = 100
	for _, firstNoisyFrame := range []int{0, 1, 30, 49, frameCount - 1} {
		title := probeTitle(t, generateFile(t, "mp4",
			"-f lavfi -i color=gray:s=480x270:d=4,noise=alls=90:allf=t:enable='gte(n,%d)' -preset ultrafast", firstNoisyFrame))
		title.threadCount = 1
		segments, err := title.encodeRun(t, segment.Track360p, 0, 2)
		require.NoError(t, err)
		joined, err := title.joinParts(0, title.encodeParts(t, 0, 4))
		require.NoError(t, err)
		for _, data := range append(segments, joined) {
			require.Less(t, 8*len(data), 4*segment.Renditions[0].BitsPerSecond, "noise from frame %d", firstNoisyFrame)
		}
		track := slices.Concat(title.Manifest.FindTrack(segment.Track360p).InitSegment, segments[0], segments[1])
		frames := slices.Collect(slices.Chunk(runFFmpeg(t, track, "-xerror -i - -pix_fmt gray -f rawvideo -"), 480*270))
		require.Len(t, frames, frameCount)
		require.Equal(t, firstNoisyFrame, slices.IndexFunc(frames, func(frame []byte) bool {
			return slices.Max(frame)-slices.Min(frame) > 10
		}))
		require.Empty(t, title.warnings.String())
	}
}

// Segments without an SPS and PPS of their own have passed the comparison with those of the stored init segment.
func TestBothRateControlsUseTheHeadersOfTheInitSegment(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=1920x1080:d=0.5:r=30000/1001 -preset ultrafast"))
	for _, track := range title.Manifest.Tracks {
		var keyframes [][]byte
		for _, prefersQuality := range []bool{false, true} {
			title.encoder.prefersQuality = prefersQuality
			segments, err := title.encodeRun(t, track.Track, 0, 1)
			require.NoError(t, err)
			samples, err := fmp4.ParseSegment(fmp4.NewVideoClock(track.FrameRate, false), segments[0])
			require.NoError(t, err)
			require.Equal(t, []avc.NaluType{avc.NALU_IDR}, avc.FindNaluTypes(samples[0].Data))
			keyframes = append(keyframes, samples[0].Data)
		}
		require.False(t, bytes.Equal(keyframes[0], keyframes[1]), "the switch has no effect")
	}
}

func TestBothResizersYieldTheSamePicture(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	for _, size := range []string{"1920x1080", "1442x1078"} {
		title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=%s:d=1:r=1 -r 10 -preset ultrafast", size))
		title.threadCount = 2 // Both encodes use the rate control of x264.
		for _, track := range []segment.Track{segment.Track360p, segment.Track720p} {
			var pictures [][]byte
			for _, title.encoder.prefersQuality = range []bool{false, true} {
				pictures = append(pictures, runFFmpeg(t, title.encodeTrack(t, track, 1), "-i - -frames 1 -f rawvideo -"))
			}
			squaredError := 0.0
			for index, sample := range pictures[0] {
				difference := float64(sample) - float64(pictures[1][index])
				squaredError += difference * difference
			}
			require.Less(t, squaredError/float64(len(pictures[0])), 1.5, "%s to %s", size, track)
		}
	}
}

func TestStillPicturesAreRepeatedUntilTheirSmallestChange(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	// A dot in the last corner is black or white. Its changes lie in a GOP, at its end, at its start and in adjacent frames.
	const width, height, frameCount = 1288, 724, 100
	changes := []int{21, 49, 50, 71, 72}
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=black:s=%dx%d:d=4 -vf "+
		"drawbox=iw-8:ih-8:8:8:white:fill:enable='between(n,21,48)+between(n,50,70)+gte(n,72)' -qp 0 -preset ultrafast", width, height))
	title.threadCount = 1
	for _, track := range title.Manifest.Tracks[:2] {
		segments, err := title.encodeRun(t, track.Track, 0, 2)
		require.NoError(t, err)
		corners := runFFmpeg(t, slices.Concat(track.InitSegment, segments[0], segments[1]),
			"-xerror -i - -vf format=gray,crop=1:1:iw-1:ih-1 -f rawvideo -")
		require.Len(t, corners, frameCount)
		var found []int
		for index := 1; index < frameCount; index++ {
			if corners[index] > 128 != (corners[index-1] > 128) {
				found = append(found, index)
			}
		}
		require.Equal(t, changes, found, "track %s", track.Track)
		samples, err := fmp4.ParseSegment(fmp4.NewVideoClock(track.FrameRate, false), segments[0])
		require.NoError(t, err)
		skippedSlice := h264.BuildSkippedSlice((track.Width + 15) / 16 * ((track.Height + 15) / 16))
		require.Equal(t, h264.JoinUnits([][]byte{h264.AddDefaultWeights(skippedSlice, 40)}), samples[40].Data)
	}
	require.Empty(t, title.warnings.String())
}

func TestDotsAndThinLinesAreNotMistakenForAStillPicture(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	const firstFrame, frameCount = 20, 50
	for _, box := range []string{"1:1:white", "iw:1:0x111111"} { // Neither changes a block by one level on average.
		title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=black:s=640x360:d=2 -vf "+
			"drawbox=0:100:%s:fill:enable='gte(n,%d)' -qp 0 -preset ultrafast", box, firstFrame))
		title.threadCount = 1
		samples := runFFmpeg(t, title.encodeTrack(t, segment.Track360p, 1), "-i - -vf format=gray,crop=1:1:0:100 -f rawvideo -")
		require.Len(t, samples, frameCount)
		require.Equal(t, firstFrame, slices.IndexFunc(samples, func(luma byte) bool { return luma > 8 }), box)
	}
}
