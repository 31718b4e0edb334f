package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func clearSecondHalf(data []byte) { clear(data[len(data)/2:]) }

// getMiddleRange returns bytes of segment 1 of the test signal.
func getMiddleRange(data []byte) []byte { return data[len(data)*40/100 : len(data)*44/100] }

func clearMiddleRange(data []byte) { clear(getMiddleRange(data)) }

// clearLaterRange clears the end of segment 1, which a demuxer that reads ahead of segment 0 does not reach.
func clearLaterRange(data []byte) { clear(data[len(data)*56/100 : len(data)*60/100]) }

func randomizeMiddleRange(data []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(getMiddleRange(data)) }

// shortenMiddleJPEG puts an end marker into the data of one picture.
func shortenMiddleJPEG(data []byte) {
	const scanMarker, endMarker = "\xFF\xDA", "\xFF\xD9"
	_, picture, _ := bytes.Cut(getMiddleRange(data), []byte(scanMarker))
	copy(picture[bytes.Index(picture, []byte(endMarker))/2:], endMarker)
}

// generateDamagedSource returns the test signal, with noise that gives the frames similar sizes, after applyDamage.
func generateDamagedSource(t *testing.T, extension, options string, applyDamage func([]byte)) []byte {
	data := signal{extension: extension, options: options + " -an", videoFilter: "noise=alls=20:allf=t"}.generateSource(t)
	applyDamage(data)
	return data
}

func TestDamagedFramesAreRefused(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		extension, options string
		applyDamage        func([]byte)
		isEndIntact        bool
	}{
		"mp4_zero_filled_half": {"mp4", h264Options + "-movflags faststart", clearSecondHalf, false},
		"mp4_random_bytes":     {"mp4", h264Options, randomizeMiddleRange, true},
		"mp4_hevc_hole":        {"mp4", hevcOptions + "-crf 15", clearMiddleRange, true},
		"mkv_hole":             {"mkv", h264Options, clearMiddleRange, true},
		"ts_hole":              {"ts", h264Options + "-crf 15", clearMiddleRange, true},
		"flv_hole":             {"flv", h264Options, clearLaterRange, true},
		"wmv_hole":             {"wmv", "-c:v wmv2 -q:v 2 -g 37", clearLaterRange, true},
		"ogv_hole":             {"ogv", "-c:v libtheora -q:v 9 -g 37 -page_duration 1", clearMiddleRange, true},
		"mpg_hole":             {"mpg", "-c:v mpeg2video -q:v 2 -g 12", clearMiddleRange, true},
		"avi_hole":             {"avi", mpeg4Options, clearMiddleRange, true},
		"avi_mjpeg":            {"avi", "-c:v mjpeg -q:v 2", shortenMiddleJPEG, true},
		"mov_mjpeg":            {"mov", "-c:v mjpeg -q:v 2", shortenMiddleJPEG, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateDamagedSource(t, testCase.extension, testCase.options, testCase.applyDamage))
			require.Equal(t, listNumbers(0, 50), title.decodeSegment(t, 0))
			segments, err := title.encodeRun(t, segment.Track360p, 1, 2)
			require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
			require.Empty(t, segments)
			if testCase.isEndIntact {
				require.Equal(t, listNumbers(150, 163), title.decodeSegment(t, 3))
			}
		})
	}
}

// generateOldX264Source returns lossless H.264 whose first packet names x264 build 148. For that build
// ffmpeg predicts 8x8 blocks differently, so the frames show whether the decoder knew the build.
func generateOldX264Source(t *testing.T) []byte {
	data := generateFile(t, "mp4",
		"-f lavfi -i testsrc2=s=64x64:r=5:d=4 -qp 0 -g 5 -x264opts partitions=i8x8:8x8dct=1 -colorspace bt709")
	return regexp.MustCompile(`x264 - core \d{3}`).ReplaceAll(data, []byte("x264 - core 148"))
}

func TestDecoderKnowsTheX264BuildAfterASeek(t *testing.T) {
	t.Parallel()
	data := generateOldX264Source(t)
	decodeLastFrame := func(data []byte) []byte {
		pixels := runFFmpeg(t, nil, "-i %s -vf scale=16:16:flags=area,format=gray -f rawvideo -", writeTemporaryFile(t, "video", data))
		return pixels[len(pixels)-256:]
	}
	isSimilar := func(a, b byte) bool { return max(a, b)-min(a, b) <= 20 }
	expected := decodeLastFrame(data)
	withoutBuild := decodeLastFrame(bytes.Replace(data, []byte("x264 - core"), []byte("other coder"), 1))
	require.False(t, slices.EqualFunc(expected, withoutBuild, isSimilar))
	require.True(t, slices.EqualFunc(expected, decodeLastFrame(probeTitle(t, data).encodeTrack(t, segment.Track360p, 1)), isSimilar))
}

func TestPaddedPacketsAreDecoded(t *testing.T) {
	t.Parallel()
	// The filler NAL units at the ends of the packets become zeros.
	options := h264Options + "-an -b:v 100k -maxrate 100k -bufsize 20k -x264opts filler=1"
	data := signal{extension: "mp4", options: options}.generateSource(t)
	paddedCount := 0
	for rest := data[bytes.Index(data, []byte("mdat"))+4 : bytes.LastIndex(data, []byte("moov"))-4]; len(rest) > 0; {
		unit := rest[:4+binary.BigEndian.Uint32(rest)]
		if rest = rest[len(unit):]; avc.GetNaluType(unit[4]) == avc.NALU_FILL {
			clear(unit)
			paddedCount++
		}
	}
	require.Positive(t, paddedCount)
	require.Equal(t, listNumbers(50, 100), probeTitle(t, data).decodeSegment(t, 1))
}

func TestVideoWithUnknownKeyframesIsDecodedFromTheStart(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mov", options: "-c:v msvideo1 -keyint_min 37 -an"}.generateSource(t)
	// Without an stss box, every sample is a sync sample.
	data = bytes.Replace(data, []byte("stss"), []byte("free"), 1)
	require.Equal(t, listNumbers(100, 150), probeTitle(t, data).decodeSegment(t, 2))
}

func TestMissingEndIsAWarning(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateDamagedSource(t, "avi", mpeg4Options, clearSecondHalf))
	require.Len(t, title.Manifest.Warnings, 1)
	require.Contains(t, title.Manifest.Warnings[0], "it declares 6.52s, but its readable packets end at")
}
