package ffmpeg

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

const (
	hevcEncoder = "-c:v libx265 -preset ultrafast -g 40 -x265-params log-level=none:pools=1:scenecut=0:open-gop=0"
	vp9Encoder  = "-c:v libvpx-vp9 -g 40 -cpu-used 8 -auto-alt-ref 1 -lag-in-frames 16"
	av1Encoder  = "-c:v libaom-av1 -g 40 -cpu-used 8 -lag-in-frames 8"
)

// generateFilm returns 5 s of video and of a tone.
func generateFilm(t *testing.T, extension, options string) []byte {
	return generateFile(t, extension, "-f lavfi -i testsrc2=s=96x64:r=30000/1001:d=5 -f lavfi -i sine=d=5:r=48000 %s", options)
}

// indexWithOriginal returns an indexed title that can have copied tracks.
func indexWithOriginal(t *testing.T, data []byte) *testTitle {
	title := newTestTitle(t, data)
	title.encoder.copyLimits = remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond}
	return title.indexSource(t)
}

// requireExactVideo compares the frames and times of the original with those of the source, and then each segment alone.
func (title *testTitle) requireExactVideo(t *testing.T) {
	const decodeVideo = "-an -fps_mode passthrough -enc_time_base 1:120000"
	expectedSeconds, expectedHashes := hashFrames(t, title.file.data, decodeVideo)
	segments := title.remuxTrack(t, segment.TrackOriginal)
	seconds, hashes := hashFrames(t, slices.Concat(segments...), decodeVideo)
	require.Equal(t, expectedHashes, hashes)
	for index := range seconds {
		require.InDelta(t, expectedSeconds[index]-expectedSeconds[0], seconds[index], 0.0011, "frame %d", index)
	}
	starts := title.Manifest.FindTrack(segment.TrackOriginal).Starts
	for index := range int(starts.Len()) {
		start := starts.Get(uint32(index))
		seconds, hashes = hashFrames(t, slices.Concat(segments[0], segments[1+index]), decodeVideo)
		require.InDelta(t, start.Seconds(), seconds[0], 1e-4)
		require.Equal(t, expectedHashes[:len(hashes)], hashes, "segment %d", index)
		expectedHashes = expectedHashes[len(hashes):]
	}
	require.Empty(t, expectedHashes)
}

// requireExactAudio compares the decoded samples of the copied audio with those of the source, at the same times.
func (title *testTitle) requireExactAudio(t *testing.T) {
	const copyAudio = "-vn -c copy"
	videoSeconds, _ := hashFrames(t, title.file.data, "-an -fps_mode passthrough -frames 1 -enc_time_base 1:120000")
	options := copyAudio
	if title.file.data[0] == 0x47 || title.file.data[4] == 0x47 {
		options += " -bsf:a aac_adtstoasc"
	}
	expectedSeconds, expectedHashes := hashFrames(t, title.file.data, options)
	audio := slices.Concat(title.remuxTrack(t, firstAudioTrack.ToCopied())...)
	seconds, hashes := hashFrames(t, audio, copyAudio)
	first := slices.Index(expectedHashes, hashes[1]) - 1
	require.InDelta(t, title.Manifest.Duration.Seconds(), seconds[len(seconds)-1], 0.061)
	for index := 1; index < min(len(hashes), len(expectedHashes)-first); index++ {
		require.Equal(t, expectedHashes[first+index], hashes[index], "frame %d", index)
		require.InDelta(t, expectedSeconds[first+index]-videoSeconds[0], seconds[index], 0.0022, "frame %d", index)
	}
	// The sample entry must give a decoder the layout and the gain of the source.
	const decodeAudio = "-vn -af atrim=start_sample=48000:end_sample=96000,astats=metadata=1:measure_overall=none," +
		"ametadata=print:file=- -f null -"
	listLevels := func(data []byte) (levels []string) {
		output := runFFmpeg(t, nil, "-xerror -i %s %s", writeTemporaryFile(t, "input", data), decodeAudio)
		for line := range strings.Lines(string(output)) {
			if strings.HasPrefix(line, "frame:") {
				levels = nil
			} else if name, value, _ := strings.Cut(line, "="); strings.HasSuffix(name, "RMS_level") {
				levels = append(levels, name+value[:min(len(value), 5)])
			}
		}
		return levels
	}
	require.NotEmpty(t, listLevels(audio))
	require.Equal(t, listLevels(title.file.data), listLevels(audio))
}

