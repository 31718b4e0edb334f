package ffmpeg

import (
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
)

// markDisplacedAudio sets matroska.Track.IsDisplaced in a full probe.
func (p *titleProbe) markDisplacedAudio() error {
	if !p.readsEveryPacket {
		return nil
	}
	index := p.data.Matroska
	for _, audio := range p.data.Description.Audio {
		isDisplaced, err := index.FindDisplacedAudio(container.NewReader(p.source), p.pages.LoadPage, &audio.Stream, ignoreProgress)
		if err = reader.IgnoreDamage(err); err != nil {
			return err
		} else if track := index.Tracks[audio.Index]; isDisplaced {
			track.IsDisplaced = true
			index.Tracks[audio.Index] = track
		}
	}
	return nil
}

// auditDisplacedAudio fails with encoder.ErrNeedsFullProbe if a search can take Matroska audio for a gap.
func (r *titleReader) auditDisplacedAudio(reportProgress func() error) error {
	if r.Data.Matroska == nil {
		return nil
	}
	for _, audio := range r.Data.Description.Audio {
		isDisplaced, err := r.Data.Matroska.FindDisplacedAudio(container.NewReader(r.Source), r.LoadPage, &audio.Stream, reportProgress)
		if isDisplaced {
			return fmt.Errorf("%w: audio stream %d is stored far from its video", encoder.ErrNeedsFullProbe, audio.Index)
		} else if err = reader.IgnoreUnsupported(err); err != nil {
			return err
		}
	}
	return nil
}
