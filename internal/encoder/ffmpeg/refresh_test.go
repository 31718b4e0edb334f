package ffmpeg

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestSeekInIntraRefreshReadsOnlyNearbyPackets(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=s=%dx2:d=8 -vf format=gray,"+
		"geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p,loop=9:200,setpts=N/25/TB "+
		"-c:v libx264 -preset veryfast -intra-refresh 1 -g 25 -sc_threshold 0 -b:v 2M -maxrate 2M -bufsize 1M -nal-hrd cbr -bf 0",
		barCount))
	title.file.readBytes.Store(0)
	require.Equal(t, listNumbers(50, 100), decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, 21)))
	readBytes := title.file.readBytes.Load()
	expectSymptom(t, readBytes >= title.file.Size()/3, "the seek reads %d bytes of a source of %d", readBytes, title.file.Size())
}

func TestRecordingThatStartsWithinAnIntraRefreshHasVideo(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-bf 0 -g 25", "-bf 2 -g 25", "-bf 0 -g 60"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			const refreshOptions = "-c:v libx264 -intra-refresh 1 -sc_threshold 0 "
			data := signal{extension: "ts", options: refreshOptions + options + aacOptions}.generateSource(t)
			title := probeTitle(t, data[len(data)/188/20*188:])
			require.NotNil(t, title.Manifest.FindTrack(segment.Track360p))
			numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
			require.Less(t, numbers[0], 90)
			require.Equal(t, listNumbers(numbers[0], 163), slices.Compact(numbers))
		})
	}
}

func TestSeekInReorderedIntraRefreshReadsOnlyNearbyPackets(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i testsrc2=s=160x96:d=40 -c:v libx264 -intra-refresh 1 -g 25 -bf 3"))
	title.file.readBytes.Store(0)
	title.encodeWithInit(t, segment.Track360p, 2)
	readBytes := title.file.readBytes.Load()
	expectSymptom(t, readBytes > title.file.Size(), "the seek reads %d bytes of a source of %d", readBytes, title.file.Size())
}

// probeRefreshedBars returns 20 s whose frames show their number in 16 bars, above the inverse. Whether the
// decoder withholds incomplete frames depends on the picture types that x264 chooses for this content.
func probeRefreshedBars(t *testing.T, extension, filter, options string) *testTitle {
	return probeTitle(t, generateFile(t, extension, "-f lavfi -i color=s=16x2:d=20,format=gray,"+
		"geq=lum='if(eq(mod(floor(N/pow(2,X)),2),eq(Y,0)),220,30)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
		"-vf %s -fps_mode vfr -c:v libx264 -intra-refresh 1 -sc_threshold 0 %s", filter, options))
}

// decodeBars returns the number in each frame of a segment of probeRefreshedBars, or -1 if its halves disagree.
func (title *testTitle) decodeBars(t *testing.T, index uint32) (numbers []int) {
	pixels := runFFmpeg(t, title.encodeWithInit(t, segment.Track360p, index),
		"-i - -vf scale=16:2:flags=area,format=gray -fps_mode passthrough -f rawvideo -")
	for frame := range slices.Chunk(pixels, 32) {
		number := 0
		for bit, pixel := range frame[:16] {
			if number |= int(pixel>>7) << bit; pixel>>7 == frame[16+bit]>>7 {
				number = -1
			}
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func TestSeekInIntraRefreshShowsOnlyCompleteFrames(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-g 30 -bf 3", "-g 30 -bf 0"} {
		title := probeRefreshedBars(t, "flv", "null", options)
		require.Equal(t, listNumbers(400, 450), title.decodeBars(t, 8), options)
	}
}

func TestVariableRateIntraRefreshKeepsItsLastFrames(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-g 10 -bf 3", "-g 10 -bf 0"} {
		title := probeRefreshedBars(t, "mkv", "select='lt(n,100)+not(mod(n,20))'", options)
		require.Equal(t, []int{440, 460, 480}, slices.Compact(title.decodeBars(t, 9)), options)
	}
}

func TestSeekInLowLatencyIntraRefreshShowsOnlyCompleteFrames(t *testing.T) {
	t.Parallel()
	title := probeRefreshedBars(t, "flv", "null", "-threads 1 -preset veryfast -tune zerolatency -g 48")
	for index := range 10 {
		require.Equal(t, listNumbers(50*index, 50*index+50), title.decodeBars(t, uint32(index)))
	}
}

// After some of these recovery points, the decoder outputs frames that refer to pixels before the cut.
func TestCutWithinAnIntraRefreshHoldsItsFirstCompleteFrame(t *testing.T) {
	t.Parallel()
	whole := probeRefreshedBars(t, "mp4", "null", "-threads 1 -preset veryfast -tune zerolatency -g 48").file.data
	path := writeTemporaryFile(t, "whole.mp4", whole)
	listChecksums := func(path string) (checksums []string) {
		for line := range strings.Lines(string(runFFmpeg(t, nil, "-i %s -fps_mode passthrough -f framemd5 -", path))) {
			if !strings.HasPrefix(line, "#") {
				checksums = append(checksums, line[strings.LastIndex(line, " "):])
			}
		}
		return checksums
	}
	wholeChecksums := listChecksums(path)
	for _, test := range []struct {
		extension        string
		seconds          float64
		hasCorruptFrames bool
	}{{"mp4", 7.7, true}, {"mkv", 7.7, true}, {"flv", 7.7, true}, {"avi", 7.7, true}, {"mkv", 3.3, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			data := generateFile(t, test.extension, "-ss %v -i %s -t 6 -c copy", test.seconds, path)
			checksums := listChecksums(writeTemporaryFile(t, "cut", data))
			corruptCount := slices.IndexFunc(checksums, func(checksum string) bool { return slices.Contains(wholeChecksums, checksum) })
			require.Equal(t, test.hasCorruptFrames, corruptCount > 0, "a sequential decode has %d corrupt frames", corruptCount)
			title, first := probeTitle(t, data), slices.Index(wholeChecksums, checksums[corruptCount])
			numbers := slices.Compact(slices.Concat(title.decodeBars(t, 0), title.decodeBars(t, 1), title.decodeBars(t, 2)))
			require.Equal(t, fmt.Sprint(listNumbers(first, first+len(numbers))), fmt.Sprint(numbers))
		})
	}
}

func TestReorderedAVICutWithinAnIntraRefreshKeepsItsLastFrame(t *testing.T) {
	t.Parallel()
	whole := probeRefreshedBars(t, "mp4", "null", "-threads 1 -preset veryfast -bf 2 -g 48").file.data
	title := probeTitle(t, generateFile(t, "avi", "-ss 13.3 -i %s -c copy", writeTemporaryFile(t, "whole.mp4", whole)))
	require.Contains(t, title.decodeBars(t, title.Manifest.SegmentCount()-1), 499)
}
