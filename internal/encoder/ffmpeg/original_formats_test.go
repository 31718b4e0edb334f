package ffmpeg

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// joinEncodedParts encodes 2 s with each element of options, and joins their packets in a file with extension.
func joinEncodedParts(t *testing.T, partExtension, extension string, options ...string) []byte {
	var list strings.Builder
	for _, partOptions := range options {
		part := generateFile(t, partExtension, "-f lavfi -i testsrc2=s=96x64:r=25:d=2 %s", partOptions)
		fmt.Fprintf(&list, "file %s\n", writeTemporaryFile(t, "part."+partExtension, part))
	}
	return generateFile(t, extension, "-f concat -safe 0 -i %s -c copy", writeTemporaryFile(t, "list", []byte(list.String())))
}

func TestOriginalKeepsTheFormatOfItsInitSegment(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{vp9Encoder, av1Encoder} {
		for change, reason := range map[string]string{
			"-s 48x64": "changes its shape", "-s 96x32": "changes its shape", "-colorspace bt470bg": "colours change",
			"-color_range pc": "colours change", "-colorspace bt2020nc": "colours change", "-s 48x32": "",
		} {
			for _, extension := range []string{"webm", "mp4"} {
				first := codec + " -colorspace bt709 "
				title := probeWithOriginal(t, joinEncodedParts(t, "ivf", extension, first, first+change+" -vf setsar=1", first))
				require.Equal(t, reason == "", title.Manifest.FindTrack(segment.TrackOriginal) != nil, "%s %s", codec, change)
				require.Contains(t, title.Manifest.Original.Refusals[segment.TrackOriginal], reason)
			}
		}
	}
}

// listBitstreamFormats returns the aspect ratio and the matrix of the original's first frame, without its container.
func (title *testTitle) listBitstreamFormats(t *testing.T) []string {
	track := slices.Concat(title.remuxTrack(t, segment.TrackOriginal)...)
	extension := map[bool]string{true: "hevc", false: "ivf"}[strings.HasPrefix(title.Manifest.Original.Tracks[0].Codec, "hvc1")]
	stream := generateFile(t, extension, "-i %s -c copy", writeTemporaryFile(t, "track.mp4", track))
	output, err := exec.Command("ffprobe", "-v", "error", "-of", "csv=p=0", "-show_entries", "frame=sample_aspect_ratio,color_space",
		writeTemporaryFile(t, "stream."+extension, stream)).Output()
	require.NoError(t, err)
	return strings.Fields(strings.NewReplacer(",", " ", "N/A", "1:1").Replace(string(output)))[:2]
}

func TestBitstreamOfAnOriginalStatesItsAspectRatioAndColors(t *testing.T) {
	t.Parallel()
	const tagged = " -colorspace bt709 -color_primaries bt709 -color_trc bt709"
	for _, testCase := range []struct{ options, copyOptions, ratio, matrix string }{
		{hevcEncoder + tagged, "-aspect 2", "4:3", "bt709"},
		{hevcEncoder + ":repeat-headers=1:temporal-layers=1:scaling-list=default -vf setsar=2", "-aspect 1.5", "1:1", "smpte170m"},
		{hevcEncoder + " -pix_fmt yuv420p10le -vf scale=94:62,setsar=1", "", "1:1", "smpte170m"},
		{vp9Encoder, "", "1:1", "smpte170m"},
		{vp9Encoder + " -pix_fmt yuv420p10le", "", "1:1", "smpte170m"},
		{vp9Encoder + tagged, "", "1:1", "bt709"},
		{av1Encoder, "", "1:1", "smpte170m"},
		{av1Encoder + " -colorspace bt470bg -pix_fmt yuv420p10le", "", "1:1", "smpte170m"},
	} {
		t.Run(testCase.options, func(t *testing.T) {
			t.Parallel()
			encoded := writeTemporaryFile(t, "film.mp4", generateFilm(t, "mp4", "-an "+testCase.options))
			title := probeWithOriginal(t, generateFile(t, "mkv", "-i %s -c copy %s", encoded, testCase.copyOptions))
			title.requireExactVideo(t)
			require.Equal(t, []string{testCase.ratio, testCase.matrix}, title.listBitstreamFormats(t))
		})
	}
}

