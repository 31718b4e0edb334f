package prepare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const readinessPollInterval = 200 * time.Millisecond

func (t *task) warmTitle(ctx context.Context, readiness *storeview.Title) (result client.JobResult, _ error) {
	manifest, err := t.loadManifest(ctx, t.title)
	if err != nil {
		return result, err
	}
	request := t.request
	result.HasOriginal = manifest.FindTrack(segment.TrackOriginal) != nil
	isSelected := !request.SelectsSlow && !request.SelectsWithoutOriginal || request.SelectsWithoutOriginal && !result.HasOriginal
	record, _ := t.ReadIndexRecord(ctx, t.title) // Without a record, the title is not known to be slow.
	if !isSelected && request.SelectsSlow || manifest.NeedsIndex {
		if record, err = t.ensureRecord(ctx, readiness, false); err != nil {
			return result, err
		}
	}
	result.Status, result.IsSlow = client.ResultSkipped, record.IsSlow()
	if !isSelected && (!request.SelectsSlow || !result.IsSlow) {
		return result, nil
	}
	if manifest, err = t.addCurrentSubtitles(ctx, manifest); err != nil {
		return result, err
	}
	tracks, trackErr := selectTracks(request.Renditions, manifest.Manifest, t.item.IsInDirectory)
	indexes, rangeErr := selectRange(request, manifest.Manifest, tracks)
	if err := cmp.Or(rangeErr, trackErr); err != nil {
		if result.Detail = err.Error(); !t.item.IsInDirectory {
			result.Status = client.ResultFailed
		}
		return result, nil
	}
	result.Status = client.ResultOK
	return result, t.encodeSegments(ctx, manifest, tracks, indexes)
}

// loadManifest has title probed, or probed again after an upgrade, in an idle slot.
func (t *task) loadManifest(ctx context.Context, title segment.TitleRef) (titles.Manifest, error) {
	readiness := t.View.AcquireTitle(title.ID, title.TitleVersion)
	defer readiness.Release()
	manifest, err := t.Titles.GetManifest(ctx, title.ID, title.TitleVersion, func() error { return model.ErrNotFound })
	indexes := segment.Range{End: 1}
	if err == nil && manifest.IsOutdated() {
		indexes = segment.Range{Start: segment.ProbeRevision, End: segment.ProbeRevision + 1}
	} else if !errors.Is(err, model.ErrNotFound) {
		return manifest, err
	}
	if err := t.waitForObject(ctx, readiness, buildJobDemand(title, segment.TrackManifest, indexes)); err != nil {
		return manifest, err
	}
	return t.Titles.GetManifest(ctx, title.ID, title.TitleVersion, func() error { return model.ErrNotFound })
}

func buildJobDemand(title segment.TitleRef, track segment.Track, indexes segment.Range) demand.Demand {
	return demand.Demand{
		Title: title, Tracks: []segment.Track{track}, Position: segment.GetStart(indexes.Start), Rate: 1, IsJob: true,
		Windows: []demand.Window{{Tier: demand.Background, Range: indexes}},
	}
}

func (t *task) addCurrentSubtitles(ctx context.Context, manifest titles.Manifest) (titles.Manifest, error) {
	t.Titles.RefreshSidecars(ctx, t.title.ID)()
	subtitles, err := t.Titles.FindSubtitleVersion(ctx, t.title, manifest)
	if err != nil || subtitles == t.title {
		return manifest, err
	}
	replacement, err := t.loadManifest(ctx, subtitles)
	if err != nil {
		return manifest, err
	}
	return manifest.ReplaceSubtitles(subtitles, replacement), nil
}

func selectRange(request *client.JobRequest, manifest *segment.Manifest, tracks []segment.Track) (segment.Range, error) {
	duration := manifest.Duration.Seconds()
	if request.StartSeconds >= duration {
		return segment.Range{}, fmt.Errorf("the range starts at %gs, but the title lasts %gs", request.StartSeconds, duration)
	}
	end := min(cmp.Or(request.EndSeconds, duration), duration)
	indexes := segment.Range{
		Start: uint32(request.StartSeconds / segment.Duration.Seconds()), End: uint32(math.Ceil(end / segment.Duration.Seconds())),
	}
	start, last := time.Duration(request.StartSeconds*float64(time.Second)), time.Duration(end*float64(time.Second))-1
	for _, track := range tracks {
		if track.Kind() != segment.KindVideo {
			continue
		}
		// An aligned segment is joined from all that overlap one segment of the original.
		if aligned := manifest.FindTrack(track.ToAligned()); aligned != nil {
			timeline := manifest.GetTimeline(aligned)
			indexes.Start = min(indexes.Start, fragment.NewCut(manifest, aligned, timeline.FindIndex(start)).Sources.Start)
			indexes.End = max(indexes.End, fragment.NewCut(manifest, aligned, timeline.FindIndex(max(start, last))).Sources.End)
		}
	}
	return indexes, nil
}

