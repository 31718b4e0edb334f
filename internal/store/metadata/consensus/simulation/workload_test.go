package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// The workload models the store above the index: uploads that race for few keys,
// commits that arrive seconds late, aborts, shard collection and repair.

type shardID struct {
	key    segment.Key
	upload model.UploadID
}

// propose also checks that the proposal is a read barrier.
func (n *node) propose(onApplied func([]index.Result), commands ...index.Command) {
	p, minIndex, abandonTime := n.process, n.checker.acknowledgedIndex, n.now+20*time.Second
	if p == nil {
		return
	}
	if len(commands) > 0 {
		abandonTime = n.now + n.drawDuration(2*time.Second)
	}
	proposal := replica.Proposal{
		Commands: index.AppendCommands(nil, commands...), CommandCount: len(commands),
		IsAbandoned: func() bool { return n.now > abandonTime },
		OnApplied: func(results []index.Result) {
			appliedIndex := p.storage.Index.GetState().AppliedIndex
			checkProperty(appliedIndex > minIndex, "proposal returned at index %d, after one at %d", appliedIndex, minIndex)
			n.checker.acknowledgedIndex = max(n.checker.acknowledgedIndex, appliedIndex)
			onApplied(results)
		},
	}
	p.execute(func() { p.replica.Propose(proposal) })
}

func (sim *cluster) runOperation() {
	title := segment.TitleVersion{TitleHash: uint64(sim.now/time.Second) + sim.random.Uint64N(2)}
	key, node := title.Key(segment.Track720p, sim.random.Uint32N(12)), pickOne(sim, sim.nodes...)
	if !node.getStatus().CanWrite {
		return
	}
	switch choice := sim.random.IntN(100); {
	case choice < 10:
		sim.publishValue(key)
	case choice < 13:
		node.propose(func([]index.Result) {}, index.TouchTitle{Title: title, WatchedAt: time.Unix(int64(1+sim.now/time.Second), 0)})
	case choice < 19:
		node.process.runColdOperation(title)
	case choice < 70:
		sim.publishObject(key)
	case choice < 80:
		if entry, err := node.process.storage.Index.Lookup(key); err == nil {
			upload, faultTolerance := sim.writeShards(key)
			sim.submitUpload(key, faultTolerance, index.ReplacePlacement{Key: key, ExpectedRevision: entry.Revision, Upload: upload})
		}
	case choice < 86:
		node.propose(func([]index.Result) {}, index.AbortUploads{BeforeIndex: node.process.storage.Index.GetState().AppliedIndex})
	case choice < 97:
		node.process.collectShards()
	case choice < 99:
		node.process.compactLogForErasure()
	default:
		node.propose(func([]index.Result) {}, index.RetireTitle{Title: title})
	}
}

func (sim *cluster) publishObject(key segment.Key) {
	upload, faultTolerance := sim.writeShards(key)
	digest := segment.ComputeDigest(fmt.Append(nil, upload.ID))
	sim.submitUpload(key, faultTolerance, index.Commit{Key: key, Digest: digest, Upload: upload})
}

func (sim *cluster) publishValue(key segment.Key) {
	upload := model.Upload{ID: model.UploadID(sim.random.Uint64())}
	value := fmt.Append(nil, upload.ID)
	commit := index.Commit{Key: key, Digest: segment.ComputeDigest(value), Size: len(value), Value: value, Upload: upload}
	sim.submitUpload(key, 0, commit)
}

// compactLogForErasure does what consensus.Node.EraseLog does before it rewrites files.
func (p *process) compactLogForErasure() {
	logIndex, err := p.storage.Index.GetErasureIndex()
	if err != nil || logIndex == 0 {
		return
	}
	requireNoError(p.storage.Index.FlushThrough(context.Background(), logIndex))
	p.execute(func() {
		p.replica.CompactLog(logIndex, func(isCompacted bool) {
			if isCompacted {
				p.coverage["erased log"]++
				firstIndex, _ := p.storage.Log.FirstIndex()
				checkProperty(firstIndex > logIndex, "node %d has log entry %d after an erasure through %d", p.id, firstIndex, logIndex)
			}
		})
	})
}

func (sim *cluster) writeShards(key segment.Key) (upload model.Upload, faultTolerance int) {
	upload.ID = model.UploadID(sim.random.Uint64())
	for _, node := range sim.nodes {
		if node.getStatus().CanWrite {
			state := node.process.storage.Index.GetState()
			node.shards[shardID{key, upload.ID}] = state.AppliedIndex
			holder := model.Holder{Node: node.id, Shard: uint8(len(upload.Receipts))}
			upload.Receipts = append(upload.Receipts, model.Receipt{Holder: holder, WriteIndex: state.AppliedIndex})
			faultTolerance = max(faultTolerance, state.GetFaultTolerance())
		}
	}
	upload.DataShardCount = uint8(max(len(upload.Receipts)-faultTolerance-sim.random.IntN(2), 1))
	return upload, faultTolerance
}

// submitUpload proposes command once or twice, sometimes after a long pause.
func (sim *cluster) submitUpload(key segment.Key, faultTolerance int, command index.Command) {
	checkResult := func(results []index.Result) {
		outcome, entry := results[0].Outcome, results[0].Entry
		sim.coverage[fmt.Sprintf("%T %s", command, outcome)]++
		if outcome == index.Applied || outcome == index.Conflict {
			checkProperty(entry.Key == key, "proposal for %s got the result for %s", key, entry.Key)
			sim.checker.checkVersion(entry)
		}
		spareCount := len(entry.Placement.Holders) - int(entry.Placement.DataShardCount)
		// A removal since the write can lower f.
		minSpareCount := min(faultTolerance, sim.checker.shrunkTolerance)
		checkProperty(outcome != index.Applied || entry.Value != nil || spareCount >= minSpareCount,
			"key %s has %d spare shards", key, spareCount)
	}
	for range pickOne(sim, 1, 1, 2) {
		restoreCount := sim.restoreCount
		sim.schedule(sim.drawDuration(pickOne(sim, 0, 0, 0, time.Second)), func() {
			if sim.restoreCount == restoreCount {
				pickOne(sim, sim.nodes...).propose(checkResult, command)
			}
		})
	}
}

// collectShards deletes shards by the rule that index.AbortUploads states.
func (p *process) collectShards() {
	abortIndex, shardCount := p.storage.Index.GetState().AbortIndex, len(p.shards)
	maps.DeleteFunc(p.shards, func(shard shardID, writeIndex uint64) bool {
		entry, _ := p.storage.Index.Lookup(shard.key)
		isHolder := hasHolder(entry, p.id)
		return writeIndex < abortIndex && (entry.Placement.Upload != shard.upload || !isHolder)
	})
	p.coverage["collected shard"] += shardCount - len(p.shards)
}

// repairShards is the single scan that follows the start of an incarnation.
func (p *process) repairShards() {
	for _, entry := range p.listEntries() {
		if hasHolder(entry, p.id) {
			p.shards[shardID{entry.Key, entry.Placement.Upload}] = 0
		}
	}
}

func hasHolder(entry model.Entry, id model.NodeID) bool {
	return slices.ContainsFunc(entry.Placement.Holders, func(holder model.Holder) bool { return holder.Node == id })
}
