package ffmpeg

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

var shouldTestAllFormats = flag.Bool("all-formats", false, "run TestTiming on the rare formats too")

// timingCase is a source of the test signal and its expected presentation.
type timingCase struct {
	signal
	audio sweepExpectation
	// During still, the source has only the frame at its start.
	still interval
	// runLength is the number of segments per job. The default is 1.
	runLength uint32
	// rewriteSource, if set, replaces the generated file.
	rewriteSource func(t *testing.T, data []byte) []byte
	// mayFallBack allows the encoder to give up on its index.
	mayFallBack bool
}

// primedAudio is the expectation for a container that does not declare the codec's priming.
var primedAudio = sweepExpectation{maxDelaySeconds: 0.045}

func newCase(extension, options string, sampleRate int) timingCase {
	return timingCase{signal: signal{extension: extension, options: options, sampleRate: sampleRate}, audio: primedAudio}
}

// newGapCase returns a source without the frames after the start of still, and without audio during silence.
func newGapCase(extension string, still, silence interval) timingCase {
	return timingCase{
		still: still, audio: sweepExpectation{silence: silence},
		signal: signal{
			extension:   extension,
			videoFilter: fmt.Sprintf("select='not(between(t,%v,%v))'", still.start+0.001, still.end-0.001),
			audioFilter: fmt.Sprintf("aselect='not(between(t,%v,%v))'", silence.start, silence.end-0.001),
		},
	}
}

// removeVUI clears the flag that announces the VUI of the SPS, and with it the reorder depth, which many cameras omit.
func removeVUI(t *testing.T, data []byte) []byte {
	record, err := avc.DecodeAVCDecConfRec(data[bytes.LastIndex(data, []byte("avcC"))+4:])
	require.NoError(t, err)
	unit := record.SPSnalus[0]
	original, err := avc.ParseSPSNALUnit(unit, false)
	require.NoError(t, err)
	for bit := range 8 {
		unit[original.NrBytesBeforeVUI-1] ^= 1 << bit
		if changed, err := avc.ParseSPSNALUnit(unit, false); err == nil && changed.VUI == nil {
			return data
		}
		unit[original.NrBytesBeforeVUI-1] ^= 1 << bit
	}
	t.Fatal("no bit of the SPS removes the VUI")
	return nil
}

// skipFirstSecond adds an edit list.
func skipFirstSecond(t *testing.T, data []byte) []byte {
	return generateFile(t, "mp4", "-ss 1 -i %s -c copy", writeTemporaryFile(t, "whole.mp4", data))
}

// shiftSyncSamples makes the stss box list the frame after each keyframe but the first.
func shiftSyncSamples(_ *testing.T, data []byte) []byte {
	table := data[bytes.LastIndex(data, []byte("stss"))+8:]
	for entry := range slices.Chunk(table[8:4+4*binary.BigEndian.Uint32(table)], 4) {
		binary.BigEndian.PutUint32(entry, binary.BigEndian.Uint32(entry)+1)
	}
	return data
}

// newRemovedBoxCase returns an MP4 source without its last box of boxType.
func newRemovedBoxCase(boxType, options string) timingCase {
	return timingCase{
		signal: signal{extension: "mp4", options: options}, mayFallBack: true,
		rewriteSource: func(_ *testing.T, data []byte) []byte {
			copy(data[bytes.LastIndex(data, []byte(boxType)):], "free")
			return data
		},
	}
}

// newMergedCase returns a Matroska source that mkvmerge has made from a file with extension.
func newMergedCase(extension, options string) timingCase {
	testCase := newCase(extension, options, 0)
	testCase.rewriteSource = func(t *testing.T, data []byte) []byte {
		return mergeMatroska(t, "%s", writeTemporaryFile(t, "source", data))
	}
	return testCase
}

// newUnorderedCase returns a source with B-frames whose PTS count the packets.
func newUnorderedCase(extension string) timingCase {
	return newCase(extension, mainOptions+"-bsf:v setts=pts=N/25/TB:dts=N/25/TB", 0)
}

const (
	mpeg4Options         = "-c:v mpeg4 -q:v 3 -g 40 -sc_threshold 1000000000" + aacOptions
	mpeg2Options         = "-c:v mpeg2video -q:v 3 -g 15 -bf 2 "
	dvdOptions           = mpeg2Options + "-b:v 2M -minrate 2M -maxrate 2M -bufsize 1M "
	vp8Options           = "-c:v libvpx -deadline realtime -b:v 500k -g 37 "
	hevcOptions          = "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=37:pools=1 "
	negativeStartOptions = " -avoid_negative_ts disabled -output_ts_offset "
	jumpFilter           = "setpts='PTS+gte(T,3.2)*5000/TB'"
)

