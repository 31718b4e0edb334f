package ffmpeg

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	subRipFile = "1\n00:00:00,500 --> 00:00:01,000\nfirst\n\n2\n00:00:01,500 --> 00:00:03,250\n<i>più</i> & more\nline\n"
	webVTTFile = "WEBVTT\n\nintro\n00:00:00.500 --> 00:00:01.000 line:0\nfirst\n\n" +
		"00:00:01.500 --> 00:00:03.250\n<i>più</i> &amp; more\nline\n"
	longVideoInput = "-f lavfi -i color=s=64x64:r=5:d=90"
)

// encodeCues returns a segment of the first subtitle track without its header.
func (title *testTitle) encodeCues(t *testing.T, index uint32) string {
	segments, err := title.encodeRun(t, segment.NewTrack(segment.KindSubtitles, 0), index, index+1)
	require.NoError(t, err)
	_, cues, _ := strings.Cut(string(segments[0]), "\n\n")
	return cues
}

func TestSubtitlesBecomeWebVTT(t *testing.T) {
	t.Parallel()
	video := generateFile(t, "mp4", "-f lavfi -i color=s=64x64:d=6 %s", h264Options)
	videoPath := writeTemporaryFile(t, "video.mp4", video)
	subRip, webVTT := writeTemporaryFile(t, "a.srt", []byte(subRipFile)), writeTemporaryFile(t, "a.vtt", []byte(webVTTFile))
	for name, data := range map[string][]byte{
		"sidecar":         video,
		"mov_text":        generateFile(t, "mp4", "-i %s -i %s -c copy -c:s mov_text", videoPath, subRip),
		"srt":             generateFile(t, "mkv", "-i %s -i %s -c copy", videoPath, subRip),
		"ass":             generateFile(t, "mkv", "-i %s -i %s -c copy -c:s ass", videoPath, subRip),
		"webvtt":          generateFile(t, "mkv", "-i %s -i %s -c copy", videoPath, webVTT),
		"mkvmerge webvtt": mergeMatroska(t, "%s %s", videoPath, webVTT),
		"zlib":            mergeMatroska(t, "%s --sub-charset 0:UTF-8 --compression 0:zlib %s", videoPath, subRip),
	} {
		title := probeTitle(t, data, source.Sidecar{Suffix: ".srt", Data: []byte(subRipFile)})
		require.Empty(t, title.Manifest.Warnings, name)
		require.Equal(t, name == "sidecar", len(title.Manifest.Tracks) == 2, name)
		const secondCue = "00:00:01.500 --> 00:00:03.250\n<i>più</i> &amp; more\nline\n\n"
		for index, expected := range []string{"00:00:00.500 --> 00:00:01.000\nfirst\n\n" + secondCue, secondCue, ""} {
			require.Equal(t, expected, title.encodeCues(t, uint32(index)), name)
		}
	}
}

func TestSeekIntoALongMatroskaSubtitleShowsIt(t *testing.T) {
	t.Parallel()
	video := writeTemporaryFile(t, "video.mp4", generateFile(t, "mp4", "%s -g 10", longVideoInput))
	text := writeTemporaryFile(t, "a.srt",
		[]byte("1\n00:00:03,000 --> 00:01:21,000\nlong\n\n2\n00:00:40,000 --> 00:00:41,000\nshort\n"))
	for name, data := range map[string][]byte{
		"ffmpeg":                 generateFile(t, "mkv", "-i %s -i %s -c copy", video, text),
		"mkvmerge":               mergeMatroska(t, "%s %s", video, text),
		"no subtitle cue points": mergeMatroska(t, "%s --cues 0:none %s", video, text),
		"no cue points":          mergeMatroska(t, "--no-cues %s %s", video, text),
	} {
		title := probeTitle(t, data)
		require.Equal(t, "00:00:03.000 --> 00:01:21.000\nlong\n\n", title.encodeCues(t, 40), name)
		require.Empty(t, title.encodeCues(t, 41), name)
	}
}

func TestSeekShowsTheLongerOfTwoSimultaneousSubtitles(t *testing.T) {
	t.Parallel()
	text := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:03,000 --> 00:00:04,000\nshort\n\n"+
		"2\n00:00:03,000 --> 00:00:51,000\nlong\n\n3\n00:00:20,000 --> 00:00:21,000\nlater\n"))
	for _, codec := range []string{"srt", "ass"} {
		title := probeTitle(t, generateFile(t, "mkv", "%s -i %s -g 10 -c:s %s", longVideoInput, text, codec))
		require.Equal(t, "00:00:03.000 --> 00:00:51.000\nlong\n\n", title.encodeCues(t, 20), codec)
	}
}

