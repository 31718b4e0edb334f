package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/sequential"
)

// IndexResult.Detail names the first maxDetailCount causes.
const maxDetailCount = 3

// The reads outside the window of a pass use a cache of passageCacheBytes, and those of titleProbe.source one of probeCacheBytes.
const passageCacheBytes, probeCacheBytes = 32 << 20, 8 << 20

// limitCache keeps a large file out of the shared block cache. At a high bit rate, ffprobe then reads up to 170 MB more.
func limitCache(ctx context.Context, file source.File, maxBytes int64) context.Context {
	const maxSharedFileBytes = 4 << 30
	if file.Size() <= maxSharedFileBytes {
		return ctx
	}
	return blockcache.WithPrivateCache(ctx, maxBytes)
}

// IndexSource implements encoder.Indexer.
func (e *Encoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(offset int64) error,
) (result encoder.IndexResult, _ error) {
	ctx = process.MarkConfidential(source.MarkSingleUse(limitCache(ctx, file, passageCacheBytes)), file.IsEncrypted())
	ctx = source.MarkUncached(ctx) // The cache of ciphertext can hold a chunk that the archive has lost.
	recorder := &reader.UnreadRecorder{File: file}
	pass := scan.StartPass(ctx, recorder, reportProgress)
	defer pass.Close()
	probed, probeErr := e.probeSource(ctx, title, recorder, pass)
	code := problem.GetCode(probeErr)
	if probeErr != nil && code != problem.UnsupportedMedia && code != problem.SourceDamaged {
		return result, probeErr
	}
	damage, err := pass.Finish()
	if err != nil {
		return result, err
	} else if probeErr == nil {
		result.Probe = probed
	}
	overwritten := pass.ListOverwritten()
	if code == problem.UnsupportedMedia { // Only its header can tell such a source from one of an unknown format.
		if overwritten, err = findContainerDamage(ctx, recorder, pass, nil); err != nil {
			return result, err
		}
	}
	for _, current := range overwritten {
		cause := fmt.Errorf("%s at offset %d", current.Cause, current.Start)
		damage = append(slices.Clip(damage), sequential.Damage{Range: current.Range, Err: cause})
	}
	slices.SortFunc(damage, func(a, b sequential.Damage) int { return cmp.Compare(a.Start, b.Start) })
	var causes []string
	for _, current := range damage {
		result.DamagedRanges, causes = append(result.DamagedRanges, current.Range), append(causes, current.Err.Error())
	}
	if cause := cmp.Or(probeErr, recorder.GetFirstError()); cause != nil && (probeErr != nil || causes == nil) {
		causes = slices.Insert(causes, 0, cause.Error())
	}
	switch causes = slices.Compact(causes); {
	case causes == nil:
		result.Status = encoder.IndexOK
	case code == problem.UnsupportedMedia && damage == nil:
		result.Status = encoder.IndexUnsupported
	default:
		result.Status = encoder.IndexDamaged
	}
	if len(causes) > maxDetailCount {
		causes = append(causes[:maxDetailCount], fmt.Sprintf("and %d more", len(causes)-maxDetailCount))
	}
	result.Detail = strings.Join(causes, "; ")
	return result, reportProgress(file.Size())
}

// Scan implements encoder.Scanner.
func (e *Encoder) Scan(
	ctx context.Context, job encoder.Job, kind encoder.ScanKind, start, end time.Duration, emit func(encoder.ScanRecord) error,
) error {
	return scan.EmitRecords(process.MarkConfidential(ctx, job.File.IsEncrypted()), e.runner, job, kind, start, end, emit)
}
