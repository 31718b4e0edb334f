package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// isCheckDue spaces the checks of a growing list geometrically, because each one examines all of it.
func isCheckDue(count, checkedCount int) bool { return count > checkedCount+checkedCount/8 }

// needsPacketAudit reports whether a keyframe of video can inherit parameter sets that the probe has not read.
func needsPacketAudit(video *media.Video) bool { return video != nil && !video.HasAllInheritedSets }

// ignoreProgress is the reportProgress of a scan within a probe.
func ignoreProgress() error { return nil }

// Audit implements encoder.Auditor.
func (e *Encoder) Audit(ctx context.Context, job encoder.Job, reportProgress func(auditedUntil time.Duration) error) error {
	ctx = process.MarkConfidential(source.MarkSingleUse(ctx), job.File.IsEncrypted())
	err := e.runDiagnosed(ctx, func() error { return e.auditPassages(ctx, job, reportProgress) })
	if contradictsMPEGSamples(err) {
		return fmt.Errorf("%w: %w", encoder.ErrNeedsFullProbe, err)
	} else if reader.IsDecodingFailure(err) {
		// A job that waits for the audit would answer a wrapped decoding failure with another input.
		return problem.Errorf(problem.SourceDamaged, "the video cannot be searched for parameter sets: %s", err.Error())
	}
	return err
}

func (e *Encoder) auditPassages(ctx context.Context, job encoder.Job, reportProgress func(time.Duration) error) error {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return err
	}
	sparseSource := cmp.Or(job.File.NewSparseReader(ctx), source.NewReader(ctx, job.File))
	if data.Passages == nil {
		if err := e.auditPassage(ctx, job, data, sparseSource, reportProgress); err != nil {
			return err
		}
	}
	for _, current := range data.Passages {
		passageSource := source.NewReader(ctx, &reader.PassageFile{File: sparseFile{job.File, sparseSource}, Ranges: current.Ranges})
		if err := e.auditPassage(ctx, current.BuildJob(job), current.Data, passageSource, reportProgress); err != nil {
			return err
		}
	}
	if err := auditLongCues(ctx, job, data, reportProgress); err != nil {
		return err
	}
	return e.auditSearchLimits(ctx, job, data, func() error { return reportProgress(job.Manifest.Duration) })
}

// auditSearchLimits checks the assumptions after which jobs call requestAudit. It follows the audit of the video.
func (e *Encoder) auditSearchLimits(
	ctx context.Context, job encoder.Job, data reader.TitleData, reportProgress func() error,
) error {
	for _, current := range data.Passages {
		if err := e.auditSearchLimits(ctx, current.BuildJob(job), current.Data, reportProgress); err != nil {
			return err
		}
	}
	if data.MP4 == nil && data.Matroska == nil {
		return nil
	}
	reader := newTitleReader(ctx, job, data, nil, e.logger)
	if err := reader.auditDisplacedAudio(reportProgress); err != nil {
		return err
	}
	return reader.auditCaptions(cmp.Or(job.File.NewSparseReader(ctx), reader.Source), reportProgress)
}

// sparseFile reads through a result of source.File.NewSparseReader.
type sparseFile struct {
	source.File
	reader io.ReaderAt
}

func (f sparseFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	return f.reader.ReadAt(buffer, offset)
}

// auditPassage is Audit for one passage of a joined source, or for the whole of another.
func (e *Encoder) auditPassage(
	ctx context.Context, job encoder.Job, data reader.TitleData, sparseSource *io.SectionReader,
	reportProgress func(time.Duration) error,
) error {
	description := data.Description
	if description.Video == nil || !description.Video.AwaitsAudit {
		return nil
	}
	reader := newTitleReader(ctx, job, data, nil, e.logger)
	if search := reader.newParameterSearch(container.NewReader(reader.Source)); search != nil {
		pages, err := reader.loadExtentPages()
		if err != nil {
			return err
		} else if extents := search.listHeadExtents(pages, job.File.Size()); len(extents) > 0 {
			return auditHeads(newHeadScan(ctx, search, job.File, sparseSource, extents), pages, reportProgress)
		}
	}
	scanner := probe.Scanner{Runner: e.runner, Source: reader.Source, Description: description}
	hasChange, err := scanUnindexedSets(ctx, scanner, func(scannedDuration time.Duration) error {
		return reportProgress(description.Video.Start - description.Origin + scannedDuration)
	})
	if hasChange {
		return fmt.Errorf("%w: a keyframe inherits parameter sets", encoder.ErrNeedsFullProbe)
	}
	return err
}

// loadExtentPages returns the index pages, without those that container.Index.ListExtents does not read for the video.
func (r *titleReader) loadExtentPages() (pages container.Pages, err error) {
	var first, count int
	if r.Data.Matroska == nil {
		track := r.Data.MP4[r.Data.Description.Video.Index]
		first, count = int(track.HeaderPage)+1, len(track.PageStarts)
	} else if page := r.Data.Matroska.CuePage; page != nil {
		first, count = int(*page), 1
	}
	pages = make(container.Pages, first+count)
	for number := first; number < len(pages) && err == nil; number++ {
		pages[number], err = r.LoadPage(uint32(number))
	}
	return pages, err
}

// auditHeads continues past a missing or damaged chunk, because a change after it must supersede the version too.
func auditHeads(scan *headScan, pages container.Pages, reportProgress func(time.Duration) error) error {
	var checkedCount int
	var auditedUntil time.Duration
	checkHeads := func() error {
		changes, err := scan.findChanges(scan.search.video.InheritedSets)
		if err == nil {
			err = scan.search.checkChanges(changes)
		}
		if checkedCount = len(scan.heads); err == nil && scan.countReadHeads() > 0 {
			// The margin covers the rounding of a timestamp.
			auditedUntil = scan.extents[scan.countReadHeads()-1].Start - scan.search.Data.Description.Origin + time.Millisecond
		}
		return err
	}
	err := scan.scanExtents(maxHeadBatchSize, func() error {
		if isCheckDue(len(scan.heads), checkedCount) {
			if err := checkHeads(); err != nil {
				return err
			}
		}
		return reportProgress(auditedUntil)
	})
	if err != nil {
		return err
	} else if err := checkHeads(); err != nil || scan.countReadHeads() == len(scan.heads) {
		return err
	}
	err = fmt.Errorf("the parameter sets after %s are unknown: %w", auditedUntil.Round(time.Second), scan.file.GetFirstError())
	video := scan.search.video
	if video.HasOpenGOPs && !video.MayHideSetChange() && !scan.search.mayLackIDR(pages, scan.listPackets()) {
		auditedUntil = video.End - scan.search.Data.Description.Origin
	}
	return cmp.Or(reportProgress(auditedUntil), err)
}
