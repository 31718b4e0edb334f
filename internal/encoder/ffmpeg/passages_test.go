package ffmpeg

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

const (
	fragmentOptions = " -movflags frag_keyframe+empty_moov"
	webmOptions     = "-c:v libvpx -deadline realtime -b:v 500k -c:a libopus "
	nextPIDOptions  = " -mpegts_start_pid 0x200 -tables_version 1"
)

// joinedSource has recordings of 5 and 7 seconds.
type joinedSource struct {
	extension, firstOptions, secondOptions string
	// skipHeader, if set, returns the second file without its header.
	skipHeader func(data []byte) []byte
}

func (s joinedSource) generateSource(t *testing.T) []byte {
	second := recordingPart{5, 7, s.firstOptions + " " + s.secondOptions}.generateSource(t, s.extension)
	if s.skipHeader != nil {
		second = s.skipHeader(second)
	}
	return slices.Concat(recordingPart{0, 5, s.firstOptions}.generateSource(t, s.extension), second)
}

func skipFLVHeader(data []byte) []byte { return data[13:] }

func skipMatroskaHeader(data []byte) []byte {
	clusterID := []byte("\x1F\x43\xB6\x75")
	_, rest, _ := bytes.Cut(data, clusterID)
	return slices.Concat(clusterID, rest)
}

func skipMovie(data []byte) []byte { return data[bytes.Index(data, []byte("moof"))-4:] }

func TestJoinedRecordingsPlayInOrder(t *testing.T) {
	t.Parallel()
	const continued = " -output_ts_offset 5"
	for name, source := range map[string]joinedSource{
		"Ogg Vorbis":                {extension: "ogg", firstOptions: "-vn -c:a libvorbis", secondOptions: "-ar 22050 -ac 2"},
		"Ogg Opus with one serial":  {extension: "ogg", firstOptions: "-vn -c:a libopus -fflags +bitexact"},
		"Ogg Theora":                {extension: "ogv", firstOptions: "-c:v libtheora -q:v 8 -c:a libvorbis"},
		"FLV files":                 {extension: "flv", firstOptions: mainOptions},
		"FLV after a reconnect":     {"flv", "-q:v 2 -c:a mp3 -ar 44100", "", skipFLVHeader},
		"FLV with another SPS":      {"flv", mainOptions, "-s 320x192 -profile:v baseline" + continued, skipFLVHeader},
		"FLV with a larger picture": {"flv", "-q:v 2 -c:a mp3 -ar 44100", "-s 640x384" + continued, skipFLVHeader},
		"MP4":                       {extension: "mp4", firstOptions: mainOptions, secondOptions: hevcOptions},
		"fragmented MP4":            {extension: "mp4", firstOptions: mainOptions + "-bf 0" + fragmentOptions},
		"fragments after a reconnect": {
			"mp4", mainOptions + "-bf 0" + fragmentOptions + "+default_base_moof+skip_trailer", "", skipMovie,
		},
		"Matroska":                   {extension: "mkv", firstOptions: mainOptions, secondOptions: "-c:a flac"},
		"live WebM":                  {extension: "webm", firstOptions: webmOptions + "-live 1"},
		"WebM after a reconnect":     {"webm", webmOptions + "-live 1", "", skipMatroskaHeader},
		"Matroska after a reconnect": {"mkv", h264Options + "-c:a mp2 -live 1", "", skipMatroskaHeader},
		"MPEG-TS with other PIDs":    {extension: "ts", firstOptions: mainOptions, secondOptions: nextPIDOptions + continued},
		"MPEG-TS with other codecs":  {extension: "ts", firstOptions: "-q:v 2", secondOptions: h264Options + "-c:a ac3" + continued},
		"M2TS with other codecs":     {extension: "m2ts", firstOptions: h264Options + "-c:a ac3", secondOptions: hevcOptions},
		"large MPEG-TS":              {extension: "ts", firstOptions: mainOptions + "-muxrate 50M", secondOptions: nextPIDOptions},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, source.generateSource(t))
			require.InDelta(t, 12, title.Manifest.Duration.Seconds(), 0.15)
			if title.checkTones(t, 5); source.extension == "ogg" {
				return
			}
			numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2))
			require.Equal(t, fmt.Sprint(listNumbers(0, 300)), fmt.Sprint(slices.Compact(numbers)))
			require.NotContains(t, title.warnings.String(), " error=")
		})
	}
}

func TestPassagesKeepTheirShapeAndTheirTracks(t *testing.T) {
	t.Parallel()
	subRip := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:01,000 --> 00:00:02,500\nsecond part\n"))
	title := probeTitle(t, slices.Concat(
		generateSquare(t, "mkv", "180x320", h264Options+"-r 10"),
		generateSquare(t, "mkv", "640x360", "-f lavfi -i sine=d=3 -i "+subRip+mainOptions)))
	title.requireCentredSquare(t)
	require.Equal(t, segment.FrameRate{Frames: 25, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
	require.Less(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 0))), float32(0.001))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 2))), float32(0.05))
	require.NotContains(t, title.encodeCues(t, 0), "second part")
	require.Contains(t, title.encodeCues(t, 2), "second part")
}

