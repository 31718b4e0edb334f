package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// transferCount files are copied at a time, each with one chunk in flight.
	transferCount = 4
	// The source of a partial snapshot is awaited for as long as a new copy of it would take, up to maxResumeTicks.
	// copiedBytesPerTick is the speed that it assumes for the part that an earlier process has copied.
	copiedBytesPerTick = 100e6 / int64(ticksPerSecond)
	maxResumeTicks     = 60 * ticksPerSecond
)

// snapshotProgress outlasts the attempts to copy a snapshot.
type snapshotProgress struct {
	// partialSource is the node whose files the index directory holds, or 0.
	partialSource model.NodeID
	// copiedBytes is the part of the latest snapshot that has arrived.
	copiedBytes, totalBytes int64
	// copyTicks is the time that this recovery has spent on the files of partialSource.
	copyTicks int
	// unreadableSources have failed to supply their files.
	unreadableSources model.NodeSet
	// sourceDeadlineTick ends the wait for a better source. It is 0 if there is no wait.
	sourceDeadlineTick int
}

// incomingSnapshot is one attempt to copy a checkpoint of a peer's index.
type incomingSnapshot struct {
	id              uint64
	source          model.NodeID
	minAppliedIndex uint64
	// writer is nil until the transfer without a file name has fetched the list of files.
	writer    *index.SnapshotWriter
	transfers []*fileTransfer
	// progressTick is the time of the source's latest chunk, also of an obsolete one. The others may be queued behind it.
	progressTick int
	// isEnding is set once the job that installs or closes the snapshot has started.
	isInterrupted, isEnding bool
}

type fileTransfer struct {
	index.File
	// The chunk at offset was first requested at waitTick and last at requestTick, and is set once it has arrived.
	offset                int64
	waitTick, requestTick int
	chunk                 *consensuspb.SnapshotChunk
	// output belongs to the job while isBusy.
	output vfs.File
	isBusy bool
}

// isSnapshotUseful reports whether an index at appliedIndex is newer than the
// local one and leaves no gap before the local log.
func (c *recovery) isSnapshotUseful(appliedIndex uint64) bool {
	return appliedIndex > c.state.AppliedIndex && appliedIndex >= c.Storage.Log.GetMetadata().Compacted.Index
}

// selectSnapshotSource prefers the source of a partial snapshot, and then a follower, whose link carries no commits of others.
func (c *recovery) selectSnapshotSource() (source *pollReply, isPreferred bool) {
	isUseful := func(reply *pollReply) bool { return c.isRecent(reply) && c.isSnapshotUseful(reply.GetAppliedIndex()) }
	newest := c.selectSource(isUseful)
	selectReadable := func(isSelected func(*pollReply) bool) *pollReply {
		return c.selectSource(func(reply *pollReply) bool {
			return isUseful(reply) && reply.hasStarted == newest.hasStarted &&
				!c.unreadableSources.Contains(reply.from) && isSelected(reply)
		})
	}
	if source := selectReadable(func(reply *pollReply) bool { return reply.from == c.partialSource }); source != nil {
		return source, true
	}
	follower := selectReadable(func(reply *pollReply) bool { return !reply.GetIsLeader() })
	isResumable := c.partialSource != 0 && !c.unreadableSources.Contains(c.partialSource)
	return cmp.Or(follower, selectReadable(func(*pollReply) bool { return true }), newest), follower != nil && !isResumable
}

// getResumeTicks returns the time that a change of the source would cost.
func (c *recovery) getResumeTicks() int {
	copyTicks := failpoint.ChooseValue(failpoint.ResumeAssumesFastLink, c.copyTicks, 0)
	return min(max(copyTicks, int(c.copiedBytes/copiedBytesPerTick)), maxResumeTicks)
}

// startSnapshot reports whether any peer has a useful one.
func (c *recovery) startSnapshot() bool {
	source, isPreferred := c.selectSnapshotSource()
	if source == nil {
		return false
	}
	waitTicks := 2 * pollTicks
	if c.unreadableSources.Contains(source.from) {
		waitTicks = transferSilenceTicks
	} else if c.partialSource != 0 && !c.unreadableSources.Contains(c.partialSource) {
		waitTicks += c.getResumeTicks()
	}
	if c.sourceDeadlineTick = cmp.Or(c.sourceDeadlineTick, c.tick+waitTicks); !isPreferred && c.tick < c.sourceDeadlineTick {
		return true
	}
	c.Logger.Info("copying an index snapshot", "source", source.from, "applied_index", source.GetAppliedIndex())
	if c.fetch, c.sourceDeadlineTick = (logFetch{}), 0; c.unreadableSources.Contains(source.from) {
		c.unreadableSources = 0 // All have failed, so each gets another attempt.
	}
	c.snapshot = &incomingSnapshot{id: generateID(c.Random), source: source.from, minAppliedIndex: source.GetAppliedIndex()}
	c.startTransfer(index.File{})
	return true
}

