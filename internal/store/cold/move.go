package cold

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// The limit of the table keeps its read, which precedes the first read of an object, to about one round trip.
	packBytes, packTableBytes = 128 << 20, 64 << 10
	// A move streams its pack, and holds one batch of objects in memory.
	batchBytes, batchTableBytes = 2 << 20, 2 << 10
	maxConcurrentMoves          = 16
	// A pack that holds only values takes little bandwidth, so valuePackFactor of them count as one move.
	valuePackFactor = 4
	// moveLimitInterval is the time without a failure after which a reduced limit of concurrent moves doubles.
	moveLimitInterval = 30 * time.Second
	// An upload may take minUploadTimeout, and uploadTimeoutPerByte for each byte.
	minUploadTimeout     = 30 * time.Second
	uploadTimeoutPerByte = 4 * time.Microsecond
	// reportDelay exceeds the time in which all nodes see a change of one node's disk use.
	reportDelay = 2 * transport.TickInterval
	// maxReportAge exceeds the time from the commit of a pack until all nodes have freed its shards and reported that.
	maxReportAge        = 5 * time.Second
	watchRecordInterval = 10 * time.Second
	// A title leaves a plan, which can take hours, once its watch time has risen by maxWatchTimeChange.
	maxWatchTimeChange = time.Minute
)

// errSuperseded ends the upload of a pack that can no longer commit.
var errSuperseded = errors.New("another move or a purge has removed an entry of the pack")

// mover is the state of the goroutine that starts moves.
type mover struct {
	*Tier
	watchRecords rate.Sometimes
	// isInShortage is set once the excess exceeds the margin or any node commits a pack, and until the excess is gone.
	isInShortage bool
	// packCount is that of the index, and rose last at lastPackTime.
	packCount    uint64
	lastPackTime time.Time
	// moveLimit is the number of concurrent moves, since moveLimitTime.
	moveLimit     int
	moveLimitTime time.Time
	throttle      moveThrottle
}

func newMover(tier *Tier) *mover {
	return &mover{
		Tier: tier, watchRecords: rate.Sometimes{Interval: watchRecordInterval}, packCount: tier.index.GetState().ColdTier.PackCount,
		moveLimit: maxConcurrentMoves,
	}
}

// observePacks makes this node join in a shortage that the moves of others have already lowered below the margin.
func (m *mover) observePacks() {
	packCount := m.index.GetState().ColdTier.PackCount
	if packCount > m.packCount {
		m.isInShortage, m.lastPackTime = true, time.Now()
	}
	m.packCount = packCount
}

// moveExcess moves this node's share of the titles that must leave the store nodes.
func (m *mover) moveExcess(ctx context.Context) error {
	policy, err := m.LoadRetentionPolicy()
	m.observePacks()
	shortages := m.listShortages(policy)
	m.isInShortage = slices.ContainsFunc(shortages, shortage.exceedsMargin) || (m.isInShortage && len(shortages) > 0)
	if err != nil || !m.isReachable() || m.Pool.GetColdTierNodes().Reachable == 0 {
		return err
	} else if !m.isInShortage || m.checkSharedLocation() != nil {
		if !m.hasFailedLimitMove.Load() {
			m.uploadFailure.Store(nil)
		}
		return nil
	}
	m.watchRecords.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = m.RecordWatchedTitles(ctx)   // Outdated watch times only change the order of the moves.
		_ = wait.Sleep(ctx, reportDelay) // The other nodes record theirs meanwhile.
	})
	startTime := time.Now()
	var worst shortage
	var candidates []candidate
	var endsShortage bool
	// A node that other files have filled has nothing left to move.
	for ; len(candidates) == 0 && len(shortages) > 0; shortages = shortages[1:] {
		worst = shortages[0]
		if candidates, endsShortage, err = m.planMoves(policy, worst); err != nil {
			return err
		}
	}
	if len(candidates) == 0 {
		m.isInShortage = false
	} else if last := len(candidates) - 1; last > 0 && endsShortage && !worst.isUrgent {
		// It waits for a later plan, or it could end the shortage before other nodes have begun the titles before it.
		candidates = candidates[:last]
	}
	// The delay keeps the scans of a node that has nothing to move to half of a core.
	delay := time.Since(startTime)
	err = m.moveTitles(ctx, func(yield func(candidate, error) bool) {
		for _, planned := range candidates {
			if !yield(planned, nil) {
				return
			}
		}
	}, func() bool { return m.isPlanCurrent(policy, worst.node) })
	return cmp.Or(err, wait.Sleep(ctx, delay))
}