var commonTimingCases = map[string]timingCase{
	"mp4":            {signal: signal{extension: "mp4", frameRate: 30000.0 / 1001, sampleRate: 44100}},
	"mp4_gaps":       newGapCase("mp4", interval{1, 4.6}, interval{1.5, 4.5}),
	"mp4_fragmented": newCase("mp4", mainOptions+"-movflags frag_keyframe+delay_moov", 0),
	"mp4_edit_list": {
		signal: signal{extension: "mp4"}, audio: sweepExpectation{skippedSeconds: 1},
		rewriteSource: skipFirstSecond,
	},
	"mp4_without_reorder_depth": {signal: signal{extension: "mp4", options: mainOptions + "-g 50"}, rewriteSource: removeVUI},
	"mkv_60fps_open_gop": {signal: signal{
		extension: "mkv", frameRate: 60, options: mainOptions + "-x264opts open-gop=1 -output_ts_offset 1007.3",
	}},
	"mkv_irregular_runs": {signal: signal{extension: "mkv", frameRate: 12.25}, runLength: 3},
	"mkv_negative_start": {signal: signal{extension: "mkv", options: mainOptions + negativeStartOptions + "-3"}},
	"mkv_irregular_pcm":  {signal: signal{extension: "mkv", options: h264Options + "-c:a pcm_s16le -ar 44100"}},
	"vob_lpcm_24_bit":    {signal: signal{extension: "vob", options: dvdOptions + "-c:a pcm_dvd"}},
	"webm_without_cues":  newCase("webm", vp8Options+"-c:a libopus -b:a 160k -live 1", 0),
	"ts_wraparound":      newCase("ts", mainOptions+"-output_ts_offset 95439", 0),
	"ts_forward_jump":    {signal: signal{extension: "ts", videoFilter: jumpFilter, audioFilter: "a" + jumpFilter}},
	"ts_splice_with_new_formats": {
		signal: signal{extension: "ts", options: mainOptions + "-t 3.2"},
		audio:  sweepExpectation{silence: interval{3.2, 3.2}},
		rewriteSource: func(t *testing.T, data []byte) []byte {
			return append(data, signal{
				extension: "ts", options: mainOptions + "-ss 3.2", videoFilter: "scale=320:192", audioFilter: "pan=mono|c0=1.414*c0",
			}.generateSource(t)...)
		},
	},
	"avi_b_frames":         newCase("avi", h264Options+"-c:a pcm_s16le", 22050),
	"mp4_nonstandard_rate": {signal: signal{extension: "mp4", frameRate: 30036.0 / 1001, options: mainOptions + "-g 250"}},
	"mp4_wrong_sync_samples": {
		signal: signal{extension: "mp4", options: mpeg4Options}, rewriteSource: shiftSyncSamples, mayFallBack: true,
	},
	"mp4_short_open_gops": {
		signal: signal{extension: "mp4", frameRate: 2, options: mainOptions + "-g 5 -x264opts open-gop=1"},
	},
	"mkv_mpeg4_from_mp4":         newMergedCase("mp4", mpeg4Options+"-bf 2"),
	"mkv_mpeg4_from_avi":         newMergedCase("avi", mpeg4Options+"-bf 2 -c:a pcm_s16le"),
	"mxf_b_frames":               newCase("mxf", h264Options+"-c:a pcm_s16le", 0),
	"vob_many_frames_per_packet": newCase("vob", mpeg2Options+"-c:a ac3", 0),
	"mp3":                        newCase("mp3", "-vn -q:a 0", 44100),
}

