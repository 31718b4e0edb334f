package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/avi"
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
		})
	}
}

// addOpenDMLIndexes appends the indexes that ffmpeg writes only over 1 GiB, and returns the offset of each stream's entries.
func addOpenDMLIndexes(data []byte) (_ []byte, entryOffsets []int) {
	appendWords := func(data []byte, words ...int) []byte {
		for _, word := range words {
			data = binary.LittleEndian.AppendUint32(data, uint32(word))
		}
		return data
	}
	getWord := func(data []byte) int { return int(binary.LittleEndian.Uint32(data)) }
	firstIndex := data[bytes.LastIndex(data, []byte("idx1"))+8:]
	for _, id := range []int{getWord([]byte("00dc")), getWord([]byte("01wb"))} {
		var entries []byte
		for entry := range slices.Chunk(firstIndex, 16) {
			if getWord(entry) == id {
				entries = appendWords(entries, getWord(entry[8:])+8, getWord(entry[12:])|^getWord(entry[4:])&0x10<<27)
			}
		}
		// ffmpeg reserves a JUNK chunk for the super index.
		reserved := data[max(bytes.Index(data, []byte("JUNK")), 0):]
		copy(reserved, appendWords([]byte("indx"), getWord(reserved[4:]), 4, 1, id, 0, 0, 0, len(data), 0, 32+len(entries)))
		data = appendWords(append(data, 'i', 'x', '0', byte(id>>8)),
			24+len(entries), 2|1<<24, len(entries)/8, id, bytes.Index(data, []byte("movi")), 0, 0)
		data, entryOffsets = append(data, entries...), append(entryOffsets, len(data))
	}
	return data, entryOffsets
}

func TestAVIWithZerosInItsOpenDMLIndexKeepsItsTimes(t *testing.T) {
	t.Parallel()
	intact, offsets := addOpenDMLIndexes(signal{extension: "avi", options: "-c:v mpeg4 -g 5 -c:a pcm_s16le"}.generateSource(t))
	control := probeTitle(t, intact)
	require.NotContains(t, string(control.Manifest.EncoderData), "Patches")
	expectedAudio := control.encodeWithInit(t, firstAudioTrack, 2)
	for name, test := range map[string]struct{ offset, length int }{
		"video": {offsets[0] + 323, 512}, "first video": {offsets[0], 512}, "audio": {offsets[1] + 326, 512},
		"last audio": {len(intact) - 1024, 1024}, "video and the audio header": {offsets[1] - 512, 1024},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := slices.Clone(intact)
			clear(data[test.offset:][:test.length])
			title := probeTitle(t, data)
			require.Equal(t, listNumbers(50, 100), title.decodeSegment(t, 1))
			require.True(t, bytes.Equal(expectedAudio, title.encodeWithInit(t, firstAudioTrack, 2)), "audio segment 2 differs")
		})
	}
}

func TestRepairOfAnOpenDMLIndexSurvivesFlippedBytes(t *testing.T) {
	t.Parallel()
	data, offsets := addOpenDMLIndexes(
		generateFile(t, "avi", "-f lavfi -i color=s=16x16:d=1 -f lavfi -i sine=d=0.2 -c:a mp2 -b:a 32k"))
	clear(data[offsets[0]+40:][:40])
	for offset := range data {
		data[offset] ^= 0xFF
		_, err := avi.RepairIndex(container.NewReader(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
		require.NoError(t, reader.IgnoreUnsupported(err), offset)
		data[offset] ^= 0xFF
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