func (c *recovery) startTransfer(file index.File) {
	transfer := &fileTransfer{File: file, waitTick: c.tick}
	c.snapshot.transfers = append(c.snapshot.transfers, transfer)
	c.requestChunk(transfer, false)
}

func (c *recovery) requestChunk(transfer *fileTransfer, isCorrupt bool) {
	transfer.requestTick = c.tick
	c.sendSnapshotRequest(&consensuspb.SnapshotRequest{
		SnapshotId: c.snapshot.id, File: transfer.Name, IsCorrupt: isCorrupt,
		Offset: transfer.offset, RemainingBytes: uint64(transfer.Size - transfer.offset),
	})
}

func (c *recovery) sendSnapshotRequest(request *consensuspb.SnapshotRequest) {
	c.sendMessage(c.snapshot.source, &consensuspb.Message{Body: &consensuspb.Message_SnapshotRequest{SnapshotRequest: request}})
}

func (c *recovery) handleChunk(from model.NodeID, chunk *consensuspb.SnapshotChunk) {
	snapshot, request := c.snapshot, chunk.GetRequest()
	if snapshot == nil {
		return
	}
	previousTick := snapshot.progressTick
	if from == snapshot.source {
		snapshot.progressTick = c.tick
	}
	if request.GetSnapshotId() != snapshot.id {
		return
	}
	if chunk.GetFailure() == consensuspb.SnapshotChunk_UNREADABLE {
		c.unreadableSources |= model.NewNodeSet(snapshot.source)
	}
	snapshot.isInterrupted = snapshot.isInterrupted || chunk.GetFailure() != consensuspb.SnapshotChunk_NONE
	for _, transfer := range snapshot.transfers {
		if transfer.Name == request.GetFile() && transfer.offset == request.GetOffset() {
			transfer.chunk = chunk
			if transfer.Name != "" {
				c.copyTicks += c.tick - max(previousTick, transfer.requestTick)
			}
		}
	}
}

// isSourceStalled reports whether the source answers polls but supplies no chunk, as with a full or hung disk.
func (c *recovery) isSourceStalled() bool {
	snapshot, timeoutTicks := c.snapshot, c.scaleTimeout(progressTimeoutTicks)
	if snapshot.source == c.partialSource {
		timeoutTicks += c.getResumeTicks()
	}
	return slices.ContainsFunc(snapshot.transfers, func(t *fileTransfer) bool {
		return !t.isBusy && t.chunk == nil && c.measureWait(snapshot.source, max(t.waitTick, snapshot.progressTick)) > timeoutTicks
	}) && !failpoint.IsActive(failpoint.SnapshotWaitsForAnySource)
}

func (c *recovery) continueSnapshot() {
	snapshot := c.snapshot
	isStalled := c.isSourceStalled()
	if !snapshot.isInterrupted && !snapshot.isEnding && (isStalled || c.isSilent(snapshot.source)) {
		if snapshot.isInterrupted, c.timeoutCount = true, c.timeoutCount+1; isStalled {
			c.unreadableSources |= model.NewNodeSet(snapshot.source)
		}
	}
	for w := snapshot.writer; w != nil && len(w.MissingFiles) > 0 && len(snapshot.transfers) < transferCount; {
		c.startTransfer(w.MissingFiles[0])
		w.MissingFiles = w.MissingFiles[1:]
	}
	switch {
	case snapshot.isEnding:
	case len(snapshot.transfers) == 0:
		c.installSnapshot()
	case !snapshot.isInterrupted:
		for _, transfer := range snapshot.transfers {
			c.continueTransfer(transfer)
		}
	case !slices.ContainsFunc(snapshot.transfers, func(transfer *fileTransfer) bool { return transfer.isBusy }):
		c.Logger.Warn("the copy of an index snapshot was interrupted", "source", snapshot.source, "copied_bytes", c.copiedBytes)
		snapshot.isEnding = true
		c.Environment.StartJob(snapshot.close, func() { c.snapshot = nil })
	}
}

func (c *recovery) continueTransfer(transfer *fileTransfer) {
	switch {
	case transfer.isBusy:
	case transfer.chunk == nil:
		if c.measureWait(c.snapshot.source, max(transfer.requestTick, c.snapshot.progressTick)) >= requestTimeoutTicks {
			c.requestChunk(transfer, false)
		}
	case transfer.Name != "":
		c.storeChunk(transfer)
	case c.isSnapshotUseful(transfer.chunk.GetMinAppliedIndex()):
		c.openWriter(transfer)
	default:
		c.snapshot.isInterrupted = true
	}
}

