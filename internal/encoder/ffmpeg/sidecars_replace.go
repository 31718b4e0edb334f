package ffmpeg

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// sidecarWarningPattern matches the warnings of listSidecarTracks. Stored manifests do not mark them otherwise.
var sidecarWarningPattern = regexp.MustCompile(`^(\d+ of the \d+ cues of )?subtitle file "`)

// ReplaceSidecars implements encoder.SidecarReplacer.
func (e *Encoder) ReplaceSidecars(ctx context.Context, job encoder.Job, pageCount int) (encoder.Probe, error) {
	ctx = process.MarkConfidential(ctx, job.File.IsEncrypted())
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return encoder.Probe{}, err
	} else if err := reader.CheckUnreadRanges(ctx, job.File, data.UnreadRanges); err != nil {
		return encoder.Probe{}, err
	}
	p := &titleProbe{runner: e.runner, source: mp4.ApplyPatches(source.NewReader(ctx, job.File), data.Patches), data: data}
	if p.pages, err = loadOtherPages(ctx, job, pageCount, data.SidecarPages); err != nil {
		return encoder.Probe{}, err
	}
	p.data.SidecarPages = nil
	tracks, err := p.listSidecarTracks(ctx, job.File)
	if err != nil {
		return encoder.Probe{}, err
	}
	for offset := range tracks {
		tracks[offset].Track = segment.NewTrack(segment.KindSubtitles, uint8(len(data.Description.Subtitles)+offset))
	}
	manifest := *job.Manifest
	manifest.Tracks = slices.Concat(manifest.Tracks[:len(manifest.Tracks)-len(data.SidecarPages)], tracks)
	manifest.Warnings = append(
		slices.DeleteFunc(slices.Clone(manifest.Warnings), sidecarWarningPattern.MatchString), data.Description.Warnings...)
	manifest.EncoderData, err = json.Marshal(p.data)
	return encoder.Probe{Manifest: &manifest, IndexPages: p.pages}, err
}

// loadOtherPages returns the index pages of job. Those in omitted are empty or, at the end, absent.
func loadOtherPages(ctx context.Context, job encoder.Job, pageCount int, omitted []uint32) ([][]byte, error) {
	const concurrency = 16
	for pageCount > 0 && slices.Contains(omitted, uint32(pageCount-1)) {
		pageCount--
	}
	var group errgroup.Group
	group.SetLimit(concurrency)
	pages := make([][]byte, pageCount)
	for number := range uint32(pageCount) {
		if !slices.Contains(omitted, number) {
			group.Go(func() (err error) {
				pages[number], err = job.LoadIndexPage(ctx, number)
				return err
			})
		}
	}
	return pages, group.Wait()
}

// CountEmbeddedSubtitles implements encoder.SidecarReplacer.
func (e *Encoder) CountEmbeddedSubtitles(manifest *segment.Manifest) (int, error) {
	data, err := reader.DecodeTitleData(manifest)
	if err != nil {
		return 0, err
	}
	return len(data.Description.Subtitles), nil
}
