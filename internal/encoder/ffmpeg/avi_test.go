package ffmpeg

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestAVIWithZerosInItsIndexKeepsItsTimes(t *testing.T) {
	t.Parallel()
	intact := signal{extension: "avi", options: "-c:v mpeg4 -g 5 -c:a pcm_s16le"}.generateSource(t)
	expectedAudio := probeTitle(t, intact).encodeWithInit(t, firstAudioTrack, 2)
	for name, test := range map[string]struct {
		offset, length int
		isShortened    bool
	}{
		"whole entries": {320, 320, false}, "partial entries": {330, 999, false}, "first entries": {0, 640, false},
		"lost entries": {320, 320, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, offset := slices.Clone(intact), bytes.LastIndex(intact, []byte("idx1"))+8+test.offset
			if clear(data[offset:][:test.length]); test.isShortened {
				data = slices.Delete(data, offset, offset+32)
			}
			title := probeTitle(t, data)
			for index, number := range decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)) {
				require.Equal(t, index, number)
			}
			require.True(t, bytes.Equal(expectedAudio, title.encodeWithInit(t, firstAudioTrack, 2)), "audio segment 2 differs")
			isHidden := bytes.Contains(title.Manifest.EncoderData, []byte("SlVOSw==")) // "JUNK" in Base64.
			require.Equal(t, test.isShortened, isHidden)
			title.editTitleData(t, func(data *titleData) { data.Patches = nil })
			require.ErrorContains(t, title.reviewProbeOfRevision2(t), "damaged index")
		})
	}
}

func TestReorderedAVISlidesKeepTheirTimes(t *testing.T) {
	t.Parallel()
	const mpeg4 = "mpeg4 -bf 2 -sc_threshold 1000000000 -g "
	findHeldFrame := func(number int) int { return max(min(number, 100), min(number/200, 1)*number) }
	findSlide := func(number int) int { return number / 77 * 77 }
	for name, test := range map[string]struct {
		codec, selection string
		findFrame        func(number int) int
	}{
		"one GOP":    {mpeg4 + "600", "not(mod(n,77))", findSlide},
		"open GOPs":  {mpeg4 + "3", "not(mod(n,77))", findSlide},
		"MPEG-2":     {"mpeg2video -bf 1", "not(mod(n,77))", findSlide},
		"H.264":      {"libx264 -an", "not(mod(n,77))", findSlide},
		"pause":      {mpeg4 + "12", "not(between(n,101,199))", findHeldFrame},
		"late start": {mpeg4 + "12", "gte(n,77)", func(number int) int { return max(number, 77) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, "avi", "-f lavfi -i color=s=%dx2:d=20 -f lavfi -i sine=r=48000:d=20 "+
				"-vf format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',select='%s',scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
				"-fps_mode vfr -c:a pcm_s16le -c:v %s", barCount, test.selection, test.codec))
			rate := title.Manifest.Tracks[0].FrameRate
			for index, number := range decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)) {
				// The first packet of a late stream is stored at time 0, which hides one frame of decoder delay.
				require.InDelta(t, test.findFrame(int(int64(2*index+1)*25*rate.Seconds/rate.Frames/2)), number, 1, "frame %d", index)
			}
		})
	}
}
