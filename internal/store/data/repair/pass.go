package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport/grant"
)

const (
	// maxConcurrentRepairs sustains MinRepairBytesPerSecond for small objects while a repair takes up to 250 ms.
	maxConcurrentRepairs = 1024
	// codedBytesPerByte bounds w/k while at most one node is out.
	codedBytesPerByte = 2
	// maxCapacityRatioPerSecond keeps repairs from overfilling a small node between two reports of its disk use.
	maxCapacityRatioPerSecond = 0.125
	repairTimeout             = 10 * time.Second
	// minStableTime keeps a node that fails intermittently from causing recodes that are degraded again.
	minStableTime = 3 * time.Second
	// maxTierOutage is the outage of the cold tier after which a drain no longer waits for its moves.
	maxTierOutage = time.Minute
)

var errNodeUnavailable = errors.New("an active node is unavailable")

type defect uint8

const (
	noDefect defect = iota
	// missingShard means that this node's shard is missing or corrupt.
	missingShard
	// tooFewHolders means that the active holders fail w-f >= k.
	tooFewHolders
	// wastedSpace means that another placement would take less space, or less scarce space.
	wastedSpace
)

// pass is one round of concurrent repairs under a fixed membership.
type pass struct {
	*Repairer
	membership                      membership
	policy                          placement.Policy
	hasDestroyedEntries, lacksSpace atomic.Bool
	repairs                         errgroup.Group
	bytesInFlight                   *semaphore.Weighted
	maxBytesPerSecond               float64
}

func (r *Repairer) newPass() *pass {
	state := r.Consensus.GetIndex().GetState()
	p := &pass{
		Repairer: r, membership: r.getMembership(state), policy: r.Writer.GetPolicy(state),
		bytesInFlight: semaphore.NewWeighted(storepb.MaxObjectBytes), maxBytesPerSecond: math.Inf(1),
	}
	p.repairs.SetLimit(maxConcurrentRepairs)
	for _, member := range r.Writer.Pool.GetMembers() {
		capacityBytes := float64(member.GetState().GetCapacityBytes())
		if capacityBytes > 0 && p.policy.NearlyFull != 0 && !p.policy.Full.Contains(member.ID) {
			p.maxBytesPerSecond = min(p.maxBytesPerSecond, max(capacityBytes*maxCapacityRatioPerSecond, minChargedBytes))
		}
	}
	return p
}

// canImprovePlacements reports whether every active node has been available, and has had no queue, for minStableTime.
func (p *pass) canImprovePlacements() bool {
	pool := p.Writer.Pool
	if p.policy.Active&^pool.GetView().GetAvailable() != 0 || pool.GetPublishCapacity().IsLimit() {
		p.lastUnavailableTime = time.Now()
	}
	return time.Since(p.lastUnavailableTime) >= minStableTime
}

// shouldWaitForMoves reports whether only a drain makes entry need a recode, which would take the space
// that moves to the cold tier free for publishes.
func (p *pass) shouldWaitForMoves(entry model.Entry) bool {
	state := p.Consensus.GetIndex().GetState()
	if p.Writer.Pool.GetView().HasWritableColdTier {
		p.lastWritableTierTime = time.Now()
	}
	if state.DrainingNodes == 0 || time.Since(p.lastWritableTierTime) > maxTierOutage {
		return false
	}
	policy := p.Writer.GetPolicy(state)
	remaining := policy.Active
	policy.Active |= state.DrainingNodes &^ state.LostNodes
	if (remaining&^policy.NearlyFull).Len() > policy.FaultTolerance || !policy.IsDurable(entry) {
		return false
	}
	if (remaining &^ policy.Full).Len() <= policy.FaultTolerance {
		p.reportLackOfSpace()
	}
	return true
}

