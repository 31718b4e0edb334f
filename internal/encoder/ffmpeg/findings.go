package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"weak"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// errNewFindings means that a scan has found what the job did not know. The job must be repeated.
var errNewFindings = errors.New("a scan has findings that the job lacked")

// findingsCache holds the scan records with findings that jobs have seen, so that only the first job of a title is repeated.
type findingsCache = otter.Cache[weak.Pointer[segment.Manifest], []encoder.ScanRecord]

func newFindingsCache() *findingsCache {
	const maxBytes = 32 << 20
	return otter.Must(&otter.Options[weak.Pointer[segment.Manifest], []encoder.ScanRecord]{
		MaximumWeight: maxBytes,
		Weigher: func(_ weak.Pointer[segment.Manifest], records []encoder.ScanRecord) (weight uint32) {
			for _, record := range records {
				weight += uint32(len(record.Findings))
			}
			return weight
		},
	})
}

// runGated calls produce with a reader that knows the findings of earlier scans, and again while its gate has new ones.
// probed is the result of reader.DecodeTitleData. produce must precede each output by a call of decidePublication.
func (e *Encoder) runGated(
	ctx context.Context, job encoder.Job, probed reader.TitleData, produce func(context.Context, *titleReader) error,
) error {
	if err := reader.CheckUnreadRanges(ctx, job.File, probed.UnreadRanges); err != nil {
		return err
	} else if job.Scans == nil {
		return produce(ctx, newTitleReader(ctx, job, probed, nil, e.logger))
	}
	ctx, cancel := context.WithCancel(ctx) // It ends the checks of the gate.
	defer cancel()
	findings, _ := e.findings.GetIfPresent(weak.Make(job.Manifest))
	for {
		gate, data := &publishGate{job: job, title: &probed, findings: findings}, probed
		if len(findings) > 0 {
			var err error
			if data, err = applyFindings(ctx, job, findings); err != nil {
				return err
			} else if job.Track == segment.TrackOriginal && !hasEqualVideos(probed, data) {
				return fmt.Errorf("%w: keyframes of the original inherit other parameter sets", encoder.ErrNeedsFullProbe)
			}
		}
		err := produce(ctx, newTitleReader(ctx, job, data, gate, e.logger))
		if len(gate.findings) > len(findings) {
			findings = gate.findings
			e.findings.Set(weak.Make(job.Manifest), findings)
		}
		if !errors.Is(err, errNewFindings) {
			return err
		}
	}
}

// applyFindings returns the title data of job with the findings of records.
func applyFindings(ctx context.Context, job encoder.Job, records []encoder.ScanRecord) (reader.TitleData, error) {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err == nil {
		_, err = scan.ApplyRecords(&data, records, func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) })
	}
	return data, err
}

// addFindings fails with errNewFindings if records change what the job knows. It fails with encoder.ErrNeedsFullProbe
// if they show parameter sets between keyframes, because a segment that only a scan of the heads has passed can be wrong.
func (g *publishGate) addFindings(ctx context.Context, records []encoder.ScanRecord) error {
	all := slices.Clone(g.findings)
	for _, record := range records {
		isKnown := func(known encoder.ScanRecord) bool {
			return known.Kind == record.Kind && bytes.Equal(known.Findings, record.Findings)
		}
		if record.Findings != nil && !slices.ContainsFunc(g.findings, isKnown) {
			all = append(all, record)
		}
	}
	if len(all) == len(g.findings) {
		return nil
	}
	heads := slices.DeleteFunc(slices.Clone(all), func(record encoder.ScanRecord) bool {
		return record.Kind != encoder.ScanKeyframes
	})
	before, beforeErr := applyFindings(ctx, g.job, g.findings)
	after, afterErr := applyFindings(ctx, g.job, all)
	afterHeads, headsErr := applyFindings(ctx, g.job, heads)
	if err := errors.Join(beforeErr, afterErr, headsErr); err != nil {
		return err
	} else if !hasEqualVideos(after, afterHeads) {
		return fmt.Errorf("%w: a scan of every packet has found inherited parameter sets", encoder.ErrNeedsFullProbe)
	} else if g.findings = all; !reflect.DeepEqual(before, after) {
		return errNewFindings
	}
	return nil
}

func hasEqualVideos(a, b reader.TitleData) bool {
	listVideos := func(data reader.TitleData) []*media.Video {
		videos := []*media.Video{data.Description.Video}
		for _, passage := range data.Passages {
			videos = append(videos, passage.Data.Description.Video)
		}
		return videos
	}
	return reflect.DeepEqual(listVideos(a), listVideos(b))
}
