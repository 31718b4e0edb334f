package executor

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// Remux builds a segment of a copied track, and publishes it if request says so. It takes no slot
// and bypasses the publish queue, so it never waits for an encode.
func (e *Executor) Remux(
	ctx context.Context, request *workerpb.RemuxRequest, requestScan ScanRequester,
) (*workerpb.RemuxResponse, error) {
	ctx, cancel := context.WithCancel(ctx) // It ends the demand for scans.
	defer cancel()
	index, response := request.GetIndex(), &workerpb.RemuxResponse{}
	task := Task{
		Title: request.GetTitle().Decode(), Track: segment.Track(request.GetTrack()),
		Segments: segment.Range{Start: index, End: index + 1}, isRebuild: !request.GetShouldPublish(), RequestScan: requestScan,
	}
	if !task.Track.IsCopied() || task.Segments.IsEmpty() {
		return nil, fmt.Errorf("segment %d of track %s is not copied", index, task.Track)
	}
	err := e.useSource(ctx, task, func(ctx context.Context, task Task, name string) error {
		job, err := e.buildJob(ctx, task, name)
		if err != nil {
			return err
		}
		if awaited := request.GetAwaitedScan(); awaited != nil {
			return e.newScanControl(ctx, task, job.Manifest).pollScan(ctx, awaited)
		}
		e.remuxCount.Add(1)
		defer e.remuxCount.Add(-1)
		weight := e.computeRemuxWeight(job)
		if err := e.remuxBudget.Acquire(ctx, task.Title.ID, weight); err != nil {
			return err
		}
		defer e.remuxBudget.Release(task.Title.ID, weight)
		if response.Data, err = e.buildCopiedSegment(ctx, task, job); err != nil {
			return err
		}
		if stored := response.Data; request.GetShouldPublish() {
			if e.config.StoresOnlyDigests {
				stored = segment.EncodeDigestRecord(segment.ComputeDigest(stored))
			}
			winner, isWinner, err := e.commitObject(ctx, task, task.Title.Key(task.Track, index), stored)
			if err != nil {
				return err
			}
			response.IsCommitted, response.Epoch = isWinner, uint32(winner.Epochs.First)
		}
		if response.IsSealed = job.File.IsEncrypted(); response.IsSealed {
			defer bufferpool.Put(response.Data) // The publish has sealed its own copy.
			response.Data, err = e.config.Sealer.Seal(task.Title.Key(task.Track, index), response.Data)
		}
		return err
	})
	if pending, isPending := errors.AsType[*pendingScanError](err); isPending {
		return &workerpb.RemuxResponse{PendingScan: &workerpb.Scan{Kind: uint32(pending.Kind), UntilNs: int64(pending.Until)}}, nil
	}
	return response, err
}

func (e *Executor) buildCopiedSegment(ctx context.Context, task Task, job encoder.Job) ([]byte, error) {
	if task.isRebuild {
		job.Scans = nil
		return e.rebuildSegment(ctx, task, job)
	}
	return e.config.Encoder.Remux(ctx, job)
}

// Probe makes the manifest of title ready without a claim. It leaves a title with an unreadable chunk to the claims.
func (e *Executor) Probe(ctx context.Context, title segment.TitleRef) error {
	if _, err := e.config.Store.Get(ctx, title.Key(segment.TrackManifest, 0)); !errors.Is(err, model.ErrNotFound) {
		return err
	}
	return e.runProbe(ctx, title, 0)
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