func TestStoredOriginalWithoutColorsKeepsItsBytes(t *testing.T) {
	t.Parallel()
	title := probeWithOriginal(t, generateFilm(t, "webm", vp9Encoder+" -an"))
	data, err := reader.DecodeTitleData(title.Manifest)
	require.NoError(t, err)
	data.Remux.Video.Color = nil
	title.Manifest.EncoderData, err = json.Marshal(data)
	require.NoError(t, err)
	stored := title.remuxTrack(t, segment.TrackOriginal)
	title.Probe, err = title.reprobeSource(t)
	require.NoError(t, err)
	require.Equal(t, stored, title.remuxTrack(t, segment.TrackOriginal))
}

func TestLevelThatBrowsersRefuseIsNotCopied(t *testing.T) {
	t.Parallel()
	intact := generateFilm(t, "mp4", "-an -c:v libx264 -preset ultrafast -movflags faststart")
	const constraintOffset, levelOffset = 14, 15 // In the SPS, from the type of its box.
	for _, change := range [][2]int{{levelOffset, 0}, {levelOffset, 9}, {levelOffset, 33}, {constraintOffset, 0xC1}} {
		data := slices.Clone(intact)
		data[bytes.Index(data, []byte("avcC"))+change[0]] = byte(change[1])
		require.Contains(t, probeWithOriginal(t, data).Manifest.Original.Refusals[segment.TrackOriginal], "browsers refuse")
	}
}

const transportPacketBytes, transportVideoPID = 188, 0x100

// rewriteVideoPES replaces each PES packet of the video of a transport stream with those of rewrite, which gets its number.
// It then omits the transport packets for which isLost is true.
func rewriteVideoPES(
	stream []byte, rewrite func(number int, header, payload []byte) [][]byte, isLost func(number int, isLast bool) bool,
) (output []byte) {
	var pending []byte
	var number int
	var counter byte
	flushPending := func() {
		const headerLengthOffset = 8
		end := headerLengthOffset + 1 + int(pending[headerLengthOffset])
		for _, rest := range rewrite(number, pending[:end:end], pending[end:]) {
			for flags := byte(0x40); len(rest) > 0; flags, counter = 0, counter+1 {
				packet := []byte{0x47, flags | transportVideoPID>>8, 0, 0x10 | counter&15}
				if spare := transportPacketBytes - 4 - len(rest); spare > 0 {
					packet[3] |= 0x20
					packet = append(packet, append([]byte{byte(spare - 1), 0}, bytes.Repeat([]byte{0xFF}, spare)...)[:spare]...)
				}
				count := transportPacketBytes - len(packet)
				if packet, rest = append(packet, rest[:count]...), rest[count:]; !isLost(number, len(rest) == 0) {
					output = append(output, packet...)
				}
			}
		}
		pending, number = nil, number+1
	}
	for packet := range slices.Chunk(stream, transportPacketBytes) {
		if int(packet[1]&0x1F)<<8|int(packet[2]) != transportVideoPID {
			output = append(output, packet...)
			continue
		} else if packet[1]&0x40 != 0 && pending != nil {
			flushPending()
		}
		pending = append(pending, packet[4+int(packet[3]>>5&1)*(1+int(packet[4])):]...)
	}
	flushPending()
	return output
}

func TestPartOfAFrameIsNotCopiedFromATransportStream(t *testing.T) {
	t.Parallel()
	const changedNumber = 70
	keepPacket := func(_ int, header, payload []byte) [][]byte { return [][]byte{append(header, payload...)} }
	splitPacket := func(distance int) func(int, []byte, []byte) [][]byte {
		return func(number int, header, payload []byte) [][]byte {
			if offset := bytes.LastIndex(payload, []byte{0, 0, 1}) + distance; number == changedNumber {
				return [][]byte{append(header, payload[:offset]...), append(header, payload[offset:]...)}
			}
			return keepPacket(number, header, payload)
		}
	}
	losesNothing := func(int, bool) bool { return false }
	for _, codec := range []string{"-c:v libx264 -g 40 -x264-params slices=2", hevcEncoder + ":slices=2:ctu=16"} {
		stream := generateFilm(t, "ts", "-an -vf scale=192:128,noise=alls=40:allf=t "+codec)
		indexWithOriginal(t, rewriteVideoPES(stream, keepPacket, losesNothing)).requireExactVideo(t)
		for name, data := range map[string][]byte{
			"slice":      rewriteVideoPES(stream, splitPacket(0), losesNothing),
			"half slice": rewriteVideoPES(stream, splitPacket(8), losesNothing),
			"lost end":   rewriteVideoPES(stream, keepPacket, func(number int, isLast bool) bool { return number == 79 && isLast }),
			"lost frame": rewriteVideoPES(stream, keepPacket, func(number int, _ bool) bool { return number == changedNumber }),
		} {
			require.Regexp(t, "whole frame|within a NAL unit|is lost",
				indexWithOriginal(t, data).Manifest.Original.Refusals[segment.TrackOriginal], "%s: %s", codec, name)
		}
	}
}

