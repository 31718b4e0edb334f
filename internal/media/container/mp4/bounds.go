package mp4

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// boundTolerance covers the priming and the padding of audio, which an edit list hides and a declared duration can omit.
const boundTolerance = 100 * time.Millisecond

// editList is the content of an elst box.
type editList struct {
	// starts holds the media time of each entry that presents media.
	starts []int64
	// ranges holds the start and the end of each such entry in ticks of the movie.
	ranges [][2]int64
	// rates holds the media rate of each such entry.
	rates []float64
	// end is that of the last such entry in ticks of the movie, or 0 if the list does not end the track.
	end int64
	// total is the duration of all entries in ticks of the movie.
	total int64
	// isOpen means that the last entry presents media, and has the duration 0.
	isOpen bool
}

func parseEditList(edits box) (list editList) {
	const emptyEdit, normalRate = -1, 1 << 16
	for entry := range min(edits.getWord(1), int64(len(edits)/wordBytes)) {
		duration, start, rate := edits.getWord(2+3*entry), int64(int32(edits.getWord(3+3*entry))), edits.getWord(4+3*entry)
		if edits.getVersion() == 1 {
			duration, start, rate = edits.getDoubleWord(2+5*entry), edits.getDoubleWord(4+5*entry), edits.getWord(6+5*entry)
		}
		if list.total, list.isOpen = list.total+duration, duration == 0 && start != emptyEdit; start != emptyEdit {
			list.starts, list.end = append(list.starts, start), list.total
			list.ranges = append(list.ranges, [2]int64{list.total - duration, list.total})
			list.rates = append(list.rates, float64(int32(rate))/normalRate)
		}
	}
	if list.isOpen {
		list.end = 0
	}
	return list
}

// isDwell reports whether the entry at index holds one frame. Some muxers write the rate 0 into every entry.
func (l editList) isDwell(index int) bool {
	return l.rates[index] == 0 && slices.ContainsFunc(l.rates, func(rate float64) bool { return rate > 0 })
}

// findEditEnd returns the timestamp at which the edit list ends a track, or the largest one.
func (t *Tables) findEditEnd(builder *trackBuilder) time.Duration {
	movieTimescale := container.Timescale(t.movie.findBox("mvhd").getWordAfterTimes())
	if builder.edits.end <= 0 || movieTimescale == 0 {
		return math.MaxInt64
	}
	return movieTimescale.ConvertToDuration(builder.edits.end)
}

// setEnd corrects the end of an indexed stream by its samples. It also corrects a start that an outlier has set.
func (t *Tables) setEnd(description *media.Description, stream *media.Stream, track Track) {
	builder, video := t.builders[stream.ID], description.Video
	convertTicks := func(ticks int64) time.Duration { return track.Timescale.ConvertToDuration(ticks + track.Shift) }
	if video == nil || stream != &video.Stream {
		if t.isFragmented {
			stream.End = convertTicks(builder.endPTS)
		}
		return
	}
	// A duration is the distance to the next decode time, so that of a pause can belong to a frame that is shown after it.
	end := convertTicks(builder.endPTS)
	if lastEnd := convertTicks(builder.lastPTS + builder.lastDuration); end > lastEnd+boundTolerance {
		end = lastEnd
	}
	switch {
	case t.isFragmented:
		video.End = end
	case builder.hasOutlier:
		video.End = min(end, t.findEditEnd(builder))
	default:
		t.extendToLastFrame(video, track)
	}
	if builder.hasOutlier && video.Start >= video.End {
		video.Start = convertTicks(track.PageStarts[0])
		description.SetOrigin()
	}
}

// extendToLastFrame corrects video.End, the sum of the sample durations. With
// B-frames at a variable rate, frames can be presented long after that time.
func (t *Tables) extendToLastFrame(video *media.Video, track Track) {
	builder := t.builders[video.ID]
	lastStart, margin := track.Timescale.ConvertToDuration(builder.lastPTS+track.Shift), video.SourceFrameDuration/2
	end := min(lastStart+video.SourceFrameDuration, t.findEditEnd(builder))
	if lastStart >= video.End && end > video.End+margin {
		video.End = end
	}
}

// correctEnds ends audio with its sample table, whatever its mdhd box declares, and each stream with its edit list.
func (t *Tables) correctEnds(description *media.Description) {
	for _, stream := range description.ListMediaStreams() {
		builder := t.builders[stream.ID]
		if builder == nil || len(builder.edits.starts) > 1 {
			continue
		}
		end, timescale := stream.End, container.Timescale(builder.media.findBox("mdhd").getWordAfterTimes())
		if ticks := builder.countPresentableTicks(); ticks > 0 && timescale > 0 &&
			(description.Video == nil || stream != &description.Video.Stream) {
			end = stream.Start + timescale.ConvertToDuration(ticks)
		}
		if end = min(end, t.findEditEnd(builder)); (end - stream.End).Abs() > boundTolerance {
			stream.End = end
		}
	}
}

// countPresentableTicks returns the duration of the stts box from the start of the edit on. It needs no index.
func (b *trackBuilder) countPresentableTicks() (ticks int64) {
	durations := b.media.findBox("minf", "stbl", "stts")
	for entry := range min(durations.getWord(1), int64(len(durations)/(2*wordBytes))) {
		ticks += durations.getWord(2+2*entry) * int64(int32(durations.getWord(3+2*entry)))
	}
	if len(b.edits.starts) > 0 {
		ticks -= b.edits.starts[0]
	}
	return ticks
}

// markCutStreams sets media.Stream.IsCut of the streams in index. ffmpeg applies the edit lists of the others.
func (t *Tables) markCutStreams(description *media.Description, index Index) {
	titleEnd := description.FindEnd()
	for _, stream := range description.ListMediaStreams() {
		if track, isIndexed := index[stream.Index]; isIndexed {
			start := track.Timescale.ConvertToDuration(track.PageStarts[0] + track.Shift)
			end := track.Timescale.ConvertToDuration(t.builders[stream.ID].lastPTS + track.Shift)
			stream.IsCut = max(start, description.Origin) < stream.Start-boundTolerance || min(end, titleEnd) > stream.End+boundTolerance
		}
	}
}
