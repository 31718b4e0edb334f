package ffmpeg

import (
	"context"
	"io"
	"time"
	"weak"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// planCopies adds the copied tracks to manifest, or the reasons that there are none.
func (p *titleProbe) planCopies(content *io.SectionReader, manifest *segment.Manifest, limits remux.Limits) (err error) {
	video := p.data.Description.Video
	source := &remux.Source{
		Content: content, Description: p.data.Description, Index: p.data.GetIndex(), LoadPage: p.pages.LoadPage, Pages: p.pages,
		IsCached: video != nil && video.HasAllInheritedSets && !p.readsEveryPacket,
	}
	p.data.Remux, err = remux.NewPlan(source, manifest, limits)
	return err
}

func newRemuxedTitleCache() *otter.Cache[weak.Pointer[segment.Manifest], reader.TitleData] {
	const maxTitleCount = 1024
	return otter.Must(&otter.Options[weak.Pointer[segment.Manifest], reader.TitleData]{MaximumSize: maxTitleCount})
}

// Remux implements encoder.Encoder.
func (e *Encoder) Remux(ctx context.Context, job encoder.Job) ([]byte, error) {
	type manifestKey = weak.Pointer[segment.Manifest]
	data, err := e.remuxedTitles.Get(ctx, weak.Make(job.Manifest), otter.LoaderFunc[manifestKey, reader.TitleData](
		func(context.Context, manifestKey) (reader.TitleData, error) {
			return reader.DecodeTitleData(job.Manifest)
		}))
	if err == nil {
		err = reader.CheckUnreadRanges(ctx, job.File, data.UnreadRanges)
	}
	if err != nil {
		return nil, err
	}
	ctx = source.MarkSingleUse(source.PreferFewRequests(source.LimitReadAhead(ctx, 0)))
	reader, track := newTitleReader(ctx, job, data, e.logger), job.Manifest.FindTrack(job.Track)
	startAudit(&data, job)
	remuxSource := reader.newRemuxSource()
	remuxSource.CheckKeyframe = func(packet []byte, offset int64, instant time.Duration) error {
		return reader.holdIndexedSeek(func() ([]byte, error) { return packet, nil }, offset, instant)
	}
	return reader.Data.Remux.BuildSegment(remuxSource, job.Manifest, track, job.Segments.Start)
}

func (r *titleReader) newRemuxSource() *remux.Source {
	return &remux.Source{Content: r.Source, Description: r.Data.Description, Index: r.Data.GetIndex(), LoadPage: r.LoadPage}
}

// encodeReplacement encodes segments of segment.TrackOriginal that play between its copied ones.
func (r *titleReader) encodeReplacement(ctx context.Context, job *transcode.Job) error {
	replacementJob := *job
	replacementJob.Emit = func(index uint32, encoded []byte) error {
		data, err := r.Data.Remux.BuildReplacement(r.newRemuxSource(), job.Manifest.FindTrack(job.Track), index, encoded)
		if err != nil {
			return err
		}
		return job.EmitNextSegment(data)
	}
	return transcode.EncodeReplacement(ctx, &replacementJob, *r.Data.Description.Video, r.Data.Remux.FindUnusedParameterID())
}
