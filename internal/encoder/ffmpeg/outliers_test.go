package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

const (
	videoStreamID, audioStreamID = 0xE0, 0xC0
	// The PES header has the bits 29 to 22 of the PTS and the DTS at these offsets.
	ptsByte, dtsByte = 10, 15
)

// flipTimestampBit moves a timestamp of one PES header by 50 or 100 minutes. A negative index counts from the end.
func flipTimestampBit(streamID byte, index, offset int, mask byte) func(*testing.T, []byte) []byte {
	return func(t *testing.T, data []byte) []byte {
		headers := slices.DeleteFunc(bytes.Split(data, []byte{0, 0, 1, streamID})[1:], func(rest []byte) bool {
			return len(rest) < dtsByte || rest[2]>>6 != 2 || rest[3]>>6 < 2 || offset == dtsByte && rest[3]>>6 != 3
		})
		require.NotEmpty(t, headers)
		headers[(index+len(headers))%len(headers)][offset-4] ^= mask
		return data
	}
}

// shiftCompositionOffset adds ticks to the first entry of the ctts box from index on that has one sample.
func shiftCompositionOffset(index, ticks int) func(*testing.T, []byte) []byte {
	return func(_ *testing.T, data []byte) []byte {
		entry := data[bytes.LastIndex(data, []byte("ctts"))+12+8*index:]
		for binary.BigEndian.Uint32(entry) != 1 {
			entry = entry[8:]
		}
		binary.BigEndian.PutUint32(entry[4:], binary.BigEndian.Uint32(entry[4:])+uint32(ticks))
		return data
	}
}

// delayPacket remuxes a source with a PTS of the video that is 10 minutes too high.
func delayPacket(extension string, index int) func(*testing.T, []byte) []byte {
	return func(t *testing.T, data []byte) []byte {
		return generateFile(t, extension, `-i %s -c copy -bsf:v setts=dts=DTS:pts=PTS+not(N-%d)*600/TB`,
			writeTemporaryFile(t, "source", data), index)
	}
}

// shiftDecodeTime adds ticks to the tfdt box at index.
func shiftDecodeTime(index int, ticks int64) func(*testing.T, []byte) []byte {
	return func(_ *testing.T, data []byte) []byte {
		field := bytes.Split(data, []byte("tfdt"))[1+index][4:]
		binary.BigEndian.PutUint64(field, binary.BigEndian.Uint64(field)+uint64(ticks))
		return data
	}
}

// setTagTime sets the timestamp of the first frame of an FLV file that has kind and follows a share of the bytes.
func setTagTime(kind byte, share float64, highByte byte) func(*testing.T, []byte) []byte {
	return func(_ *testing.T, data []byte) []byte {
		tag := data[13:]
		for float64(len(data)-len(tag)) < share*float64(len(data)) || tag[0] != kind || tag[12] == 0 {
			tag = tag[15+binary.BigEndian.Uint32(tag)&0xFFFFFF:]
		}
		tag[4], tag[5] = highByte, 0
		return data
	}
}

// delayLastTag adds 70 minutes to the timestamp of the last frame of an FLV file that has kind.
func delayLastTag(kind byte) func(*testing.T, []byte) []byte {
	return func(_ *testing.T, data []byte) []byte {
		var last []byte
		for tag := data[13:]; len(tag) > 0; tag = tag[15+binary.BigEndian.Uint32(tag)&0xFFFFFF:] {
			if tag[0] == kind && tag[12] == 1 {
				last = tag
			}
		}
		last[4] ^= 0x40
		return data
	}
}

// delayLastSample adds 87 minutes to the last entry of the ctts box, which must have one sample.
func delayLastSample(t *testing.T, data []byte) []byte {
	table := data[bytes.LastIndex(data, []byte("ctts"))+8:]
	entry := table[8*binary.BigEndian.Uint32(table)-4:]
	require.EqualValues(t, 1, binary.BigEndian.Uint32(entry))
	entry[4] ^= 4
	return data
}

