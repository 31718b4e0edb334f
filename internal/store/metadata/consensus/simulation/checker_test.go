package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// checker remembers everything that any process has ever made visible.
type checker struct {
	leaders map[uint64]*process
	log     map[uint64]*raftpb.Entry
	digests map[segment.Key]segment.Digest
	retired map[segment.TitleVersion]bool
	// coldTier is shared by all clones, as a backup shares the live tier.
	coldTier map[model.PackName]storedPack
	// shrunkTolerance is the lowest f that a removal has left, or math.MaxInt.
	shrunkTolerance int
	// acknowledgedIndex is the highest applied index at which a proposal has returned.
	acknowledgedIndex uint64
}

func newChecker() *checker {
	return &checker{
		shrunkTolerance: math.MaxInt, leaders: map[uint64]*process{}, log: map[uint64]*raftpb.Entry{},
		digests: map[segment.Key]segment.Digest{}, retired: map[segment.TitleVersion]bool{},
		coldTier: map[model.PackName]storedPack{},
	}
}

func (c *checker) clone() *checker {
	cloned := *c
	cloned.leaders, cloned.log = maps.Clone(c.leaders), maps.Clone(c.log)
	cloned.digests, cloned.retired = maps.Clone(c.digests), maps.Clone(c.retired)
	return &cloned
}

