package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

const (
	maxConcurrentRepairs = 64
	repairTimeout        = 10 * time.Second
	// minStableTime keeps a node that fails intermittently from causing recodes that are degraded again.
	minStableTime = 3 * time.Second
)

type defect uint8

const (
	noDefect defect = iota
	// missingShard means that this node's shard is missing or corrupt.
	missingShard
	// tooFewHolders means that the live holders fail w-f >= k.
	tooFewHolders
	// degradedCode means that a larger k would take less space.
	degradedCode
)

// pass is one round of concurrent repairs under a fixed membership.
type pass struct {
	*Repairer
	membership    membership
	repairs       errgroup.Group
	bytesInFlight *semaphore.Weighted
}

func (r *Repairer) newPass() *pass {
	p := &pass{Repairer: r, membership: r.getMembership(), bytesInFlight: semaphore.NewWeighted(storepb.MaxObjectBytes)}
	p.repairs.SetLimit(maxConcurrentRepairs)
	return p
}

// canImproveCode reports whether every live node has accepted shards promptly for minStableTime.
func (p *pass) canImproveCode() bool {
	availableCount := 0
	for _, member := range p.Writer.Pool.GetMembers() {
		if p.Writer.IsAvailable(member) {
			availableCount++
		}
	}
	if availableCount < p.membership.liveCount {
		p.lastUnavailableTime = time.Now()
	}
	return time.Since(p.lastUnavailableTime) >= minStableTime
}

// findPlacementDefect returns noDefect unless this node is responsible for entry.
func (r *Repairer) findPlacementDefect(entry model.Entry, current *membership) defect {
	liveHolderCount, dataShardCount := 0, int(entry.Placement.DataShardCount)
	for _, holder := range entry.Placement.Holders {
		if current.isLive[holder.Node] {
			liveHolderCount++
		}
	}
	found := noDefect
	if liveHolderCount-current.faultTolerance < dataShardCount {
		found = tooFewHolders
	} else if dataShardCount < r.Writer.ChooseDataShardCount(entry.Size, current.liveCount, current.faultTolerance) {
		found = degradedCode
	}
	if found == noDefect || !current.isResponsible(r.ID, entry.Key) {
		return noDefect
	}
	return found
}

func (m *membership) isResponsible(node model.NodeID, key segment.Key) bool {
	var liveNodes []model.NodeID
	for id, isLive := range m.isLive {
		if isLive {
			liveNodes = append(liveNodes, model.NodeID(id))
		}
	}
	return m.isLive[node] && placement.RotateByKey(liveNodes, key)[0] == node
}

// checkKeys checks the entries of keys, and reads this node's shards of them.
func (p *pass) checkKeys(ctx context.Context, keys keySet) {
	for key := range keys.keys {
		switch entry, err := p.Consensus.GetIndex().Lookup(key); {
		case ctx.Err() != nil:
			return
		case err == nil:
			p.checkEntry(ctx, entry, p.isIntact)
		case !errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrRetired):
			p.ReportSuspect(key)
		}
	}
}

func (r *Repairer) isIntact(record shardlog.Record) bool {
	_, err := r.Log.Read(record)
	return err == nil
}

// checkEntry starts the repair that entry needs, if any. A failed repair is queued again.
func (p *pass) checkEntry(ctx context.Context, entry model.Entry, isPresent func(shardlog.Record) bool) {
	found := p.findPlacementDefect(entry, &p.membership)
	if record, isHolder := shardlog.FindRecord(entry, p.ID); isHolder && found != tooFewHolders && !isPresent(record) {
		found = missingShard
	}
	if found == noDefect {
		return
	}
	if (found == degradedCode && !p.canImproveCode()) ||
		waitForBytes(ctx, p.limiter, entry.Size) != nil || p.bytesInFlight.Acquire(ctx, int64(entry.Size)) != nil {
		p.deferRepair(entry.Key, found)
		return
	}
	p.repairs.Go(func() error {
		defer p.bytesInFlight.Release(int64(entry.Size))
		err := p.repairEntry(ctx, entry, found)
		if err != nil {
			p.failedCount.Inc()
			p.deferRepair(entry.Key, found)
		}
		return err
	})
}

func (r *Repairer) repairEntry(ctx context.Context, entry model.Entry, found defect) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	data, err := r.Writer.Pool.ReadObject(ctx, entry)
	if err != nil {
		return err
	}
	object := upload.Object{Key: entry.Key, Data: data, Checksum: storepb.ComputeChecksum(data)}
	command := index.ReplacePlacement{Key: entry.Key, ExpectedRevision: entry.Revision}
	successCount := r.restoredCount
	if found == missingShard {
		object.Upload = entry.Placement.Upload
		record, _ := shardlog.FindRecord(entry, r.ID)
		command.Upload, err = r.Writer.RewriteShard(ctx, object, int(entry.Placement.DataShardCount), record.Index, r.ID)
	} else {
		object.Upload, successCount = model.UploadID(rand.Uint64()), r.recodedCount
		command.Upload, err = r.Writer.WriteShards(ctx, object)
	}
	if err != nil {
		return fmt.Errorf("repair %s: %w", entry.Key, err)
	}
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