func TestPassageBetweenTwoSamplesNeedsAFullProbe(t *testing.T) {
	t.Parallel()
	const padded = h264Options + "-an -bf 0 -muxrate 50M"
	title := probeTitle(t, slices.Concat(
		recordingPart{0, 6, padded}.generateSource(t, "ts"),
		recordingPart{6, 2, h264Options + "-an -bf 0 -output_ts_offset 6" + nextPIDOptions}.generateSource(t, "ts"),
		recordingPart{8, 7, padded + " -output_ts_offset 8"}.generateSource(t, "ts")))
	_, err := title.encodeRun(t, segment.Track360p, 3, 4)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
	title.indexSource(t)
	require.Equal(t, 15*time.Second, title.Manifest.Duration)
	require.Equal(t, listNumbers(150, 200), title.decodeSegment(t, 3))
}

func TestMapOfAnotherProgramStartsNoPassage(t *testing.T) {
	t.Parallel()
	const packetBytes, secondMapPID, hiddenBytes = 188, "\x50\x01", 1 << 20
	const options = "-map 0 -map 1 -map 0 -map 1 -q:v 2 -program st=0:st=1 -program st=2:st=3 -muxrate 8M"
	data := recordingPart{0, 4, options}.generateSource(t, "ts")
	for packet := range slices.Chunk(data[:hiddenBytes/packetBytes*packetBytes], packetBytes) {
		if string(packet[1:3]) == secondMapPID {
			copy(packet[1:], "\x1F\xFF") // A null packet.
		}
	}
	title := probeTitle(t, data)
	require.Equal(t, listNumbers(0, 100), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
}

func TestUnplayablePassageIsNamed(t *testing.T) {
	t.Parallel()
	recording := recordingPart{0, 2, mainOptions}.generateSource(t, "mkv")
	subRip := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:01,000 --> 00:00:02,500\ntext\n"))
	title := probeTitle(t, slices.Concat(recording, generateFile(t, "mkv", "-i %s", subRip), recording))
	require.Contains(t, strings.Join(title.Manifest.Warnings, ""), "part 2 of the 3 joined recordings is not played")
	require.Equal(t, listNumbers(0, 50), title.decodeSegment(t, 1))
}

func TestLargeLiveRecordingJoinedWithAShortOne(t *testing.T) {
	t.Parallel()
	long := generateLargeSource(t, "mkv", "-live 1", 200)
	require.Greater(t, len(long), container.ReadBudgetBytes)
	for _, seconds := range []int{1, 4, 24} {
		short := generateLargeSource(t, "mkv", "-live 1", seconds)
		for _, data := range [][]byte{slices.Concat(long, short), slices.Concat(short, long)} {
			require.InDelta(t, 200+seconds, probeTitle(t, data).Manifest.Duration.Seconds(), 0.3)
		}
	}
}

func TestLargeLiveRecordingAfterAShortOneWithAHigherBitrate(t *testing.T) {
	t.Parallel()
	first := generateFile(t, "mkv", "-f lavfi -i color=gray:s=640x384:r=5:d=4,noise=alls=30:allf=t -f lavfi -i sine=d=4 "+
		"-c:v libx264 -preset ultrafast -qp 4 -c:a ac3 -live 1")
	duration := probeTitle(t, slices.Concat(first, generateLargeSource(t, "mkv", "-live 1", 200))).Manifest.Duration
	require.InDelta(t, 204, duration.Seconds(), 0.3)
}

func TestLargeLiveRecordingWhoseTimestampsStartAfterThoseOfAShortOne(t *testing.T) {
	t.Parallel()
	first, second := generateLargeSource(t, "mkv", "-live 1", 24), generateLargeSource(t, "mkv", "-live 1 -output_ts_offset 60", 200)
	require.InDelta(t, 224, probeTitle(t, slices.Concat(first, second)).Manifest.Duration.Seconds(), 0.3)
}

func TestFLVWithAnEmptyAudioConfigurationIsOnePassage(t *testing.T) {
	t.Parallel()
	stream := recordingPart{0, 8, mainOptions}.generateSource(t, "ts")
	title := probeTitle(t, generateFile(t, "flv", "-i %s -c copy", writeTemporaryFile(t, "source.ts", stream)))
	require.Equal(t, listNumbers(0, 200), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
	require.Empty(t, title.Manifest.Warnings)
	title.checkTones(t)
}

// splitAtFrame returns the program tables or the AAC configuration of a file,
// and the bytes before and from the video frame at index in decoding order.
func splitAtFrame(extension string, data []byte, index int) (header, before, after []byte) {
	const packetBytes, flvHeaderBytes = 188, 13
	var offsets []int
	for offset := 0; extension == "ts" && offset < len(data); offset += packetBytes {
		if string(data[offset+1:offset+3]) == "\x41\x00" {
			offsets = append(offsets, offset)
		}
	}
	for offset := flvHeaderBytes; extension == "flv" && offset < len(data); {
		tag := data[offset:][:15+container.ParseUint(data[offset+1:offset+4])]
		if tag[0] == 9 && tag[12] == 1 {
			offsets = append(offsets, offset)
		} else if tag[0] == 8 && tag[12] == 0 {
			header = tag
		}
		offset += len(tag)
	}
	if extension == "ts" {
		header = data[:3*packetBytes]
	}
	return header, data[:offsets[index]], data[offsets[index]:]
}

func TestVideoContinuesWhereTheAudioIsReplacedWithinAGOP(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ extension, video, firstAudio, secondAudio string }{
		"another PID":   {"ts", h264Options + "-g 100", "mp2", "ac3 -streamid 1:258"},
		"another codec": {"ts", h264Options + "-g 275 -bf 0", "mp2", "aac -tables_version 1"},
		"large MPEG-2":  {"ts", "-q:v 2 -g 100 -sc_threshold 1000000000", "mp2 -muxrate 50M", "ac3 -streamid 1:258 -muxrate 50M"},
		"FLV":           {"flv", h264Options + "-g 100 -bf 0", "aac -ac 2", "aac"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			generateSource := func(audio string) []byte {
				return recordingPart{0, 14, test.video + " -c:a " + audio}.generateSource(t, test.extension)
			}
			_, before, _ := splitAtFrame(test.extension, generateSource(test.firstAudio), 112)
			header, _, after := splitAtFrame(test.extension, generateSource(test.secondAudio), 112)
			title := probeTitle(t, slices.Concat(before, header, after))
			require.Equal(t, listNumbers(0, 350), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
			require.Len(t, title.Manifest.Tracks, 2)
			for _, index := range []uint32{0, 1, 3, 4, 5} {
				samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
				require.InDelta(t, 2*index+1, measureToneTime(samples), 0.3, "tone of segment %d", index)
			}
		})
	}
}

func TestJoinedMPEGRecordingsKeepTheAudioAfterTheirVideo(t *testing.T) {
	t.Parallel()
	const partSeconds = 20
	for name, test := range map[string]struct{ extension, selection, options string }{
		"reordered slides":   {"ts", `not(mod(n\,100))*lt(n\,300)`, h264Options + "-c:a aac"},
		"still end":          {"ts", `lt(n\,200)`, h264Options + "-c:a mp2"},
		"still image":        {"ts", `not(n)`, h264Options + "-c:a aac"},
		"program stream":     {"vob", `lt(n\,200),noise=alls=30:allf=t`, "-q:v 2 -c:a mp2"},
		"large, a still end": {"ts", `lt(n\,200)`, h264Options + "-c:a aac -muxrate 15M"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := test.options + " -fps_mode vfr -vf select=" + test.selection
			title := probeTitle(t, slices.Concat(recordingPart{0, partSeconds, options}.generateSource(t, test.extension),
				recordingPart{partSeconds, partSeconds, options}.generateSource(t, test.extension)))
			require.InDelta(t, 2*partSeconds, title.Manifest.Duration.Seconds(), 0.5)
			for _, index := range []uint32{2, 8, 11, 18} {
				samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
				require.InDelta(t, 2*index+1, measureToneTime(samples), 0.5, "tone of segment %d", index)
			}
			require.Less(t, slices.Max(title.decodeSegment(t, 9)), 25*partSeconds)
			require.GreaterOrEqual(t, slices.Min(title.decodeSegment(t, 11)), 25*partSeconds)
		})
	}
}

