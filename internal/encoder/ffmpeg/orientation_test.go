package ffmpeg

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// markerInput is a picture that differs from each of its rotations and reflections.
const markerInput = "-f lavfi -i color=s=160x96:r=25,drawbox=0:0:100:30:white:fill"

// orientationMessage is the first 19 bits of a display orientation message, and the ffmpeg filters that apply it.
type orientationMessage struct {
	bits   uint32
	filter string
}

var (
	cancelMessage    = orientationMessage{1 << 18, "null"}
	halfTurnMessage  = orientationMessage{0x8000, "hflip,vflip"}
	leftTurnMessage  = orientationMessage{0x4000, "transpose=cclock"}
	mirroredMessage  = orientationMessage{1<<17 | 0xC000, "hflip,transpose=clock"}
	messageGOPFrames = 30
)

// orientedSource has messages by frame index in decoding order. Each GOP starts with an IDR frame.
type orientedSource struct {
	codec, extension, parameters string
	frameCount                   int
	messages                     map[int]orientationMessage
}

func (s orientedSource) generateSource(t *testing.T) []byte {
	encoderName, delimiter, header, persistence := "x264", []byte{0, 0, 0, 1, 9}, []byte{6}, uint32(0b010_0_1)
	slicePrefix := "\x00\x00\x01\x65"
	if s.codec == "hevc" {
		encoderName, delimiter, header, persistence = "x265", []byte{0, 0, 0, 1, 0x46}, []byte{0x4E, 1}, 0b1_1_000
		slicePrefix = "\x00\x00\x01\x28"
	}
	stream := runFFmpeg(t, nil, "%s -frames %d -c:v lib%s -%[3]s-params aud=1:scenecut=0:open-gop=0:keyint=%d:%s -f %s -",
		markerInput, s.frameCount, encoderName, messageGOPFrames, s.parameters, s.codec)
	frames := bytes.Split(stream, delimiter)
	for index, message := range s.messages {
		frame, payload := frames[1+index], message.bits<<5|persistence
		position := bytes.Index(frame, []byte(slicePrefix))
		if index%messageGOPFrames != 0 {
			position = bytes.Index(frame, []byte{0, 0, 1})
		}
		unit := slices.Concat([]byte{0, 0, 1}, header, []byte{47, 3, byte(payload >> 16), byte(payload >> 8), byte(payload), 0x80})
		frames[1+index] = slices.Concat(frame[:position], unit, frame[position:])
	}
	path := writeTemporaryFile(t, "stream."+s.codec, bytes.Join(frames, delimiter))
	if !strings.Contains(s.parameters, "filler") { // mkvmerge times reordered frames, but removes filler data.
		path = writeTemporaryFile(t, "merged.mkv", mergeMatroska(t, "--default-duration 0:25fps %s", path))
	}
	return generateFile(t, s.extension, "-i %s -c copy", path)
}

// requireOrientations compares each frame of track, which has the size of info, with the marker after its message.
func (s orientedSource) requireOrientations(t *testing.T, track []byte, info *segment.TrackInfo) {
	const threshold = "format=gray,lut=c0='gt(val,127)' -f rawvideo -"
	pixels := runFFmpeg(t, track, "-noautorotate -i - -fps_mode passthrough -vf %s", threshold)
	require.Len(t, pixels, s.frameCount*info.Width*info.Height)
	message, bitmaps := cancelMessage, map[orientationMessage][]byte{}
	for index, frame := range slices.Collect(slices.Chunk(pixels, info.Width*info.Height)) {
		if own, isFound := s.messages[index]; isFound {
			message = own
		} else if index%messageGOPFrames == 0 {
			message = cancelMessage
		}
		if bitmaps[message] == nil {
			bitmaps[message] = runFFmpeg(t, nil,
				"%s -frames 1 -vf %s,scale=%d:%d:force_original_aspect_ratio=decrease,pad=%[3]d:%[4]d:-1:-1,%s",
				markerInput, message.filter, info.Width, info.Height, threshold)
		}
		differenceCount := 0
		for offset, pixel := range frame {
			differenceCount += int(pixel ^ bitmaps[message][offset])
		}
		require.Less(t, differenceCount, len(frame)/50, "frame %d, expected %s", index, message.filter)
	}
}

func TestOrientationFollowsEachMessage(t *testing.T) {
	t.Parallel()
	const quietHEVC = "log-level=none:pools=1:"
	late := map[int]orientationMessage{30: halfTurnMessage, 60: halfTurnMessage, 90: leftTurnMessage, 150: mirroredMessage}
	early := map[int]orientationMessage{0: mirroredMessage, 30: mirroredMessage, 90: halfTurnMessage}
	withinGOPs := map[int]orientationMessage{40: halfTurnMessage, 55: cancelMessage, 95: leftTurnMessage, 110: mirroredMessage}
	for _, source := range []orientedSource{
		{"h264", "mp4", "bframes=3", 175, late}, {"h264", "ts", "bframes=3", 175, late}, {"h264", "flv", "bframes=3", 175, early},
		{"h264", "mkv", "bframes=0", 175, withinGOPs}, {"h264", "ts", "bframes=0", 175, withinGOPs},
		{"hevc", "mkv", quietHEVC + "bframes=3", 175, early}, {"hevc", "ts", quietHEVC + "bframes=3", 175, late},
		{"hevc", "mp4", quietHEVC + "bframes=0", 175, withinGOPs},
	} {
		t.Run(fmt.Sprint(source.codec, "_", source.extension), func(t *testing.T) {
			t.Parallel()
			title := probeWithOriginal(t, source.generateSource(t))
			require.Empty(t, title.Manifest.Original.Tracks)
			source.requireOrientations(t, title.encodeTrack(t, segment.Track360p, 1), &title.Manifest.Tracks[0])
			title.openEncoder(t, Config{})
			source.requireOrientations(t, title.encodeTrack(t, segment.Track360p, 4), &title.Manifest.Tracks[0])
		})
	}
}