// updateMoveLimit lowers moveLimit if wasInterrupted by a failed check of the marker. The uploads may have delayed that check.
func (m *mover) updateMoveLimit(wasInterrupted bool) {
	if wasInterrupted {
		m.moveLimit, m.moveLimitTime = max(m.moveLimit/4, 1), time.Now()
	} else if m.canRaiseMoveLimit() {
		m.moveLimit, m.moveLimitTime = 2*m.moveLimit, time.Now()
	}
}

func (m *mover) canRaiseMoveLimit() bool {
	return m.moveLimit < maxConcurrentMoves && time.Since(m.moveLimitTime) > moveLimitInterval
}

// isPlanCurrent reports whether policy is still in force, and node still has an excess.
func (t *Tier) isPlanCurrent(policy *storepb.RetentionPolicy, node model.NodeID) bool {
	current, err := t.LoadRetentionPolicy()
	return err == nil && proto.Equal(current, policy) &&
		slices.ContainsFunc(t.listShortages(policy), func(s shortage) bool { return s.node == node })
}

// canMove reports whether this node and a majority reach the same tier.
func (t *Tier) canMove() bool {
	return t.isReachable() && t.Pool.GetColdTierNodes().Reachable != 0 && t.checkSharedLocation() == nil
}

// moveTitles moves this node's share of candidates, for as long as isNeeded returns true.
func (m *mover) moveTitles(ctx context.Context, candidates iter.Seq2[candidate, error], isNeeded func() bool) (err error) {
	reachability, permits := m.reachability.Load(), semaphore.NewWeighted(int64(m.moveLimit*valuePackFactor))
	var moves errgroup.Group
	defer func() {
		err = errors.Join(err, moves.Wait())
		m.updateMoveLimit(err != nil && reachability.Err() != nil)
	}()
	for planned, err := range candidates {
		var entries []model.Entry
		if err == nil && m.ownsTitle(planned.TitleVersion, m.Pool.GetColdTierNodes().Writable) && !m.isMoving(planned.TitleVersion) {
			entries, err = m.listEntriesToMove(planned)
		}
		if err != nil {
			return err
		}
		for _, packed := range splitEntries(entries, packBytes, packTableBytes) {
			weight := int64(m.throttle.updateWeight(m.moveLimit, m.shouldYieldToCommits))
			if slices.ContainsFunc(packed, model.Entry.HasShards) {
				weight = max(weight, valuePackFactor)
			}
			if permits.Acquire(ctx, weight) != nil || !m.isReachable() || !isNeeded() || m.canRaiseMoveLimit() {
				return nil
			}
			moves.Go(func() error {
				defer permits.Release(weight)
				return m.movePack(ctx, packed)
			})
		}
	}
	return nil
}

// isMoving keeps the goroutines of one node from uploading the same objects, and a merge from rejecting a BeginPack.
func (t *Tier) isMoving(title segment.TitleVersion) bool {
	for name := range t.movingPacks.Range {
		if name.(model.PackName).Title == title {
			return true
		}
	}
	return false
}

// ownsTitle divides the titles among those of nodes that can commit and have no disk fault. It counts this node in any case,
// so a node whose upload has failed tries again. Two owners of one title only waste an upload.
func (t *Tier) ownsTitle(title segment.TitleVersion, nodes model.NodeSet) bool {
	for _, member := range t.Pool.GetMembers() {
		if member.GetState().GetDiskFault() != "" {
			nodes &^= model.NewNodeSet(member.ID)
		}
	}
	owners := nodes&t.Pool.GetView().Writable | model.NewNodeSet(t.ID)
	return selectOwner(title, t.index.GetState().GetMemberSet(), owners) == t.ID
}

// selectOwner returns one of candidates, or 0 if none is among members. Its order does not depend on
// candidates, so the first live member owns the title even if the nodes reach different peers.
func selectOwner(title segment.TitleVersion, members, candidates model.NodeSet) model.NodeID {
	for _, id := range placement.OrderByKey(members.ListIDs(), segment.Key{Title: title}) {
		if candidates.Contains(id) {
			return id
		}
	}
	return 0
}