// requireRefusedAudio requires that the copied audio refuses just the segments of indexes, and that each can still be rebuilt.
func (title *testTitle) requireRefusedAudio(t *testing.T, indexes ...uint32) {
	var refusedIndexes []uint32
	title.buildTrack(t, firstAudioTrack.ToCopied(), func(index uint32) ([]byte, error) {
		job := title.newJob(firstAudioTrack.ToCopied(), index, index+1)
		_, err := title.encoder.Remux(t.Context(), job)
		if errors.Is(err, media.ErrNeedsEncode) || errors.Is(err, media.ErrUnreplaceable) {
			refusedIndexes = append(refusedIndexes, index)
		}
		rebuilt, err := title.encoder.RebuildSegment(t.Context(), job, func([]byte) bool { return true })
		require.NotEmpty(t, rebuilt)
		return rebuilt, err
	})
	require.ElementsMatch(t, indexes, refusedIndexes)
}

func TestEachChangeOfTheAACLayoutIsEncoded(t *testing.T) {
	t.Parallel()
	generatePart := func(start, seconds int, layout string) []byte {
		filter := "pan=" + layout
		counts := map[string]int{"mono": 1, "stereo": 2, "3.0": 3, "4.0": 4, "quad": 4, "5.0": 5, "5.1": 6, "7.1": 8}
		for channel := range counts[layout] {
			filter += fmt.Sprintf("|c%d=c0", channel)
		}
		return recordingPart{start, seconds, "-vn -c:a aac -b:a 64k -af " + filter}.generateSource(t, "aac")
	}
	video := writeTemporaryFile(t, "video.mp4", recordingPart{0, 10, h264Options + "-g 50 -an"}.generateSource(t, "mp4"))
	for _, layouts := range [][2]string{
		{"mono", "5.1"}, {"mono", "3.0"}, {"5.1", "mono"}, {"5.1", "7.1"}, {"7.1", "5.0"}, {"stereo", "4.0"}, {"stereo", "quad"},
	} {
		t.Run(layouts[0]+" to "+layouts[1], func(t *testing.T) {
			t.Parallel()
			audio := writeTemporaryFile(t, "audio.aac", slices.Concat(generatePart(0, 5, layouts[0]), generatePart(5, 5, layouts[1])))
			data := generateFile(t, "mp4", "-i %s -i %s -c copy", video, audio)
			small := probeWithOriginal(t, data)
			require.Contains(t, small.Manifest.Original.Refusals[firstAudioTrack.ToCopied()], "the channels change")
			small.checkTones(t, 5)
			probePaddedMatroska(t, data, "").requireRefusedAudio(t, 2, 3, 4)
		})
	}
}

func TestChangeOfTheSampleRateInATransportStreamIsNotCopied(t *testing.T) {
	t.Parallel()
	const part = "-f lavfi -i sine=d=2:r=48000 -c:v libx264 -g 50 -preset ultrafast -c:a aac -b:a 24k -ac 2 -ar "
	for _, sampleRate := range []string{"16000", "44100"} {
		data := joinEncodedParts(t, "ts", "ts", part+"48000", part+"48000", part+sampleRate, part+sampleRate)
		require.Contains(t, indexWithOriginal(t, data).Manifest.Original.Refusals[firstAudioTrack.ToCopied()], "the AAC changes")
	}
}

func TestStoredAudioCopySurvivesAStricterCheck(t *testing.T) {
	t.Parallel()
	data := commonTimingCases["mp4"].generateRewrittenSource(t)
	title := probeWithLimits(t, data, remux.Limits{AudioBitsPerSecond: math.MaxInt32})
	segments, err := title.encodeRun(t, firstAudioTrack, 1, 2)
	require.NoError(t, err)
	frames, err := fragment.ParseSamples(segments[0])
	require.NoError(t, err)
	clear(data[max(bytes.Index(data, frames[10].Data), 0):][8:len(frames[10].Data)])
	require.False(t, probeWithLimits(t, data, title.encoder.copyLimits).Manifest.FindTrack(firstAudioTrack).CopiesPackets)
	probe, err := title.reprobeSource(t)
	require.NoError(t, err)
	require.NoError(t, encoder.CompareFields(title.Manifest.Tracks, probe.Manifest.Tracks))
}