func TestReplacementHasTheOrientationOfTheOriginal(t *testing.T) {
	t.Parallel()
	// With the filler, the probe reads only some of the packets.
	source := orientedSource{"h264", "mp4", "bframes=0:bitrate=6000:vbv-maxrate=6000:vbv-bufsize=1000:filler=1", 420,
		map[int]orientationMessage{330: halfTurnMessage, 360: mirroredMessage}}
	title := probeWithOriginal(t, source.generateSource(t))
	segments, isReplaced := title.buildOriginal(t)
	require.Len(t, isReplaced, 2)
	source.requireOrientations(t, slices.Concat(segments...), title.Manifest.FindTrack(segment.TrackOriginal))
}

// isUpright reports whether the segment at index starts with the marker at its top left.
func (title *testTitle) isUpright(t *testing.T, index uint32) bool {
	file := title.encodeWithInit(t, segment.Track360p, index)
	return runFFmpeg(t, file, "-i - -vf crop=2:2:0:0,format=gray -f rawvideo -")[0] > 127
}

func TestOpenGOPKeepsTheOrientationOfAnEarlierMessage(t *testing.T) {
	t.Parallel()
	const fillerParameters = "bitrate=52000:vbv-maxrate=52000:vbv-bufsize=6000:filler=1"
	messages := map[int]orientationMessage{40: halfTurnMessage, 160: cancelMessage}
	for name, source := range map[string]orientedSource{
		"h264":    {"h264", "mkv", "open-gop=1:bframes=2", 275, messages},
		"hevc":    {"hevc", "mp4", "log-level=none:pools=1:open-gop=1", 275, messages},
		"sampled": {"h264", "mp4", "open-gop=1:bframes=1:b-bias=-100:" + fillerParameters, 275, messages},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, source.generateSource(t))
			if name == "sampled" {
				title.requireFullProbe(t, 1)
			}
			require.False(t, title.isUpright(t, 2))
			require.False(t, title.isUpright(t, 3))
			require.True(t, title.isUpright(t, 4))
		})
	}
}

func TestUnindexedOpenGOPKeepsTheOrientationOfAnEarlierMessage(t *testing.T) {
	t.Parallel()
	messages := map[int]orientationMessage{40: halfTurnMessage, 160: cancelMessage}
	for name, source := range map[string]orientedSource{
		"ts":      {"h264", "ts", "open-gop=1:bframes=2", 275, messages},
		"flv":     {"h264", "flv", "open-gop=1:bframes=2", 275, messages},
		"hevc":    {"hevc", "ts", "log-level=none:pools=1:open-gop=1", 275, messages},
		"sampled": {"h264", "ts", "open-gop=1:bframes=2", 275, messages},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := source.generateSource(t)
			if name == "sampled" {
				data = padTransportStream(data, 0x100, 2*container.ReadBudgetBytes)
			}
			title := probeTitle(t, data)
			if name == "sampled" {
				title.requireFullProbe(t, 1)
			}
			require.True(t, title.isUpright(t, 0))
			require.False(t, title.isUpright(t, 2))
			require.False(t, title.isUpright(t, 3))
			require.True(t, title.isUpright(t, 4))
			require.True(t, title.isUpright(t, 5))
		})
	}
}

func TestLargeTitleWithoutAFullProbeKeepsTheOrientationOfAnEarlierMessage(t *testing.T) {
	t.Parallel()
	source := orientedSource{"h264", "ts", "open-gop=1:bframes=2", 400, map[int]orientationMessage{40: halfTurnMessage}}
	title := probeTitle(t, padTransportStream(source.generateSource(t), 0x100, 2*container.ReadBudgetBytes))
	expectSymptom(t, title.isUpright(t, 6), "segment 6 has the orientation of the first frame")
}

func TestOpenGOPsWithTheirOwnMessagesNeedNoFullProbe(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"ts", "flv"} {
		title := probeTitle(t, generateFile(t, extension, "%s -t 12 -c:v libx264 -x264-params open-gop=1:keyint=25:scenecut=0 "+
			"-bsf:v h264_metadata=display_orientation=insert:rotate=180", markerInput))
		title.encodeTrack(t, segment.Track360p, 1)
	}
}

func TestReorderedAVIWithOrientationMessagesPlays(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "avi", "%s -t 8 -c:v libx264 -x264-params keyint=25:scenecut=0:bframes=2 "+
		"-bsf:v h264_metadata=display_orientation=insert:rotate=180", markerInput))
	_, err := title.encodeRun(t, segment.Track360p, 0, 1)
	expectSymptom(t, reader.IsDamage(err), "segment 0 is refused: %v", err)
}

func TestOrientationMessagesWithShortNALLengths(t *testing.T) {
	t.Parallel()
	for codec, parameters := range map[string]string{"h264": "bframes=0", "hevc": "log-level=none:pools=1:bframes=0"} {
		source := orientedSource{codec, "mp4", parameters, 100, map[int]orientationMessage{30: halfTurnMessage, 70: leftTurnMessage}}
		content := source.generateSource(t)
		shortenNALLengths(t, content)
		remuxed := generateFile(t, "mkv", "-i %s -c copy", writeTemporaryFile(t, "source.mp4", content))
		for extension, content := range map[string][]byte{"mp4": content, "mkv": remuxed} {
			t.Run(codec+"_"+extension, func(t *testing.T) {
				t.Parallel()
				title := probeTitle(t, content)
				source.requireOrientations(t, title.encodeTrack(t, segment.Track360p, 1), &title.Manifest.Tracks[0])
			})
		}
	}
}
