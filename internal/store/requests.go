package store

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxConcurrentReads bounds the threads that a slow disk can block.
	maxConcurrentReads = 256
	// minCheckedShardBytes is the size from which storing a duplicate costs more than an index lookup.
	minCheckedShardBytes = 64 << 10
	maxRelayBytes        = 128 << 20
	relayTimeout         = time.Second
	barrierTimeout       = 2 * time.Second
)

// Exchange implements storepb.StoreServiceServer.
func (s *server) Exchange(stream storepb.StoreService_ExchangeServer) error {
	return s.exchange.Serve(stream)
}

// Watch implements storepb.StoreServiceServer.
func (s *server) Watch(stream storepb.StoreService_WatchServer) error {
	if current := s.consensus.GetStatus(); !current.CanRead {
		return status.Error(codes.Unavailable, current.Reason)
	}
	if s.index.GetState().ClusterID == 0 {
		return status.Error(codes.Unavailable, "the store has not drawn its first series")
	}
	return s.hub.Serve(stream)
}

// HandleRequest implements transport.Handler.
func (s *server) HandleRequest(request *storepb.Request, respond func(*storepb.Response)) {
	key, err := segment.DecodeKey(request.Key)
	if err != nil {
		respond(storepb.NewFailure(storepb.Code_INVALID, "%v", err))
		return
	}
	if !s.requestGate.TryAcquire(1) {
		respond(s.newUnavailableFailure(shutdownReason))
		return
	}
	complete := func(response *storepb.Response) {
		respond(response)
		s.requestGate.Release(1)
	}
	switch request.Operation {
	case storepb.Operation_WRITE_SHARD:
		if len(request.Data) >= minCheckedShardBytes && request.Priority != storepb.Priority_REPAIR {
			go s.writeShardIfAbsent(key, request, complete)
		} else {
			s.writeShard(key, request, complete)
		}
	case storepb.Operation_PUBLISH, storepb.Operation_COMMIT:
		go func() { complete(s.publishObject(key, request)) }()
	case storepb.Operation_READ_SHARD:
		go func() { complete(s.readShard(key, request)) }()
	case storepb.Operation_LOOKUP, storepb.Operation_GET, storepb.Operation_REFRESH:
		go func() { complete(s.lookupEntry(key, request.Operation)) }()
	case storepb.Operation_READ_PACKED:
		go func() { complete(s.readPackedObject(request)) }()
	case storepb.Operation_FIND_COLD_OBJECT:
		go func() { complete(s.findColdObject(request.ColdName)) }()
	case storepb.Operation_RELAY:
		go func() { complete(s.relayObject(key, max(request.Priority, storepb.Priority_URGENT))) }()
	default:
		complete(storepb.NewFailure(storepb.Code_INVALID, "operation %d is unknown", request.Operation))
	}
}

func (s *server) newUnavailableFailure(cause any) *storepb.Response {
	return storepb.NewFailure(storepb.Code_UNAVAILABLE, "store node %d: %v", s.config.ID, cause)
}

func (s *server) newEntryResponse(entry model.Entry, err error) *storepb.Response {
	switch {
	case err == nil:
		entry = s.index.GetState().Epochs.LabelEntry(entry)
		return &storepb.Response{Entry: entry.AppendTo(make([]byte, 0, storepb.TypicalEntryBytes))}
	case errors.Is(err, model.ErrNotFound):
		return &storepb.Response{Code: storepb.Code_NOT_FOUND}
	case errors.Is(err, model.ErrRetired):
		return &storepb.Response{Code: storepb.Code_RETIRED}
	case errors.Is(err, model.ErrSeriesEnded):
		return &storepb.Response{Code: storepb.Code_SERIES_ENDED}
	case errors.Is(err, model.ErrFull):
		return storepb.NewFailure(storepb.Code_FULL, "%v", err)
	default:
		return s.newUnavailableFailure(err)
	}
}

// checkWrite returns the failure of a request that carries data, or nil if it may proceed.
func (s *server) checkWrite(request *storepb.Request) *storepb.Response {
	if err := storepb.CheckSizes(len(request.Data), request.Provenance); err != nil {
		return storepb.NewFailure(storepb.Code_INVALID, "%v", err)
	}
	if current := s.consensus.GetStatus(); !current.CanWrite {
		return s.newUnavailableFailure(current.Reason)
	}
	if storepb.ComputeChecksum(request.Data) != request.Checksum {
		return s.newUnavailableFailure("the data was corrupted in transit")
	}
	return nil
}

func getShardID(key segment.Key, request *storepb.Request) shardlog.ShardID {
	return shardlog.ShardID{Key: key, Upload: request.Upload, Index: uint8(request.Shard)}
}

func (s *server) writeShardIfAbsent(key segment.Key, request *storepb.Request, respond func(*storepb.Response)) {
	if s.consensus.GetStatus().CanWrite {
		if _, err := s.index.Lookup(key); err == nil || errors.Is(err, model.ErrRetired) {
			respond(&storepb.Response{Code: storepb.Code_KEY_TAKEN})
			return
		}
	}
	s.writeShard(key, request, respond)
}

