package ffmpeg

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// generateLongTransportStream returns 28 hours with a frame every 8 s, whose numbers count from 0 to 150 repeatedly.
func generateLongTransportStream(t *testing.T) []byte {
	clip := signal{extension: "mp4", options: h264Options + "-an -bf 0 -frames:v 151", videoFilter: "setpts=8*N/TB,fps=1/8"}
	return generateFile(t, "ts", "-stream_loop -1 -i %s -t 100800 -c copy -pat_period 600 -sdt_period 600",
		writeTemporaryFile(t, "clip.mp4", clip.generateSource(t)))
}

func TestTransportStreamOutlastsItsTimestamps(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateLongTransportStream(t))
	require.InDelta(t, 100800, title.Manifest.Duration.Seconds(), 8)
	for _, index := range []uint32{9, 24001, 47670, 47723, 50395} {
		require.Equal(t, []int{int(index) / 4 % 151}, slices.Compact(title.decodeSegment(t, index)), "segment %d", index)
	}
}

func TestOneProgramOfATransportStreamIsPlayed(t *testing.T) {
	t.Parallel()
	const programs = " -program st=0:st=1 -program st=2:st=3 -max_interleave_delta 1"
	played := signal{extension: "ts", videoFilter: jumpFilter, audioFilter: "a" + jumpFilter}.generateSource(t)
	other := generateFile(t, "ts", "-f lavfi -i color=s=64x64:d=6 -f lavfi -i sine=d=6 -output_ts_offset 777")
	title := probeTitle(t, generateFile(t, "ts", "-copyts -i %s -i %s -map 0 -map 1 -c copy"+programs,
		writeTemporaryFile(t, "other.ts", other), writeTemporaryFile(t, "played.ts", played)))
	require.Len(t, title.Manifest.Tracks, 2)
	require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
	require.NoError(t, primedAudio.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
}

// generateSmallJump returns 11 and then 8 repetitions of 6 s of the test signal. Between them the timestamps go back by 2 s.
func generateSmallJump(t *testing.T, options string) []byte {
	clip := writeTemporaryFile(t, "clip.mp4", signal{extension: "mp4", options: h264Options + "-an -t 6"}.generateSource(t))
	return slices.Concat(
		generateFile(t, "ts", "-stream_loop 10 -i %s -c copy -output_ts_offset 1 %s", clip, options),
		generateFile(t, "ts", "-stream_loop 7 -i %s -c copy -output_ts_offset 65 %s", clip, options))
}

func TestSmallJumpInALargeStreamIsRemoved(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateSmallJump(t, "-muxrate 5M"))
	require.Greater(t, title.file.Size(), int64(64<<20))
	require.Contains(t, strings.Join(title.Manifest.Warnings, ""), "is only sampled")
	require.Equal(t, 114*time.Second, title.Manifest.Duration)
	require.Equal(t, listNumbers(100, 150), title.decodeSegment(t, 32))
	require.Equal(t, listNumbers(0, 50), title.decodeSegment(t, 33))
}

// editTitleData changes the encoder data of the title's manifest.
func (title *testTitle) editTitleData(t *testing.T, edit func(*reader.TitleData)) {
	var data reader.TitleData
	require.NoError(t, json.Unmarshal(title.Manifest.EncoderData, &data))
	edit(&data)
	var err error
	title.Manifest.EncoderData, err = json.Marshal(data)
	require.NoError(t, err)
}

func TestJumpThatTheProbeMissedIsRefused(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateSmallJump(t, ""))
	title.editTitleData(t, func(data *reader.TitleData) { data.Spans = data.Spans[:1] })
	require.Equal(t, listNumbers(0, 50), title.decodeSegment(t, 30))
	_, err := title.encodeRun(t, segment.Track360p, 32, 33)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	require.ErrorContains(t, err, "timestamps jump back by 2s")
}

func TestSoftTelecineInAProgramStream(t *testing.T) {
	t.Parallel()
	film := signal{extension: "m2v", frameRate: 30000.0 / 1001, options: "-q:v 3 -flags +ildct -an -frames:v 120"}
	stream := film.generateSource(t)
	// The flags top_field_first and repeat_first_field of each picture coding extension get the 3:2 cadence.
	pictureCount := 0
	for _, extension := range bytes.Split(stream, []byte{0, 0, 1, 0xB5})[1:] {
		if extension[0]>>4 == 8 {
			extension[3], extension[4] = extension[3]&^0x82|[]byte{0x82, 0, 0x02, 0x80}[pictureCount%4], extension[4]|0x80
			pictureCount++
		}
	}
	title := probeTitle(t, generateFile(t, "vob", "-fflags +genpts -i %s -c copy", writeTemporaryFile(t, "film.m2v", stream)))
	require.InDelta(t, 5, title.Manifest.Duration.Seconds(), 0.05)
	require.Equal(t, listNumbers(0, 120), slices.Compact(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))))
	require.Empty(t, title.warnings.String())
}

