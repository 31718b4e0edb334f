package mp4

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// maxEditCount bounds the size of a manifest.
const maxEditCount = 4096

// EditedVideo indexes a video track with several edits. ffmpeg would feed them all to one decoder, which then lacks
// the references of an open GOP, and would delay reordered frames. Its JSON form is stored.
type EditedVideo struct {
	// Track has no Shift.
	Track       Track
	Edits       []Edit
	IsReordered bool
}

// Edit presents the samples of a track, with Track.Shift set to Shift, from the timestamp Start up to End.
type Edit struct {
	Start, End time.Duration
	Shift      int64
	// IsDwell means that the frame at Start is held up to End.
	IsDwell bool `json:",omitempty"`
}

// BuildEditedVideo returns nil unless the video of description has several valid edits. It sets the bounds of that stream.
func (t *Tables) BuildEditedVideo(description *media.Description, pages *container.Pages) *EditedVideo {
	video := description.Video
	if video == nil || t.isFragmented {
		return nil
	}
	builder := t.builders[video.ID]
	if builder == nil || !builder.hasEditedSamples || len(builder.encoders) == 0 {
		return nil
	}
	edits := builder.listEdits(container.Timescale(t.movie.findBox("mvhd").getWordAfterTimes()))
	if len(edits) == 0 || len(edits) > maxEditCount {
		return nil
	}
	video.Start, video.End = edits[0].Start, edits[len(edits)-1].End
	description.SetOrigin()
	builder.isRetimed = builder.isRetimed || slices.ContainsFunc(edits, func(edit Edit) bool { return edit.IsDwell })
	return &EditedVideo{Track: builder.buildTrack(pages), Edits: edits, IsReordered: builder.maxCompositionOffset > 0}
}

// listEdits merges contiguous edits, and ends the last one with the media.
func (b *trackBuilder) listEdits(movieTimescale container.Timescale) (edits []Edit) {
	timescale := b.getTimescale()
	for index, bounds := range b.edits.ranges {
		if movieTimescale == 0 || bounds[1] <= bounds[0] || b.edits.starts[index] >= b.endPTS {
			continue
		}
		edit := Edit{Start: movieTimescale.ConvertToDuration(bounds[0]), End: movieTimescale.ConvertToDuration(bounds[1])}
		edit.Shift = int64(math.Round(edit.Start.Seconds()*float64(timescale))) - b.edits.starts[index]
		edit.IsDwell = b.edits.isDwell(index)
		if last := len(edits) - 1; last >= 0 && edits[last].End == edit.Start && !edit.IsDwell && !edits[last].IsDwell &&
			timescale.ConvertToDuration(edits[last].Shift-edit.Shift).Abs() <= media.TimestampPrecision {
			edits[last].End = edit.End
		} else {
			edits = append(edits, edit)
		}
	}
	if last := len(edits) - 1; last >= 0 && !edits[last].IsDwell {
		edits[last].End = min(edits[last].End, timescale.ConvertToDuration(b.endPTS+edits[last].Shift))
	}
	return edits
}

// MarkAudioGaps sets media.Audio.Gaps to the empty and dwell edits of each track with several edits.
// ffmpeg fills all but the leading empty ones with samples.
func (t *Tables) MarkAudioGaps(description *media.Description) {
	timescale := t.getMovieTimescale()
	for _, audio := range description.Audio {
		builder := t.builders[audio.ID]
		if builder == nil || t.isFragmented || len(builder.edits.ranges) < 2 || len(builder.edits.ranges) > maxEditCount {
			continue
		}
		previousEnd := builder.edits.ranges[0][0]
		addGap := func(end int64) {
			if end > previousEnd {
				gap := media.AudioGap{Start: timescale.ConvertToDuration(previousEnd), End: timescale.ConvertToDuration(end)}
				audio.Gaps, builder.isRetimed = append(audio.Gaps, gap), true
			}
		}
		for index, bounds := range builder.edits.ranges {
			if !builder.edits.isDwell(index) {
				addGap(bounds[0])
				previousEnd = bounds[1]
			}
		}
		addGap(builder.edits.total)
	}
}

// SelectEdit returns video and its index as they would be with only the edit at index.
func (e *EditedVideo) SelectEdit(video media.Video, index int) (*media.Video, Index) {
	edit, track := e.Edits[index], e.Track
	if track.Shift = edit.Shift; index > 0 || edit.Start == 0 {
		// The first frame of the edit can start before it.
		video.Start = track.Timescale.ConvertToDuration(track.PageStarts[0] + track.Shift)
	}
	if video.End, video.IsCut = edit.End, true; edit.IsDwell {
		video.End = edit.Start + 2*media.TimestampPrecision
	}
	// The tables have the timestamps of the track.
	shift := track.Timescale.ConvertToDuration(edit.Shift)
	video.InheritedSets, video.InheritedOrientations = slices.Clone(video.InheritedSets), slices.Clone(video.InheritedOrientations)
	for index := range video.InheritedSets {
		video.InheritedSets[index].Time += shift - time.Nanosecond // The sum of two rounded times can be too high.
	}
	for index := range video.InheritedOrientations {
		video.InheritedOrientations[index].Time += shift
	}
	return &video, Index{video.Index: track}
}