func TestClosedCaptionTrackBecomesWebVTT(t *testing.T) {
	t.Parallel()
	// The pop-on caption "OO" is still shown at the last packet that the probe reads.
	captions := writeTemporaryFile(t, "a.scc", []byte("Scenarist_SCC V1.0\n\n"+
		"00:00:00:00\t9420 9452 4f4f 942f\n\n00:00:30:00\t942c\n\n"+
		"00:00:50:00\t9420 9420 9452 9452 4fcb 942f 942f\n\n00:00:55:00\t942c 942c\n\n00:00:58:00\t8080\n\n"))
	title := probeTitle(t, generateFile(t, "mov", "%s -i %s -map 0 -map 1 -c:s copy", longVideoInput, captions))
	require.Equal(t, "00:00:00.000 --> 00:00:30.000\nOO\n\n", title.encodeCues(t, 0))
	require.Equal(t, "00:00:50.000 --> 00:00:55.000\nOK\n\n", title.encodeCues(t, 27))
}

func TestUnreadableSubtitlesAreWarnings(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mkv", "-f lavfi -i color=s=64x64:d=2 -i %s -c:s copy -write_crc32 0",
		writeTemporaryFile(t, "a.srt", []byte(subRipFile)))
	title := probeTitle(t, bytes.Replace(data, []byte("S_TEXT/UTF8"), []byte("S_HDMV/PGS\x00"), 1),
		source.Sidecar{Name: "film.srt", Suffix: ".srt", Data: []byte(subRipFile + "\x92")},
		source.Sidecar{Suffix: ".default.pt-BR.srt", Data: []byte(subRipFile)})
	require.Equal(t, []string{"subtitles-0/pt-BR//true"}, describeTracks(title)[1:])
	require.Len(t, title.Manifest.Warnings, 2)
	require.Contains(t, title.Manifest.Warnings[0], "subtitle stream 1 (hdmv_pgs_subtitle) has no track")
	require.Contains(t, title.Manifest.Warnings[1], `subtitle file "film.srt" has no track: line 9 is not valid UTF-8`)
}

func TestSampledProbeOfSlowVideoLeavesRoomForAFasterPassage(t *testing.T) {
	t.Parallel()
	video := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", "-f lavfi -i color=s=640x480:r=6:d=30 -c:v rawvideo"))
	title := probeTitle(t, mergeMatroska(t, "%s --cues 0:none %s", video, writeTemporaryFile(t, "a.srt", []byte(subRipFile))))
	require.Empty(t, title.Manifest.Warnings)
	require.Equal(t, segment.FrameRate{Frames: 30, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
}

// generateLongCaption returns a source with a caption from 1 s to 150 s. A padded track has 5 samples a second.
func generateLongCaption(t *testing.T, isPadded bool, videoOptions string) []byte {
	text := []byte("Scenarist_SCC V1.0\n\n00:00:00:00\t9420 9452 4f4f\n\n00:00:01:00\t942f\n\n")
	for index := 10; index == 10 || isPadded && index < 5*150; index++ {
		text = fmt.Appendf(text, "00:%02d:%02d:%02d\t8080\n\n", index/300, index/5%60, index%5*6)
	}
	captions := writeTemporaryFile(t, "a.scc", append(text, "00:02:30:00\t942c\n\n00:02:38:00\t8080\n\n"...))
	return generateFile(t, "mov", "-f lavfi -i color=s=64x64:r=1:d=160 -i %s -map 0 -map 1 -c:s copy %s", captions, videoOptions)
}

func TestCaptionOfOver32SecondsIsInAllItsSegments(t *testing.T) {
	t.Parallel()
	for _, isPadded := range []bool{false, true} {
		title := probeTitle(t, generateLongCaption(t, isPadded, ""))
		for _, index := range []uint32{0, 22, 40, 74} {
			require.Equal(t, "00:00:01.000 --> 00:02:30.000\nOO\n\n", title.encodeCues(t, index), "segment %d", index)
		}
		require.Empty(t, title.encodeCues(t, 76))
	}
}

func TestTimedTextKeepsItsStyles(t *testing.T) {
	t.Parallel()
	const text = "né <i>très</i> <b>bold</b>\n<u>日本</u> <i><b>both</b></i>."
	path := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:00,500 --> 00:00:01,500\n"+text+"\n"))
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=s=64x64:d=2 -i %s -c:s mov_text", path))
	require.Equal(t, "00:00:00.500 --> 00:00:01.500\n"+text+"\n\n", title.encodeCues(t, 0))
}

func TestRollingAndPaintedCaptionsNeedNoDistantChunk(t *testing.T) {
	t.Parallel()
	for _, commands := range []string{"9427 94ad 9470", "942c 9429 9470"} {
		text := []byte("Scenarist_SCC V1.0\n\n")
		for second := 0; second < 200; second += 5 {
			text = fmt.Appendf(text, "00:%02d:%02d:00\t%s 4f4f\n\n", second/60, second%60, commands)
		}
		title := probeTitle(t, generateFile(t, "mov", "-f lavfi -i color=s=160x96:r=1:d=200 -i %s -map 0 -map 1 -c:s copy "+
			"-c:v rawvideo -pix_fmt uyvy422 -max_interleave_delta 0", writeTemporaryFile(t, "a.scc", text)))
		for _, index := range []uint32{20, 80} {
			job := title.newJob(segment.NewTrack(segment.KindSubtitles, 0), index, index+1)
			job.File = gappedFile{title.file, []source.Range{{Start: title.file.Size() * 45 / 100, End: title.file.Size() * 55 / 100}}}
			require.NoError(t, title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
				require.Contains(t, string(data), "OO")
				return nil
			}))
		}
	}
}