func (c *recovery) openWriter(listing *fileTransfer) {
	snapshot := c.snapshot
	var files []index.File
	for _, file := range listing.chunk.GetFiles() {
		files = append(files, index.File{Name: file.GetName(), Size: file.GetSize(), ModificationTime: file.GetModificationTime()})
	}
	snapshot.minAppliedIndex = listing.chunk.GetMinAppliedIndex()
	if snapshot.source != c.partialSource {
		c.copyTicks = 0
	}
	listing.isBusy, c.partialSource = true, snapshot.source
	var writer *index.SnapshotWriter
	c.Environment.StartJob(func() (err error) {
		writer, err = c.Storage.Index.NewSnapshotWriter(snapshot.source, files)
		return err
	}, func() {
		snapshot.writer, snapshot.transfers = writer, nil
		c.totalBytes, c.copiedBytes = sumSizes(files), sumSizes(files)-sumSizes(writer.MissingFiles)
		if c.copiedBytes > 0 {
			c.Logger.Info("resuming an index snapshot", "copied_bytes", c.copiedBytes, "total_bytes", c.totalBytes)
		}
	})
}

func sumSizes(files []index.File) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Size
	}
	return byteCount
}

// storeChunk writes the chunk of transfer while the source reads the next one.
func (c *recovery) storeChunk(transfer *fileTransfer) {
	snapshot, data := c.snapshot, transfer.chunk.GetData()
	transfer.isBusy, transfer.chunk, transfer.waitTick = true, nil, c.tick
	transfer.offset, c.copiedBytes = transfer.offset+int64(len(data)), c.copiedBytes+int64(len(data))
	isLast := transfer.offset >= transfer.Size
	if !isLast {
		c.requestChunk(transfer, false)
	}
	var corruption error
	c.Environment.StartJob(func() error {
		err := transfer.writeChunk(snapshot.writer, data, isLast)
		if errors.Is(err, index.ErrCorruptFile) {
			corruption, err = err, nil
		}
		return err
	}, func() {
		if transfer.isBusy = false; corruption != nil {
			c.Logger.Warn("a peer has sent a corrupt file of its index", "source", snapshot.source, "error", corruption)
			c.requestChunk(transfer, true)
			snapshot.isInterrupted, c.unreadableSources = true, c.unreadableSources|model.NewNodeSet(snapshot.source)
		} else if isLast {
			snapshot.transfers = slices.DeleteFunc(snapshot.transfers, func(other *fileTransfer) bool { return other == transfer })
		}
	})
}

func (t *fileTransfer) writeChunk(writer *index.SnapshotWriter, data []byte, isLast bool) (err error) {
	if t.output == nil {
		if t.output, err = writer.CreateFile(t.File); err != nil {
			return err
		}
	}
	if _, err := t.output.Write(data); err != nil || !isLast {
		return err
	}
	defer func() { t.output = nil }()
	return writer.FinishFile(t.File, t.output)
}

// installSnapshot replaces the index and then aligns the log with it. After a
// crash between the two, storage.Open aligns the log.
func (c *recovery) installSnapshot() {
	writer := c.snapshot.writer
	c.snapshot.isEnding = true
	c.sendSnapshotRequest(&consensuspb.SnapshotRequest{}) // A purge waits for the source's checkpoint.
	c.Environment.StartJob(func() error {
		if err := errors.Join(writer.Install(), c.Storage.RecordClusterID()); err != nil {
			return err
		}
		c.OnChanges(index.Changes{IsReset: true})
		return nil
	}, func() {
		c.Storage.AlignUpdate(&c.writer.next)
		c.writer.addCallback(func() {
			c.snapshot, c.partialSource, c.isLagging = nil, 0, true
			c.refreshState()
			c.checkpoints = c.loadCheckpoints()
		})
	})
}

// removePartialSnapshot frees the files of a snapshot that the recovery has not needed.
func (c *recovery) removePartialSnapshot() {
	c.isFinishing, c.partialSource = true, 0
	c.Environment.StartJob(c.Storage.Index.RemovePartialSnapshot, func() { c.isFinishing = false })
}

func (s *incomingSnapshot) close() (err error) {
	for _, transfer := range s.transfers {
		if transfer.output != nil {
			err, transfer.output = errors.Join(err, transfer.output.Close()), nil
		}
	}
	return err
}