// shiftBlock adds shift to the first block of a track from milliseconds on, in a cluster that starts at time 0.
func shiftBlock(trackNumber byte, milliseconds, shift int16) func(*testing.T, []byte) []byte {
	return func(t *testing.T, data []byte) []byte {
		for time := milliseconds; time < milliseconds+100; time++ {
			for _, flags := range []byte{0, 0x80} {
				if position := bytes.Index(data, []byte{0x80 | trackNumber, byte(time >> 8), byte(time), flags}); position > 0 {
					binary.BigEndian.PutUint16(data[position+1:], uint16(time+shift))
					return data
				}
			}
		}
		require.Fail(t, "no block found")
		return nil
	}
}

type outlierSource struct {
	extension, options string
	damage             func(*testing.T, []byte) []byte
}

func (s outlierSource) generateSource(t *testing.T) []byte {
	return s.damage(t, recordingPart{0, 12, s.options}.generateSource(t, s.extension))
}

const (
	// At 1 hour, the bit 28 of a timestamp is set and the bit 29 is not.
	lowerMask, higherMask = 1 << 6, 1 << 7
	broadcastOptions      = mainOptions + "-output_ts_offset 3600"
	oneClusterOptions     = mainOptions + "-g 999 -cluster_time_limit 30000"
)

var outlierSources = map[string]outlierSource{
	"TS first audio low":       {"ts", broadcastOptions, flipTimestampBit(audioStreamID, 0, ptsByte, lowerMask)},
	"TS first audio high":      {"ts", broadcastOptions + " -c:a mp2", flipTimestampBit(audioStreamID, 0, ptsByte, higherMask)},
	"TS audio":                 {"ts", broadcastOptions, flipTimestampBit(audioStreamID, 30, ptsByte, higherMask)},
	"TS last audio":            {"ts", broadcastOptions, flipTimestampBit(audioStreamID, -1, ptsByte, higherMask)},
	"TS first video":           {"ts", broadcastOptions, flipTimestampBit(videoStreamID, 0, ptsByte, higherMask)},
	"TS first video without B": {"ts", broadcastOptions + " -bf 0", flipTimestampBit(videoStreamID, 0, ptsByte, lowerMask)},
	"TS video PTS":             {"ts", broadcastOptions, flipTimestampBit(videoStreamID, 112, ptsByte, higherMask)},
	"TS video DTS":             {"ts", broadcastOptions, flipTimestampBit(videoStreamID, 90, dtsByte, lowerMask)},
	"TS video without B":       {"ts", broadcastOptions + " -bf 0", flipTimestampBit(videoStreamID, 112, ptsByte, higherMask)},
	"TS late video":            {"ts", broadcastOptions, flipTimestampBit(videoStreamID, -3, ptsByte, higherMask)},
	"TS last video":            {"ts", broadcastOptions, flipTimestampBit(videoStreamID, -1, ptsByte, higherMask)},
	"M2TS HEVC":                {"m2ts", hevcOptions + "-c:a ac3", flipTimestampBit(videoStreamID, 160, ptsByte, higherMask)},
	"PS audio":                 {"vob", "-q:v 2", flipTimestampBit(audioStreamID, 20, ptsByte, higherMask)},
	"PS video":                 {"vob", "-q:v 2", flipTimestampBit(videoStreamID, 8, ptsByte, higherMask)},
	"MP4 without edit list":    {"mp4", mainOptions + "-use_editlist 0", shiftCompositionOffset(80, 9000*12800)},
	"MP4 first frame":          {"mp4", mainOptions + "-use_editlist 0", shiftCompositionOffset(0, 9000*12800)},
	"MP4 negative offset":      {"mp4", mainOptions, shiftCompositionOffset(130, -4*12800)},
	"MP4 HEVC":                 {"mp4", hevcOptions, delayPacket("mp4", 113)},
	"MP4 late frame":           {"mp4", mainOptions, delayPacket("mp4", 292)},
	"Matroska video":           {"mkv", oneClusterOptions, shiftBlock(1, 4400, 20000)},
	"Matroska audio":           {"mkv", oneClusterOptions, shiftBlock(2, 4400, 20000)},
	"Matroska early video":     {"mkv", oneClusterOptions, shiftBlock(1, 8400, -8000)},
	"Matroska keyframe":        {"mp4", mainOptions, delayPacket("mkv", 111)},
	"Matroska late frame":      {"mp4", mainOptions, delayPacket("mkv", 292)},
	"FLV video":                {"flv", mainOptions, setTagTime(9, 0.5, 0x40)},
	"FLV first audio":          {"flv", mainOptions, setTagTime(8, 0, 0x40)},
	"MP4 late fragment":        {"mp4", mainOptions + "-bf 0" + fragmentOptions + "+delay_moov", shiftDecodeTime(6, 9000*12800)},
	"MP4 early fragment":       {"mp4", mainOptions + "-bf 0" + fragmentOptions + "+delay_moov", shiftDecodeTime(10, -5*12800)},
	"FLV last video":           {"flv", mainOptions + "-bf 0", delayLastTag(9)},
	"FLV last audio":           {"flv", mainOptions, delayLastTag(8)},
	"MP4 last frame":           {"mp4", mainOptions + "-bf 1 -use_editlist 0", delayLastSample},
	"Matroska last frame":      {"mkv", oneClusterOptions + " -bf 0", shiftBlock(1, 11960, 16384)},
	"Matroska last P-frame":    {"mkv", oneClusterOptions, shiftBlock(1, 11960, 16384)},
	"Matroska last B-frame":    {"mkv", oneClusterOptions, shiftBlock(1, 11920, 4096)},
	"FLV audio":                {"flv", mainOptions, setTagTime(8, 0.5, 0)},
}

