package ffmpeg

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

const irregularGOPOptions = mainOptions + " -g 999 -force_key_frames 0.2,1.1,1.9,4.9,6.3 -forced-idr 1 "

func probeWithOriginal(t testing.TB, data []byte) *testTitle {
	return probeWithLimits(t, data, remux.Limits{VideoBitsPerSecond: 8_000_000})
}

func probeWithLimits(t testing.TB, data []byte, limits remux.Limits) *testTitle {
	title := newTestTitle(t, data)
	title.encoder.copyLimits = limits
	var err error
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	return title
}

// buildTrack builds the segments of track in random order, and returns them after the init segment.
func (title *testTitle) buildTrack(t *testing.T, track segment.Track, build func(index uint32) ([]byte, error)) [][]byte {
	info := title.Manifest.FindTrack(track)
	require.NotNil(t, info, "%s: %v", track, title.Manifest.Original.Refusals)
	segments := make([][]byte, title.Manifest.GetTimeline(info).CountSegments())
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(segments)) {
		var err error
		segments[index], err = build(uint32(index))
		require.NoError(t, err)
	}
	return slices.Insert(segments, 0, info.InitSegment)
}

func (title *testTitle) remuxTrack(t *testing.T, track segment.Track) [][]byte {
	return title.buildTrack(t, track, func(index uint32) ([]byte, error) {
		return title.encoder.Remux(t.Context(), title.newJob(track, index, index+1))
	})
}

// hashFrames returns the presentation time and the MD5 of each frame that the ffmpeg options select.
func hashFrames(t *testing.T, data []byte, options string) (seconds []float64, hashes []string) {
	var tick, timescale float64
	output := runFFmpeg(t, nil, "-xerror -copyts -i %s %s -f framemd5 -", writeTemporaryFile(t, "input", data), options)
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", "")); line[0] != '#' {
			ticks, err := strconv.ParseFloat(fields[2], 64)
			require.NoError(t, err)
			seconds, hashes = append(seconds, ticks*tick/timescale), append(hashes, fields[5])
		}
		_, _ = fmt.Sscanf(line, "#tb 0: %f/%f", &tick, &timescale)
	}
	return seconds, hashes
}

func remuxWithMkvmerge(options ...string) func(*testing.T, []byte) []byte {
	return func(t *testing.T, data []byte) []byte {
		path := writeTemporaryFile(t, "input.mp4", data)
		output, err := exec.Command("mkvmerge", slices.Concat([]string{"-o", path + ".mkv"}, options, []string{path})...).Output()
		require.NoError(t, err, "%s", output)
		data, err = os.ReadFile(path + ".mkv")
		require.NoError(t, err)
		return data
	}
}

func copyWithOptions(inputOptions string) func(*testing.T, []byte) []byte {
	return func(t *testing.T, data []byte) []byte {
		return generateFile(t, "mp4", "%s -i %s -c copy", inputOptions, writeTemporaryFile(t, "input.mp4", data))
	}
}

type originalCase struct {
	signal
	rewriteSource func(*testing.T, []byte) []byte
}

func (c originalCase) generateTitle(t *testing.T) *testTitle {
	c.extension = cmp.Or(c.extension, "mp4")
	data := c.generateSource(t)
	if c.rewriteSource != nil {
		data = c.rewriteSource(t, data)
	}
	return probeWithOriginal(t, data)
}

func parseTimescale(t *testing.T, initSegment []byte) uint32 {
	file, err := mp4.DecodeFile(bytes.NewReader(initSegment))
	require.NoError(t, err)
	return file.Moov.Trak.Mdia.Mdhd.Timescale
}

