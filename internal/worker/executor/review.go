package executor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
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
	// Of encoded video, it checks the smallest segments, which can be frozen, and evenly spaced others, as slides need.
	smallestVideoCount, spacedVideoCount = 8, 16
	reviewConcurrency                    = 4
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
	if problem.GetCode(err) == problem.SourceDamaged {
		// The review cannot pass, but the other chunks can show that a stored segment is wrong.
		return probe, cmp.Or(e.reviewStoredSegments(ctx, task, reviewer, stored, stored, e.newPageLoader(task, stored)), err)
	} else if err != nil {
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
	return probe, e.reviewStoredSegments(ctx, task, reviewer, stored, probe.Manifest, probe.LoadIndexPage)
}

// selectReviewedEntries keeps all entries of copied and subtitle tracks, and some of encoded ones.
func selectReviewedEntries(entries []model.Entry) (selected []model.Entry) {
	slices.SortStableFunc(entries, func(a, b model.Entry) int { return cmp.Compare(a.Size, b.Size) })
	audioCounts := map[segment.Track]int{}
	var videos []model.Entry
	for _, entry := range entries {
		if track := entry.Key.Track; track.IsCopied() || track.Kind() == segment.KindSubtitles {
			selected = append(selected, entry)
		} else if track.Kind() == segment.KindAudio && audioCounts[track] < reviewedAudioCount {
			selected = append(selected, entry)
			audioCounts[track]++
		} else if track.Kind() == segment.KindVideo {
			videos = append(videos, entry)
		}
	}
	smallest, others := videos[:min(len(videos), smallestVideoCount)], videos[min(len(videos), smallestVideoCount):]
	slices.SortStableFunc(others, func(a, b model.Entry) int { return cmp.Compare(a.Key.Index, b.Key.Index) })
	count := min(len(others), spacedVideoCount)
	for ordinal := range count {
		selected = append(selected, others[(2*ordinal+1)*len(others)/(2*count)])
	}
	return append(selected, smallest...)
}

// reviewStoredSegments finds faults at positions that viewers have played, but a probe does not read.
func (e *Executor) reviewStoredSegments(
	ctx context.Context, task Task, reviewer encoder.Reviewer, stored, current *segment.Manifest,
	loadPage func(context.Context, uint32) ([]byte, error),
) error {
	entries, err := e.config.Store.ListCompleteEntries(ctx, task.Title.ID, task.Title.TitleVersion)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry model.Entry) bool {
		return entry.Key.Title != task.Title.TitleVersion || current.FindTrack(entry.Key.Track) == nil
	})
	entries = selectReviewedEntries(entries)
	// A track that nobody has played can get another initialization segment, so its title stays warm.
	for _, entry := range entries {
		track := entry.Key.Track
		if info := stored.FindTrack(track); info != nil && !bytes.Equal(info.InitSegment, current.FindTrack(track).InitSegment) {
			return fmt.Errorf("%w: track %s has another initialization segment now", segment.ErrSuperseded, track)
		}
	}
	getStart := func(key segment.Key) time.Duration {
		return current.GetTimeline(current.FindTrack(key.Track)).GetStart(key.Index)
	}
	// In this order, the tracks share their reads of the source.
	slices.SortFunc(entries, func(a, b model.Entry) int { return cmp.Compare(getStart(a.Key), getStart(b.Key)) })
	group, ctx := errgroup.WithContext(source.LimitReadAhead(ctx, 0))
	group.SetLimit(reviewConcurrency)
	var damage atomic.Pointer[error] // It does not end the search for a defect.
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
			err = reviewer.ReviewSegment(ctx, encoder.Job{
				Title: task.Title, Manifest: current, File: task.getEncoderFile(), LoadIndexPage: loadPage,
				Track: key.Track, Segments: segment.Range{Start: key.Index, End: key.Index + 1}, Threads: 1,
				MayHaveEditedSource: task.file.IsStamped() && len(entry.Provenance) == 0,
			}, object.Data, stored.GetProbeRevision())
			if problem.GetCode(err) == problem.SourceDamaged {
				damage.CompareAndSwap(nil, &err)
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || damage.Load() == nil {
		return err
	}
	return *damage.Load()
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