func (s *server) writeShard(key segment.Key, request *storepb.Request, respond func(*storepb.Response)) {
	// A worker that was paused during a purge must not put the title's bytes back.
	if _, isRetired := s.retiredTitles.GetIfPresent(key.Title); isRetired {
		respond(&storepb.Response{Code: storepb.Code_KEY_TAKEN})
		return
	}
	failure := s.checkWrite(request)
	// The reported level lags, so a burst of writes would exceed the capacity.
	usedBytes := s.shards.GetQueuedBytes() + s.measureUsedBytes()
	isFull := computeDiskLevel(usedBytes, s.GetState().CapacityBytes) == storepb.DiskLevel_DISK_FULL
	if failure == nil && isFull && (!request.IsReplacement || s.freeBytes.Load() < replacementReserveBytes) {
		failure = storepb.NewFailure(storepb.Code_FULL, "the disk of store node %d is full", s.config.ID)
	}
	if failure != nil {
		respond(failure)
		return
	}
	replicated := s.index.GetState()
	// The end of a series aborts all receipts of earlier states.
	if request.HasSeries && replicated.Series.HasEnded(segment.Series(request.Series)) {
		respond(s.newEntryResponse(model.Entry{}, model.ErrSeriesEnded))
		return
	}
	self, _ := replicated.FindMember(s.config.ID)
	s.shards.Append(getShardID(key, request), request.Data, request.Checksum, func(address shardlog.Address, err error) {
		if err != nil {
			s.metrics.shardWriteFailures.Inc()
			s.lastWriteFailure.Store(new(time.Now()))
			respond(s.newUnavailableFailure(err))
			return
		}
		respond(&storepb.Response{
			NodeId: uint32(s.config.ID), Address: uint64(address), WriteIndex: replicated.AppliedIndex, Nonce: self.GetReceiptNonce(),
		})
	})
}

// readShard needs no consensus state: a shard is immutable, and its header names its upload.
func (s *server) readShard(key segment.Key, request *storepb.Request) *storepb.Response {
	data, err := s.readRecord(shardlog.Record{
		ShardID: getShardID(key, request), Address: shardlog.Address(request.Address),
		Size: int(min(request.Size, storepb.MaxObjectBytes)),
	})
	if errors.Is(err, shardlog.ErrCorrupt) {
		response := storepb.NewFailure(storepb.Code_NOT_FOUND, "store node %d: %v", s.config.ID, err)
		response.MayBeTransient = errors.Is(err, shardlog.ErrInaccessible)
		return response
	} else if err != nil {
		return s.newUnavailableFailure(err)
	}
	return &storepb.Response{Data: data}
}

func (s *server) readRecord(record shardlog.Record) ([]byte, error) {
	if err := s.concurrentReads.Acquire(s.requestContext, 1); err != nil {
		return nil, err
	}
	defer s.concurrentReads.Release(1)
	data, err := s.shards.Read(record)
	if err == nil {
		s.metrics.shardReadBytes.Add(float64(len(data)))
		return data, nil
	}
	if s.repairer.ReportFailedRead(record) {
		s.metrics.shardReadFailures.Inc()
	}
	return nil, err
}

func (s *server) lookupEntry(key segment.Key, operation storepb.Operation) *storepb.Response {
	current := s.consensus.GetStatus()
	if !current.CanRead {
		return s.newUnavailableFailure(current.Reason)
	}
	entry, err := s.index.Lookup(key)
	isMiss := errors.Is(err, model.ErrNotFound)
	needsBarrier := (isMiss && operation != storepb.Operation_LOOKUP) ||
		(operation == storepb.Operation_REFRESH && current.Reason == "")
	if needsBarrier {
		if err := s.waitForBarrier(s.requestContext); err != nil {
			return s.newUnavailableFailure(err)
		}
		entry, err = s.index.Lookup(key)
	}
	response := s.newEntryResponse(entry, err)
	response.HasPassedBarrier = needsBarrier
	if operation == storepb.Operation_GET && entry.Placement.DataShardCount == 1 && entry.Size <= upload.DefaultMaxCopyBytes {
		if record, isHolder := shardlog.FindRecord(entry, s.config.ID); isHolder {
			// Without data, the client reads from the other holders.
			response.Data, _ = s.readRecord(record)
		}
	}
	return response
}

// relayObject serves a client that cannot reach enough of the holders itself.
func (s *server) relayObject(key segment.Key, priority storepb.Priority) *storepb.Response {
	response := s.lookupEntry(key, storepb.Operation_REFRESH)
	if entry, err := model.DecodeEntry(response.Entry); err == nil && s.relayBytes.TryAcquire(int64(entry.Size)) {
		defer s.relayBytes.Release(int64(entry.Size))
		ctx, cancel := context.WithTimeout(s.requestContext, relayTimeout)
		defer cancel()
		response.Data, _ = s.writer.Pool.ReadWithPriority(ctx, entry, priority)
	}
	return response
}

// waitForBarrier returns once the local index holds everything that was committed before the call.
func (s *server) waitForBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	_, err := s.proposeIfWritable(ctx)
	return err
}

// proposeIfWritable is consensus.Node.Propose, but fails at once if the node cannot commit.
func (s *server) proposeIfWritable(ctx context.Context, commands ...index.Command) ([]index.Result, error) {
	if current := s.consensus.GetStatus(); current.Reason != "" {
		return nil, errors.New(current.Reason)
	}
	return s.consensus.Propose(ctx, commands...)
}