// generateCaptionRows returns 100 s with a row at each second. modes has the mode commands by second.
func generateCaptionRows(t *testing.T, modes map[int]string, frameSize string) []byte {
	text, row := []byte("Scenarist_SCC V1.0\n\n"), "94ad 9470"+strings.Repeat(" 4f4f", 12)
	for second := 1; second < 100; second++ {
		text = fmt.Appendf(text, "00:%02d:%02d:00\t%s\n\n", second/60, second%60, strings.TrimSpace(modes[second]+" "+row))
	}
	return generateFile(t, "mov", "-f lavfi -i color=s=%s:r=1:d=100 -i %s -map 0 -map 1 -c:s copy "+
		"-c:v rawvideo -pix_fmt uyvy422 -max_interleave_delta 0", frameSize, writeTemporaryFile(t, "a.scc", text))
}

func countCaptionRows(cues string) (rowCount int) {
	for cue := range strings.SplitSeq(cues, "\n\n") {
		rowCount = max(rowCount, strings.Count(cue, strings.Repeat("OO", 12)))
	}
	return rowCount
}

func TestRollUpCaptionsWithOneModeCommandKeepTheirRows(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateCaptionRows(t, map[int]string{1: "9425", 3: "94a7"}, "64x64"))
	require.Equal(t, 4, countCaptionRows(title.encodeCues(t, 40)))
	title = probeTitle(t, generateCaptionRows(t, map[int]string{1: "9426"}, "160x96"))
	require.Equal(t, 3, countCaptionRows(title.encodeCues(t, 40)))
	job := title.newJob(segment.NewTrack(segment.KindSubtitles, 0), 45, 46)
	job.File = gappedFile{title.file, []source.Range{{Start: title.file.Size() / 5, End: title.file.Size() / 4}}}
	_, err := title.buildFile(t, job)
	require.ErrorContains(t, err, "chunk 0 is missing", "the chunk can hold another mode")
}

func TestEmbeddedSubtitlesInALegacyEncodingAreDecoded(t *testing.T) {
	t.Parallel()
	for text, codePage := range map[string]*charmap.Charmap{
		"Grüße aus München": charmap.Windows1252, "На прошлой лекции мы говорили о том, что такое энергия": charmap.Windows1251,
	} {
		var file []byte
		for second := range 50 {
			file = fmt.Appendf(file, "%d\n00:00:%02[1]d,000 --> 00:00:%02[1]d,900\n%s\n\n", second+1, text)
		}
		file, err := codePage.NewEncoder().Bytes(file)
		require.NoError(t, err)
		title := probeTitle(t,
			generateFile(t, "mkv", "-f lavfi -i color=s=64x64:r=1:d=52 -i %s -c:s copy", writeTemporaryFile(t, "a.srt", file)))
		require.Contains(t, title.encodeCues(t, 10), text)
	}
}

