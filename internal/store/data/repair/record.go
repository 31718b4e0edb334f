package repair

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// A start needs no scan of the index if three pieces of evidence cover every entry:
//
//   - The audit record states that, at one log index, all shards of this node were within certain files. Those still exist.
//   - The Raft log holds the commands from there to the index that the node has opened.
//   - ObserveChanges has seen every later change.
//
// Without any of them the node scans the index, as it does after a change of the members.

// auditHeader begins the audit record. FileCount elements of type fileSize and a checksum follow.
// After those comes the ID of each file that the node has since deleted as unreferenced.
type auditHeader struct {
	Scope     auditScope
	Position  model.Position
	FileCount uint32
	// HasDegradedEntries makes the start scan for them, which does not delay its health.
	HasDegradedEntries bool
}

// auditScope holds what the result of an audit depends on, besides the entries and the files.
type auditScope struct {
	ClusterID, MembershipIndex, Epoch, MaxCopyBytes uint64
}

type fileSize struct {
	File shardlog.FileID
	Size int64
}

func (r *Repairer) getAuditScope(state *model.State) auditScope {
	return auditScope{
		ClusterID: state.ClusterID, MembershipIndex: state.MembershipIndex, Epoch: uint64(state.Epochs.GetLatest()),
		MaxCopyBytes: uint64(r.MaxCopyBytes),
	}
}

// SaveAuditRecord does nothing while a repair is due. The previous record then stays true, as it does after an error.
func (r *Repairer) SaveAuditRecord() {
	if err := r.saveAuditRecord(); err != nil {
		r.Logger.Warn("could not save the audit record", "error", err)
	}
}

func (r *Repairer) saveAuditRecord() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	state := r.observedState
	header := auditHeader{
		Scope: r.getAuditScope(state), Position: state.GetHistory().GetPosition(),
		HasDegradedEntries: !r.degraded.isEmpty() || r.isImproving || r.lastPolicy.Full != 0,
	}
	isComplete := r.audited.incarnation > 0 && r.audited == r.getMembership(state) && !r.isRepairing && r.suspects.isEmpty()
	r.mutex.Unlock()
	if !isComplete || header == r.savedHeader {
		return nil
	}
	var files []fileSize
	for file, size := range r.Log.GetFileSizes() {
		files = append(files, fileSize{file, size})
	}
	r.savedHeader, header.FileCount = header, uint32(len(files))
	encoded, _ := binary.Append(nil, binary.BigEndian, header)
	encoded, _ = binary.Append(encoded, binary.BigEndian, files)
	err := writeFile(r.AuditRecordPath, binary.BigEndian.AppendUint32(encoded, storepb.ComputeChecksum(encoded)))
	r.isRecordValid = r.isRecordValid || err == nil
	return err
}

func writeFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return database.SyncParent(vfs.Default, path)
}

// recordFileRemoval needs no sync and ignores errors, because a missing ID only causes a scan.
// It leaves an invalid record invalid: a truncated file is deleted as empty, although the index references it.
func (r *Repairer) recordFileRemoval(file shardlog.FileID) {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if !r.isRecordValid {
		return
	}
	if record, err := os.OpenFile(r.AuditRecordPath, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_ = errors.Join(binary.Write(record, binary.BigEndian, file), record.Close())
	}
}

// loadAuditRecord sets resumable if the files and the log support the record. The consensus must not be running yet.
func (r *Repairer) loadAuditRecord() {
	header, err := r.checkAuditRecord()
	if err == nil && !failpoint.IsActive(failpoint.StartSkipsLoggedCommits) {
		err = r.Consensus.ReplayCommands(header.Position.AppliedIndex, r.observeLoggedCommand)
	}
	if r.isRecordValid = err == nil; r.isRecordValid {
		r.resumable, r.degraded.hasOverflowed = &header, r.degraded.hasOverflowed || header.HasDegradedEntries
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.Logger.Info("this start audits the whole index", "cause", err)
	}
}

func (r *Repairer) checkAuditRecord() (header auditHeader, _ error) {
	encoded, err := os.ReadFile(r.AuditRecordPath)
	if err != nil {
		return header, err
	}
	input := bytes.NewReader(encoded)
	err = binary.Read(input, binary.BigEndian, &header)
	files, checksum := make([]fileSize, min(int(header.FileCount), len(encoded))), uint32(0)
	err = errors.Join(err, binary.Read(input, binary.BigEndian, files))
	expectedChecksum := storepb.ComputeChecksum(encoded[:len(encoded)-input.Len()])
	if errors.Join(err, binary.Read(input, binary.BigEndian, &checksum)) != nil || checksum != expectedChecksum {
		return header, errors.New("the audit record is damaged")
	}
	isRemoved := map[shardlog.FileID]bool{}
	for file := shardlog.FileID(0); binary.Read(input, binary.BigEndian, &file) == nil; {
		isRemoved[file] = true
	}
	sizes := r.Log.GetFileSizes()
	for _, file := range files {
		if sizes[file.File] < file.Size && !isRemoved[file.File] {
			return header, errors.New("a shard file is missing or truncated")
		}
	}
	return header, nil
}

// observeLoggedCommand treats a command as applied. If it was not, the check of its key finds that.
func (r *Repairer) observeLoggedCommand(command index.Command) {
	switch command := command.(type) {
	case index.ReplacePlacement:
		r.reportSuspect(command.Key)
	case index.Commit:
		entry := model.Entry{Key: command.Key, Size: command.Size}
		entry.Placement.Upload, entry.Placement.DataShardCount = command.Upload.ID, command.Upload.DataShardCount
		for _, receipt := range command.Upload.Receipts {
			entry.Placement.Holders = append(entry.Placement.Holders, receipt.Holder)
		}
		if len(entry.Placement.Holders) > 0 {
			r.observeEntries(entry)
		}
	}
}

// resumeAuditLocked adopts the audit of an earlier start, in the first pass of this one.
func (r *Repairer) resumeAuditLocked(current membership) {
	header, state := r.resumable, r.observedState
	if r.resumable = nil; header != nil && current == r.getMembership(state) && header.Scope == r.getAuditScope(state) &&
		header.Position.AppliedIndex <= state.AppliedIndex && !state.GetHistory().HasDivergedFrom(header.Position) {
		r.audited, r.scannedRatio = current, 1
	}
}
