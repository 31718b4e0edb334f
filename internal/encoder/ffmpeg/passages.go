package ffmpeg

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// passageMargin exceeds the audio that a job encodes before and after its segments.
const passageMargin = 500 * time.Millisecond

// passage is one of several recordings that were joined in a source. Its JSON form is stored.
type passage struct {
	Ranges container.Passage
	// Padding applies to the source before Ranges are selected.
	Padding container.Padding `json:",omitzero"`
	// Start and End are media times of the title, to whose time 0 the Origin in Data also refers.
	Start, End time.Duration
	// AudioLead is how long before Start its audio can play, beside the last GOP of the passage before it.
	AudioLead time.Duration `json:",omitempty"`
	// AudioRanges, if set, omits the end of Ranges, where the same stream has the audio of later passages.
	AudioRanges container.Passage `json:",omitempty"`
	// FirstPage is added to the page numbers in Data.
	FirstPage uint32
	Data      titleData
}

func (p passage) getEndOffset() int64 { return p.Ranges[len(p.Ranges)-1].End }

// passageFile implements source.File for a passage.
type passageFile struct {
	source.File
	ranges container.Passage
}

func (f *passageFile) Size() int64 { return f.ranges.CountBytes() }

func (f *passageFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, _ error) {
	reader := source.NewReader(ctx, f.File) // The read plan in ctx has the offsets of the passage.
	for _, current := range f.ranges {
		if offset < current.Length() {
			part := buffer[count:][:min(int64(len(buffer)-count), current.Length()-offset)]
			if partCount, err := reader.ReadAt(part, current.Start+offset); partCount < len(part) {
				return count + partCount, err
			}
			if count += len(part); count == len(buffer) {
				return count, nil
			}
		}
		offset = max(offset-current.Length(), 0)
	}
	return count, io.EOF
}

func (f *passageFile) NewSparseReader(context.Context) *io.SectionReader { return nil }

func (f *passageFile) ReadSidecars(context.Context) ([]source.Sidecar, error) { return nil, nil }

// buildJob returns job with the file and the index pages of the passage.
func (p passage) buildJob(job encoder.Job) encoder.Job {
	loadPage := job.LoadIndexPage
	job.File = &passageFile{File: paddedFile{job.File, p.Padding}, ranges: p.Ranges}
	job.LoadIndexPage = func(ctx context.Context, page uint32) ([]byte, error) { return loadPage(ctx, p.FirstPage+page) }
	return job
}

func (r *titleReader) openPassage(ctx context.Context, job *transcode.Job, opened passage) *titleReader {
	reader := newTitleReader(ctx, opened.buildJob(job.Job), opened.Data, r.logger)
	reader.adaptToRunner(r.runner)
	return reader
}

// listPassages returns the passages that the segments of job need.
func (r *titleReader) listPassages(job *transcode.Job) []passage {
	start, end := segment.GetStart(job.Segments.Start)-passageMargin, segment.GetStart(job.Segments.End)+passageMargin
	return slices.DeleteFunc(slices.Clone(r.data.Passages), func(current passage) bool {
		return current.End < start || current.Start-current.AudioLead > end
	})
}

// encodeJoinedVideo emits the segments of job. The video of a passage lasts until that of another starts.
func (r *titleReader) encodeJoinedVideo(ctx context.Context, job *transcode.Job) error {
	passages := slices.DeleteFunc(slices.Clone(r.data.Passages), func(current passage) bool {
		return current.Data.Description.Video == nil
	})
	rate, emit := r.data.Description.Video.FrameRate, job.Emit
	defer func() { job.Emit = emit }()
	for index, current := range passages {
		endFrame := int64(math.MaxInt64)
		if index+1 < len(passages) {
			endFrame = rate.FindFrameFrom(passages[index+1].Start - transcode.ComputeFrameTime(rate, 1)/2)
		}
		reader := r.openPassage(ctx, job, current)
		job.Origin, job.TryInputs, job.PadsPicture = current.Data.Description.Origin, reader.tryInputs, true
		job.Emit = reader.emitAfterSeekCheck(emit)
		if err := transcode.EncodeVideoUntil(ctx, job, current.Data.Description.Video, endFrame); err != nil {
			return err
		} else if err := reader.finishSeekCheck(); err != nil {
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