// findPlacementDefect returns noDefect unless this node is the repair owner of entry.
func (r *Repairer) findPlacementDefect(entry model.Entry, policy placement.Policy) defect {
	found := noDefect
	if !policy.IsDurable(entry) {
		found = tooFewHolders
	} else if policy.CanImprove(entry) {
		found = wastedSpace
	}
	if found == noDefect || policy.FindRepairOwner(entry.Key) != r.ID {
		return noDefect
	}
	return found
}

// checkKeys checks the entries of keys, and reads this node's shards of them.
func (p *pass) checkKeys(ctx context.Context, keys keySet) {
	for key := range keys.keys {
		switch entry, err := p.Consensus.GetIndex().Lookup(key); {
		case ctx.Err() != nil:
			return
		case entry.Pack != nil: // It has no shards any more.
		case err == nil:
			p.checkEntry(ctx, entry, p.isIntact)
		case !errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrRetired):
			p.reportSuspect(key)
		}
	}
}

func (r *Repairer) isIntact(record shardlog.Record) bool {
	_, err := r.Log.Read(record)
	return err == nil
}

// checkEntry starts the repair that entry needs, if any. A failed repair is queued again.
func (p *pass) checkEntry(ctx context.Context, entry model.Entry, isPresent func(shardlog.Record) bool) {
	found := p.findPlacementDefect(entry, p.policy)
	record, isHolder := shardlog.FindRecord(entry, p.ID)
	if isHolder && p.policy.Active.Contains(p.ID) && found != tooFewHolders && !isPresent(record) {
		found = missingShard
	}
	if found == noDefect {
		return
	}
	if (found == wastedSpace && !p.canImprovePlacements()) || (found == tooFewHolders && p.shouldWaitForMoves(entry)) ||
		p.selectPacer(found).waitForBytes(ctx, entry.Size, p.maxBytesPerSecond) != nil ||
		p.bytesInFlight.Acquire(ctx, int64(entry.Size)) != nil {
		p.deferRepair(entry.Key, found)
		return
	}
	p.repairs.Go(func() error {
		defer p.bytesInFlight.Release(int64(entry.Size))
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		if found == wastedSpace {
			go func() { cancel(p.waitForUnavailableNode(ctx)) }()
		}
		err := p.repairEntry(ctx, entry, found)
		if err != nil && errors.Is(context.Cause(ctx), errNodeUnavailable) {
			p.deferRepair(entry.Key, found)
			return nil
		} else if err != nil {
			p.failedCount.Inc()
			p.hasDestroyedEntries.CompareAndSwap(false, errors.Is(err, model.ErrDestroyed))
			if errors.Is(err, model.ErrFull) {
				p.reportLackOfSpace()
			}
			p.deferRepair(entry.Key, found)
		}
		return err
	})
}

// selectPacer returns recodePacer for a recode that only saves space, unless space is short or other repairs wait behind it.
func (p *pass) selectPacer(found defect) *pacer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found == wastedSpace && p.policy.NearlyFull == 0 && p.audited == p.membership && p.suspects.isEmpty() {
		return p.recodePacer
	}
	return p.pacer
}