func TestElementaryStreamIsFrameExact(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, signal{extension: "m2v", options: mpeg2Options + "-an"}.generateSource(t))
	require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}

func generateOpenGOPHEVC(t *testing.T) []byte {
	return signal{extension: "ts", frameRate: 30, options: strings.Replace(hevcOptions, "37", "39", 1)}.generateSource(t)
}

func TestHEVCTransportStreamIsDecodedFromKeyframes(t *testing.T) {
	t.Parallel()
	// Two seconds before these parts, the picture order count passes half of its range.
	title := probeTitle(t, generateOpenGOPHEVC(t))
	joined, err := title.joinParts(3, title.encodeParts(t, 3, 5))
	require.NoError(t, err)
	require.Equal(t, listNumbers(180, 195), decodeFrameNumbers(t, slices.Concat(title.Manifest.Tracks[0].InitSegment, joined)))
	require.Empty(t, title.warnings.String())
}

func TestLastFrameOfSlowReorderedVideoIsKept(t *testing.T) {
	t.Parallel()
	// The last three frames are 2 s apart, and the last of them is decoded first.
	slides := signal{extension: "ts", options: h264Options + "-an -frames:v 33", videoFilter: "setpts='N+49*max(N-29,0)'"}
	title := probeTitle(t, slides.generateSource(t))
	require.Equal(t, listNumbers(0, 33), slices.Compact(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))))
}

// The recordings around a short one have timestamps within its forward jump, which are no evidence of a pause.
func TestForwardJumpBesideARestartIsRemoved(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][3]string{"after": {"100", "20", "114"}, "before": {"20", "200", "100"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const options = "-c:v libx264 -preset ultrafast -c:a mp2 -b:a 64k -output_ts_offset "
			title := probeTitle(t, slices.Concat(recordingPart{0, 12, options + offsets[0]}.generateSource(t, "ts"),
				recordingPart{12, 1, options + offsets[1]}.generateSource(t, "ts"),
				recordingPart{13, 12, options + offsets[2]}.generateSource(t, "ts")))
			require.InDelta(t, 25, title.Manifest.Duration.Seconds(), 0.2)
			require.Equal(t, listNumbers(0, 625), slices.Compact(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))))
		})
	}
}

func TestTeletextClockDoesNotHideAJump(t *testing.T) {
	t.Parallel()
	// AC-3 packets stand for teletext, which has the same stream ID.
	const options, teletextPID = h264Options + "-c:a ac3 -output_ts_offset ", 0x101
	data := slices.Concat(
		recordingPart{0, 12, options + "10"}.generateSource(t, "ts"), recordingPart{12, 12, options + "622"}.generateSource(t, "ts"))
	for _, packet := range bytes.Split(data, []byte{0, 0, 1, 0xBD})[1:] {
		packet[ptsByte-4] ^= higherMask
	}
	layout, _, _, err := mpeg.ScanLayout(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), &media.Description{
		Format: media.FormatMPEGTS, Listed: []media.ListedStream{{ID: teletextPID, Type: "subtitle", Codec: "dvb_teletext"}},
	}, nil)
	require.NoError(t, err)
	require.Len(t, layout.Spans, 2)
}

// The first frame after the pause starts in the packet of an earlier one, and so has no PTS.
func TestPauseOfAProgramStreamHoldsTheFrameBeforeIt(t *testing.T) {
	t.Parallel()
	const options = `-vf select=lt(mod(t\,4)\,2),scale=320:180:flags=neighbor -fps_mode vfr -c:v mpeg2video -q:v 3`
	title := probeTitle(t, recordingPart{0, 10, options}.generateSource(t, "mpg"))
	require.Equal(t, []int{49}, slices.Compact(title.decodeSegment(t, 1)))
}

func TestSlidesInOneShortRangeOfALargeTransportStreamGetATrack(t *testing.T) {
	t.Parallel()
	// The look-ahead holds all frames until the end. The null packets make the source large.
	data := generateFile(t, "ts", "-f lavfi -i color=s=64x48:r=1/50:d=150 -f lavfi -i sine=d=200 -c:v libx264 -c:a mp2 -b:a 64k")
	require.NotNil(t, probeTitle(t, padTransportStream(data, 0x101, 100<<20)).Manifest.FindTrack(segment.Track360p))
}
