package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func listNumbers(start, end int) (numbers []int) {
	for number := start; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// decodeSegment returns the frame numbers of one 360p segment.
func (title *testTitle) decodeSegment(t *testing.T, index uint32) []int {
	segments, err := title.encodeRun(t, segment.Track360p, index, index+1)
	require.NoError(t, err)
	return decodeFrameNumbers(t, slices.Concat(title.Manifest.Tracks[0].InitSegment, segments[0]))
}

// generateSecondVideo returns the test signal after a larger video stream, which has the options picture of the color source.
func generateSecondVideo(t *testing.T, extension, picture, options string) []byte {
	path := writeTemporaryFile(t, "signal.mp4", signal{extension: "mp4"}.generateSource(t))
	return generateFile(t, extension, "-f lavfi -i color=s=320x180:%s -i %s -map 0 -map 1:v %s -c:v:1 copy %s",
		picture, path, h264Options, options)
}

func TestMainVideoStreamIsPlayed(t *testing.T) {
	t.Parallel()
	for name, data := range map[string][]byte{
		"motion photo": generateSecondVideo(t, "mp4", "r=2:d=0.5", "-disposition:v default"),
		"poster":       generateSecondVideo(t, "mkv", "r=1/6:d=6", "-disposition:v default"),
		"short clip":   generateSecondVideo(t, "mkv", "d=1", "-disposition:v default"),
		"not default":  generateSecondVideo(t, "mp4", "r=5:d=6", "-disposition:0 0 -disposition:1 default"),
	} {
		require.Equal(t, listNumbers(100, 150), probeTitle(t, data).decodeSegment(t, 2), name)
	}
}

// generateLateAudio returns 30 s of video with the sweep from 20 s on.
func generateLateAudio(t *testing.T, extension, options string) []byte {
	return signal{
		extension: extension, options: options,
		videoFilter: "tpad=stop_duration=23.5:stop_mode=clone", audioFilter: "asetpts=PTS+20/TB",
	}.generateSource(t)
}

func TestLateAudioHasATrack(t *testing.T) {
	t.Parallel()
	for _, format := range []signal{
		{extension: "ts"}, {extension: "ts", options: mainOptions + "-muxrate 20M"},
		{extension: "vob", options: dvdOptions + "-c:a ac3"}, {extension: "flv"},
	} {
		title := probeTitle(t, generateLateAudio(t, format.extension, format.options))
		require.NotNil(t, title.Manifest.FindTrack(firstAudioTrack), format)
		require.NotContains(t, fmt.Sprint(title.Manifest.Warnings), "has no track")
		samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 6))
		require.Less(t, slices.Max(samples[:19*48000]), float32(0.01))
		require.NoError(t, primedAudio.checkSamples(samples[20*48000:]), format)
		require.Equal(t, listNumbers(100, 150), title.decodeSegment(t, 2), format)
	}
}

func TestLateVideoHasATrack(t *testing.T) {
	t.Parallel()
	late := signal{extension: "ts", videoFilter: "setpts=PTS+20/TB", audioFilter: "apad=pad_dur=20"}
	title := probeTitle(t, late.generateSource(t))
	require.Equal(t, make([]int, 50), title.decodeSegment(t, 1))
	require.InDeltaSlice(t, listNumbers(100, 150), title.decodeSegment(t, 12), 1, "the audio's priming precedes the video")
}

// generateFastPassage returns 64 s at 1 frame per second and then frames 0 to 59 of the test signal in 2 s.
func generateFastPassage(t *testing.T, extension string) []byte {
	return signal{
		extension: extension, frameRate: 30, options: h264Options + "-an",
		videoFilter: "trim=end_frame=60,tpad=start=1920,select='gte(t,64)+not(mod(n,30))'",
	}.generateSource(t)
}

func TestFastPassageKeepsEveryFrame(t *testing.T) {
	t.Parallel()
	movie := generateFastPassage(t, "mp4")
	path := writeTemporaryFile(t, "source.mp4", movie)
	for name, data := range map[string][]byte{
		"mp4": movie, "ts": generateFastPassage(t, "ts"),
		"mkvmerge": mergeMatroska(t, "%s", path), "remuxed": generateFile(t, "mkv", "-i %s -c copy", path),
	} {
		require.Equal(t, fmt.Sprint(listNumbers(0, 60)), fmt.Sprint(probeTitle(t, data).decodeSegment(t, 32)), name)
	}
}

// addSampleEntryBox adds a box to the only sample entry of an MP4 file that ends with its moov box.
func addSampleEntryBox(data []byte, entryType, boxType string, payload []byte) []byte {
	const visualEntryBytes = 78
	box := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(payload))), []byte(boxType), payload)
	for _, parent := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd", entryType} {
		size := data[bytes.LastIndex(data, []byte(parent))-4:]
		binary.BigEndian.PutUint32(size, binary.BigEndian.Uint32(size)+uint32(len(box)))
	}
	return slices.Insert(data, bytes.LastIndex(data, []byte(entryType))+len(entryType)+visualEntryBytes, box...)
}

// generateDolbyVision returns HEVC whose sample description has a Dolby Vision configuration record.
func generateDolbyVision(t *testing.T, profile, compatibilityID byte) []byte {
	record := [24]byte{1, 0, profile << 1, 0x0D, compatibilityID << 4}
	return addSampleEntryBox(generateFile(t, "mp4", "-f lavfi -i color=s=64x64:d=0.2 %s", hevcOptions), "hev1", "dvcC", record[:])
}

func TestVideoThatDecodesWronglyIsRefused(t *testing.T) {
	t.Parallel()
	require.Len(t, probeTitle(t, generateDolbyVision(t, 8, 1)).decodeSegment(t, 0), 5)
	for cause, data := range map[string][]byte{
		"Dolby Vision profile 5": generateDolbyVision(t, 5, 0),
		"DRM": generateFile(t, "mp4",
			"-f lavfi -i color=s=64x64:d=0.2 -encryption_scheme cenc-aes-ctr -encryption_key %032x -encryption_kid %032x", 1, 2),
	} {
		title := newTestTitle(t, data)
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.Equal(t, problem.UnsupportedMedia, problem.GetCode(err))
		require.ErrorContains(t, err, cause)
	}
}
