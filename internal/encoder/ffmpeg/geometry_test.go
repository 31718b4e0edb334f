package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// generateSquare returns 3 s of a centred white square on black, in a picture that is displayed at size.
func generateSquare(t *testing.T, extension, size, options string) []byte {
	return generateFile(t, extension,
		"-f lavfi -i color=s=%s:r=25:d=3,drawbox=(iw-80)/2:(ih-80)/2:80:80:white:fill %s", size, options)
}

// concatenateParts copies the packets of transport streams into one file.
func concatenateParts(t *testing.T, extension string, parts ...[]byte) []byte {
	var list []byte
	for _, part := range parts {
		list = fmt.Appendln(list, "file", writeTemporaryFile(t, "part.ts", part))
	}
	return generateFile(t, extension, "-f concat -safe 0 -i %s -c copy", writeTemporaryFile(t, "list", list))
}

// generateAspectChange returns anamorphic video that changes from 4:3 to 16:9.
func generateAspectChange(t *testing.T, extension, options string) []byte {
	options = "-vf scale=240:192 " + options
	return concatenateParts(t, extension, generateSquare(t, "ts", "256x192", options), generateSquare(t, "ts", "320x180", options))
}

func generateCroppedSquare(t *testing.T, options, mkvmergeOptions string) []byte {
	path := writeTemporaryFile(t, "square.mp4", generateSquare(t, "mp4", "320x180", h264Options+options))
	return mergeMatroska(t, "%s %s", mkvmergeOptions, path)
}

// decodeBitmaps encodes the video, and returns the rows of each frame, with 1 for a bright pixel and 0 for a dark one.
func (title *testTitle) decodeBitmaps(t *testing.T) (frames [][][]byte) {
	track := title.Manifest.FindTrack(segment.Track360p)
	pixels := runFFmpeg(t, title.encodeTrack(t, track.Track, 1), "-i - -vf format=gray,lut=c0='gt(val,127)' -f rawvideo -")
	for frame := range slices.Chunk(pixels, track.Width*track.Height) {
		frames = append(frames, slices.Collect(slices.Chunk(frame, track.Width)))
	}
	require.NotEmpty(t, frames)
	return frames
}

func (title *testTitle) requireCentredSquare(t *testing.T) {
	for number, rows := range title.decodeBitmaps(t) {
		middleRow, middleColumn := rows[len(rows)/2], []byte(nil)
		for _, row := range rows {
			middleColumn = append(middleColumn, row[len(row)/2])
		}
		require.InDelta(t, bytes.Count(middleRow, []byte{1}), bytes.Count(middleColumn, []byte{1}), 2, "sides in frame %d", number)
		for _, line := range [][]byte{middleRow, middleColumn} {
			require.InDelta(t, bytes.IndexByte(line, 1), len(line)-1-bytes.LastIndexByte(line, 1), 4, "margins in frame %d", number)
		}
	}
	require.Empty(t, title.warnings.String())
}

func TestSquareStaysSquareWhenTheFormatChanges(t *testing.T) {
	t.Parallel()
	formats := []signal{{extension: "ts", options: mpeg2Options}, {extension: "mkv", options: h264Options}}
	if *shouldTestAllFormats {
		formats = append(formats, []signal{
			{extension: "ts", options: h264Options}, {extension: "vob", options: mpeg2Options}, {extension: "mp4", options: h264Options},
			{extension: "mkv", options: mpeg2Options}, {extension: "mp4", options: hevcOptions},
		}...)
	}
	for _, format := range formats {
		t.Run(format.extension+"_pixel_aspect_ratio", func(t *testing.T) {
			t.Parallel()
			probeTitle(t, generateAspectChange(t, format.extension, format.options)).requireCentredSquare(t)
		})
		t.Run(format.extension+"_orientation", func(t *testing.T) {
			t.Parallel()
			options := format.options + "-colorspace bt709"
			landscape, portrait := generateSquare(t, "ts", "320x180", options), generateSquare(t, "ts", "180x320", options)
			probeTitle(t, concatenateParts(t, format.extension, landscape, portrait)).requireCentredSquare(t)
		})
	}
}

