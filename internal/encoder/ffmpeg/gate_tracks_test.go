package ffmpeg

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
)

var firstSubtitleTrack = segment.NewTrack(segment.KindSubtitles, 0)

func (title *testTitle) playCues(t *testing.T, index int) string {
	file, _, err := title.buildSegment(t, firstSubtitleTrack, index)
	require.NoError(t, err)
	return string(file)
}

func TestLongSubtitleWithoutIndexedDurationsInALargeSource(t *testing.T) {
	t.Parallel()
	video := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", largeRawVideo))
	for _, options := range []string{"--cues 0:none", "--engage no_cue_duration"} {
		title := probeTitle(t, mergeMatroska(t, "%s %s %s", video, options, writeTemporaryFile(t, "a.srt", []byte(overlappingCues))))
		file, scans, err := title.buildSegment(t, firstSubtitleTrack, 0)
		require.NoError(t, err)
		require.Contains(t, string(file), longSubtitleCue)
		require.Empty(t, scans.started, "the search has reached the start of the source")
		require.Contains(t, title.playCues(t, 4), longSubtitleCue, options)
		require.NotContains(t, title.playCues(t, 5), "long")

		file, scans, err = title.indexSource(t).buildSegment(t, firstSubtitleTrack, 4)
		require.NoError(t, err)
		require.Contains(t, string(file), longSubtitleCue)
		require.Empty(t, scans.started)
	}
}

func TestLongCaptionOfALargePaddedTrackIsInAllItsSegments(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateLongCaption(t, true, "-s 640x400 -c:v rawvideo -pix_fmt uyvy422"))
	for _, index := range []int{1, 74, 37} {
		require.Contains(t, title.playCues(t, index), "00:00:01.000 --> 00:02:30.000\nOO\n", "segment %d", index)
	}
	require.NotContains(t, title.playCues(t, 76), "OO")
}

func TestCaptionsKeepADistantChangeOfTheirMode(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateCaptionRows(t, map[int]string{1: "9425", 3: "9426"}, "800x576"))
	require.Equal(t, 3, countCaptionRows(title.playCues(t, 48)))
}

func TestLongPauseBetweenCaptionsScansOnlyEarlierPackets(t *testing.T) {
	t.Parallel()
	commands := map[int]string{5: "9425 94ad 9470 4f4f", 10: "942c", 15: "9420 9452 4f4f 942f", 20: "942c",
		755: "9420 9452 4f4f 942c 942f", 770: "942c"}
	text := []byte("Scenarist_SCC V1.0\n\n")
	for index := range 5 * 158 {
		text = fmt.Appendf(text, "00:%02d:%02d:%02d\t%s\n\n", index/300, index/5%60, index%5*6, cmp.Or(commands[index], "8080"))
	}
	title := probeTitle(t, generateFile(t, "mov", "-f lavfi -i color=s=640x400:r=1:d=160 -i %s -map 0 -map 1 -c:s copy "+
		"-c:v rawvideo -pix_fmt uyvy422 -max_interleave_delta 0", writeTemporaryFile(t, "a.scc", text)))
	for index, expectedScanCount := range map[int]int{3: 0, 74: 1} {
		file, scans, err := title.buildSegment(t, firstSubtitleTrack, index)
		require.NoError(t, err)
		require.NotContains(t, string(file), "00:00:03")
		require.Equal(t, expectedScanCount, scans.scanCount, "segment %d", index)
	}
}

func TestDisplacedShortMatroskaAudioWithoutATagIsNotSilent(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, removeDurationTags(generateDisplacedAudio(t, 450)))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 195))), float32(0.05))
}

func TestSilenceAfterShortMatroskaAudioWithoutATagNeedsEveryPacket(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, removeDurationTags(
		generateFile(t, "mkv", "-f lavfi -i color=s=480x360:r=1:d=400 -f lavfi -i sine=d=9 -c:v rawvideo -c:a flac")))
	file, scans, err := title.buildSegment(t, firstAudioTrack, 190)
	require.NoError(t, err)
	require.Equal(t, title.Manifest.Duration, scans.waits[0].Until)
	require.Less(t, slices.Max(decodeSamples(t, file)), float32(0.01))
	requireRefusal(t, title.loseMiddleChunk(), firstAudioTrack, 190)
}

const (
	longSubtitleCue = "00:00:01.000 --> 00:00:09.000\nlong\n\n"
	overlappingCues = "1\n00:00:01,000 --> 00:00:09,000\nlong\n\n2\n00:00:05,000 --> 00:00:05,500\nshort\n"
	// largeRawVideo has 11.5 MB for each second.
	largeRawVideo  = "-f lavfi -i color=s=640x480:r=25:d=12 -c:v rawvideo"
	matroskaCuesID = "\x1C\x53\xBB\x6B"
)