func TestTimestampOutlierCostsAtMostOnePacket(t *testing.T) {
	t.Parallel()
	for name, source := range outlierSources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, source.generateSource(t))
			skippedCount := 0
			if name == "TS first video" {
				skippedCount = 4 // The title starts with the first frame that has a timestamp.
			}
			require.InDelta(t, 12-float64(skippedCount)/25, title.Manifest.Duration.Seconds(), 0.15)
			numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2))
			var wrongFrames []string
			for index, number := range numbers {
				if number != min(index+skippedCount, 299) {
					wrongFrames = append(wrongFrames, fmt.Sprint(index, ":", number))
				}
			}
			assert.LessOrEqual(t, len(wrongFrames), 2, wrongFrames)
			for index := range uint32(5) {
				samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
				assert.InDelta(t, 2*index+1, measureToneTime(samples), 0.3, "tone of segment %d", index)
			}
		})
	}
}

func TestLastFrameAfterAPauseIsNoOutlier(t *testing.T) {
	t.Parallel()
	const filter = `-vf select=lt(n\,100)+eq(n\,299) -fps_mode vfr -an `
	for _, source := range []signal{
		{extension: "mkv", options: "-bf 0"}, {extension: "mkv", options: "-output_ts_offset 100"}, {extension: "flv"},
		{extension: "mp4", options: "-use_editlist 0"}, {extension: "mp4"},
	} {
		title := probeTitle(t, recordingPart{0, 12, h264Options + filter + source.options}.generateSource(t, source.extension))
		require.InDelta(t, 12, title.Manifest.Duration.Seconds(), 0.15, source)
		require.Equal(t, []int{99}, slices.Compact(title.decodeSegment(t, 3)), source)
	}
}

func TestFragmentedRecordingEndsWithItsLastFrame(t *testing.T) {
	t.Parallel()
	source := sparseSource{extension: "mp4", options: x264Options + " -c:a aac" + fragmentOptions, videoGap: interval{20, 297}}
	require.InDelta(t, sparseSeconds, probeTitle(t, source.generateSource(t)).Manifest.Duration.Seconds(), 2.5)
}

// All-intra H.264 declares no reorder depth. A decoder that assumes the largest one pairs each frame with the DTS of a
// later packet, and ffmpeg uses those from the first frame without a PTS on.
func TestUntimedFrameDelaysNoLaterFrame(t *testing.T) {
	t.Parallel()
	data := signal{extension: "ts", options: h264Options + "-g 1 -an"}.generateSource(t)
	title := probeTitle(t, flipTimestampBit(videoStreamID, 60, ptsByte, higherMask)(t, data))
	require.Equal(t, listNumbers(0, 150), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2))[:150])
}
