package ffmpeg

import (
	"context"
	"io"
	"runtime"
	"weak"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// planCopies adds the copied tracks to manifest, or the reasons that there are none.
func (p *titleProbe) planCopies(ctx context.Context, manifest *segment.Manifest, limits remux.Limits) (err error) {
	video, content := p.data.Description.Video, source.NewReader(source.LimitReadAhead(ctx, 0), p.file)
	openContent := func() *io.SectionReader { return source.NewReader(markRemuxReads(ctx), p.file) }
	source := p.data.NewRemuxSource(content, p.pages.LoadPage)
	source.Pages, source.MayReadAll = p.pages, p.data.IsComplete
	source.IsCached = video != nil && video.HasAllInheritedSets && p.isSmall() && p.file.NewSparseReader(ctx) != nil
	if source.OpenContent = openContent; p.readsEveryPacket {
		source.MayChange = func(stream *media.Stream) bool { return !p.facts.IsUniform(p.data.Description, stream) }
	}
	if stored := limits.Stored; stored != nil && len(stored.Original.Tracks) > 0 {
		data, _ := reader.DecodeTitleData(stored) // The comparison of the probes reports the error.
		source.StoredPlan = data.Remux
	}
	p.data.Remux, err = remux.NewPlan(source, manifest, limits)
	return err
}

// loadRemuxedTitle decodes the data of each manifest once, and keeps it for as long as the manifest is in memory.
func (e *Encoder) loadRemuxedTitle(manifest *segment.Manifest) (reader.TitleData, error) {
	key := weak.Make(manifest)
	if data, isKnown := e.remuxedTitles.Load(key); isKnown {
		return data.(reader.TitleData), nil
	}
	data, err := reader.DecodeTitleData(manifest)
	if err != nil {
		return data, err
	} else if _, isKnown := e.remuxedTitles.LoadOrStore(key, data); !isKnown {
		runtime.AddCleanup(manifest, e.remuxedTitles.Delete, any(key))
	}
	return data, nil
}

// markRemuxReads tunes the reads of the source for one copied segment.
func markRemuxReads(ctx context.Context) context.Context {
	return source.MarkSingleUse(source.PreferFewRequests(source.LimitReadAhead(ctx, 0)))
}

// Remux implements encoder.Encoder.
func (e *Encoder) Remux(ctx context.Context, job encoder.Job) (built []byte, _ error) {
	data, err := e.loadRemuxedTitle(job.Manifest)
	if err != nil {
		return nil, err
	}
	err = e.runGated(markRemuxReads(ctx), job, data, func(ctx context.Context, title *titleReader) (err error) {
		if built, err = title.remuxSegment(job); err != nil {
			return err
		}
		return title.gate.decidePublication(ctx)
	})
	if err != nil {
		return nil, err
	}
	return built, nil
}

func (r *titleReader) remuxSegment(job encoder.Job) ([]byte, error) {
	remuxSource, track, index := r.newRemuxSource(), job.Manifest.FindTrack(job.Track), job.Segments.Start
	if job.Track != segment.TrackOriginal || !r.mayInheritUnknownSets() {
		return r.Data.Remux.BuildSegment(remuxSource, job.Manifest, track, index)
	}
	timeline, hasSets := job.Manifest.GetTimeline(track), false
	if video := r.Data.Description.Video; video.AwaitsAudit && !video.HasInBandSets {
		r.gate.startScan(r.buildSeekNeed(encoder.ScanKeyframes, timeline.GetStart(index)), false) // It runs beside the first read.
	}
	stream := inheritance.NewByteStream(r.Data.Description.Video.Codec)
	remuxSource.VisitPacket = func(packet []byte, offset int64, isFirst bool) {
		if hasSets = hasSets || stream.SummarizePacket(packet, 0, isFirst).HasOtherSets(nil); isFirst {
			r.inspectFirstKeyframe(packet, offset, timeline.GetStart(index))
		}
	}
	built, err := r.Data.Remux.BuildSegment(remuxSource, job.Manifest, track, index)
	if err == nil && !hasSets {
		r.reportEmptyHeads(timeline.GetStart(index), timeline.GetStart(index+1))
	}
	return built, err
}

func (r *titleReader) newRemuxSource() *remux.Source {
	return r.Data.NewRemuxSource(r.Source, r.LoadPage)
}

// encodeReplacement encodes segments of segment.TrackOriginal that play between its copied ones.
func (r *titleReader) encodeReplacement(ctx context.Context, job *transcode.Job) error {
	replacementJob := *job
	replacementJob.Emit = func(_ uint32, data []byte) (err error) {
		if job.Part.IsWhole() {
			if data, err = buildReplacement(&r.Data, job.Job, data); err != nil {
				return err
			}
		}
		return job.EmitNextSegment(data)
	}
	return transcode.EncodeReplacement(ctx, &replacementJob, *r.Data.Description.Video, r.Data.Remux.FindUnusedParameterID())
}

// buildReplacement gives the encoded frames of the first segment of job the timestamps and parameter sets of the original.
func buildReplacement(data *reader.TitleData, job encoder.Job, encoded []byte) ([]byte, error) {
	source := &remux.Source{Description: data.Description}
	return data.Remux.BuildReplacement(source, job.Manifest.FindTrack(job.Track), job.Segments.Start, encoded)
}