func TestOriginalsOfEachCodecHaveTheFramesOfTheirSource(t *testing.T) {
	t.Parallel()
	const surround = " -af pan=5.1|c0=c0|c1=0.5*c0|c2=0.3*c0|c3=0*c0|c4=0.2*c0|c5=0.1*c0"
	for name, testCase := range map[string]struct{ options, codecs string }{
		"hevc.mp4":      {hevcEncoder + " -c:a libopus -strict -2", "hvc1.1.6.L30.90,opus"},
		"hevc.mkv":      {hevcEncoder + ":repeat-headers=1 -pix_fmt yuv420p10le -c:a aac" + surround, "hvc1.2.4.L30.90,mp4a.40.2"},
		"vp9.webm":      {vp9Encoder + " -c:a libopus -ac 2", "vp09.00.10.08,opus"},
		"vp9.mp4":       {vp9Encoder + " -pix_fmt yuv420p10le -c:a aac -ac 8", "vp09.02.10.10,mp4a.40.2"},
		"av1.mkv":       {av1Encoder + " -c:a libopus -frame_duration 60" + surround, "av01.0.00M.08,opus"},
		"av1.mp4":       {av1Encoder + " -pix_fmt yuv420p10le -c:a aac -ac 3 -channel_layout 3.0", "av01.0.00M.10,mp4a.40.2"},
		"h264.ts":       {"-c:v libx264 -g 40 -c:a aac", "avc1.64000A,mp4a.40.2"},
		"h264.m2ts":     {"-c:v libx264 -g 40 -x264-params slices=2 -c:a aac -ar 44100", "avc1.64000A,"},
		"hevc-wraps.ts": {hevcEncoder + " -c:a aac -ac 2 -output_ts_offset 95440", "hvc1.1.6.L30.90,mp4a.40.2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := indexWithOriginal(t, generateFilm(t, name, testCase.options))
			title.requireExactVideo(t)
			videoCodec, audioCodec, _ := strings.Cut(testCase.codecs, ",")
			require.Equal(t, videoCodec, title.Manifest.FindTrack(segment.TrackOriginal).Codec)
			require.False(t, title.Manifest.FindTrack(firstAudioTrack).CopiesPackets)
			if audioCodec != "" {
				title.requireExactAudio(t)
				require.Equal(t, audioCodec, title.Manifest.FindTrack(firstAudioTrack.ToCopied()).Codec)
			}
		})
	}
}

func TestGapInCopiedOpusOrSurroundAudioIsSilent(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"aac -ac 6", "aac -ac 8", "aac -ac 4", "libopus", "libopus -ac 6 -frame_duration 40"} {
		complete := writeTemporaryFile(t, "film.mkv",
			generateFilm(t, "mkv", "-c:v libx264 -preset ultrafast -af pan=stereo|c0=c0|c1=c0 -c:a "+options))
		title := probeWithOriginal(t, generateFile(t, "mkv", `-i %s -c copy -bsf:a noise=drop=between(pts*tb\,2.5\,3.5)`, complete))
		samples := decodeSamples(t, slices.Concat(title.remuxTrack(t, firstAudioTrack.ToCopied())...))
		require.InDelta(t, 5*48000, len(samples), 2000, options)
		require.Less(t, math.Abs(float64(slices.Max(samples[130_000:165_000]))), 1e-4, options)
		require.Greater(t, slices.Max(samples[175_000:180_000]), float32(0.01), options)
	}
}

func TestLostPacketsOfOpusOrSurroundAudioKeepTheVersion(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"aac -ac 6", "libopus -ac 2"} {
		// The probe inspects only the first audio frames of a source of this size.
		complete := writeTemporaryFile(t, "film.mkv", generateFile(t, "mkv",
			"-f lavfi -i testsrc2=s=640x360:r=25:d=8,noise=alls=60:allf=t -f lavfi -i anoisesrc=d=8:r=48000:seed=1 "+
				"-c:v libx264 -preset ultrafast -g 50 -b:v 10M -c:a %s", options))
		probeFiltered := func(filter string) *testTitle {
			data := generateFile(t, "mkv", "-i %s -c copy -bsf:a %s", complete, filter)
			require.Greater(t, len(data), remux.MaxFullyInspectedBytes)
			return probeWithLimits(t, data, remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond})
		}
		title := probeFiltered(`noise=drop=between(pts*tb\,2.5\,5.5)*not(mod(n\,7))`)
		expectedSeconds, expectedHashes := hashFrames(t, title.file.data, "-vn -c copy")
		videoSeconds, _ := hashFrames(t, title.file.data, "-an -fps_mode passthrough -frames 1 -enc_time_base 1:120000")
		seconds, hashes := hashFrames(t, slices.Concat(title.remuxTrack(t, firstAudioTrack.ToCopied())...), "-vn -c copy")
		for index := 2; index < len(expectedHashes)-2; index++ {
			require.Contains(t, hashes, expectedHashes[index], "%s: frame %d", options, index)
			require.InDelta(t, expectedSeconds[index]-videoSeconds[0], seconds[slices.Index(hashes, expectedHashes[index])], 0.0022)
		}

		// These are the timestamps after a change of the sample rate from 48 kHz to 44.1 and to 24 kHz.
		for _, excessRatio := range []string{"0.0884", "1"} {
			title = probeFiltered(`setts=ts=TS+max(TS-2500\,0)*` + excessRatio + `,noise=drop=gt(pts*tb\,8)`)
			require.NotNil(t, title.Manifest.FindTrack(firstAudioTrack.ToCopied()), title.Manifest.Original.Refusals)
			_, err := title.encoder.Remux(t.Context(), title.newJob(firstAudioTrack.ToCopied(), 2, 3))
			require.ErrorIs(t, err, media.ErrUnreplaceable, "%s: %s", options, excessRatio)
		}
	}
}