func TestUnreadableChunkIsNoReasonForAReplacement(t *testing.T) {
	t.Parallel()
	title := probeWithOriginal(t, generateFilm(t, "mp4", "-an -c:v libx264 -preset ultrafast -g 300"))
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 0 is missing")))
	_, err := title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, 0, 1))
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	require.NotErrorIs(t, err, media.ErrNeedsEncode)
}

func TestIndexPassOmitsATrackThatWouldEndItsVersion(t *testing.T) {
	t.Parallel()
	// The probe reads only the start of a source of this size.
	const noise = "-f lavfi -i anoisesrc=d=2:r=48000:seed=1 -vf scale=640:360,setsar=1,noise=alls=90:allf=t"
	const vp9 = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50 -crf 40 -b:v 0 -colorspace bt709"
	for name, testCase := range map[string]struct {
		extension, options, change string
		omitted                    segment.Track
	}{
		"colours":   {"mp4", vp9 + " -an", "-colorspace bt470bg", segment.TrackOriginal},
		"open GOP":  {"mkv", hevcEncoder + ":qp=36 -an", hevcEncoder + ":qp=36:open-gop=1 -t 3", segment.TrackOriginal},
		"channels":  {"mkv", vp9 + " -c:a aac -ac 6", "-ac 8", firstAudioTrack.ToCopied()},
		"Opus size": {"mkv", vp9 + " -c:a libopus", "-frame_duration 40", firstAudioTrack.ToCopied()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			generatePart := func(options string) string {
				part := generateFile(t, "mkv", "-f lavfi -i testsrc2=r=25:d=3 %s -t 2 %s", noise, options)
				return "file " + writeTemporaryFile(t, "part.mkv", part) + "\n"
			}
			regular := generatePart(testCase.options)
			list := strings.Repeat(regular, 4) + generatePart(testCase.options+" "+testCase.change) + strings.Repeat(regular, 3)
			title := newTestTitle(t, generateFile(t, testCase.extension, "-f concat -safe 0 -i %s -c copy",
				writeTemporaryFile(t, "list", []byte(list))))
			title.encoder.copyLimits.VideoBitsPerSecond = math.MaxInt32
			sampled, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			require.NotNil(t, sampled.Manifest.FindTrack(testCase.omitted), sampled.Manifest.Original.Refusals)
			original := title.indexSource(t).Manifest.Original
			require.Contains(t, original.Refusals[testCase.omitted], "no encode can replace")
			require.Equal(t, testCase.omitted == segment.TrackOriginal, original.Tracks == nil)
			require.Zero(t, original.PairedAudio)
		})
	}
}

func TestIndexPassFindsOrdinaryStreamsUniform(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"hevc.mp4": hevcEncoder + " -c:a aac -ac 6", "hevc.mkv": hevcEncoder + ":repeat-headers=1 -c:a libopus",
		"vp9.webm": vp9Encoder + " -c:a libopus", "av1.mp4": av1Encoder + " -c:a libopus -strict -2",
	} {
		title := indexWithOriginal(t, generateFilm(t, name, options))
		data, err := reader.DecodeTitleData(title.Manifest)
		require.NoError(t, err)
		data.Description.Audio[0].ChannelCount = 6 // It is not stored.
		content := scan.StartPass(t.Context(), title.file, nil)
		loadPage := func(page uint32) ([]byte, error) { return title.LoadIndexPage(t.Context(), page) }
		facts, err := scan.Title{Data: &data, LoadPage: loadPage}.ScanAll(t.Context(), content, nil)
		content.Close()
		require.NoError(t, err)
		for _, stream := range data.Description.ListMediaStreams() {
			require.True(t, facts.IsUniform(data.Description, stream), "%s: %s", name, stream.Codec)
		}
	}
}

func TestRestartOfTheContinuityCounterIsNoLoss(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=96x64:r=25:d=7 -c:v libx264 -g 50 "+
		"-f segment -segment_time 1.3 -break_non_keyframes 1 %s", filepath.Join(directory, "%d.ts"))
	paths, err := filepath.Glob(filepath.Join(directory, "*.ts"))
	require.NoError(t, err)
	var joined []byte
	for _, path := range paths {
		part, err := os.ReadFile(path)
		require.NoError(t, err)
		joined = append(joined, part...)
	}
	require.Greater(t, len(paths), 4)
	require.NotEmpty(t, indexWithOriginal(t, joined).remuxTrack(t, segment.TrackOriginal))
}
