package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// A restore builds the subdirectories of the node in stagedDirectoryName, which a start deletes.
	// Its renaming to restoredDirectoryName commits it, and a start then moves the subdirectories into place.
	stagedDirectoryName   = "restore.tmp"
	restoredDirectoryName = "restore.v1"
	// installTimeout bounds the outage if the client of a restore hangs between STOP and INSTALL.
	installTimeout = 20 * time.Second
	// cleanupTimeout lets an interrupted restore delete its files before the next one is refused.
	cleanupTimeout = 5 * time.Second
)

// ExportIndex implements storepb.AdminServiceServer.
func (s *server) ExportIndex(_ *storepb.Empty, stream storepb.AdminService_ExportIndexServer) error {
	if err := s.requireQuorum(stream.Context()); err != nil {
		return err
	}
	minAppliedIndex := s.index.GetState().AppliedIndex
	checkpoint, err := s.index.OpenCheckpoint()
	if err != nil {
		return markUnavailable(err)
	} else if checkpoint.MinAppliedIndex < minAppliedIndex || s.consensus.GetStatus().Reason != "" {
		return markUnavailable(errors.Join(index.ErrUnavailable, checkpoint.Close()))
	}
	_, outbound := s.exchange.GetQueues()
	return markUnavailable(checkpoint.ExportChunks(func(file index.File, data []byte) error {
		releaseGrant, err := outbound.AcquireForRepair(stream.Context(), len(data))
		if err != nil {
			return err
		}
		releaseGrant() // A stalled receiver must not keep it.
		return stream.Send(&storepb.BackupRecord{FileName: file.Name, FileSize: file.Size, Data: data})
	}))
}

// RestoreNode implements storepb.AdminServiceServer.
func (s *server) RestoreNode(stream storepb.AdminService_RestoreNodeServer) error {
	gateContext, cancel := context.WithTimeout(stream.Context(), cleanupTimeout)
	defer cancel()
	if s.restoreGate.Acquire(gateContext, 1) != nil {
		return errors.New("another restore is in progress")
	}
	defer s.restoreGate.Release(1)
	defer func() { _ = s.removeStagedData() }() // The next start or restore repeats it.
	begin, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := cmp.Or(s.checkReplacement(begin), s.removeStagedData(), s.checkRestoreSpace(begin)); err != nil {
		return err
	}
	if err := s.stageData(stream, begin); err != nil {
		return err
	}
	if err := cmp.Or(acknowledgeUntil(stream, storepb.RestoreRequest_STOP), s.checkReplacement(begin)); err != nil {
		return err
	}
	defer s.restart()
	defer time.AfterFunc(installTimeout, s.restart).Stop()
	s.stopConsensus()
	if err := acknowledgeUntil(stream, storepb.RestoreRequest_INSTALL); err != nil {
		return err
	}
	s.logger.Warn("replacing the data of this node with a backup", "applied_index", begin.AppliedIndex)
	staged := database.Config{FS: vfs.Default, Directory: s.getPath(stagedDirectoryName)}
	if err := staged.MoveTo(s.getPath(restoredDirectoryName)); err != nil {
		return err
	}
	err = stream.Send(&storepb.RestoreResponse{})
	_, _ = stream.Recv() // The client closes the stream once it has the answer, which the restart could drop.
	return err
}

// acknowledgeUntil answers the previous step, and receives the next one.
func acknowledgeUntil(stream storepb.AdminService_RestoreNodeServer, expected storepb.RestoreRequest_Step) error {
	if err := stream.Send(&storepb.RestoreResponse{}); err != nil {
		return err
	}
	request, err := stream.Recv()
	if err == nil && request.Step != expected {
		return fmt.Errorf("the restore has step %s, expected %s", request.Step, expected)
	}
	return err
}

func (s *server) getPath(elements ...string) string {
	return filepath.Join(s.config.DataDirectory, filepath.Join(elements...))
}

func (s *server) removeStagedData() error { return os.RemoveAll(s.getPath(stagedDirectoryName)) }

func (s *server) checkReplacement(begin *storepb.RestoreRequest) error {
	switch clusterID := s.consensus.GetClusterID(); {
	case begin.NodeId != uint32(s.config.ID):
		return fmt.Errorf("the process at its address has --id %d", s.config.ID)
	case clusterID != 0 && clusterID != begin.ClusterId:
		return fmt.Errorf("it holds store %016x, but the backup is of store %016x; restore into empty data directories",
			clusterID, begin.ClusterId)
	case clusterID != 0 && !begin.ReplacesStore:
		return errors.New("it holds a store; --replace discards everything that was stored or purged since the backup")
	case begin.NeedsColdTier && s.config.ColdTier == "":
		return errors.New("it runs without --cold-tier, which holds segments of the backup")
	}
	for id, address := range s.config.Peers { // The restored nodes would wait for a peer that has kept the former history.
		if !model.NodeSet(begin.Participants).Contains(id) && s.writer.Pool.IsReachable(address) {
			return fmt.Errorf("its --peers has the running node %d: add %s to --stores", id, address)
		}
	}
	return nil
}