var rareTimingCases = map[string]timingCase{
	"mp4_runs":              {signal: signal{extension: "mp4"}, runLength: 3},
	"mp4_negative_offsets":  newCase("mp4", mainOptions+"-movflags negative_cts_offsets", 0),
	"mp4_late_start":        {signal: signal{extension: "mp4", options: mainOptions + "-output_ts_offset 7.3"}},
	"mp4_late_audio":        newGapCase("mp4", interval{}, interval{0, 3}),
	"mp4_short_video":       newGapCase("mp4", interval{1.6, 7}, interval{}),
	"mp4_hevc":              newCase("mp4", hevcOptions+"-c:a ac3", 0),
	"mp4_1fps":              {signal: signal{extension: "mp4", frameRate: 1}},
	"mp4_120fps":            {signal: signal{extension: "mp4", frameRate: 120}},
	"mp4_intra_refresh":     {signal: signal{extension: "mp4", options: mainOptions + "-intra-refresh 1"}, mayFallBack: true},
	"mp4_h264_without_stss": newRemovedBoxCase("stss", mainOptions),
	"mp4_hevc_without_stss": newRemovedBoxCase("stss", hevcOptions+aacOptions),
	"mp4_vp9_without_stss":  newRemovedBoxCase("stss", "-c:v libvpx-vp9 -deadline realtime -g 37"+aacOptions),
	"mp4_without_ctts":      newRemovedBoxCase("ctts", mainOptions+"-movflags negative_cts_offsets"),
	"mkv_unordered":         newUnorderedCase("mkv"),
	"ts_unordered":          newUnorderedCase("ts"),
	"mpg_h264":              newCase("mpg", h264Options+"-c:a mp2", 0),
	"mxf_open_gop":          newCase("mxf", h264Options+"-x264opts open-gop=1 -g 35 -c:a pcm_s16le", 0),
	"mxf_one_b_frame":       newCase("mxf", h264Options+"-bf 1 -g 12 -c:a pcm_s16le", 0),
	"mov_animation":         newCase("mov", "-c:v qtrle -g 37"+aacOptions, 0),
	"mov_prores":            newCase("mov", "-c:v prores_ks -c:a pcm_s24le", 96000),
	"mkv_gaps":              newGapCase("mkv", interval{1, 4.6}, interval{1.5, 4.5}),
	"mkv_short_audio":       newGapCase("mkv", interval{}, interval{1, 7}),
	"mkv_av1_flac":          newCase("mkv", "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 37 -c:a flac", 96000),
	"mkv_truehd":            newCase("mkv", h264Options+"-c:a truehd -strict -2", 0),
	"mkv_8khz":              newCase("mkv", h264Options+"-c:a pcm_s16le", 8000),
	"mkv_negative_gop":      {signal: signal{extension: "mkv", options: mainOptions + negativeStartOptions + "-0.5"}},
	"mkv_negative_pcm":      newCase("mkv", h264Options+"-c:a pcm_s24le -ar 48000"+negativeStartOptions+"-2.3", 44100),
	"mkv_all_negative":      newCase("mkv", mainOptions+negativeStartOptions+"-20", 0),
	"webm_negative_opus":    newCase("webm", vp8Options+"-c:a libopus -b:a 160k"+negativeStartOptions+"-3", 0),
	"vob_lpcm_16_bit":       newCase("vob", dvdOptions+"-c:a pcm_dvd -sample_fmt s16", 0),
	"vob_lpcm_96khz":        newCase("vob", mpeg2Options+"-c:a pcm_dvd -f dvd", 96000),
	"vob_lpcm_raw":          newCase("vob", mpeg2Options+"-c:a pcm_s16be -f dvd", 0),
	"vob_lpcm_mono": {
		signal: signal{extension: "vob", options: dvdOptions + "-c:a pcm_dvd", audioFilter: "pan=mono|c0=1.414*c0"},
		// Only the first audio packet starts with a whole block. It becomes padding.
		rewriteSource: func(_ *testing.T, data []byte) []byte {
			return bytes.Replace(data, []byte{0, 0, 1, 0xBD}, []byte{0, 0, 1, 0xBE}, 1)
		},
	},
	"mpg_lpcm":            newCase("mpg", mpeg2Options+"-c:a pcm_s16be", 0),
	"webm_vorbis":         newCase("webm", "-c:v libvpx-vp9 -deadline realtime -g 37 -c:a libvorbis -q:a 8", 44100),
	"ts_nonstandard_rate": {signal: signal{extension: "ts", frameRate: 12.25}},
	"ts_gaps":             newGapCase("ts", interval{1, 4.6}, interval{1.5, 4.5}),
	"ts_interlaced":       newCase("ts", mpeg2Options+"-flags +ilme+ildct -c:a mp2", 0),
	"m2ts":                newCase("m2ts", hevcOptions+"-c:a eac3", 0),
	"vob":                 newCase("vob", dvdOptions+"-c:a ac3", 0),
	"mpg":                 newCase("mpg", "-c:v mpeg1video -q:v 3 -c:a mp2", 44100),
	"avi_mpeg4":           newCase("avi", "-c:v mpeg4 -q:v 3 -bf 2 -c:a libmp3lame -q:a 0", 44100),
	"avi_mjpeg":           newCase("avi", "-c:v mjpeg -pix_fmt yuvj422p -c:a adpcm_ms", 0),
	"flv_gaps":            newGapCase("flv", interval{1, 4.6}, interval{1.5, 4.5}),
	"wmv":                 newCase("wmv", "-c:v wmv2 -q:v 3 -c:a wmav2 -b:a 192k", 0),
	"ogv":                 newCase("ogv", "-c:v libtheora -q:v 7 -c:a libvorbis -q:a 8", 44100),
	"mxf":                 newCase("mxf", mpeg2Options+"-c:a pcm_s16le", 0),
	"m4a":                 newCase("m4a", "-vn"+aacOptions, 0),
	"aac":                 newCase("aac", "-vn"+aacOptions, 0),
	"opus":                newCase("opus", "-vn -b:a 160k", 0),
	"flac":                newCase("flac", "-vn", 44100),
	"wav":                 newCase("wav", "-vn", 16000),
}

