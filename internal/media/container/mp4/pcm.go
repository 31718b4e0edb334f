package mp4

import (
	"strings"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// pcmPacketSampleCount is the number of audio samples after which ffmpeg splits a chunk.
const pcmPacketSampleCount = 1024

// pcmSampleBytes is keyed by the name of a codec without its byte order.
var pcmSampleBytes = map[string]int64{"pcm_s16": 2, "pcm_s24": 3, "pcm_s32": 4, "pcm_f32": 4, "pcm_f64": 8}

// BuildPCMIndex indexes the packets that ffmpeg makes of uncompressed audio, whose tables have an entry for each audio sample.
// It follows BuildIndex, and omits a track that an edit cuts.
func (t *Tables) BuildPCMIndex(description *media.Description, pages *container.Pages) Index {
	index := Index{}
	for _, audio := range description.Audio {
		original := t.builders[audio.ID]
		if t.isFragmented || original == nil || !original.isUncompressed || !t.presentsWholeTrack(original) ||
			original.getTimescale() != container.Timescale(audio.SampleRate) {
			continue
		}
		builder := &trackBuilder{tables: t, media: original.media}
		frameBytes := pcmSampleBytes[strings.TrimRight(audio.Codec, "ble")] * int64(audio.ChannelCount)
		if !builder.addPCMPackets(frameBytes) {
			continue
		} else if first, isFound := builder.findSample(audio.FirstPacketOffset); isFound {
			track := builder.buildTrack(pages)
			track.Shift = audio.FirstPacketPTS - first.PTS
			index[audio.Index] = track
		}
	}
	return index
}

func (t *Tables) presentsWholeTrack(builder *trackBuilder) bool {
	edits := builder.edits
	if len(edits.starts) != 1 {
		return len(edits.starts) == 0
	}
	missing := builder.getTimescale().ConvertToDuration(builder.countPresentableTicks()) -
		t.getMovieTimescale().ConvertToDuration(edits.ranges[0][1]-edits.ranges[0][0])
	return edits.starts[0] == 0 && edits.rates[0] == 1 && !builder.isRetimed && missing <= boundTolerance
}

// addPCMPackets reports whether the tables describe samples of frameBytes and one tick each, and all chunks lie in the file.
func (b *trackBuilder) addPCMPackets(frameBytes int64) (isValid bool) {
	table := b.media.findBox("minf", "stbl")
	chunkRuns, offsets32, offsets64 := table.findBox("stsc"), table.findBox("stco"), table.findBox("co64")
	sampleCount, statedBytes := table.findBox("stsz").getWord(2), table.findBox("stsz").getWord(1)
	// QuickTime states a size of 1.
	if frameBytes == 0 || statedBytes != 1 && statedBytes != frameBytes || table.findBox("stsd").getWord(1) != 1 ||
		table.findBox("stts").getWord(1) != 1 || table.findBox("ctts") != nil {
		return false
	}
	for chunk, chunkRun, packetCount := int64(1), int64(0), b.tables.sampleCount; b.decodeTime < sampleCount; chunk++ {
		if chunkRuns.getWord(2+3*(chunkRun+1)) == chunk {
			chunkRun++
		}
		remainingCount, offset := chunkRuns.getWord(3+3*chunkRun), offsets32.getWord(1+chunk)+offsets64.getDoubleWord(2*chunk)
		packetCount += int(remainingCount/pcmPacketSampleCount) + 1
		if remainingCount == 0 || offset <= 0 || offset > b.tables.fileSize-remainingCount*frameBytes || packetCount > maxSampleCount {
			return false
		}
		for remainingCount > 0 {
			count := min(remainingCount, pcmPacketSampleCount)
			b.encodeSample(container.Sample{
				Offset: offset, Size: count * frameBytes, PTS: b.decodeTime, Duration: count, IsKeyframe: true,
			})
			offset, b.decodeTime, remainingCount = offset+count*frameBytes, b.decodeTime+count, remainingCount-count
		}
	}
	return true
}
