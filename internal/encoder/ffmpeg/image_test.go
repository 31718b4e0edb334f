package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image/jpeg"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// encodeImage returns the JPEG file at instant in the smallest size.
func (title *testTitle) encodeImage(t *testing.T, instant time.Duration) ([]byte, error) {
	index := uint32(instant / segment.ImageUnit)
	files, err := title.encodeRun(t, segment.TrackStoryboard, index, index+1)
	return bytes.Join(files, nil), err
}

// requireImagesMatchVideo checks that each preview shows the first frame of the encoded video that starts at its time.
func requireImagesMatchVideo(t *testing.T, title *testTitle) {
	frames := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 100))
	var files []byte
	var expected []int
	for _, instant := range title.Manifest.ListPreviewTimes() {
		file, err := title.encodeImage(t, instant)
		require.NoError(t, err, instant)
		files = append(files, file...)
		expected = append(expected, int(title.Manifest.Tracks[0].FrameRate.FindFrameFrom(instant)))
	}
	for index, actual := range decodeFrameNumbers(t, files) {
		// A time between two frames of the video can show either, or a keyframe that the lower rate omits.
		earlier, later := frames[max(expected[index]-1, 0)], frames[min(expected[index], len(frames)-1)]
		require.True(t, actual == earlier || actual == later || earlier < actual && actual < later,
			"image %d shows frame %d, expected %d to %d", index, actual, earlier, later)
	}
}

func TestImagesOfRandomSourcesShowTheirFrames(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			data, _ := generateRandomSource(t, rand.New(rand.NewPCG(seed, 3)))
			requireImagesMatchVideo(t, probeTitle(t, data))
		})
	}
}

func TestImagesFollowGeometryEditsAndPassages(t *testing.T) {
	t.Parallel()
	rotated := signal{extension: "mp4", videoFilter: "transpose=clock"}.generateSource(t)
	_, err := binary.Encode(rotated[bytes.Index(rotated, []byte("tkhd"))+44:], binary.BigEndian, []int32{0, -1 << 16, 0, 1 << 16, 0})
	require.NoError(t, err)
	anamorphic := signal{extension: "mkv", videoFilter: "scale=720:480,setsar=32/27,setfield=tff",
		options: "-c:v mpeg2video -q:v 3 -flags +ilme+ildct -an"}.generateSource(t)
	plain := signal{extension: "mkv"}.generateSource(t)
	for name, test := range map[string]struct {
		data          []byte
		width, height int
	}{
		"rotated": {rotated, 160, 96}, "anamorphic and interlaced": {anamorphic, 320, 180},
		"edited": {rewriteTrack(t, signal{extension: "mp4"}.generateSource(t), 0, hideSeconds(interval{4, signalSeconds})), 160, 96},
		"joined": {bytes.Repeat(plain, 2), 160, 96},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, test.data)
			requireImagesMatchVideo(t, title)
			title.openEncoder(t, Config{}) // Without playhead-encoder.
			file, err := title.encodeImage(t, time.Second)
			require.NoError(t, err)
			config, err := jpeg.DecodeConfig(bytes.NewReader(file))
			require.NoError(t, err)
			require.Equal(t, [2]int{test.width, test.height}, [2]int{config.Width, config.Height})
			require.Equal(t, []int{25}, decodeFrameNumbers(t, file))
		})
	}
}

// generateNoisySignal returns 6 GOPs of about 2 MB.
func generateNoisySignal(t *testing.T, extension string) []byte {
	return signal{
		extension: extension, frameRate: 30000.0 / 1001, videoFilter: "scale=320:192,noise=c0s=30:allf=t",
		options: "-c:v libx264 -preset ultrafast -bf 2 -g 37 -qp 5 -an",
	}.generateSource(t)
}

func TestPreviewsAreKeyframesAndReadOnlyThose(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"mp4", "mkv"} {
		data := generateNoisySignal(t, extension)
		title := probeTitle(t, data)
		times := title.Manifest.ListPreviewTimes()
		require.Len(t, times, 6)
		for index, instant := range times {
			require.InDelta(t, float64(37*index)*1001/30000+0.0005, instant.Seconds(), 0.001)
			title.file.readBytes.Store(0)
			file, err := title.encodeImage(t, instant)
			require.NoError(t, err)
			require.Equal(t, []int{37 * index}, decodeFrameNumbers(t, file))
			require.Less(t, title.file.readBytes.Load(), int64(len(data)/6/3), "a third of a GOP of %s", extension)
		}
	}
}

func TestImageHasTheColorsOfTheVideo(t *testing.T) {
	t.Parallel()
	for _, tags := range []string{"colorspace=bt709", "colorspace=bt2020nc:color_primaries=bt2020:color_trc=smpte2084"} {
		title := probeTitle(t, generateFile(t, "mkv",
			"-f lavfi -i color=s=64x64:d=0.1 -vf lutyuv=120:110:140,format=yuv420p10,setparams=range=tv:%s -c:v ffv1", tags))
		expected := runFFmpeg(t, title.encodeTrack(t, segment.Track360p, 1),
			"-i - -vf scale=in_color_matrix=bt709:flags=accurate_rnd+full_chroma_int -pix_fmt rgb24 -f rawvideo -")[:3]
		file, err := title.encodeImage(t, 0)
		require.NoError(t, err)
		picture, err := jpeg.Decode(bytes.NewReader(file))
		require.NoError(t, err)
		red, green, blue, _ := picture.At(0, 0).RGBA()
		require.InDeltaSlice(t, expected, []uint32{red >> 8, green >> 8, blue >> 8}, 3, tags)
	}
}

func TestImagePassesThePublishGate(t *testing.T) {
	t.Parallel()
	splice := newSplice("h264.mp4", 0, overBudgetBytes)
	title := probeTitle(t, splice.Generate(t, "h264.mp4"))
	sampled, err := title.encodeImage(t, segment.GetStart(18))
	require.NoError(t, err)
	indexed, err := title.indexSource(t).encodeImage(t, segment.GetStart(18))
	require.NoError(t, err)
	require.Equal(t, indexed, sampled, "the keyframe inherits parameter sets that only a scan finds")
}

func TestOnlyTheImagesInAMissingChunkFail(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateNoisySignal(t, "mp4"))
	title.loseMiddleChunk().file.faultMargin = title.file.Size() / 6
	var codes []problem.Code
	for _, instant := range title.Manifest.ListPreviewTimes() {
		if _, err := title.encodeImage(t, instant); err != nil {
			codes = append(codes, problem.GetCode(err))
		}
	}
	require.Equal(t, []problem.Code{problem.SourceDamaged, problem.SourceDamaged}, codes)
}
