package executor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// The review of a source with more than maxFullReviewBytes leaves digest records to checkDigestRecord.
	maxFullReviewBytes = 256 << 20
	// maxDigestRecordBytes includes a seal, and is less than the size of any fragment.
	maxDigestRecordBytes = 100
	// A review checks the reviewedAudioCount smallest segments of each encoded audio track, which can be silent.
	reviewedAudioCount = 64
	reviewConcurrency  = 4
)

// reviewSource returns the probe that replaces the outdated manifest of the task's title.
func (e *Executor) reviewSource(ctx context.Context, task Task, name string) (encoder.Probe, error) {
	reviewer, isReviewer := e.config.Encoder.(encoder.Reviewer)
	if !isReviewer {
		return e.probeSource(ctx, task, name)
	}
	stored, err := e.loadTaskManifest(ctx, task, name)
	if err != nil {
		return encoder.Probe{}, err
	}
	probe, err := e.probeWithOrigin(ctx, task, name, func(file source.File) (encoder.Probe, error) {
		job := encoder.Job{Title: task.Title, Manifest: stored, File: file, LoadIndexPage: e.newPageLoader(task, stored)}
		return reviewer.Review(ctx, job)
	})
	if err != nil {
		return probe, err
	}
	// Gateways take the subtitles from another version unless the revision is that of the current sidecars.
	switch _, isSubtitleVersion := task.Title.GetSidecarRevision(); {
	case probe.HasStaleSidecars && isSubtitleVersion:
		return probe, fmt.Errorf("%w: its subtitle files yield other cues now", segment.ErrSuperseded)
	case probe.HasStaleSidecars:
		probe.Manifest.Origin.SidecarRevision = segment.UnknownSidecarRevision
	case stored.Origin.Revision != "":
		probe.Manifest.Origin.SidecarRevision = stored.Origin.SidecarRevision
	}
	return probe, e.reviewStoredSegments(ctx, task, reviewer, stored, probe)
}

// selectReviewedEntries keeps all entries of copied and subtitle tracks, and some of encoded audio.
func selectReviewedEntries(entries []model.Entry) (selected []model.Entry) {
	slices.SortStableFunc(entries, func(a, b model.Entry) int { return cmp.Compare(a.Size, b.Size) })
	audioCounts := map[segment.Track]int{}
	for _, entry := range entries {
		if track := entry.Key.Track; track.IsCopied() || track.Kind() == segment.KindSubtitles {
			selected = append(selected, entry)
		} else if track.Kind() == segment.KindAudio && audioCounts[track] < reviewedAudioCount {
			selected = append(selected, entry)
			audioCounts[track]++
		}
	}
	return selected
}

// reviewStoredSegments finds faults at positions that viewers have played, but a probe does not read.
func (e *Executor) reviewStoredSegments(
	ctx context.Context, task Task, reviewer encoder.Reviewer, stored *segment.Manifest, probe encoder.Probe,
) error {
	entries, err := e.config.Store.ListCompleteEntries(ctx, task.Title.ID, task.Title.TitleVersion)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry model.Entry) bool {
		return entry.Key.Title != task.Title.TitleVersion || probe.Manifest.FindTrack(entry.Key.Track) == nil
	})
	entries = selectReviewedEntries(entries)
	// A track that nobody has played can get another initialization segment, so its title stays warm.
	for _, entry := range entries {
		track := entry.Key.Track
		if info := stored.FindTrack(track); info != nil && !bytes.Equal(info.InitSegment, probe.Manifest.FindTrack(track).InitSegment) {
			return fmt.Errorf("%w: track %s has another initialization segment now", segment.ErrSuperseded, track)
		}
	}
	getStart := func(key segment.Key) time.Duration {
		return probe.Manifest.GetTimeline(probe.Manifest.FindTrack(key.Track)).GetStart(key.Index)
	}
	// In this order, the tracks share their reads of the source.
	slices.SortFunc(entries, func(a, b model.Entry) int { return cmp.Compare(getStart(a.Key), getStart(b.Key)) })
	group, ctx := errgroup.WithContext(source.LimitReadAhead(ctx, 0))
	group.SetLimit(reviewConcurrency)
	for _, entry := range entries {
		key := entry.Key
		if key.Track.IsCopied() && entry.Size <= maxDigestRecordBytes && task.file.Size() > maxFullReviewBytes {
			continue
		}
		group.Go(func() error {
			object, err := e.config.Store.Get(ctx, key)
			if err != nil {
				return err
			}
			return reviewer.ReviewSegment(ctx, encoder.Job{
				Title: task.Title, Manifest: probe.Manifest, File: task.getEncoderFile(), LoadIndexPage: probe.LoadIndexPage,
				Track: key.Track, Segments: segment.Range{Start: key.Index, End: key.Index + 1}, Threads: 1,
			}, object.Data, stored.GetProbeRevision())
		})
	}
	return group.Wait()
}

// checkDigestRecord finds a wrong segment of an earlier release among those that its review has skipped.
// rebuilt is nil if the segment at key cannot be copied.
func (e *Executor) checkDigestRecord(ctx context.Context, key segment.Key, rebuilt []byte) error {
	object, err := e.config.Store.Get(ctx, key)
	if digest, isRecord := segment.DecodeDigestRecord(object.Data); isRecord && digest != segment.ComputeDigest(rebuilt) {
		return fmt.Errorf("%w: segment %d of track %s is not copied as it was", segment.ErrSuperseded, key.Index, key.Track)
	}
	return err
}