func TestUnsuitableStreamsOfOtherCodecsAreNotCopied(t *testing.T) {
	t.Parallel()
	for reason, options := range map[string]string{
		"is open":            hevcEncoder + ":open-gop=1",
		"not an IDR frame":   hevcEncoder + ":open-gop=1:bframes=0",
		"HEVC profile is 4":  hevcEncoder + " -pix_fmt yuv422p",
		"format is yuv444p":  vp9Encoder + " -pix_fmt yuv444p",
		"HDR or unusual col": av1Encoder + " -color_trc smpte2084",
	} {
		manifest := probeWithOriginal(t, generateFilm(t, "mp4", options)).Manifest
		require.Contains(t, manifest.Original.Refusals[segment.TrackOriginal], reason)
	}
}

func TestSegmentThatNoEncodeCanReplaceEndsTheCopy(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mp4", "-f lavfi -i testsrc2=s=320x240:r=25:d=16,noise=alls=60:allf=t "+
		"-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50 -b:v 7M -colorspace bt709")
	require.Greater(t, len(data), remux.MaxFullyInspectedBytes)
	title := probeWithLimits(t, data, remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond})
	samples, err := fragment.ParseSamples(title.remuxTrack(t, segment.TrackOriginal)[1+4])
	require.NoError(t, err)
	keyframe := data[max(bytes.Index(data, samples[0].Data), 0):][:len(samples[0].Data)]

	const frameTypeFlag = 0x04
	keyframe[0] |= frameTypeFlag
	_, err = title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, 4, 5))
	require.ErrorIs(t, err, media.ErrUnreplaceable)
	require.NotErrorIs(t, err, media.ErrNeedsEncode)
	probe, err := title.encoder.ExcludeUnreplaceableCopies().Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	require.Contains(t, probe.Manifest.Original.Refusals[segment.TrackOriginal], "no encode can replace")

	clear(keyframe)
	_, err = title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, 4, 5))
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	require.NotErrorIs(t, err, segment.ErrSuperseded)
	require.NotErrorIs(t, err, media.ErrNeedsEncode)
}

func TestGainedOriginalWithAnOpenGOPKeepsTheStoredVersion(t *testing.T) {
	t.Parallel()
	generatePart := func(options string) string {
		return writeTemporaryFile(t, "part.mp4", generateFile(t, "mp4",
			"-f lavfi -i testsrc2=s=320x240:r=25:d=3.2,noise=alls=60:allf=t -qp 12 %s%s", hevcEncoder, options))
	}
	closed, open := "file "+generatePart("")+"\n", "file "+generatePart(":open-gop=1")+"\n"
	for _, testCase := range []struct {
		list                                string
		isLarge, isIndexed, expectsOriginal bool
	}{
		{list: closed + open + strings.Repeat(closed, 6)},
		{list: closed + open + strings.Repeat(closed, 6), isLarge: true},
		{list: closed + open + strings.Repeat(closed, 6), isLarge: true, isIndexed: true},
		{list: strings.Repeat(closed, 8), expectsOriginal: true},
		{list: strings.Repeat(closed, 8), isLarge: true},
		{list: strings.Repeat(closed, 8), isLarge: true, isIndexed: true, expectsOriginal: true},
	} {
		arguments := "-f concat -safe 0 -i %s -c copy"
		if testCase.isLarge {
			arguments += " -reserve_index_space 70000000"
		}
		title := probeTitle(t, generateFile(t, "mkv", arguments, writeTemporaryFile(t, "list", []byte(testCase.list))))
		require.Greater(t, len(title.file.data), remux.MaxFullyInspectedBytes)
		title.encoder.copyLimits = remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond}
		probe, err := title.reprobeSource(t)
		require.NoError(t, err)
		if title.Probe = probe; testCase.isIndexed {
			title.encoder.copyLimits.Stored = probe.Manifest
			require.NoError(t, encoder.CompareFields(probe.Manifest, title.indexSource(t).Manifest.OmitAddedCopies(probe.Manifest)))
		}
		if testCase.expectsOriginal {
			require.Len(t, title.remuxTrack(t, segment.TrackOriginal), 1+int(title.Manifest.Original.Tracks[0].Starts.Len()))
		} else {
			require.Empty(t, title.Manifest.Original.Tracks, testCase)
			require.Contains(t, title.Manifest.Original.Refusals[segment.TrackOriginal], "no encode can replace")
		}
	}
}