func TestTiming(t *testing.T) {
	t.Parallel()
	tables := []map[string]timingCase{commonTimingCases}
	if *shouldTestAllFormats {
		tables = append(tables, rareTimingCases)
	}
	for _, table := range tables {
		for name, testCase := range table {
			t.Run(name, testCase.checkTitle)
		}
	}
}

func (c timingCase) generateRewrittenSource(t *testing.T) []byte {
	if c.rewriteSource != nil {
		return c.rewriteSource(t, c.generateSource(t))
	}
	return c.generateSource(t)
}

func (c timingCase) checkTitle(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, c.generateRewrittenSource(t))
	seconds := title.Manifest.Duration.Seconds()
	require.InDelta(t, signalSeconds-c.audio.skippedSeconds, seconds, max(1/c.getFrameRate(), 0.07))
	require.NotNil(t, title.Manifest.FindTrack(firstAudioTrack))
	require.Equal(t, strings.Contains(c.options, "-vn"), title.Manifest.FindTrack(segment.Track360p) == nil)
	for _, info := range title.Manifest.Tracks {
		track := title.encodeTrack(t, info.Track, cmp.Or(c.runLength, 1))
		requireContiguousTimestamps(t, track)
		if info.Track == firstAudioTrack {
			samples := decodeSamples(t, track)
			require.InDelta(t, seconds*48000, len(samples), 1024)
			require.NoError(t, c.audio.checkSamples(samples))
		} else {
			require.Equal(t, fmt.Sprint(c.listExpectedFrames(seconds)), fmt.Sprint(decodeFrameNumbers(t, track)))
		}
	}
	if !c.mayFallBack {
		require.Empty(t, title.warnings.String())
	}
}

func (c timingCase) listExpectedFrames(seconds float64) (numbers []int) {
	rate := c.getFrameRate()
	step, first := max(int(math.Round(rate/30)), 1), int(c.audio.skippedSeconds*rate)
	for number := first; number < first+int(math.Round(seconds*rate)); number += step {
		if c.still.contains(float64(number) / rate) {
			numbers = append(numbers, int(c.still.start*rate))
		} else {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestTitleKeepsItsBFramesOnAnyWorker(t *testing.T) {
	t.Parallel()
	testCase := commonTimingCases["mp4"]
	title := probeTitle(t, testCase.generateSource(t))
	prober, err := New(Config{UsesBFrames: true})
	require.NoError(t, err)
	defer prober.Close()
	title.Probe, err = prober.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	track := title.encodeTrack(t, segment.Track360p, 2)
	requireContiguousTimestamps(t, track)
	require.Equal(t, testCase.listExpectedFrames(signalSeconds), decodeFrameNumbers(t, track))
	require.NotEmpty(t, runFFmpeg(t, track, "-i - -vf select='eq(pict_type,B)' -f rawvideo -"))
}

func TestSegmentMustMatchItsInitSegment(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=s=64x64:d=1"))
	title.Manifest.Tracks[0].Width = 32
	segments, err := title.encodeRun(t, segment.Track360p, 0, 1)
	require.ErrorContains(t, err, "differs from its init segment")
	require.Empty(t, segments)
}

func TestLastSegmentOfEveryTrackHasAFrame(t *testing.T) {
	t.Parallel()
	for frameCount, expectedSegmentCount := range map[int]uint32{1: 1, 60: 1, 61: 2} {
		options := fmt.Sprint(mainOptions, "-t ", (float64(frameCount)-0.1)*1001/30000)
		title := probeTitle(t, signal{extension: "mp4", frameRate: 30000.0 / 1001, options: options}.generateSource(t))
		require.Equal(t, expectedSegmentCount, title.Manifest.SegmentCount())
		numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2))
		require.Len(t, numbers, frameCount)
		require.Equal(t, frameCount-1, slices.Max(numbers))
		requireContiguousTimestamps(t, title.encodeTrack(t, firstAudioTrack, 2))
	}
}
