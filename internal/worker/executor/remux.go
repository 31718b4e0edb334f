package executor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/stage"
)

// maxPairBytes is within the store's limit on an object.
const maxPairBytes = 31 << 20

// Remux builds a segment of a copied track or a pair, and publishes it unless request has its digests. It
// takes no slot and bypasses the publish queue, so it never waits for an encode.
func (e *Executor) Remux(
	ctx context.Context, request *workerpb.RemuxRequest, requestScan ScanRequester,
) (*workerpb.RemuxResponse, error) {
	ctx, cancel := context.WithCancel(source.PreferFewRequests(ctx)) // cancel ends the demand for scans.
	defer cancel()
	title, response := request.GetTitle().Decode(), &workerpb.RemuxResponse{}
	key := title.Key(segment.Track(request.GetTrack()), request.GetIndex())
	tracks, storedDigests := key.Track.ListMembers(), request.GetStoredDigests()
	trace := stage.GetTrace(ctx)
	trace.EnterStage(stage.RemuxOpen)
	task := Task{
		Title: title, Track: tracks[0], Segments: segment.Range{Start: key.Index, End: key.Index + 1},
		isRebuild: len(storedDigests) > 0, RequestScan: requestScan, monitor: newRemuxMonitor(trace),
	}
	if !task.Track.IsCopied() || task.Segments.IsEmpty() {
		return nil, fmt.Errorf("segment %d of track %s is not copied", key.Index, key.Track)
	} else if task.isRebuild && len(storedDigests) != len(tracks) {
		return nil, fmt.Errorf("the request for track %s has %d digests, expected %d", key.Track, len(storedDigests), len(tracks))
	}
	err := e.useSource(ctx, task, func(ctx context.Context, task Task, name string) error {
		job, err := e.buildJob(ctx, task, name)
		if err != nil {
			return err
		} else if awaited := request.GetAwaitedScan(); awaited != nil {
			return e.newScanControl(ctx, task, job.Manifest).pollScan(ctx, awaited)
		} else if key.Track.IsPair() && job.Manifest.FindStoredTrack(task.Track) != key.Track {
			return fmt.Errorf("title %s has no track %s", title.ID, key.Track)
		}
		e.remuxCount.Add(1)
		defer e.remuxCount.Add(-1)
		trace.EnterStage(stage.RemuxQueue)
		permit, err := e.remuxBudget.AcquirePermit(ctx, title.ID, e.computeRemuxWeight(job), trace.GetSourceWaitTime)
		if err != nil {
			return err
		}
		defer func() { permit.Release(err == nil) }()
		trace.EnterStage(stage.Remux)
		readContext, releaseBlocks := blockcache.WithTransientCache(ctx)
		defer releaseBlocks()
		var copies []segment.Copy
		if task.isRebuild {
			copies, err = e.rebuildCopies(readContext, task, job, tracks, storedDigests)
		} else if copies, err = e.buildCopies(readContext, job, tracks, request.GetFailsOnDamage()); err == nil {
			releaseBlocks()
			trace.EnterStage(stage.RemuxCommit)
			err = e.commitCopies(ctx, task, key, copies, response)
			trace.EnterStage(stage.Remux)
		}
		if err != nil {
			return err
		}
		return e.addCopies(job, tracks, copies, response)
	})
	if pending, isPending := errors.AsType[*pendingScanError](err); isPending {
		return &workerpb.RemuxResponse{PendingScan: &workerpb.Scan{Kind: uint32(pending.Kind), UntilNs: int64(pending.Until)}}, nil
	}
	return response, err
}

// buildCopies returns the segment of job in each of tracks. It returns none for a pair
// that must be split, because one of its segments would otherwise wait for the other, or fail with it.
func (e *Executor) buildCopies(
	ctx context.Context, job encoder.Job, tracks []segment.Track, failsOnDamage bool,
) (copies []segment.Copy, _ error) {
	byteCount := 0
	for _, job.Track = range tracks {
		data, err := e.config.Encoder.Remux(ctx, job)
		byteCount += len(data)
		isUncopyable := errors.Is(err, media.ErrNeedsEncode) || !errors.Is(err, segment.ErrSuperseded) &&
			(problem.GetCode(err) == problem.UnsupportedMedia || problem.GetCode(err) == problem.SourceDamaged && !failsOnDamage)
		if len(tracks) > 1 && (isUncopyable || byteCount > maxPairBytes) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		copies = append(copies, segment.Copy{Data: data, Digest: segment.ComputeDigest(data)})
	}
	return copies, nil
}

// commitCopies makes key ready, and describes the commit in response.
func (e *Executor) commitCopies(
	ctx context.Context, task Task, key segment.Key, copies []segment.Copy, response *workerpb.RemuxResponse,
) error {
	var stored []byte
	switch {
	case len(copies) == 0:
		stored = segment.EncodeDigestRecord()
		if err := e.publishObject(ctx, task, key.Track.ToSplit(), key.Index, stored); err != nil {
			return err
		}
	case e.config.StoresOnlyDigests:
		digests := make([]segment.Digest, len(copies))
		for offset, copied := range copies {
			digests[offset] = copied.Digest
		}
		stored = segment.EncodeDigestRecord(digests...)
	default:
		if stored = segment.EncodeCopies(copies); task.file.IsEncrypted() {
			defer bufferpool.Put(stored) // The publish retains only the copy that it seals.
		}
	}
	startedAt := time.Now()
	winner, isWinner, err := e.commitObject(ctx, task, key, stored)
	response.CommitTimeUs = time.Since(startedAt).Microseconds()
	response.IsCommitted, response.Epoch = isWinner, uint32(winner.Epochs.First)
	return err
}

// addCopies passes the memory of copies, which are the segments of job in tracks, on to response.
func (e *Executor) addCopies(
	job encoder.Job, tracks []segment.Track, copies []segment.Copy, response *workerpb.RemuxResponse,
) error {
	response.IsSealed = job.File.IsEncrypted()
	for offset, copied := range copies {
		if response.IsSealed {
			sealed, err := e.config.Sealer.SealWithDigest(job.Title.Key(tracks[offset], job.Segments.Start), copied.Digest, copied.Data)
			if err != nil {
				return err
			}
			bufferpool.Put(copied.Data)
			copied.Data = sealed
		} else {
			response.Checksums = append(response.Checksums, workerpb.ComputeChecksum(copied.Data, copied.Digest[:]))
		}
		response.Segments, response.Digests = append(response.Segments, copied.Data), append(response.Digests, copied.Digest[:])
	}
	return nil
}

// runProbe publishes the manifest at index of title.
func (e *Executor) runProbe(ctx context.Context, title segment.TitleRef, index uint32) error {
	published := make(chan error, 1)
	err := e.Execute(ctx, Task{
		Title: title, Track: segment.TrackManifest, Segments: segment.Range{Start: index, End: index + 1},
		NeedsCompleteProbe: index == 0, OnEncoded: func(uint32, []byte) {}, OnPublished: func(_ uint32, err error) { published <- err },
	})
	if err != nil {
		return err
	}
	select {
	case err := <-published:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
