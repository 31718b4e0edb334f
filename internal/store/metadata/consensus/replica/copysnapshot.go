package replica

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// snapshotSilenceTicks without a message from the source abandon a partial snapshot.
const snapshotSilenceTicks = 3 * ticksPerSecond

// incomingSnapshot copies a peer's index one chunk at a time.
type incomingSnapshot struct {
	source          model.NodeID
	minAppliedIndex uint64
	// request is sent at requestTick unless chunk holds its answer.
	request     *consensuspb.SnapshotRequest
	requestTick int
	chunk       *consensuspb.SnapshotChunk
	// writer is opened by the first job, and belongs to the job while isBusy.
	writer *index.SnapshotWriter
	isBusy bool
}

// isSnapshotUseful reports whether an index at appliedIndex is newer than the
// local one and leaves no gap before the local log.
func (c *recovery) isSnapshotUseful(appliedIndex uint64) bool {
	return appliedIndex > c.state.AppliedIndex && appliedIndex >= c.Storage.Log.GetMetadata().Compacted.Index
}

func (c *recovery) startSnapshot() {
	source := c.selectSource(func(reply *pollReply) bool { return c.isRecent(reply) && c.isSnapshotUseful(reply.GetAppliedIndex()) })
	if source != nil {
		c.snapshot = &incomingSnapshot{
			source: source.from, minAppliedIndex: source.GetAppliedIndex(), request: &consensuspb.SnapshotRequest{},
		}
		c.Logger.Info("copying an index snapshot", "source", c.snapshot.source, "applied_index", c.snapshot.minAppliedIndex)
		c.fetch = logFetch{}
	}
}

func (c *recovery) handleChunk(from model.NodeID, chunk *consensuspb.SnapshotChunk) {
	if snapshot := c.snapshot; snapshot != nil && from == snapshot.source && proto.Equal(chunk.GetRequest(), snapshot.request) {
		snapshot.chunk = chunk
	}
}

func (c *recovery) continueSnapshot() {
	snapshot, chunk := c.snapshot, c.snapshot.chunk
	switch {
	case snapshot.isBusy:
	case chunk.GetSnapshotId() != 0 && c.isSnapshotUseful(chunk.GetMinAppliedIndex()):
		c.storeChunk(chunk)
	case chunk != nil || c.tick-c.peers[snapshot.source].lastMessageTick > snapshotSilenceTicks:
		c.Logger.Warn("abandoning a partial index snapshot", "source", snapshot.source)
		snapshot.isBusy = true
		c.Environment.StartJob(snapshot.closeWriter, func() { c.snapshot = nil })
	case c.tick >= snapshot.requestTick:
		c.requestChunk()
	}
}

func (c *recovery) requestChunk() {
	c.snapshot.requestTick = c.tick + requestTimeoutTicks
	body := &consensuspb.Message_SnapshotRequest{SnapshotRequest: c.snapshot.request}
	c.sendMessage(c.snapshot.source, &consensuspb.Message{Body: body})
}

// storeChunk writes chunk while the source reads the next one.
func (c *recovery) storeChunk(chunk *consensuspb.SnapshotChunk) {
	snapshot, isLast := c.snapshot, len(chunk.GetNextCursor()) == 0
	snapshot.isBusy, snapshot.chunk = true, nil
	snapshot.request = &consensuspb.SnapshotRequest{SnapshotId: chunk.GetSnapshotId(), Cursor: chunk.GetNextCursor()}
	onDone := c.installSnapshot
	if !isLast {
		c.requestChunk()
		onDone = func() { snapshot.isBusy = false }
	}
	c.Environment.StartJob(func() (err error) {
		if snapshot.writer == nil {
			if snapshot.writer, err = c.Storage.Index.NewSnapshotWriter(); err != nil {
				return err
			}
		}
		return snapshot.writer.WriteChunk(chunk.GetRecords())
	}, onDone)
}

// installSnapshot replaces the index and then aligns the log with it. After a
// crash between the two, storage.Open aligns the log.
func (c *recovery) installSnapshot() {
	writer := c.snapshot.writer
	c.Environment.StartJob(func() error {
		if err := errors.Join(writer.Install(), c.Storage.RecordClusterID()); err != nil {
			return err
		}
		c.OnChanges(index.Changes{IsReset: true})
		return nil
	}, func() {
		c.Storage.AlignUpdate(&c.writer.next)
		c.writer.addCallback(func() {
			c.snapshot = nil
			c.refreshState()
		})
	})
}

func (s *incomingSnapshot) closeWriter() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}
