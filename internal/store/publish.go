package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxPublishBytes bounds the objects that a node coordinates at once. Each also
	// counts publishOverheadBytes for its goroutine and messages.
	maxPublishBytes      = 128 << 20
	publishOverheadBytes = 12 << 10
	publishTimeout       = 10 * time.Second
	// minLargeObjectBytes is the size at which hashing takes longer than starting a
	// goroutine, and storing a duplicate costs more than an index lookup.
	minLargeObjectBytes = 64 << 10
)

// publishObject makes one attempt. The client repeats it, here or on another node.
func (s *server) publishObject(key segment.Key, request *storepb.Request) *storepb.Response {
	startTime := time.Now()
	response := s.checkWrite(request)
	if response == nil {
		response = s.newEntryResponse(s.commitObject(key, request))
	}
	s.metrics.publishSeconds[response.Code].Observe(time.Since(startTime).Seconds())
	return response
}

func (s *server) commitObject(key segment.Key, request *storepb.Request) (model.Entry, error) {
	reservedBytes := int64(len(request.Data) + publishOverheadBytes)
	if !s.publishBytes.TryAcquire(reservedBytes) {
		return model.Entry{}, errors.New("too many publishes are in progress")
	}
	defer s.publishBytes.Release(reservedBytes)
	ctx, cancel := context.WithTimeout(s.requestContext, publishTimeout)
	defer cancel()
	getDigest := func() segment.Digest { return segment.ComputeDigest(request.Data) }
	if len(request.Data) >= minLargeObjectBytes {
		if entry, err := s.findEarlierCommit(ctx, key, request.IsRepeated); !errors.Is(err, model.ErrNotFound) {
			return entry, err
		}
		getDigest = sync.OnceValue(getDigest)
		go getDigest()
	}
	written, err := s.writer.WriteShards(ctx, upload.Object{
		Key: key, Upload: model.UploadID(request.Upload), Data: request.Data, Checksum: request.Checksum,
	})
	if err != nil {
		return model.Entry{}, err
	}
	results, err := s.consensus.Propose(ctx, index.Commit{
		Key: key, Digest: getDigest(), Size: len(request.Data), IsSealed: request.IsSealed,
		Provenance: request.Provenance, Upload: written,
	})
	if err != nil {
		return model.Entry{}, fmt.Errorf("commit: %w", err)
	}
	switch outcome := results[0].Outcome; outcome {
	case index.Applied, index.Conflict:
		return results[0].Entry, nil
	case index.Retired:
		return model.Entry{}, model.ErrRetired
	default:
		return model.Entry{}, fmt.Errorf("the outcome of the commit is %q", outcome)
	}
}

// findEarlierCommit keeps the hedges that pile up during an election from each
// writing the object again. The first barrier waits for a leader, and the second
// for the commits that were waiting for it too.
func (s *server) findEarlierCommit(ctx context.Context, key segment.Key, isRepeated bool) (model.Entry, error) {
	for barrierCount := 0; ; barrierCount++ {
		entry, err := s.index.Lookup(key)
		if !errors.Is(err, model.ErrNotFound) || !isRepeated || barrierCount == 2 {
			return entry, err
		}
		if _, err := s.consensus.Propose(ctx); err != nil {
			return model.Entry{}, err
		}
	}
}