func (t *Tier) listEntriesToMove(planned candidate) (entries []model.Entry, err error) {
	title, err := t.index.GetTitle(planned.TitleVersion)
	if err != nil || title.WatchedAt.Sub(planned.WatchedAt) > maxWatchTimeChange {
		return nil, err
	}
	for entry, err := range t.index.ScanTitleEntries(planned.TitleVersion) {
		if err != nil {
			return nil, err
		} else if planned.includesMetadata || entry.Key.Track.Kind() != segment.KindMetadata {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func (t *Tier) movePack(ctx context.Context, entries []model.Entry) error {
	titleID, _, err := t.index.FindTitleID(entries[0].Key.Title)
	if err != nil {
		return err
	}
	state := t.index.GetState()
	for offset, entry := range entries {
		entries[offset] = state.Epochs.LabelEntry(entry)
	}
	pack, encodedTable := encodeTable(model.PackName{Title: entries[0].Key.Title, ID: rand.Uint64() | 1}, titleID, entries)
	commit := index.CommitPack{PackRecord: index.NewPackRecord(pack, entries), TierID: state.ColdTier.ID}
	return t.storePack(ctx, state, packUpload{Pack: pack, encodedTable: encodedTable, entries: entries, commit: commit})
}

// packUpload is the content of a pack, and the command that commits it.
type packUpload struct {
	model.Pack
	encodedTable []byte
	entries      []model.Entry
	commit       index.Command
}

// storePack uploads and commits a pack that was prepared in state. It returns nil too if a purge or another move came first.
func (t *Tier) storePack(ctx context.Context, state *model.State, pack packUpload) error {
	t.movingPacks.Store(pack.PackName, nil)
	defer t.movingPacks.Delete(pack.PackName)
	self, _ := state.FindMember(t.ID)
	begin := index.BeginPack{PackName: pack.PackName, Node: t.ID, Nonce: self.Nonce, StartIndex: state.AppliedIndex}
	if !t.proposeCommand(ctx, begin) {
		return nil
	}
	failpoint.PauseIfArmed(failpoint.PackBeginHook)
	timeout := minUploadTimeout + time.Duration(pack.Size)*uploadTimeoutPerByte
	err := t.callWhileReachable(ctx, timeout, func(ctx context.Context) error { return t.uploadPack(ctx, pack, state.ColdTier.ID) })
	if err == nil {
		failpoint.PauseIfArmed(failpoint.PackCommitHook)
		if t.proposeCommand(ctx, pack.commit) {
			t.metrics.movedBytes.Add(float64(pack.Size))
			return nil
		}
	} else if !errors.Is(err, errSuperseded) {
		t.metrics.moveFailures.Inc()
	}
	// Only the end of ctx leaves the outcome of a commit unknown. While this node was paused,
	// a purge may have made the others forget the pack, so it cannot leave the deletion to them.
	if err != nil || ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
		defer cancel()
		_ = t.deleteObjects(ctx, pack.PackName, false)
	}
	if errors.Is(err, errSuperseded) {
		return nil
	}
	return err
}

// proposeCommand reports whether command was applied. It retries until ctx is done.
func (t *Tier) proposeCommand(ctx context.Context, command index.Command) bool {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
		if results, err := t.Consensus.Propose(ctx, command); err == nil {
			return results[0].Outcome == index.Applied
		}
	}
	return false
}

// uploadPack returns nil once the pack is durable, with the right bytes, at the location that a majority uses.
func (t *Tier) uploadPack(ctx context.Context, pack packUpload, tierID uint64) error {
	// An upload to an unmounted directory would fill the disk of its mount point.
	if err := t.checkMarker(ctx, tierID); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { _ = reader.Close() })()
	writeResult := make(chan error, 1)
	go func() {
		err := t.writeObjects(ctx, writer, pack.entries)
		if err == nil && failpoint.IsActive(failpoint.CommitBeforeUpload) {
			t.proposeCommand(ctx, pack.commit)
		}
		failpoint.PauseIfArmed(failpoint.PackSyncHook)
		writeResult <- err
		_ = writer.CloseWithError(err)
	}()
	name := t.formatPackName(pack.PackName)
	err := putVerifiedObject(ctx, t.objects, name, io.MultiReader(bytes.NewReader(pack.encodedTable), reader), int64(pack.Size))
	_ = reader.Close()
	if writeError := <-writeResult; writeError != nil && !errors.Is(writeError, io.ErrClosedPipe) {
		return writeError // The store nodes have failed, and not the tier.
	}
	if err == nil {
		err = t.confirmWithMajority(ctx, pack.FormatPath(), storepb.Code_OK)
	} else if t.objects.IsRemote() {
		t.awaitLateUpload(pack.PackName)
	}
	recordResult(&t.uploadFailure, err)
	return cmp.Or(err, t.checkMarker(ctx, tierID))
}