// checkRestoreSpace also refuses the subdirectories that installRestoredData could not replace by a rename.
func (s *server) checkRestoreSpace(begin *storepb.RestoreRequest) error {
	var parent, child syscall.Stat_t
	for _, name := range []string{ShardDirectoryName, consensusDirectoryName} {
		if err := cmp.Or(syscall.Stat(s.getPath(), &parent), syscall.Lstat(s.getPath(name), &child)); err != nil {
			return fmt.Errorf("inspect %s: %w", s.getPath(name), err)
		} else if child.Dev != parent.Dev || child.Mode&syscall.S_IFMT != syscall.S_IFDIR {
			return fmt.Errorf("%s is a link or a mount point, expected a directory on the file system of --data-dir", s.getPath(name))
		}
	}
	if freeBytes := max(s.freeBytes.Load()-indexReserveBytes, 0); begin.DiskBytes > freeBytes {
		return fmt.Errorf("the backup needs %s on it, but only %s are free beside its current data",
			humanize.Bytes(uint64(begin.DiskBytes)), humanize.Bytes(uint64(freeBytes)))
	}
	return nil
}

// stageData acknowledges BEGIN, and returns once the records before SYNC are a durable data directory.
func (s *server) stageData(stream storepb.AdminService_RestoreNodeServer, begin *storepb.RestoreRequest) (err error) {
	shardDirectory := s.getPath(stagedDirectoryName, ShardDirectoryName)
	if err := os.MkdirAll(shardDirectory, 0o700); err != nil {
		return err
	}
	staged, err := storage.Open(storage.Config{
		ID: s.config.ID, FS: vfs.Default, Directory: s.getPath(stagedDirectoryName, consensusDirectoryName), Logger: s.logger,
		IsRestored: true, GetFileID: storage.GetFileID,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.Close()) }()
	writer, err := staged.Index.NewSnapshotWriter(s.config.ID, nil)
	if err != nil {
		return err
	}
	defer writer.Close()
	for err = stream.Send(&storepb.RestoreResponse{}); err == nil; {
		var request *storepb.RestoreRequest
		if request, err = stream.Recv(); err != nil || request.Step == storepb.RestoreRequest_SYNC {
			break
		} else if record := request.Record; record == nil || storepb.ComputeChecksum(record.Data) != request.Checksum {
			err = errors.New("a record of the restore is missing or fails its checksum")
		} else if record.FileName != "" {
			err = writer.AppendChunk(index.File{Name: record.FileName, Size: record.FileSize}, record.Data)
		} else {
			err = s.stageShard(shardDirectory, request)
		}
	}
	if err != nil || begin.AppliedIndex == 0 {
		return err
	} else if err := writer.Install(); err != nil {
		return err
	} else if state := staged.Index.GetState(); state.AppliedIndex != begin.AppliedIndex || state.ClusterID != begin.ClusterId {
		return fmt.Errorf("the restored index ends at log index %d, expected %d", state.AppliedIndex, begin.AppliedIndex)
	}
	if err := errors.Join(staged.AdoptRestoredIndex(begin.TermGap), shardlog.SyncRestoredRecords(shardDirectory)); err != nil {
		return err
	}
	return s.sendUndonePurges(stream, staged.Index)
}

// sendUndonePurges sends the title versions of restored that this node's index holds as purged. It needs no quorum.
func (s *server) sendUndonePurges(stream storepb.AdminService_RestoreNodeServer, restored *index.Index) error {
	if s.consensus.GetClusterID() == 0 {
		return nil
	}
	for title, err := range restored.ScanTitles(segment.TitleVersion{}) {
		if err := cmp.Or(err, stream.Context().Err()); err != nil {
			return err
		} else if _, err := s.index.Lookup(segment.Key{Title: title.TitleVersion}); !errors.Is(err, model.ErrRetired) {
			continue // A damaged index must not prevent its replacement.
		}
		laterID, _, _ := s.index.FindTitleID(title.TitleVersion) // The backup can precede the commit of the ID.
		purged := &storepb.TitleUsage{Title: title.AppendTo(nil), TitleId: cmp.Or(title.ID, laterID)}
		if err := stream.Send(&storepb.RestoreResponse{PurgedTitle: purged}); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) stageShard(directory string, request *storepb.RestoreRequest) error {
	entry, err := model.DecodeEntry(request.Record.Entry)
	if err != nil || !entry.HasShards() {
		return errors.New("an entry of the restore is malformed or has no shards")
	}
	record, isHolder := shardlog.FindRecord(entry, s.config.ID)
	if !isHolder || record.Size != len(request.Record.Data) {
		return fmt.Errorf("it holds no shard of %s with %d bytes", entry.Key, len(request.Record.Data))
	}
	return shardlog.RestoreRecord(directory, record, request.Record.Data, request.Checksum)
}

// installRestoredData completes a committed restore, if there is one. A crash at any point only repeats it.
func installRestoredData(dataDirectory string) error {
	restored := database.Config{FS: vfs.Default, Directory: filepath.Join(dataDirectory, restoredDirectoryName)}
	entries, err := os.ReadDir(restored.Directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, name := range []string{
		scrubCursorName, reclaimProgressName, suspectFilesName, auditRecordName, damagedPacksName, watchBacklogName,
	} {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(dataDirectory, name)))
	}
	for offset := 0; offset < len(entries) && err == nil; offset++ {
		err = restored.Join(entries[offset].Name()).MoveTo(filepath.Join(dataDirectory, entries[offset].Name()))
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(restored.Directory), database.SyncParent(vfs.Default, restored.Directory))
}
