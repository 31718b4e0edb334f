package ffmpeg

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// passageMargin exceeds the audio that a job encodes before and after its segments.
const passageMargin = 500 * time.Millisecond

func (r *titleReader) openPassage(ctx context.Context, job *transcode.Job, opened reader.Passage) *titleReader {
	reader := newTitleReader(ctx, opened.BuildJob(job.Job), opened.Data, r.gate, r.Logger)
	reader.AdaptToRunner(r.Runner)
	return reader
}

// listPassages returns the passages that the segments of job need.
func (r *titleReader) listPassages(job *transcode.Job) []reader.Passage {
	start, end := segment.GetStart(job.Segments.Start)-passageMargin, segment.GetStart(job.Segments.End)+passageMargin
	return slices.DeleteFunc(slices.Clone(r.Data.Passages), func(current reader.Passage) bool {
		return current.End < start || current.Start-current.AudioLead > end
	})
}

// encodeJoinedVideo emits the segments of job. The video of a passage lasts until that of another starts.
func (r *titleReader) encodeJoinedVideo(ctx context.Context, job *transcode.Job) error {
	passages := slices.DeleteFunc(slices.Clone(r.Data.Passages), func(current reader.Passage) bool {
		return current.Data.Description.Video == nil
	})
	rate := r.Data.Description.Video.FrameRate
	for index, current := range passages {
		endFrame := int64(math.MaxInt64)
		if index+1 < len(passages) {
			endFrame = rate.FindFrameFrom(passages[index+1].Start - transcode.ComputeFrameTime(rate, 1)/2)
		}
		reader := r.openPassage(ctx, job, current)
		job.Origin, job.TryInputs, job.PadsPicture = current.Data.Description.Origin, reader.tryInputs, true
		if err := transcode.EncodeVideoUntil(ctx, job, current.Data.Description.Video, endFrame); err != nil {
			return err
		}
	}
	return nil
}

// encodeJoinedAudio emits the segments of job. A passage that has too few tracks contributes its default one.
func (r *titleReader) encodeJoinedAudio(ctx context.Context, job *transcode.Job) error {
	var sources []transcode.AudioSource
	for _, current := range r.listPassages(job) {
		description, ordinal := current.Data.Description, job.Track.Ordinal()
		if tracks := description.ListAudioTracks(); len(tracks) > 0 {
			if ordinal >= len(tracks) {
				ordinal = findDefaultAudio(tracks)
			}
			if current.AudioRanges != nil {
				current.Ranges = current.AudioRanges
			}
			sources = append(sources, transcode.AudioSource{
				Streams: tracks[ordinal], Origin: description.Origin, TryInputs: r.openPassage(ctx, job, current).tryInputs,
			})
		}
	}
	return transcode.EncodeAudio(ctx, job, sources, 0)
}

// readJoinedCues is readCues for an embedded subtitle stream of a joined source.
func (r *titleReader) readJoinedCues(ctx context.Context, job *transcode.Job) (cues []subtitles.Cue, _ error) {
	for _, current := range r.listPassages(job) {
		if job.Track.Ordinal() >= len(current.Data.Description.Subtitles) {
			continue
		}
		own, err := r.openPassage(ctx, job, current).readCues(ctx, job)
		if err != nil {
			return nil, err
		}
		for _, cue := range own {
			if cue.Start, cue.End = max(cue.Start, current.Start), min(cue.End, current.End); cue.Start < cue.End {
				cues = append(cues, cue)
			}
		}
	}
	return cues, nil
}
