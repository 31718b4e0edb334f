package ffmpeg

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// A sparse source lasts several times media.MaxInterleaveError. Its frames show their second, and its tone rises with time.
const (
	outputSamplesPerSecond        = 48000
	sparseSeconds                 = 300
	toneHertz, toneHertzPerSecond = 300, 10
	x264Options                   = "-c:v libx264 -x264-params b-adapt=0:scenecut=0"
	// Noise gives each frame a PES packet, and so a timestamp.
	noisyMPEG2Options = "-vf noise=alls=30:allf=t -c:v mpeg2video -q:v 2 -r 25 -c:a mp2"
	x265Options       = "-c:v libx265 -x265-params log-level=none:pools=1:b-adapt=0:scenecut=0"
)

// sparseSource has one frame every frameInterval seconds, except within videoGap.
type sparseSource struct {
	extension, options string
	frameInterval      int
	videoGap, audioGap interval
	// secondOptions and mergeOptions, if set, are those of a second pass by ffmpeg or mkvmerge.
	secondOptions, mergeOptions string
}

func (s sparseSource) generateSource(t *testing.T) []byte {
	data := generateFile(t, s.extension,
		"-f lavfi -i color=s=%dx2:r=1:d=%d,format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',"+
			"select='not(mod(n,%d)+gte(n,%v)*lt(n,%v))',scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
			"-f lavfi -i aevalsrc=0.4*sin(2*PI*t*(%d+%d*t/2)):s=16000:d=%[2]d "+
			"-af aselect='not(gte(t,%[8]v)*lt(t,%[9]v))' -fps_mode vfr %[10]s",
		barCount, sparseSeconds, cmp.Or(s.frameInterval, 1), s.videoGap.start, s.videoGap.end, toneHertz, toneHertzPerSecond,
		s.audioGap.start, s.audioGap.end, s.options)
	if s.secondOptions != "" {
		return generateFile(t, s.extension, "-i %s %s", writeTemporaryFile(t, "source", data), s.secondOptions)
	}
	if s.mergeOptions != "" {
		return mergeMatroska(t, "%s %s", s.mergeOptions, writeTemporaryFile(t, "source", data))
	}
	return data
}

// findFrame returns the number of the frame that is shown during second.
func (s sparseSource) findFrame(second int) int {
	for second%cmp.Or(s.frameInterval, 1) != 0 || s.videoGap.contains(float64(second)) {
		second--
	}
	return second
}

// measureToneTime returns the time of the tone in the middle of a segment, or -1 if it is silent there.
func measureToneTime(samples []float32) float64 {
	crossingCount := 0
	for index := outputSamplesPerSecond / 2; index < 3*outputSamplesPerSecond/2; index++ {
		if samples[index-1] < 0 && samples[index] >= 0 {
			crossingCount++
		}
	}
	if slices.Max(samples[outputSamplesPerSecond/2:3*outputSamplesPerSecond/2]) < 0.01 {
		return -1
	}
	return float64(crossingCount-toneHertz) / toneHertzPerSecond
}

// encodeWithInit returns one segment after the init segment of its track.
func (title *testTitle) encodeWithInit(t *testing.T, track segment.Track, index uint32) []byte {
	require.NotNil(t, title.Manifest.FindTrack(track), "%s is missing", track)
	segments, err := title.encodeRun(t, track, index, index+1)
	require.NoError(t, err, "segment %d of %s", index, track)
	return slices.Concat(title.Manifest.FindTrack(track).InitSegment, segments[0])
}

func (s sparseSource) checkTone(t *testing.T, title *testTitle, index uint32) {
	expected := float64(2*index + 1)
	if s.audioGap.contains(expected) {
		expected = -1
	}
	actual := measureToneTime(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index)))
	assert.InDelta(t, expected, actual, 0.3, "tone of segment %d", index)
}