func checkProperty(isSatisfied bool, format string, arguments ...any) {
	if !isSatisfied {
		panic("safety: " + fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) checkLeader(p *process) {
	other := c.leaders[p.status.Term]
	checkProperty(other == nil || other == p, "node %d is the second leader of term %d", p.id, p.status.Term)
	c.leaders[p.status.Term] = p
}

func (c *checker) checkVersion(entry model.Entry) {
	if entry.Pack != nil {
		return
	}
	digest, isKnown := c.digests[entry.Key]
	checkProperty(!isKnown || digest == entry.Digest, "key %s has two versions", entry.Key)
	checkProperty(entry.Value == nil || segment.ComputeDigest(entry.Value) == entry.Digest, "key %s has a wrong value", entry.Key)
	c.digests[entry.Key] = entry.Digest
}

// checkChanges verifies that all processes apply the same log and see the same versions.
func (p *process) checkChanges(changes index.Changes) {
	if p.hasAbandonedDisk {
		if changes.IsReset {
			p.coverage["snapshot on an abandoned disk"]++
		}
		return // It replays its own log. Once it serves reads, its whole log and index are checked.
	}
	state := p.storage.Index.GetState()
	if state.RemovedNodes != 0 {
		p.checker.shrunkTolerance = min(p.checker.shrunkTolerance, state.GetFaultTolerance())
	}
	if changes.IsReset {
		p.coverage["snapshot"]++
		p.checkedIndex = state.AppliedIndex
	}
	firstIndex := max(p.checkedIndex, p.storage.Log.GetMetadata().Compacted.Index) + 1
	entries, err := p.storage.Log.Entries(firstIndex, state.AppliedIndex+1, math.MaxUint64)
	requireNoError(err)
	for _, entry := range entries {
		other := p.checker.log[entry.GetIndex()]
		checkProperty(other == nil || proto.Equal(entry, other), "node %d applied a second log entry %d", p.id, entry.GetIndex())
		p.checker.log[entry.GetIndex()] = entry
	}
	p.checkedIndex = state.AppliedIndex
	for _, entry := range changes.Committed {
		p.checker.checkVersion(entry)
	}
	p.checkURLs(changes.Committed)
	for _, title := range changes.Retired {
		p.checker.retired[title] = true
	}
}

// url is a key in one epoch.
type url struct {
	segment.Key
	epoch segment.Epoch
}

// checkURLs requires that a process which serves reads gives no URL a second version, in any history.
func (p *process) checkURLs(entries []model.Entry) {
	lineage := p.getLineage()
	for _, entry := range entries {
		for _, epoch := range append(segment.Lineage{0}, lineage...) {
			if !p.status.CanRead || !lineage.IsInherited(p.getEpoch(entry), epoch) {
				continue
			}
			digest, isKnown := p.urlDigests[url{entry.Key, epoch}]
			checkProperty(!isKnown || digest == entry.Digest, "key %s has two versions in epoch %08x", entry.Key, epoch)
			p.urlDigests[url{entry.Key, epoch}] = entry.Digest
		}
	}
}

// checkURLsAreKept requires that only a copy starts an epoch, and that only a restore or a purge ends a URL that has served.
func (p *process) checkURLsAreKept() {
	lineage := p.getLineage()
	hasCopy := countNodes(p.nodes, func(n *node) bool { return n.copyCount > 0 }) > 0
	checkProperty(hasCopy || len(lineage) == 0, "an epoch has started without a copy")
	for served := range p.urlDigests {
		if entry, err := p.lookupStoredEntry(served.Key); err == nil && p.restoreCount == 0 {
			checkProperty(lineage.IsInherited(p.getEpoch(entry), served.epoch), "key %s has left epoch %08x", served.Key, served.epoch)
		}
	}
}

// checkInheritedEntries calls checkURLs with the whole index, once the process serves it in another epoch.
func (p *process) checkInheritedEntries() {
	epoch := p.storage.Index.GetState().Epochs.GetLatest()
	if p.status.CanRead && (p.checkedEpoch == nil || *p.checkedEpoch != epoch) {
		p.checkedEpoch = &epoch
		p.checkURLs(p.listEntries())
	}
}

func (p *process) listEntries() (entries []model.Entry) {
	for entry, err := range p.storage.Index.ScanEntries(segment.Key{}) {
		requireNoError(err)
		entries = append(entries, entry)
	}
	return entries
}

// checkFinalState requires that nodes can commit, and then that they hold identical
// indexes with every version that was ever visible, and every shard that those name.
func (sim *cluster) checkFinalState(nodes []*node) {
	sim.waitUntilWritable(nodes)
	for _, node := range nodes {
		sim.commitBarrier(node)
	}
	sim.requireProgress("equal index states", func() bool {
		return countNodes(nodes, func(n *node) bool {
			return !reflect.DeepEqual(n.process.storage.Index.GetState(), nodes[0].process.storage.Index.GetState())
		}) == 0
	})
	nodes[0].process.checkURLsAreKept()
	expected := nodes[0].process.listEntries()
	for _, node := range nodes {
		checkProperty(reflect.DeepEqual(node.process.listEntries(), expected), "node %d has different entries", node.id)
		node.process.checkDerivedKeys()
		for key, digest := range sim.checker.digests {
			entry, err := node.process.lookupStoredEntry(key)
			if sim.checker.retired[key.Title] {
				checkProperty(errors.Is(err, model.ErrRetired), "retired key %s is visible", key)
				continue
			}
			checkProperty(err == nil && entry.Digest == digest, "node %d lost key %s: %v", node.id, key, err)
			isHolder := hasHolder(entry, node.id)
			_, hasShard := node.shards[shardID{key, entry.Placement.Upload}]
			checkProperty(hasShard || !isHolder, "node %d lacks its shard of %s", node.id, key)
		}
	}
}

func countNodes(nodes []*node, isCounted func(*node) bool) (count int) {
	for _, node := range nodes {
		if isCounted(node) {
			count++
		}
	}
	return count
}

func (sim *cluster) waitUntilWritable(nodes []*node) {
	sim.requireProgress("writable nodes", func() bool {
		return countNodes(nodes, func(n *node) bool { return n.getStatus().Reason != "" }) == 0
	})
}

// commitBarrier returns once node has applied a new log entry.
func (sim *cluster) commitBarrier(node *node) {
	isApplied := false
	node.propose(func([]index.Result) { isApplied = true })
	sim.requireProgress("a commit", func() bool { return isApplied })
}