func TestOriginalHasTheFramesAndTimesOfItsSource(t *testing.T) {
	t.Parallel()
	irregular := signal{options: irregularGOPOptions, frameRate: 30000.0 / 1001, sampleRate: 44100}
	for name, testCase := range map[string]originalCase{
		"irregular GOPs at 29.97": {signal: irregular},
		"mkvmerge with lacing":    {signal: irregular, rewriteSource: remuxWithMkvmerge()},
		"Matroska with mono":      {signal: signal{extension: "mkv", options: mainOptions + "-ac 1", frameRate: 24000.0 / 1001}},
		"QuickTime, Baseline":     {signal: signal{extension: "mov", options: mainOptions + "-profile:v baseline"}},
		"empty edit":              {signal: signal{options: mainOptions + "-output_ts_offset 7.3"}},
		"edit from a keyframe":    {rewriteSource: copyWithOptions("-ss 1.48")},
		"fragmented":              {signal: signal{options: mainOptions + "-movflags frag_keyframe+delay_moov"}},
		"negative offsets":        {signal: signal{options: mainOptions + "-movflags negative_cts_offsets"}},
		"variable frame rate":     {signal: signal{frameRate: 60, videoFilter: "select='not(between(t,2.1,3.5))'"}},
		"B-frames that slow down": {signal: signal{videoFilter: "select='lt(t,3)+not(mod(n,18))'"}},
		"59.94":                   {signal: signal{frameRate: 60000.0 / 1001, options: mainOptions + "-g 38"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := testCase.generateTitle(t)
			const decodeVideo, copyAudio = "-an -fps_mode passthrough -enc_time_base 1:120000", "-vn -c copy"
			expectedSeconds, expectedHashes := hashFrames(t, title.file.data, decodeVideo)
			segments, origin := title.remuxTrack(t, segment.TrackOriginal), expectedSeconds[0]
			seconds, hashes := hashFrames(t, slices.Concat(segments...), decodeVideo)
			require.Equal(t, expectedHashes, hashes)
			for index := range seconds {
				require.InDelta(t, expectedSeconds[index]-origin, seconds[index], 0.0011, "frame %d", index)
			}
			require.Equal(t, parseTimescale(t, title.Manifest.Tracks[0].InitSegment), parseTimescale(t, segments[0]))
			// The last segment decodes alone, from the time in the manifest.
			starts := title.Manifest.FindTrack(segment.TrackOriginal).Starts
			seconds, hashes = hashFrames(t, slices.Concat(segments[0], segments[starts.Len()]), decodeVideo)
			require.Equal(t, expectedHashes[len(expectedHashes)-len(hashes):], hashes)
			require.InDelta(t, starts.Get(starts.Len()-1).Seconds(), seconds[0], 1e-6)

			expectedSeconds, expectedHashes = hashFrames(t, title.file.data, copyAudio)
			audio := slices.Concat(title.remuxTrack(t, firstAudioTrack.ToCopied())...)
			seconds, hashes = hashFrames(t, audio, copyAudio)
			first := slices.Index(expectedHashes, hashes[1]) - 1
			require.Less(t, seconds[0], 0.024)
			require.InDelta(t, title.Manifest.Duration.Seconds(), seconds[len(seconds)-1], 0.025)
			for index := 1; index < min(len(hashes), len(expectedHashes)-first); index++ {
				require.Equal(t, expectedHashes[first+index], hashes[index], "audio frame %d", index)
				require.InDelta(t, expectedSeconds[first+index]-origin, seconds[index], 0.0022, "audio frame %d", index)
			}
			require.Len(t, decodeSamples(t, audio), 1024*len(hashes))
		})
	}
}

func TestUnsuitableStreamsAreNotCopied(t *testing.T) {
	t.Parallel()
	withOptions := func(options string) originalCase { return originalCase{signal: signal{options: mainOptions + options}} }
	for track, cases := range map[segment.Track]map[string]originalCase{
		segment.TrackOriginal: {
			"codec is mpeg4":                 {signal: signal{options: "-c:v mpeg4"}},
			"not one continuous track":       {signal: signal{extension: "ts"}},
			"no index of keyframes":          {signal: signal{extension: "mkv", options: mainOptions + "-live 1"}},
			"compressed":                     {rewriteSource: remuxWithMkvmerge("--compression", "0:zlib")},
			"8-bit 4:2:0":                    withOptions("-pix_fmt yuv420p10le"),
			"profile is 244":                 withOptions("-qp 0"),
			"level is 6":                     withOptions("-level 6"),
			"interlaced":                     withOptions("-flags +ildct"),
			"HDR":                            {signal: signal{videoFilter: "setparams=color_trc=smpte2084"}},
			"pixel aspect ratio is 6":        withOptions("-aspect 10"),
			"is open":                        withOptions("-g 35 -x264-params open-gop=1:b-adapt=0:scenecut=0"),
			"refer to frames outside":        {signal: signal{extension: "mkv", options: mainOptions + "-g 35 -x264opts open-gop=1"}},
			"not an IDR frame":               withOptions("-bf 0 -x264-params intra-refresh=1"),
			"first keyframe is at 480ms":     {rewriteSource: copyWithOptions("-ss 1")},
			"video ends":                     {signal: signal{videoFilter: "trim=end=3"}},
			"above --original-max-bitrate 8": {signal: signal{videoFilter: "scale=320:192,noise=alls=99:allf=t", options: "-qp 1"}},
			"mirrored": {rewriteSource: func(_ *testing.T, data []byte) []byte {
				const matrixOffset, minusOne = 44, 0xffff0000
				binary.BigEndian.PutUint32(data[bytes.Index(data, []byte("tkhd"))+matrixOffset:], minusOne)
				return data
			}},
			"expected at most 1m20s": {signal: signal{videoFilter: "tpad=stop=1900", options: h264Options + "-g 9999 -an"}},
			"expected at most 4194304": {signal: signal{
				videoFilter: "tpad=stop=200,noise=alls=99:allf=t", options: h264Options + "-g 999 -qp 9 -an",
			}},
			"parameter sets change": {signal: signal{extension: "h264", options: "-bf 0"}, rewriteSource: appendOtherParameters},
		},
		firstAudioTrack.ToCopied(): {
			"codec is ac3":       withOptions("-c:a ac3"),
			"configuration is 0": withOptions("-ac 6 -aac_pce 1"),
			"multiple of 20 ms":  withOptions("-c:a libopus -ar 48000 -frame_duration 10"),
			"not AAC-LC":         withOptions("-profile:a aac_main"),
			"covers only":        {signal: signal{audioFilter: "atrim=end=6"}},
		},
	} {
		for reason, testCase := range cases {
			t.Run(reason, func(t *testing.T) {
				t.Parallel()
				manifest := testCase.generateTitle(t).Manifest
				require.Contains(t, manifest.Original.Refusals[track], reason, manifest.Original.Refusals)
				require.Nil(t, manifest.FindTrack(track))
			})
		}
	}
}