func TestTruncatedMatroskaWhoseCuePositionHoldsNoElementIsJoined(t *testing.T) {
	t.Parallel()
	first := recordingPart{0, 8, mainOptions + "-bf 0"}.generateSource(t, "mkv")
	second := recordingPart{20, 12, mainOptions + "-bf 0"}.generateSource(t, "mkv")
	cueOffset, length := bytes.LastIndex(first, []byte("\x1C\x53\xBB\x6B")), len(first)*2/3
	for second[cueOffset-length] != 0 { // No element ID starts with 0.
		length++
	}
	title := probeTitle(t, slices.Concat(first[:length], second))
	numbers := slices.Compact(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4)))
	require.Greater(t, len(numbers), 400)
	require.Equal(t, slices.Concat(listNumbers(0, len(numbers)-300), listNumbers(500, 800)), numbers)
}

func TestRecordingAfterATruncatedOnePlays(t *testing.T) {
	t.Parallel()
	for extension, options := range map[string]string{"mkv": "", "mp4": fragmentOptions} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			options = mainOptions + "-bf 0 " + options
			first := recordingPart{0, 8, options}.generateSource(t, extension)
			second := recordingPart{20, 12, options}.generateSource(t, extension)
			first = first[:len(first)*2/3]
			firstCount := len(decodeFrameNumbers(t, probeTitle(t, first).encodeTrack(t, segment.Track360p, 4)))
			title := probeTitle(t, slices.Concat(first, second))
			numbers := slices.Compact(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4)))
			require.InDelta(t, firstCount+300, len(numbers), 15)
			require.Equal(t, slices.Concat(listNumbers(0, len(numbers)-300), listNumbers(500, 800)), numbers)
		})
	}
}
