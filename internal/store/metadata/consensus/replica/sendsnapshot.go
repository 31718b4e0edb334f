package replica

import (
	"errors"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// outgoingSnapshot is a checkpoint of the index that one peer is copying.
type outgoingSnapshot struct {
	id uint64
	// checkpoint is set by the first job.
	checkpoint *index.Checkpoint
	// busyFiles holds the File of each request whose job is running.
	busyFiles             map[string]bool
	openTick, requestTick int
	hasFailed             bool
}

// canResume reports whether the sender of message can use the open checkpoint. A new one flushes the index,
// and the compaction that follows can replace all the tables that the peer has received.
func (r *Replica) canResume(snapshot *outgoingSnapshot, message *consensuspb.Message) bool {
	if snapshot == nil || len(snapshot.busyFiles) > 0 || snapshot.hasFailed || message.GetSnapshotRequest().GetSnapshotId() == 0 {
		return false
	}
	appliedIndex := snapshot.checkpoint.MinAppliedIndex
	return appliedIndex > max(message.GetStateIndex(), message.GetSyncedCommit()) &&
		appliedIndex >= r.Storage.Log.GetMetadata().Compacted.Index && !failpoint.IsActive(failpoint.ResumeOpensCheckpoint)
}

func (r *Replica) handleSnapshotRequest(message *consensuspb.Message) {
	peer, request := &r.peers[getSender(message)], message.GetSnapshotRequest()
	name, chunk := request.GetFile(), &consensuspb.SnapshotChunk{Request: request}
	reply := &consensuspb.Message{Body: &consensuspb.Message_SnapshotChunk{SnapshotChunk: chunk}}
	if name == "" && r.canResume(peer.snapshot, message) {
		peer.snapshot.id = request.GetSnapshotId()
	}
	if peer.snapshot == nil || peer.snapshot.id != request.GetSnapshotId() {
		if name != "" {
			chunk.Failure = consensuspb.SnapshotChunk_EXPIRED
			r.sendReply(message, reply)
			return
		} else if !r.closeSnapshot(peer) || request.GetSnapshotId() == 0 {
			return
		}
		peer.snapshot = &outgoingSnapshot{id: request.GetSnapshotId(), busyFiles: map[string]bool{}, openTick: r.tick}
	}
	snapshot := peer.snapshot
	if snapshot.busyFiles[name] || snapshot.busyFiles[""] || len(snapshot.busyFiles) > transferCount {
		return // The peer repeats its request.
	}
	snapshot.busyFiles[name] = true
	r.Environment.StartJob(func() error {
		if err := r.fillChunk(snapshot, chunk); err != nil {
			r.Logger.Warn("could not read a snapshot of the index for a peer", "error", err)
			chunk.Failure = consensuspb.SnapshotChunk_UNREADABLE
		}
		return nil
	}, func() {
		delete(snapshot.busyFiles, name)
		snapshot.requestTick = r.tick
		snapshot.hasFailed = snapshot.hasFailed || request.GetIsCorrupt() || chunk.GetFailure() != consensuspb.SnapshotChunk_NONE
		r.sendReply(message, reply)
	})
}

// fillChunk runs in a job, so it uses only the configuration.
func (c *Config) fillChunk(snapshot *outgoingSnapshot, chunk *consensuspb.SnapshotChunk) (err error) {
	request := chunk.GetRequest()
	if snapshot.checkpoint == nil && request.GetFile() != "" {
		return index.ErrUnavailable
	} else if snapshot.checkpoint == nil {
		if snapshot.checkpoint, err = c.Storage.Index.OpenCheckpoint(); err != nil {
			return err
		}
	}
	switch checkpoint := snapshot.checkpoint; {
	case request.GetFile() == "":
		chunk.MinAppliedIndex = checkpoint.MinAppliedIndex
		for _, file := range checkpoint.Files {
			chunk.Files = append(chunk.Files, &consensuspb.File{Name: file.Name, Size: file.Size, ModificationTime: file.ModificationTime})
		}
		return nil
	case request.GetIsCorrupt():
		return checkpoint.CheckFile(request.GetFile())
	default:
		file, err := checkpoint.OpenFile(request.GetFile())
		if err != nil {
			return err
		}
		if chunk.Data = make([]byte, min(request.GetRemainingBytes(), uint64(c.ChunkBytes))); len(chunk.Data) > 0 {
			_, err = file.ReadAt(chunk.Data, request.GetOffset())
		}
		return errors.Join(err, file.Close())
	}
}

// expireSnapshots closes the checkpoints of peers that have been silent for as long as they had copied.
// Those resume with the tables that are still in the next one.
func (r *Replica) expireSnapshots() {
	for id := range r.peers {
		if s := r.peers[id].snapshot; s != nil &&
			r.tick-s.requestTick > min(max(s.requestTick-s.openTick, retentionTicks), maxResumeTicks) {
			r.closeSnapshot(&r.peers[id])
		}
	}
}

// closeSnapshot reports whether peer has no snapshot afterwards. It keeps one that a job is using.
func (r *Replica) closeSnapshot(peer *peer) bool {
	if snapshot := peer.snapshot; snapshot != nil && len(snapshot.busyFiles) == 0 {
		peer.snapshot = nil
		r.Environment.StartJob(snapshot.close, func() {})
	}
	return peer.snapshot == nil
}

func (s *outgoingSnapshot) close() error {
	if s == nil || s.checkpoint == nil {
		return nil
	}
	return s.checkpoint.Close()
}