func appendOtherParameters(t *testing.T, stream []byte) []byte {
	stream = append(stream, signal{extension: "h264", options: "-bf 0 -coder vlc"}.generateSource(t)...)
	return generateFile(t, "mp4", "-i %s -c copy", writeTemporaryFile(t, "input.h264", stream))
}

// The probe reads only a few packets of a large source, so each remux must check its own.
func TestFaultsThatTheProbeDoesNotRead(t *testing.T) {
	t.Parallel()
	data := generateLargeSource(t, "mkv", "-c:a aac -aac_coder fast -af aselect='not(between(t,20.5,21.5))'", 120)
	title := probeWithOriginal(t, data)
	require.Less(t, title.file.readBytes.Load(), title.file.Size()/4)
	remuxSegment := func(track segment.Track) ([]byte, error) {
		require.NotNil(t, title.Manifest.FindTrack(track), title.Manifest.Original.Refusals)
		return title.encoder.Remux(t.Context(), title.newJob(track, 10, 11))
	}

	audio, err := remuxSegment(firstAudioTrack.ToCopied())
	require.NoError(t, err)
	samples := decodeSamples(t, slices.Concat(title.Manifest.FindTrack(firstAudioTrack.ToCopied()).InitSegment, audio))
	require.InDelta(t, 2*44100, len(samples), 1024)
	require.Zero(t, slices.Max(samples[27000:64000]), "the gap is silent")
	require.Greater(t, slices.Max(samples[68000:69000]), float32(0.1), "the audio resumes in time")

	video, err := remuxSegment(segment.TrackOriginal)
	require.NoError(t, err)
	frames, err := fragment.ParseSamples(video)
	require.NoError(t, err)
	damaged := slices.Clone(frames[7].Data)
	clear(damaged[100:200])
	title.file.data = bytes.ReplaceAll(data, frames[7].Data, damaged)
	_, err = remuxSegment(segment.TrackOriginal)
	require.ErrorIs(t, err, media.ErrNeedsEncode)
	_, err = title.encodeRun(t, segment.TrackOriginal, 10, 11)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
}

func TestAlignedSegmentsStartAtTheKeyframesOfTheOriginal(t *testing.T) {
	t.Parallel()
	title := originalCase{signal: signal{options: irregularGOPOptions, frameRate: 30000.0 / 1001}}.generateTitle(t)
	encoded, err := title.encodeRun(t, segment.Track360p, 0, title.Manifest.SegmentCount())
	require.NoError(t, err)
	single, err := title.encodeRun(t, segment.Track360p, 0, 1)
	require.NoError(t, err)
	encoded[0] = single[0]
	encoded[2], err = title.joinParts(2, title.encodeParts(t, 2, 3))
	require.NoError(t, err)
	aligned := title.Manifest.FindTrack(segment.Track360p.ToAligned())
	segments := title.buildTrack(t, aligned.Track, func(index uint32) ([]byte, error) {
		cut := fragment.NewCut(title.Manifest, aligned, index)
		return cut.Join(encoded[cut.Sources.Start:cut.Sources.End])
	})
	require.EqualValues(t, 3, aligned.Starts.Len())
	requireContiguousTimestamps(t, slices.Concat(segments...))
	frameCount := 0
	for index := range aligned.Starts.Len() {
		require.InDelta(t, time.Duration(frameCount)*1001*time.Second/30000, aligned.Starts.Get(index), 1000)
		for _, number := range decodeFrameNumbers(t, slices.Concat(segments[0], segments[1+index])) {
			require.Equal(t, frameCount, number)
			frameCount++
		}
	}
	require.Equal(t, 195, frameCount)
}

func TestVideoThatNeverLeavesTheReorderBufferHasNoOriginal(t *testing.T) {
	t.Parallel()
	for options, hasOriginal := range map[string]bool{
		"-t 0.1": false, "-t 0.2": false, "-t 0.3": true, "-t 0.2 -bf 0": true,
	} {
		for _, extension := range []string{"mp4", "mkv"} {
			title := probeWithOriginal(t, generateFile(t, extension,
				"-f lavfi -i testsrc2=r=10 -f lavfi -i sine -c:v libx264 -preset veryfast %s", options))
			require.Equal(t, hasOriginal, title.Manifest.FindTrack(segment.TrackOriginal) != nil, "%s %s", extension, options)
		}
	}
}
