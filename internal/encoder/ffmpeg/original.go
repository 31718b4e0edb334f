package ffmpeg

import (
	"context"
	"errors"
	"io"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// planOriginal adds the copied tracks to manifest, or the reasons that there are none.
func (p *titleProbe) planOriginal(content *io.SectionReader, manifest *segment.Manifest, maxBitsPerSecond int) (err error) {
	source := &remux.Source{
		Content: content, Description: p.data.Description, Index: p.data.getIndex(), LoadPage: p.pages.LoadPage, Pages: p.pages,
	}
	p.data.Remux, err = remux.NewPlan(source, manifest, maxBitsPerSecond)
	return err
}

// Remux implements encoder.Encoder.
func (e *Encoder) Remux(ctx context.Context, job encoder.Job) ([]byte, error) {
	reader, err := openTitle(ctx, job, e.logger)
	if err != nil {
		return nil, err
	}
	source := &remux.Source{
		Content: reader.source, Description: reader.data.Description, Index: reader.data.getIndex(), LoadPage: reader.loadPage,
	}
	data, err := reader.data.Remux.BuildSegment(source, job.Manifest, job.Manifest.FindTrack(job.Track), job.Segments.Start)
	if errors.Is(err, container.ErrUnsupported) {
		err = problem.Errorf(problem.SourceDamaged, "%w", err)
	}
	return data, err
}