func TestSparseVideoPlaysAsASequentialDecode(t *testing.T) {
	t.Parallel()
	const strict = " -max_interleave_delta 0"
	still, pause := interval{1, sparseSeconds}, interval{6, 200}
	for name, source := range map[string]sparseSource{
		"cover after the audio":  {extension: "mkv", options: x264Options + " -c:a aac", videoGap: still},
		"cover before the audio": {extension: "mkv", options: x264Options + " -c:a flac" + strict, videoGap: still},
		"slides":                 {extension: "mkv", options: x264Options + " -c:a libopus", frameInterval: 10},
		"slides without cues": {
			extension: "mkv", options: x264Options + " -g 5 -c:a pcm_s16le -live 1", frameInterval: 4,
		},
		"slides with keyframes": {extension: "mkv", options: x264Options + " -g 5 -c:a pcm_s16le", frameInterval: 4},
		"slides with a gap": {
			extension: "mkv", options: x264Options + " -g 5 -c:a aac", frameInterval: 4, audioGap: interval{30, 250},
		},
		"merged HEVC slides": {
			extension: "mp4", options: x265Options + " -c:a aac", frameInterval: 45, mergeOptions: "--quiet",
		},
		"reordered pause":         {extension: "mkv", options: x264Options + " -c:a aac" + strict, videoGap: pause},
		"delayed reordered pause": {extension: "mkv", options: x264Options + " -c:a aac", videoGap: pause},
		"VP9 slides":              {extension: "webm", options: "-c:v libvpx-vp9 -g 4 -c:a libvorbis", frameInterval: 10},
		"MP4 slides":              {extension: "mp4", options: x264Options + " -c:a aac", frameInterval: 10},
		"TS slides":               {extension: "ts", options: x264Options + " -c:a aac", frameInterval: 5},
		"TS slides with a gap": {
			extension: "ts", options: x264Options + " -c:a aac", frameInterval: 5, audioGap: interval{30, 250},
		},
		"TS slides at a low rate": {extension: "ts", options: x264Options + " -bf 0 -c:a mp2", frameInterval: 15},
		"TS HEVC slides":          {extension: "ts", options: x265Options + " -c:a aac", frameInterval: 5},
		"TS reordered pause":      {extension: "ts", options: x264Options + " -c:a aac", videoGap: pause},
		"PS reordered pause":      {extension: "vob", options: noisyMPEG2Options + " -bf 2", videoGap: pause},
		"PS slides with LPCM": {
			extension: "vob", options: noisyMPEG2Options + " -bf 2 -c:a pcm_s16be -ar 48000", frameInterval: 15,
		},
		"PS slides": {extension: "vob", options: noisyMPEG2Options + " -bf 2", frameInterval: 15},
		"TS delayed slides": {
			extension: "ts", options: x264Options + " -rc-lookahead 3 -bf 0 -g 3 -c:a mp2", frameInterval: 15,
		},
		"TS delayed reordered slides": {extension: "ts", options: x264Options + " -rc-lookahead 3 -c:a aac", frameInterval: 20},
		"FLV slides":                  {extension: "flv", options: x264Options + " -bf 0 -g 5 -c:a aac", frameInterval: 5},
		"FLV delayed slides":          {extension: "flv", options: x264Options + " -c:a aac", frameInterval: 5},
		"FLV video after the audio": {
			extension: "flv", options: "-q:v 3 -ar 22050", frameInterval: 5, secondOptions: "-q:v 3 -vf reverse,reverse -fps_mode vfr",
		},
		"FLV audio after the video": {
			extension: "flv", options: "-q:v 3 -ar 22050 -c:a pcm_s16le",
			secondOptions: "-c:v copy -c:a pcm_s16le -af areverse,areverse,asetpts=N/SR/TB",
		},
		"NUT slides": {extension: "nut", options: x264Options + " -g 5 -c:a aac", frameInterval: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, source.generateSource(t))
			require.InDelta(t, sparseSeconds, title.Manifest.Duration.Seconds(), float64(max(source.frameInterval, 1)))
			for _, index := range []uint32{4, 40, 90, 120, 140} {
				frames := decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, index))
				assert.Equal(t, source.findFrame(2*int(index)+1), frames[len(frames)-1], "frame of segment %d", index)
				source.checkTone(t, title, index)
			}
			assert.Empty(t, title.warnings.String())
		})
	}
}