func TestNeighborsDecideWhetherABackslashInAnEmbeddedCueIsText(t *testing.T) {
	t.Parallel()
	videoPath := writeTemporaryFile(t, "video.mp4", generateFile(t, "mp4", "-f lavfi -i color=s=64x64:r=1:d=130"))
	for _, test := range []struct{ text, neighbor, expected string }{
		{`log in as acme\Nina`, "two\nlines", `log in as acme\Nina`},
		{`open Documents\Notes`, "two\nlines", `open Documents\Notes`},
		{`the FBI\Nand me`, `Yes,\Nsir`, "the FBI\nand me"},
		{`good morning\Neveryone`, "one line", "good morning\neveryone"},
	} {
		// The cue lasts until its neighbor is over a minute ago.
		subRip := writeTemporaryFile(t, "a.srt", fmt.Appendf(nil,
			"1\n00:00:01,000 --> 00:00:02,000\n%s\n\n2\n00:00:50,000 --> 00:02:05,000\n%s\n", test.neighbor, test.text))
		title := probeTitle(t, generateFile(t, "mkv", "-i %s -i %s -c copy", videoPath, subRip))
		for _, index := range []uint32{61, 25} {
			require.Equal(t, "00:00:50.000 --> 00:02:05.000\n"+test.expected+"\n\n", title.encodeCues(t, index), "segment %d", index)
		}
	}
}

func TestNeighborsOfACueAreReadByTheirCuePoints(t *testing.T) {
	t.Parallel()
	videoPath := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", "-f lavfi -i color=s=192x128:r=10:d=80 -c:v rawvideo"))
	subRip := writeTemporaryFile(t, "a.srt",
		[]byte("1\n00:00:01,000 --> 00:00:02,000\nthe FBI\\Nand me\n\n2\n00:00:50,000 --> 00:00:51,000\nYes,\\Nsir\n"))
	title := probeTitle(t, generateFile(t, "mkv", "-i %s -i %s -c copy", videoPath, subRip))
	title.file.readBytes.Store(0)
	require.Contains(t, title.encodeCues(t, 0), "the FBI\nand me")
	require.Less(t, title.file.readBytes.Load(), title.file.Size()/4)
}

func TestCueWithABackslashIsRefusedOnlyIfAMissingChunkCanChangeItsText(t *testing.T) {
	t.Parallel()
	videoPath := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", "-f lavfi -i color=s=96x96:r=10:d=80 -c:v rawvideo"))
	for _, test := range []struct{ text, neighbor, expected string }{
		{`one\Ntwo`, `Yes,\Nsir`, "one\ntwo"},
		{`one\Ntwo,\Nthree`, "one line", "one\ntwo,\nthree"},
		{`C:\Users\Nina`, "one line", `C:\Users\Nina`},
		{`acme\Nina`, "one line", ""},
	} {
		subRip := writeTemporaryFile(t, "a.srt", fmt.Appendf(nil, "1\n00:00:01,000 --> 00:00:02,000\n%s\n\n"+
			"2\n00:00:05,000 --> 00:00:06,000\n%s\n\n3\n00:00:40,000 --> 00:00:41,000\ntwo\nlines\n", test.text, test.neighbor))
		title := probeTitle(t, generateFile(t, "mkv", "-i %s -i %s -c copy", videoPath, subRip))
		title.loseMiddleChunk().file.faultMargin = 1 << 20
		if test.expected != "" {
			require.Contains(t, title.playCues(t, 0), "\n"+test.expected+"\n")
			continue
		}
		_, _, err := title.buildSegment(t, firstSubtitleTrack, 0)
		require.Equal(t, problem.SourceDamaged, problem.GetCode(err), "error: %v", err)
		title.file.fault.Store(nil)
		require.Contains(t, title.playCues(t, 0), "\n"+test.text+"\n")
	}
}

func TestSidecarWithAnErrorIsAWarning(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=64x64:d=2"),
		source.Sidecar{Name: "film.sbv", Suffix: ".sbv", Err: errors.New("its format is not supported")})
	require.Nil(t, title.Manifest.FindTrack(firstSubtitleTrack))
	require.Equal(t, []string{`subtitle file "film.sbv" has no track: its format is not supported`}, title.Manifest.Warnings)
}