// putVerifiedObject is objectstore.Store.Put, and then reads the whole object back.
func putVerifiedObject(ctx context.Context, objects objectstore.Store, name string, content io.Reader, size int64) error {
	uploaded := sha256.New()
	if err := objects.Put(ctx, name, io.TeeReader(content, uploaded), size); err != nil {
		return err
	}
	object, err := objects.Stat(ctx, name)
	if err != nil {
		return err
	} else if object.Size != size {
		return fmt.Errorf("%s has %d bytes after its upload, expected %d", name, object.Size, size)
	}
	unpinned := objectstore.Object{Name: name} // The digest makes a revision unnecessary.
	digest, err := objects.ScanRange(ctx, unpinned, source.Range{End: size}, func(body io.Reader) ([]byte, error) {
		stored := sha256.New()
		_, err := io.CopyN(stored, body, size)
		return stored.Sum(nil), err
	})
	if expected := uploaded.Sum(nil); err == nil && !bytes.Equal(digest, expected) {
		return fmt.Errorf("%s has the SHA-256 %x after its upload, expected %x", name, digest, expected)
	}
	return err
}

// writeObjects writes the verified bytes of those entries whose value is not in the table.
func (t *Tier) writeObjects(ctx context.Context, writer io.Writer, entries []model.Entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry model.Entry) bool { return !entry.HasShards() })
	for _, batch := range splitEntries(entries, batchBytes, batchTableBytes) {
		objects := make([][]byte, len(batch))
		var reads errgroup.Group
		for offset, entry := range batch {
			reads.Go(func() (err error) {
				objects[offset], err = t.readShards(ctx, entry)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for _, data := range objects {
			if err := t.writeObject(ctx, writer, data); err != nil {
				return err
			}
			failpoint.PauseIfArmed(failpoint.PackUploadHook)
		}
	}
	return nil
}

// choosePriority returns the priority of moves on the nodes' outbound links. Viewers' reads can leave
// repairs nothing there, so moves compete with those once most nodes refuse work for lack of space.
func (t *Tier) choosePriority() storepb.Priority {
	nearlyFull := transport.SelectNodes(t.Pool.GetMembers(), func(member transport.Member) bool {
		return member.GetReachableState().GetDiskLevel() != storepb.DiskLevel_DISK_NORMAL
	})
	if nearlyFull.HasMajorityOf(t.Pool.GetView().Reachable) {
		return storepb.Priority_URGENT
	}
	return storepb.Priority_REPAIR
}

// writeObject needs no grant for an urgent upload, which the grants of its shards have paced.
func (t *Tier) writeObject(ctx context.Context, writer io.Writer, data []byte) error {
	_, outbound := t.Exchange.GetQueues()
	if t.choosePriority() == storepb.Priority_REPAIR {
		releaseGrant, err := outbound.AcquireForRepair(ctx, len(data))
		if err != nil {
			return err
		}
		defer releaseGrant()
	}
	_, err := writer.Write(data)
	return err
}

// readShards always yields this node's inbound link to publishes.
func (t *Tier) readShards(ctx context.Context, entry model.Entry) ([]byte, error) {
	inbound, _ := t.Exchange.GetQueues()
	releaseGrant, err := inbound.AcquireForRepair(ctx, entry.Size)
	if err != nil {
		return nil, err
	}
	defer releaseGrant()
	for {
		data, err := t.Pool.ReadWithPriority(ctx, entry, t.choosePriority())
		if err == nil {
			return data, nil
		}
		// The holders may have applied the command that freed the shards before this node.
		barrierContext, cancel := context.WithTimeout(ctx, readTimeout)
		_, barrierError := t.Consensus.Propose(barrierContext)
		if cancel(); barrierError != nil {
			return nil, fmt.Errorf("confirm the placement of %s after a failed read: %w", entry.Key, barrierError)
		}
		current, lookupError := t.index.Lookup(entry.Key)
		if current.Pack != nil || errors.Is(lookupError, model.ErrRetired) {
			return nil, errSuperseded
		} else if current.Revision <= entry.Revision {
			return nil, err
		}
		entry = current // A repair has replaced the shards.
	}
}