// The video has about 90 MB, so the search for audio meets its limit on both sides of the middle.
func TestMatroskaAudioBesideLargeVideo(t *testing.T) {
	t.Parallel()
	const video = "-s 448x448 -c:v rawvideo -c:a flac"
	for name, source := range map[string]sparseSource{
		"gap":                {options: video, audioGap: interval{10, 290}},
		"audio at the end":   {options: video, secondOptions: video + " -af areverse,areverse"},
		"audio at the start": {options: video, secondOptions: video + " -vf reverse,reverse"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source.extension = "mkv"
			title := probeTitle(t, source.generateSource(t))
			for _, index := range []uint32{2, 75, 147} {
				source.checkTone(t, title, index)
			}
		})
	}
}

func TestStillImageIsFoundWithoutReadingTheAudioAfterIt(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, sparseSource{
		extension: "mkv", options: x264Options + " -c:a pcm_s16le -max_interleave_delta 0", videoGap: interval{1, sparseSeconds},
	}.generateSource(t))
	title.file.readBytes.Store(0)
	title.encodeWithInit(t, segment.Track360p, 100)
	require.Less(t, title.file.readBytes.Load(), title.file.Size()/4)
}

func TestMatroskaSubtitlesBesideSparseVideo(t *testing.T) {
	t.Parallel()
	const cueInterval = 3
	var text strings.Builder
	for start := 0; start < sparseSeconds; start += cueInterval {
		formatTime := func(second int) string { return time.Unix(int64(second), 0).UTC().Format(time.TimeOnly) }
		fmt.Fprintf(&text, "1\n%s,300 --> %s,700\nsentence %d.\n\n", formatTime(start), formatTime(start+2), start)
	}
	subRip := writeTemporaryFile(t, "a.srt", []byte(text.String()))
	for _, options := range []string{"", "-g 5", "-g 5 -live 1", "-max_interleave_delta 0", "-g 5 -an"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, "mkv",
				"-f lavfi -i color=s=64x64:r=1/4:d=%d -f lavfi -i sine=d=%[1]d:r=16000 -i %s %s -c:a pcm_s16le %s",
				sparseSeconds, subRip, x264Options, options))
			for index := range uint32(sparseSeconds/2 - 2) {
				cues := title.encodeCues(t, index)
				for second := 2 * index; second < 2*index+2; second++ {
					require.Contains(t, cues, fmt.Sprintf("sentence %d.", second/cueInterval*cueInterval), "segment %d", index)
				}
			}
		})
	}
}

func generateSlowSlides(t *testing.T, extension, options string) []byte {
	return generateFile(t, extension,
		"-f lavfi -i color=s=%dx2:r=1/20:d=240,format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',"+
			"scale=160:96:flags=neighbor,format=yuv420p %s %s", barCount, x264Options, options)
}

func (title *testTitle) requireSlowSlides(t *testing.T, indexes ...uint32) {
	for _, index := range indexes {
		require.Equal(t, []int{int(index / 10)}, slices.Compact(title.decodeSegment(t, index)), "segment %d", index)
	}
}

// A remux can give reordered frames rising timestamps. Counting such frames works only at the nominal rate, here 1 fps.
func TestCutSlidesKeepTheirTimes(t *testing.T) {
	t.Parallel()
	data := rewriteTrack(t, generateSlowSlides(t, "mp4", ""), 0, func(track *mp4.TrakBox) {
		clear(track.Mdia.Minf.Stbl.Ctts.SampleOffset)
		track.Edts.Elst[0].Entries[0].MediaTime = 0
	})
	probeTitle(t, data).requireSlowSlides(t, 3, 8, 15, 35, 78, 105, 115)
}

func TestSlowReorderedSlidesInAVIKeepTheirTimes(t *testing.T) {
	t.Parallel()
	probeTitle(t, generateSlowSlides(t, "avi", "")).requireSlowSlides(t, 3, 15, 35, 78, 105, 115)
}

func TestSlowSlidesFromAVIKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for extension, options := range map[string]string{"mp4": "", "mov": "-g 5"} {
		path := writeTemporaryFile(t, "slides.avi", generateSlowSlides(t, "avi", options))
		probeTitle(t, generateFile(t, extension, "-i %s -c copy", path)).requireSlowSlides(t, 3, 15, 35, 55, 78, 105, 115)
	}
}

func TestLateFLVAudioOutlastsTheVideo(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "flv", "-f lavfi -i color=s=64x64:d=24 -itsoffset 17 -f lavfi -i sine=d=23"))
	require.InDelta(t, 40, title.Manifest.Duration.Seconds(), 0.2)
}

// generateDisplacedAudio returns 600 s of Matroska video, whose audio lasts audioSeconds.
func generateDisplacedAudio(t *testing.T, audioSeconds int) []byte {
	var joined []byte
	// The audio from 100 to 400 s is stored before the video of that time.
	for _, bounds := range [][]any{{0, 100, 0, 400}, {100, 600, 400, audioSeconds}} {
		part := generateFile(t, "mkv", "-f lavfi -i color=s=480x360:r=1:d=600 -f lavfi -i sine=r=8000:d=600 -vf trim=%d:%d "+
			"-af atrim=%d:%d -fps_mode vfr -max_interleave_delta 0 -c:v rawvideo -c:a pcm_s16le -live 1", bounds...)
		if joined != nil {
			clusterID := []byte("\x1F\x43\xB6\x75")
			_, part, _ = bytes.Cut(part, clusterID)
			joined = append(joined, clusterID...)
		}
		joined = append(joined, part...)
	}
	return generateFile(t, "mkv", "-i %s -c copy -max_interleave_delta 1", writeTemporaryFile(t, "a.mkv", joined))
}

func removeDurationTags(data []byte) []byte {
	return bytes.ReplaceAll(data, []byte("DURATION"), []byte("OTHERTAG"))
}

func TestShortMatroskaAudioWithoutATagNeedsNoFullRead(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, removeDurationTags(
		generateFile(t, "mkv", "-f lavfi -i color=s=480x360:r=1:d=600 -f lavfi -i sine=d=9 -c:v rawvideo -c:a flac")))
	title.file.readBytes.Store(0)
	title.encodeWithInit(t, firstAudioTrack, 290)
	require.Less(t, title.file.readBytes.Load(), int64(80<<20))
}

func TestDisplacedMatroskaAudioIsNotSilent(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateDisplacedAudio(t, 600))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 10))), float32(0.05))
	peak := slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 195)))
	require.Greater(t, peak, float32(0.05))
}

func TestMatroskaAudioGapIsReadOnce(t *testing.T) {
	t.Parallel()
	source := sparseSource{extension: "mkv", options: "-s 448x448 -c:v rawvideo -c:a flac", audioGap: interval{10, 290}}
	title := probeTitle(t, source.generateSource(t))
	source.checkTone(t, title, 75)
	title.file.readBytes.Store(0)
	source.checkTone(t, title, 76)
	require.Less(t, title.file.readBytes.Load(), title.file.Size()/3)
	for _, index := range []uint32{4, 6, 143, 146} {
		source.checkTone(t, title, index)
	}
}

func TestShortMatroskaAudioNeedsNoFullRead(t *testing.T) {
	t.Parallel()
	for startSeconds, indexes := range map[int][]uint32{0: {4, 6, 290}, 581: {100, 289, 290}} {
		title := probeTitle(t, generateFile(t, "mkv",
			"-f lavfi -i color=s=480x360:r=1:d=600 -itsoffset %d -f lavfi -i sine=d=9 -c:v rawvideo -c:a flac", startSeconds))
		for _, index := range indexes {
			title.file.readBytes.Store(0)
			title.encodeWithInit(t, firstAudioTrack, index)
			require.Less(t, title.file.readBytes.Load(), int64(80<<20), "segment %d", index) // 32 MiB on each side
		}
	}
}