// waitForUnavailableNode returns errNodeUnavailable once an active node is. A recode that only saves space would then
// be degraded again, and would compete with the publishes that repeat their shards.
func (p *pass) waitForUnavailableNode(ctx context.Context) error {
	for {
		view := p.Writer.Pool.GetView()
		if p.policy.Active&^view.GetAvailable() != 0 {
			return errNodeUnavailable
		}
		select {
		case <-view.Outdated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// reportLackOfSpace updates the node's state at once, because a pass can take hours.
func (p *pass) reportLackOfSpace() {
	p.lacksSpace.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.Repairer.lacksSpace = true
}

func (r *Repairer) isOutdated(entry model.Entry) bool {
	current, err := r.Consensus.GetIndex().Lookup(entry.Key)
	return errors.Is(err, model.ErrRetired) || current.Revision > entry.Revision
}

// runTransfer calls transfer once queue has granted byteCount. The timeout begins then: under load the wait for the
// grant can exceed it, and every repair would reach the head of the queue only to expire.
func runTransfer[Result any](
	ctx context.Context, queue *grant.Queue, byteCount int, transfer func(context.Context) (Result, error),
) (result Result, err error) {
	releaseGrant, err := queue.AcquireForRepair(ctx, byteCount)
	if err != nil {
		return result, err
	}
	defer releaseGrant()
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	return transfer(ctx)
}

// lacksSpaceFor reports whether this node has never held record, and has used its whole capacity. The watermarks do
// not apply, because the disk that this one replaces may have passed them.
func (r *Repairer) lacksSpaceFor(record shardlog.Record) bool {
	self, isMember := r.Writer.Pool.FindMember(r.ID)
	usedBytes := r.Log.GetAllocatedBytes() + r.Log.GetQueuedBytes()
	return isMember && !r.Log.Contains(record) && usedBytes >= self.GetState().GetCapacityBytes()
}

// readObject uses a relay if a cut link leaves this node too few shards.
func (r *Repairer) readObject(ctx context.Context, entry model.Entry) ([]byte, error) {
	data, err := r.Writer.Pool.ReadWithPriority(ctx, entry, storepb.Priority_REPAIR)
	if err != nil && !errors.Is(err, model.ErrDestroyed) {
		if relayed := r.Writer.Pool.ReadThroughRelay(ctx, entry, storepb.Priority_REPAIR); relayed != nil {
			return relayed, nil
		}
	}
	return data, err
}

func (r *Repairer) repairEntry(ctx context.Context, entry model.Entry, found defect) error {
	inbound, outbound := r.Exchange.GetQueues()
	data, err := runTransfer(ctx, inbound, entry.Size, func(ctx context.Context) ([]byte, error) {
		return r.readObject(ctx, entry)
	})
	if errors.Is(err, model.ErrDestroyed) && !r.isOutdated(entry) {
		// The holders may have applied the command that freed the shards before this node.
		ctx, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		if _, err := r.Consensus.Propose(ctx); err != nil {
			return fmt.Errorf("confirm the placement of %s: %w", entry.Key, err)
		}
	}
	if err != nil && r.isOutdated(entry) {
		r.deferRepair(entry.Key, found) // A recode, a move or a purge freed the shards, so they are not destroyed.
		return nil
	} else if err != nil {
		return err
	}
	object := upload.Object{Key: entry.Key, Data: data, Priority: storepb.Priority_REPAIR, Previous: entry.Placement}
	command := index.ReplacePlacement{Key: entry.Key, ExpectedRevision: entry.Revision}
	successCount := r.restoredCount
	record, isHolder := shardlog.FindRecord(entry, r.ID)
	// A replacement disk can be too small for the shards of its predecessor.
	mustMove := isHolder && r.lacksSpaceFor(record)
	if mustMove {
		object.Previous.Holders = slices.DeleteFunc(slices.Clone(entry.Placement.Holders),
			func(holder model.Holder) bool { return holder.Node == r.ID })
	}
	if found == missingShard && !mustMove {
		object.Upload = entry.Placement.Upload
		writeContext, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		command.Upload, err = r.Writer.RewriteShard(writeContext, object, int(entry.Placement.DataShardCount), record.Index, r.ID)
	} else {
		object.Upload, successCount = model.UploadID(rand.Uint64()), r.recodedCount
		command.Upload, err = runTransfer(ctx, outbound, codedBytesPerByte*len(data), r.Writer.NewUpload(object).WriteShards)
	}
	if err != nil {
		return fmt.Errorf("repair %s: %w", entry.Key, err)
	}
	failpoint.PauseIfArmed(failpoint.CommitHook)
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	results, err := r.Consensus.Propose(ctx, command)
	if err != nil {
		return fmt.Errorf("repair %s: %w", entry.Key, err)
	}
	if results[0].Outcome != index.Applied {
		// Another repair, a purge or an abort came first.
		r.deferRepair(entry.Key, found)
		return nil
	}
	successCount.Inc()
	return nil
}
