package ffmpeg

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/remux"
)

// probePaddedMatroska probes data as Matroska that is too large for the probe to read all of its packets.
func probePaddedMatroska(t *testing.T, data []byte, options string) *testTitle {
	const voidHeader, voidBytes = "\xEC\x10\x90\x00\x00", 0x900000
	file := generateFile(t, "mkv", "-i %s -c copy %s", writeTemporaryFile(t, "input", data), options)
	file = slices.Concat(file, []byte(voidHeader), make([]byte, voidBytes))
	return probeWithLimits(t, file, remux.Limits{VideoBitsPerSecond: math.MaxInt32})
}

// generateChannelChange returns the test signal, whose audio from 2.13 to 2.77 s has changedFilter instead of filter.
func generateChannelChange(t *testing.T, filter, changedFilter string) []byte {
	listFrames := func(filter string) (frames [][]byte) {
		source := signal{extension: "aac", options: "-vn -b:a 400k", audioFilter: filter}
		for data := source.generateSource(t); len(data) > 0; {
			size := int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5)
			frames, data = append(frames, data[:size]), data[size:]
		}
		return frames[1:] // The first frame is priming.
	}
	frames := listFrames(filter)
	copy(frames[100:130], listFrames(changedFilter)[100:])
	video := signal{extension: "mp4", options: h264Options + "-an"}.generateSource(t)
	return generateFile(t, "mp4", "-i %s -i %s -c copy",
		writeTemporaryFile(t, "video.mp4", video), writeTemporaryFile(t, "audio.aac", slices.Concat(frames...)))
}

// copyAudio returns the first copied audio track, and the indexes of the segments that were encoded instead.
func (title *testTitle) copyAudio(t *testing.T) (track []byte, replacedIndexes []uint32) {
	segments := title.buildTrack(t, firstAudioTrack.ToCopied(), func(index uint32) ([]byte, error) {
		data, err := title.encoder.Remux(t.Context(), title.newJob(firstAudioTrack.ToCopied(), index, index+1))
		if !errors.Is(err, media.ErrNeedsEncode) {
			return data, err
		}
		replacedIndexes = append(replacedIndexes, index)
		replacements, err := title.encodeRun(t, firstAudioTrack.ToCopied(), index, index+1)
		return slices.Concat(replacements...), err
	})
	return slices.Concat(segments...), replacedIndexes
}

func TestAudioContinuesAcrossAChangeOfChannels(t *testing.T) {
	t.Parallel()
	// Each yields the sweep when it is mixed to stereo.
	const mono, stereo, surround = "pan=mono|c0=1.414*c0", "anull", "pan=5.1|FL=c0|FR=c0|FC=c0|BL=c0|BR=c0"
	for name, filters := range map[string][2]string{
		"stereo to 5.1": {stereo, surround}, "stereo to mono": {stereo, mono}, "5.1 to stereo": {surround, stereo},
		"mono to stereo": {mono, stereo}, "mono to 5.1": {mono, surround},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probePaddedMatroska(t, generateChannelChange(t, filters[0], filters[1]), "")
			tracks := [][]byte{title.encodeTrack(t, firstAudioTrack, 1), title.encodeTrack(t, firstAudioTrack, 4)}
			if filters[0] != surround {
				copied, replacedIndexes := title.copyAudio(t)
				require.Equal(t, []uint32{1}, replacedIndexes)
				tracks = append(tracks, copied)
			}
			for index, track := range tracks {
				requireContiguousTimestamps(t, track)
				samples := decodeSamples(t, runFFmpeg(t, track, "-xerror -i - -af aresample=ochl=stereo:osf=fltp -f au -"))
				// The transforms of the source do not overlap at a change.
				for _, frame := range []int{100, 130} {
					for sample := 1024 * (frame - 1); sample < 1024*(frame+2); sample++ {
						samples[sample] = float32(computeSweep(float64(sample) / 48000))
					}
				}
				require.NoError(t, sweepExpectation{}.checkSamples(samples), "track %d", index)
			}
		})
	}
}

func TestSmallSurroundFramesInAMonoTrackArePlayed(t *testing.T) {
	t.Parallel()
	generatePart := func(start, seconds int, filter string) []byte {
		return recordingPart{start, seconds, "-vn -c:a aac -b:a 64k -af " + filter}.generateSource(t, "aac")
	}
	audio := slices.Concat(generatePart(0, 5, "anull"), generatePart(5, 5, "pan=5.1|FL=c0|FR=c0|FC=c0|BL=c0|BR=c0"))
	video := recordingPart{0, 10, h264Options + "-an"}.generateSource(t, "mp4")
	data := generateFile(t, "mp4", "-i %s -i %s -c copy",
		writeTemporaryFile(t, "video.mp4", video), writeTemporaryFile(t, "audio.aac", audio))
	for _, maxCopiedBitrate := range []int{0, remux.DefaultMaxAudioBitsPerSecond} {
		probeWithLimits(t, data, remux.Limits{AudioBitsPerSecond: maxCopiedBitrate}).checkTones(t, 5)
	}
}

func TestAudioWithIrregularTimestampsIsContinuous(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ codecOptions, timestamps string }{
		"early across a boundary": {aacOptions, `if(between(N\,92\,97)\,PREV_OUTPTS+1\,PTS)`},
		"late across a boundary":  {aacOptions, `PTS+between(N\,180\,199)*(199-N)*0.02/TB`},
		"AC-3":                    {"-c:a ac3", `if(between(N\,60\,66)\,PREV_OUTPTS+1\,PTS)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			regular := signal{extension: "mkv", options: h264Options + testCase.codecOptions}.generateSource(t)
			title := probePaddedMatroska(t, regular, "-bsf:a setts=ts="+testCase.timestamps)
			require.NoError(t, primedAudio.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
			if testCase.codecOptions == aacOptions {
				expected, _ := probePaddedMatroska(t, regular, "").copyAudio(t)
				actual, _ := title.copyAudio(t)
				require.True(t, slices.Equal(expected, actual), "the copy differs from that of regular timestamps")
			}
		})
	}
}

func TestMatroskaCodecDelayIsApplied(t *testing.T) {
	t.Parallel()
	for _, delayMilliseconds := range []int{21, 44} {
		filter := fmt.Sprintf("adelay=%dS:all=1", 48*delayMilliseconds-1008)
		audio := signal{extension: "aac", options: "-vn" + aacOptions, audioFilter: filter}
		path := writeTemporaryFile(t, "input.mkv", mergeMatroska(t, "%s %s",
			writeTemporaryFile(t, "video.mp4", signal{extension: "mp4", options: h264Options + "-an"}.generateSource(t)),
			writeTemporaryFile(t, "audio.aac", audio.generateSource(t))))
		setting := fmt.Sprintf("codec-delay=%d000000", delayMilliseconds)
		require.NoError(t, exec.Command("mkvpropedit", path, "--edit", "track:a1", "--set", setting).Run())
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, compareWithFFprobe(t, data))
		title := probeWithOriginal(t, data)
		copied, _ := title.copyAudio(t)
		for _, track := range [][]byte{title.encodeTrack(t, firstAudioTrack, 1), copied} {
			require.NoError(t, sweepExpectation{}.checkSamples(decodeFromTimeZero(t, track)))
		}
	}
}