// removeSubtitleCuePoint assigns the first cue point of the Matroska track 2 to a track that does not exist.
func removeSubtitleCuePoint(t *testing.T, content []byte) []byte {
	const cueTrack = "\xF7\x81\x02"
	cues := content[bytes.LastIndex(content, []byte(matroskaCuesID)):]
	require.Contains(t, string(cues), cueTrack)
	cues[bytes.Index(cues, []byte(cueTrack))+len(cueTrack)-1] = 9
	return content
}

func TestLongSubtitleWithoutACuePointAmongIndexedOnes(t *testing.T) {
	t.Parallel()
	text := writeTemporaryFile(t, "a.srt", []byte(overlappingCues))
	small := writeTemporaryFile(t, "small.mkv", generateFile(t, "mkv", "-f lavfi -i color=s=64x64:r=5:d=12 -g 5"))
	large := writeTemporaryFile(t, "large.mkv", generateFile(t, "mkv", largeRawVideo))
	remuxed := generateFile(t, "mkv", "-i %s -i %s -c copy", large, text)
	withoutChecksums := generateFile(t, "mkv", "-i %s -i %s -c copy -write_crc32 0", large, text)
	for name, content := range map[string][]byte{
		"small, ffmpeg":                    generateFile(t, "mkv", "-i %s -i %s -c copy", small, text),
		"small, mkvmerge":                  mergeMatroska(t, "%s %s", small, text),
		"large, with a count":              mergeMatroska(t, "%s %s", large, text),
		"large, without counts":            mergeMatroska(t, "--disable-track-statistics-tags %s %s", large, text),
		"large, ffmpeg":                    bytes.Clone(remuxed),
		"large, ffmpeg, without checksums": bytes.Clone(withoutChecksums),
	} {
		assert.Contains(t, probeTitle(t, removeSubtitleCuePoint(t, content)).playCues(t, 4), longSubtitleCue, name)
	}
	indexed := newTestTitle(t, removeSubtitleCuePoint(t, bytes.Clone(remuxed))).indexSource(t)
	assert.Contains(t, indexed.playCues(t, 4), longSubtitleCue, "large, ffmpeg, indexed")

	for _, content := range [][]byte{mergeMatroska(t, "%s %s", large, text), remuxed} {
		file, scans, err := probeTitle(t, content).buildSegment(t, firstSubtitleTrack, 4)
		require.NoError(t, err)
		require.Contains(t, string(file), longSubtitleCue)
		require.Empty(t, scans.started, "every subtitle has a cue point")
	}
	intact := probeTitle(t, withoutChecksums)
	probe := newTestTitle(t, withoutChecksums).indexSource(t).Probe
	require.NoError(t, intact.encoder.CompareOutput(t.Context(), intact.newJob(firstSubtitleTrack, 0, 1), &probe),
		"an intact title keeps its version at its index pass")
}

// generateRecomputedChecksum returns large Matroska whose long subtitle has lost its cue point, under a matching checksum.
func generateRecomputedChecksum(t *testing.T) []byte {
	content := removeSubtitleCuePoint(t,
		generateFile(t, "mkv", "-i %s "+largeRawVideo+" -c:s copy", writeTemporaryFile(t, "a.srt", []byte(overlappingCues))))
	_, checksum, hasChecksum := bytes.Cut(content[bytes.LastIndex(content, []byte(matroskaCuesID)):], []byte("\xBF\x84"))
	require.True(t, hasChecksum)
	binary.LittleEndian.PutUint32(checksum, crc32.ChecksumIEEE(checksum[crc32.Size:]))
	return content
}

func TestLongSubtitleWithoutACuePointUnderARecomputedChecksum(t *testing.T) {
	t.Parallel()
	content := generateRecomputedChecksum(t)
	require.Contains(t, newTestTitle(t, content).indexSource(t).playCues(t, 4), longSubtitleCue)
	var symptom error
	if cues := probeTitle(t, content).playCues(t, 4); !strings.Contains(cues, longSubtitleCue) {
		symptom = fmt.Errorf("segment 4 is %q, expected the cue %q", cues, longSubtitleCue)
	}
	knownbug.Expect(t, symptom)
}

func TestSubtitleSeekInIntactMatroskaWithoutChecksumsNeedsNoScan(t *testing.T) {
	t.Parallel()
	text := writeTemporaryFile(t, "a.srt", []byte(overlappingCues))
	title := probeTitle(t, generateFile(t, "mkv", "-i %s "+largeRawVideo+" -c:s copy -write_crc32 0", text))
	_, scans, err := title.buildSegment(t, firstSubtitleTrack, 4)
	require.NoError(t, err)
	var symptom error
	if len(scans.started) > 0 {
		symptom = fmt.Errorf("the segment has started %d scans, expected 0", len(scans.started))
	}
	knownbug.Expect(t, symptom)
}
