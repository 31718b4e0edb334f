package ffmpeg

import (
	"context"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
)

// RebuildSegment implements encoder.Rebuilder.
func (e *Encoder) RebuildSegment(ctx context.Context, job encoder.Job, isStored func([]byte) bool) ([]byte, error) {
	data, err := e.loadRemuxedTitle(job.Manifest)
	if err != nil {
		return nil, err
	}
	title := reader.Open(markRemuxReads(ctx), job, data, e.logger)
	source := *data.NewRemuxSource(title.Source, title.LoadPage)
	return data.Remux.RebuildSegment(source, job.Manifest, job.Manifest.FindTrack(job.Track), job.Segments.Start, isStored)
}
