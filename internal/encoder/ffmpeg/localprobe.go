package ffmpeg

import (
	"context"
	"fmt"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

const probeCacheBytes = 32 << 20

func newProbeCache() *otter.Cache[segment.TitleVersion, encoder.Probe] {
	computeWeight := func(_ segment.TitleVersion, cached encoder.Probe) uint32 {
		size := len(cached.Manifest.EncoderData)
		for _, page := range cached.IndexPages {
			size += len(page)
		}
		return uint32(size)
	}
	return otter.Must(&otter.Options[segment.TitleVersion, encoder.Probe]{MaximumWeight: probeCacheBytes, Weigher: computeWeight})
}

// openByProbing replaces the encoder data and index pages of job with those of
// an unpublished probe. The stored manifest still defines the output.
func (e *Encoder) openByProbing(ctx context.Context, job encoder.Job) (*titleReader, error) {
	local, isCached := e.localProbes.GetIfPresent(job.Title.TitleVersion)
	if !isCached {
		var err error
		if local, err = e.probeFile(ctx, job.Title, job.File); err != nil {
			return nil, err
		}
		e.localProbes.Set(job.Title.TitleVersion, local)
	}
	stored, probed := job.Manifest.FindTrack(job.Track), local.Manifest.FindTrack(job.Track)
	if probed == nil || local.Manifest.Duration != job.Manifest.Duration || probed.FrameRate != stored.FrameRate ||
		probed.Width != stored.Width || probed.Height != stored.Height || probed.Language != stored.Language {
		return nil, fmt.Errorf("%w: track %s or the duration differs from the stored manifest", segment.ErrSuperseded, job.Track)
	}
	job.Manifest = new(*job.Manifest)
	job.Manifest.EncoderData = local.Manifest.EncoderData
	job.LoadIndexPage = local.LoadIndexPage
	return openTitle(ctx, job, e.logger)
}
