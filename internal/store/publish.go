package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

const publishTimeout = 10 * time.Second

// publishObject makes one attempt at a PUBLISH or a COMMIT. The client repeats it, here or on another node.
func (s *server) publishObject(key segment.Key, request *storepb.Request) (response *storepb.Response) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(s.requestContext, publishTimeout)
	defer cancel()
	if request.Operation == storepb.Operation_COMMIT {
		response = s.commitReceipts(ctx, key, request)
	} else {
		response = s.coordinateUpload(ctx, key, request)
	}
	s.metrics.publishSeconds[response.Code].Observe(time.Since(startTime).Seconds())
	return response
}

func (s *server) coordinateUpload(ctx context.Context, key segment.Key, request *storepb.Request) *storepb.Response {
	if failure := s.checkWrite(request); failure != nil {
		return failure
	}
	if request.ProcessId != 0 && request.ProcessId != s.processID {
		return s.newUnavailableFailure("the request is for an earlier process")
	}
	object := upload.Object{Key: key, Upload: model.UploadID(request.Upload), Data: request.Data, Priority: storepb.Priority_STARTED}
	if request.HasSeries {
		object.Series = new(segment.Series(request.Series))
	}
	commit := index.Commit{
		Key: key, Digest: segment.ComputeDigest(request.Data), Size: len(request.Data), IsSealed: request.IsSealed,
		Provenance: request.Provenance, Upload: model.Upload{ID: object.Upload},
	}
	var err error
	if commit.Size <= model.MaxValueBytes {
		commit.Value, commit.Series, err = request.Data, object.Series, s.checkSpaceForValue()
	} else {
		commit.Upload, err = s.writer.NewUpload(object).WriteShards(ctx)
	}
	if errors.Is(err, upload.ErrKeyTaken) {
		return s.lookupEntry(key, storepb.Operation_REFRESH)
	} else if err != nil {
		return s.newEntryResponse(model.Entry{}, err)
	}
	return s.proposeCommit(ctx, request, commit)
}

// checkSpaceForValue applies the rule for copies, which need f+1 nodes that are not full.
func (s *server) checkSpaceForValue() error {
	policy := s.writer.GetPolicy(s.index.GetState())
	if policy.Full != 0 && (policy.Active&^policy.Full).Len() <= policy.FaultTolerance {
		return model.ErrFull
	}
	return nil
}

func (s *server) commitReceipts(ctx context.Context, key segment.Key, request *storepb.Request) *storepb.Response {
	input := codec.NewDecoder(request.Commit)
	commit := index.Commit{
		Key: key, Digest: input.ReadDigest(), Upload: model.ReadUpload(input), Size: int(request.Size),
		IsSealed: request.IsSealed, Provenance: request.Provenance,
	}
	if err := errors.Join(input.Finish("commit"), storepb.CheckSizes(commit.Size, commit.Provenance)); err != nil {
		return storepb.NewFailure(storepb.Code_INVALID, "%v", err)
	}
	if current := s.consensus.GetStatus(); !current.CanWrite {
		return s.newUnavailableFailure(current.Reason)
	}
	// A restore of all nodes drops shards and reuses log indexes, so the index could not tell that earlier receipts are stale.
	if request.ProcessId != s.processID {
		response := s.newUnavailableFailure("the receipts may be older than this process")
		response.StaleNodes = uint32(model.AllNodes)
		return response
	}
	return s.proposeCommit(ctx, request, commit)
}

func (s *server) proposeCommit(ctx context.Context, request *storepb.Request, commit index.Commit) *storepb.Response {
	if len(request.AbsentKey) > 0 {
		absentKey, err := segment.DecodeKey(request.AbsentKey)
		if err != nil {
			return storepb.NewFailure(storepb.Code_INVALID, "absent_key: %v", err)
		}
		commit.AbsentKey = &absentKey
	}
	failpoint.PauseIfArmed(failpoint.CommitHook)
	results, err := s.consensus.Propose(ctx, commit)
	if err != nil {
		return s.newUnavailableFailure(fmt.Errorf("commit: %w", err))
	}
	switch results[0].Outcome {
	case index.Applied, index.Conflict:
		return s.newEntryResponse(results[0].Entry, nil)
	case index.Retired:
		return s.newEntryResponse(model.Entry{}, model.ErrRetired)
	case index.SeriesEnded:
		return s.newEntryResponse(model.Entry{}, model.ErrSeriesEnded)
	case index.ConditionFailed:
		return &storepb.Response{Code: storepb.Code_CONDITION_FAILED}
	}
	response := s.newUnavailableFailure(fmt.Sprintf("the outcome of the commit is %q", results[0].Outcome))
	for _, receipt := range commit.Upload.Receipts {
		if !s.index.GetState().IsCurrent(receipt) {
			response.StaleNodes |= uint32(model.NewNodeSet(receipt.Node))
		}
	}
	return response
}
