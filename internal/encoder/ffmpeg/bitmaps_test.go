package ffmpeg

import (
	"bytes"
	"image"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

var (
	burnedTrack = segment.Track360p.ToBurned(0)
	// The canvas of the subtitles has 4x4 cells of 180x144 pixels.
	bottomCell, topCell = image.Rect(180, 432, 360, 576), image.Rect(360, 0, 540, 144)
)

// writePGS returns the path of a .sup file.
func writePGS(t *testing.T, sets ...mediatest.DisplaySet) string {
	return writeTemporaryFile(t, "a.sup", mediatest.BuildPGS(image.Pt(720, 576), sets...))
}

// listRedCells returns, for each frame of file, a hexadecimal digit for each red one of its 4x4 cells.
func listRedCells(t *testing.T, file []byte) (frames []string) {
	pixels := runFFmpeg(t, file, "-i - -vf format=gbrp,scale=4:4:flags=area,format=gbrp,format=rgb24 -f rawvideo -")
	for frame := range slices.Chunk(pixels, 4*4*3) {
		cells := ""
		for cell := range 4 * 4 {
			if int(frame[3*cell])-int(frame[3*cell+1]) > 100 {
				cells += "0123456789abcdef"[cell : cell+1]
			}
		}
		frames = append(frames, cells)
	}
	return frames
}

func TestBitmapSubtitlesAreBurnedIntoTheFramesOfTheirTime(t *testing.T) {
	t.Parallel()
	const frameDuration, frameCount = 200 * time.Millisecond, 100
	sets := []mediatest.DisplaySet{
		{Time: 3 * frameDuration, Area: bottomCell}, {Time: 25 * frameDuration},
		{Time: 27 * frameDuration, Area: topCell}, {Time: 30 * frameDuration, Area: bottomCell}, {Time: 41 * frameDuration},
		{Time: 75 * frameDuration, Area: topCell, ReusesObject: true}, {Time: 93 * frameDuration},
	}
	expected := make([]string, frameCount)
	for _, set := range sets {
		for number := set.Time / frameDuration; number < frameCount; number++ {
			expected[number] = map[image.Rectangle]string{bottomCell: "d", topCell: "2"}[set.Area]
		}
	}
	const video = "-f lavfi -i color=gray:s=180x144:r=5:d=20 "
	pgsPath := writePGS(t, sets...)
	videoPath := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", video+"-c:v mpeg2video -aspect 16:9"))
	vobSub := generateFile(t, "mkv", "-copyts -fix_sub_duration -i %s -i %s -c:v copy -c:s dvdsub", pgsPath, videoPath)
	for name, data := range map[string][]byte{
		"PGS of mkvmerge": mergeMatroska(t, "%s %s", videoPath, pgsPath), "VobSub of ffmpeg": vobSub,
		"PGS of ffmpeg": generateFile(t, "mkv", "-copyts "+video+"-i %s -vf setdar=16/9 -c:s copy -output_ts_offset 7", pgsPath),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, data)
			require.Empty(t, title.Manifest.Warnings)
			require.Equal(t, expected, listRedCells(t, title.encodeTrack(t, burnedTrack, 1)))
			require.Equal(t, make([]string, frameCount), listRedCells(t, title.encodeTrack(t, segment.Track360p, 10)))
			title.openEncoder(t, Config{}) // Each job launches ffmpeg.
			require.Equal(t, expected, listRedCells(t, title.encodeTrack(t, burnedTrack, 10)))
		})
	}
}

func TestSeekShowsADistantBitmapSubtitleOrPublishesNothing(t *testing.T) {
	t.Parallel()
	pgsPath := writePGS(t, mediatest.DisplaySet{Time: time.Second, Area: bottomCell},
		mediatest.DisplaySet{Time: 2 * time.Second, Area: topCell, ReusesObject: true}, mediatest.DisplaySet{Time: 11 * time.Second})
	videoPath := writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", largeRawVideo+" -aspect 4:3 -s 720x576"))
	expected := slices.Concat(slices.Repeat([]string{"2"}, 25), make([]string, 25))
	for options, needsScan := range map[string]bool{"": false, "--cues 0:none": true} {
		title := probeTitle(t, mergeMatroska(t, "%s %s %s", videoPath, options, pgsPath))
		file, scans, err := title.buildSegment(t, burnedTrack, 5)
		require.NoError(t, err)
		require.Equal(t, expected, listRedCells(t, file), options)
		require.Equal(t, needsScan, len(scans.started) > 0)

		damaged := probeTitle(t, title.file.data).loseMiddleChunk()
		if file, _, err = damaged.buildSegment(t, burnedTrack, 5); needsScan {
			require.Equal(t, problem.SourceDamaged, problem.GetCode(err), "the chunk can hold another subtitle")
		} else {
			require.Equal(t, expected, listRedCells(t, file))
		}

		file, scans, err = title.indexSource(t).buildSegment(t, burnedTrack, 5)
		require.NoError(t, err)
		require.Equal(t, expected, listRedCells(t, file), options)
		require.Empty(t, scans.started)
	}
}

func TestDefaultBitmapTrackIsForcedAndPrefersTheLanguageOfTheAudio(t *testing.T) {
	t.Parallel()
	pgsPath := writePGS(t, mediatest.DisplaySet{Time: time.Second, Area: bottomCell})
	for options, expectedIndex := range map[string]int{
		"": -1, "-disposition:s:1 forced": 1, "-disposition:s:1 forced -disposition:s:2 forced": 2,
	} {
		title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=64x48:d=2 -f lavfi -i sine=d=2 -i %s -map 0 -map 1 "+
			"-map 2 -map 2 -map 2 -c:s copy -metadata:s language=eng -metadata:s:s:1 language=fra %s", pgsPath, options))
		require.Len(t, title.Manifest.BitmapSubtitles, 3)
		require.Equal(t, expectedIndex, title.Manifest.FindDefaultBitmap(), options)
	}
}

func TestDamagedBitmapSubtitleFailsOnlyItsBurnedSegments(t *testing.T) {
	t.Parallel()
	pgsPath := writePGS(t, mediatest.DisplaySet{Time: 3 * time.Second, Area: bottomCell})
	data := generateFile(t, "mkv", "-copyts -f lavfi -i color=s=64x48:d=4 -i %s -c:s copy -write_crc32 0", pgsPath)
	paletteHeader := []byte{0x14, 0, 7, 0}
	require.Equal(t, 1, bytes.Count(data, paletteHeader))
	title := probeTitle(t, bytes.Replace(data, paletteHeader, []byte{0x14, 0, 7, 5}, 1))
	_, _, err := title.buildSegment(t, burnedTrack, 1)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
	title.playSegment(t, burnedTrack, 0)
	title.playSegment(t, segment.Track360p, 1)
}