// selectTracks returns the encoded tracks for renditions. With isLenient, a smaller title supplies its highest rendition.
func selectTracks(renditions []string, manifest *segment.Manifest, isLenient bool) (tracks []segment.Track, _ error) {
	if len(renditions) == 0 {
		return playlist.ListDefaultEncodes(manifest), nil
	}
	var available []segment.Track
	for _, info := range manifest.Tracks {
		if info.Track.Kind() != segment.KindVideo || renditions[0] == client.AllRenditions {
			tracks = append(tracks, info.Track)
		} else {
			available = append(available, info.Track)
		}
	}
	for _, name := range renditions {
		track, _ := segment.ParseTrack(name) // jobs.ValidateRequest has checked it.
		if len(available) > 0 && (isLenient || slices.Contains(available, track)) {
			tracks = append(tracks, min(track, slices.Max(available)))
		} else if !isLenient && name != client.AllRenditions {
			return nil, fmt.Errorf("rendition %q is not one of %v", name, available)
		}
	}
	slices.Sort(tracks)
	return slices.Compact(tracks), nil
}

// encodeSegments returns when the segments at indexes are ready and readable in all tracks, or one of them has failed.
func (t *task) encodeSegments(
	ctx context.Context, manifest titles.Manifest, tracks []segment.Track, indexes segment.Range,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer t.Failures.addListener(t.title.TitleHash, func(key segment.Key, err error) {
		if slices.Contains(tracks, key.Track) && indexes.Contains(key.Index) &&
			key == manifest.FindTrack(key.Track).GetKey(t.title.TitleVersion, key.Index) {
			cancel(fmt.Errorf("segment %d of %s failed: %w", key.Index, key.Track, err))
		}
	})()
	readiness, videoCount := make([]*storeview.Title, len(tracks)), 0
	for offset, track := range tracks {
		title := t.title
		if manifest.FindTrack(track).Version != 0 {
			title = *manifest.SubtitleVersion
		} else if track.Kind() == segment.KindVideo {
			videoCount++
		}
		readiness[offset] = t.View.AcquireTitle(title.ID, title.TitleVersion)
		defer readiness[offset].Release()
		stated := buildJobDemand(title, track, indexes)
		stated.SegmentCount, stated.CostFactors = manifest.SegmentCount(), manifest.CostFactors
		stated.SourceCosts = demand.SelectSourceCosts(manifest.SourceCosts, stated.Position)
		defer t.StateDemand(stated)()
	}
	segmentCount, expectedCount := max(videoCount, min(len(tracks), 1))*indexes.Len(), len(tracks)*indexes.Len()
	storedKeys, err := listReadyKeys(ctx, readiness, t.title.TitleVersion, manifest, tracks, indexes)
	if err != nil {
		return err
	}
	for previousCount := -1; ; {
		readyCount, err := countReadySegments(ctx, readiness, tracks, indexes)
		if err != nil {
			return err
		} else if readyCount > previousCount && previousCount >= 0 {
			t.failedAt = time.Time{}
		}
		t.onProgress(jobs.Progress{SegmentCount: segmentCount, ReadySegmentCount: segmentCount * readyCount / max(expectedCount, 1)})
		if previousCount = readyCount; readyCount == expectedCount {
			return t.checkReadable(ctx, storedKeys)
		} else if wait.Sleep(ctx, readinessPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

// countReadySegments takes the state of the version of each of tracks in readiness.
func countReadySegments(
	ctx context.Context, readiness []*storeview.Title, tracks []segment.Track, indexes segment.Range,
) (count int, _ error) {
	for offset, title := range readiness {
		if err := title.WaitUntilSynchronized(ctx); err != nil {
			return 0, err
		} else if title.IsReady(segment.TrackSuperseded, 0) {
			return 0, errVersionEnded
		}
		for _, ready := range title.ListReady(tracks[offset]) {
			count += ready.Intersect(indexes).Len()
		}
	}
	return count, nil
}