func TestMatroskaCropIsApplied(t *testing.T) {
	t.Parallel()
	for expectedSize, options := range map[string][2]string{
		"320x132": {"", "--cropping 0:0,24,0,24 --display-dimensions 0:320x132"},
		"320x180": {"-vf pad=360:200:40:20:white", "--cropping 0:40,20,0,0"},
		"240x180": {"-vf scale=160:180", "--cropping 0:20,0,20,0 --display-dimensions 0:240x180"},
	} {
		title := probeTitle(t, generateCroppedSquare(t, options[0], options[1]))
		require.Equal(t, expectedSize, fmt.Sprintf("%dx%d", title.Manifest.Tracks[0].Width, title.Manifest.Tracks[0].Height))
		title.requireCentredSquare(t)
	}
}

func TestCleanApertureIsApplied(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		entryType, options string
		fractions          [8]int32
		expectedSize       string
	}{
		{"avc1", h264Options + "-vf pad=360:200:40:20:white", [8]int32{320, 1, 180, 1, 20, 1, 10, 1}, "320x180"},
		{"apcn", "-c:v prores -vf pad=330:186:0:0:white", [8]int32{640, 2, 540, 3, -10, 2, -3, 1}, "320x180"},
		{"hev1", hevcOptions + "-vf scale=160:180", [8]int32{120, 1, 180, 1, 0, 1, 0, 1}, "240x180"},
		// The second edit leaves the demultiplexing to ffmpeg.
		{"mp4v", "-c:v mpeg4 -q:v 2 -vf pad=360:200:40:20:white", [8]int32{320, 1, 180, 1, 20, 1, 10, 1}, "320x180"},
		{"avc1", h264Options, [8]int32{400, 1, 180, 1, 0, 1, 0, 1}, "320x180"},
	} {
		data := generateSquare(t, "mov", "320x180", test.options)
		if test.entryType == "mp4v" {
			data = rewriteTrack(t, data, 0, func(track *mp4.TrakBox) {
				edits := track.Edts.Elst[0]
				edits.Entries = append(edits.Entries, edits.Entries[0])
			})
		}
		aperture, err := binary.Append(nil, binary.BigEndian, test.fractions)
		require.NoError(t, err)
		title := probeTitle(t, addSampleEntryBox(data, test.entryType, "clap", aperture))
		require.Equal(t, test.expectedSize, fmt.Sprintf("%dx%d", title.Manifest.Tracks[0].Width, title.Manifest.Tracks[0].Height))
		title.requireCentredSquare(t)
	}
}

// generateMovingBar returns 1 s of a vertical bar that moves by 4 pixels 50 times, at 25 frames per second after filter.
func generateMovingBar(t *testing.T, extension, filter, options string) []byte {
	return generateFile(t, extension,
		"-f lavfi -i color=s=320x96:r=50:d=1[a];color=white:s=40x96:r=50:d=1[b];[a][b]overlay=x=n*4,%s %s", filter, options)
}

func generateLateInterlacing(t *testing.T, extension string) []byte {
	progressive := generateMovingBar(t, "ts", "framestep=2,tpad=stop=125:stop_mode=clone", h264Options)
	interlaced := generateMovingBar(t, "ts", "interlace=lowpass=0", h264Options+"-flags +ildct")
	return concatenateParts(t, extension, progressive, interlaced)
}

func TestNoFrameIsCombed(t *testing.T) {
	t.Parallel()
	for name, data := range map[string][]byte{
		"fiel box": generateMovingBar(t, "mov", "interlace=lowpass=0", "-c:v jpeg2000 -field_order tt"),
		"H.264 fiel box": addSampleEntryBox(
			generateMovingBar(t, "mov", "interlace=lowpass=0,setfield=prog", h264Options), "avc1", "fiel", []byte{2, 1}),
		"Matroska flag":    generateMovingBar(t, "mkv", "interlace=bff:lowpass=0", "-c:v ffvhuff -field_order bb"),
		"late interlacing": generateLateInterlacing(t, "mkv"),
	} {
		for number, rows := range probeTitle(t, data).decodeBitmaps(t) {
			require.InDelta(t, bytes.IndexByte(rows[48], 1), bytes.IndexByte(rows[49], 1), 1, "%s, frame %d", name, number)
		}
	}
}