func TestRenditionsAreAlignedWithLongGOPsOfVP9(t *testing.T) {
	t.Parallel()
	require.True(t, probeWithOriginal(t, generateFilm(t, "webm", vp9Encoder+" -g 100")).Manifest.Original.HasAlignedRenditions)
}

func TestStoredVersionGainsAnOriginalWithoutOtherChanges(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{"vp9.webm": vp9Encoder + " -c:a libopus", "h264.mp4": "-g 100"} {
		title := probeTitle(t, generateFilm(t, name, options))
		title.encoder.copyLimits = remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond, AudioBitsPerSecond: 1e6}
		probe, err := title.reprobeSource(t)
		require.NoError(t, err)
		require.Len(t, probe.Manifest.Original.Tracks, 2)
		require.False(t, probe.Manifest.Original.HasAlignedRenditions, "the stored segments lack those keyframes")

		title.Probe, title.encoder.copyLimits = probe, remux.Limits{}
		title.requireExactVideo(t)
		probe, err = title.reprobeSource(t)
		require.NoError(t, err)
		require.Equal(t, title.Manifest.Original, probe.Manifest.Original)
	}
}

func TestSlowVideoWithBFramesKeepsTheDurationOfEachFrame(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options     string
		hasOverlaps bool
	}{
		"one-fps.mp4":       {"-r 1 -g 9", true},
		"nine-fps.mkv":      {"-r 9 -g 25", true},
		"variable.mkv":      {`-vf select=lt(mod(n\,30)\,4)+eq(mod(n\,30)\,19) -fps_mode vfr -g 12`, true},
		"hevc.mp4":          {"-r 2 " + hevcEncoder + ":keyint=15", true},
		"no-reordering.mp4": {"-r 1 -g 9 -bf 0", false},
		"ten-fps.mkv":       {"-r 10 -g 50", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeWithOriginal(t, generateFile(t, name, "-f lavfi -i testsrc2=s=96x64:r=30:d=20 %s", test.options))
			title.requireExactVideo(t)
			require.Equal(t, test.hasOverlaps, title.Manifest.Original.HasOverlaps)
			if !test.hasOverlaps {
				return
			}
			durations := map[int64]int64{}
			for _, data := range title.remuxTrack(t, segment.TrackOriginal)[1:] {
				box, err := mp4.DecodeBox(0, bytes.NewReader(data))
				require.NoError(t, err)
				for _, track := range box.(*mp4.MoofBox).Trafs {
					decodeTime := int64(track.Tfdt.BaseMediaDecodeTime())
					for _, sample := range cmp.Or(track.Trun, &mp4.TrunBox{}).Samples {
						require.GreaterOrEqual(t, sample.CompositionTimeOffset, int32(0))
						durations[decodeTime+int64(sample.CompositionTimeOffset)] = int64(sample.Dur)
						decodeTime += int64(sample.Dur)
					}
				}
			}
			var end int64
			for _, ticks := range slices.Sorted(maps.Keys(durations)) {
				require.Equal(t, end, ticks)
				end += durations[ticks]
			}
		})
	}
}

func TestTransportPacketWithAnErrorGetsAReplacement(t *testing.T) {
	t.Parallel()
	const packetBytes, videoHeader, errorFlag = 188, "\x47\x01\x00", 0x80
	title := indexWithOriginal(t, generateFilm(t, "ts", "-c:v libx264 -g 40 -an"))
	offset := len(title.file.data) / packetBytes / 2 * packetBytes
	for !bytes.HasPrefix(title.file.data[offset:], []byte(videoHeader)) {
		offset += packetBytes
	}
	title.file.data[offset+1] |= errorFlag
	segments, isReplaced := title.buildOriginal(t)
	require.Len(t, isReplaced, 1)
	_, hashes := hashFrames(t, slices.Concat(segments...), "-fps_mode passthrough")
	require.Len(t, hashes, 150)
}
