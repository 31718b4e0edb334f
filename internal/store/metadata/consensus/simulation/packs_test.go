package simulation

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// This file models package cold: moves, merges, and the deletion of aborted packs.

// storedPack holds either entries or the names of other packs.
type storedPack struct {
	entries []model.Entry
	listed  []model.PackName
}

const tierID = 1

func (p *process) runColdOperation(title segment.TitleVersion) {
	state, pack := p.storage.Index.GetState(), model.Pack{PackName: model.PackName{Title: title, ID: p.random.Uint64() | 1}}
	records, _ := p.storage.Index.ListPacks(title)
	switch {
	case state.ColdTier.ID == 0:
		p.propose(func([]index.Result) {}, index.SetColdTier{ID: tierID})
	case len(records) > 1:
		merge, stored := index.MergePacks{Pack: pack, TierID: tierID}, storedPack{}
		for _, record := range records {
			merge.MergedIDs, stored.listed = append(merge.MergedIDs, record.ID), append(stored.listed, record.PackName)
		}
		p.storePack(state, pack.PackName, stored, merge)
	default:
		for entry, err := range p.storage.Index.ScanTitleEntries(title) {
			if entries := []model.Entry{entry}; err == nil && p.random.IntN(2) == 0 {
				pack.ID = p.random.Uint64() | 1
				commit := index.CommitPack{PackRecord: index.NewPackRecord(pack, entries), TierID: tierID}
				p.storePack(state, pack.PackName, storedPack{entries: entries}, commit)
			}
		}
	}
	p.deleteUnreferencedObjects()
}

// storePack repeats each of its two commands much later, as the log can.
func (p *process) storePack(state *model.State, name model.PackName, stored storedPack, commit index.Command) {
	self, _ := state.FindMember(p.id)
	begin := index.BeginPack{PackName: name, Node: p.id, Nonce: self.Nonce, StartIndex: state.AppliedIndex}
	restoreCount := p.restoreCount
	repeatLater := func(command index.Command) {
		p.schedule(p.drawDuration(2*time.Second), func() {
			if p.restoreCount == restoreCount {
				pickOne(p.cluster, p.nodes...).propose(func([]index.Result) {}, command)
			}
		})
	}
	p.propose(func(results []index.Result) {
		if results[0].Outcome != index.Applied {
			return
		}
		p.checker.coldTier[name] = stored
		repeatLater(begin)
		repeatLater(commit)
		p.schedule(0, func() {
			p.propose(func(results []index.Result) {
				p.coverage[reflect.TypeOf(commit).String()+" "+results[0].Outcome.String()]++
			}, commit)
		})
	}, begin)
}

// deleteUnreferencedObjects deletes the aborted packs, and the shards that are freed for good.
func (p *process) deleteUnreferencedObjects() {
	for pending, err := range p.storage.Index.ScanPendingPacks() {
		// After a restore, package cold keeps the complete packs that the undone history may have committed.
		if err == nil && pending.Node == 0 && p.restoreCount == 0 && !p.checker.retired[pending.Title] {
			delete(p.checker.coldTier, pending.PackName)
			p.propose(func([]index.Result) {}, index.ForgetPack{PackName: pending.PackName})
		}
	}
	for freed, err := range p.storage.Index.ScanFreedShards(0, p.storage.Index.GetState().AppliedIndex) {
		if err == nil && freed.IsFinal {
			delete(p.shards, shardID{freed.Key, freed.Placement.Upload})
		}
	}
}

// lookupStoredEntry is index.Index.Lookup, but returns a packed entry as it was before its move.
func (p *process) lookupStoredEntry(key segment.Key) (model.Entry, error) {
	entry, err := p.storage.Index.Lookup(key)
	if entry.Pack == nil {
		return entry, err
	}
	for names := []model.PackName{entry.Pack.PackName}; len(names) > 0; names = names[1:] {
		stored := p.checker.coldTier[names[0]]
		if offset := slices.IndexFunc(stored.entries, func(row model.Entry) bool { return row.Key == key }); offset >= 0 {
			entry = stored.entries[offset]
			entry.Placement = model.Placement{}
			return entry, nil
		}
		names = append(names, stored.listed...)
	}
	checkProperty(false, "the cold tier has lost key %s", key)
	return entry, nil
}

// checkDerivedKeys compares the totals and the order of the unpacked entries with a scan.
func (p *process) checkDerivedKeys() {
	var usage model.Usage
	titles := map[segment.TitleVersion]bool{}
	for _, entry := range p.listEntries() {
		usage.Add(entry, 1)
		titles[entry.Key.Title] = true
	}
	checkProperty(slices.Equal(usage, p.storage.Index.GetUsage()), "node %d has wrong totals", p.id)
	ordered := map[segment.TitleVersion]bool{}
	for title, err := range p.storage.Index.ScanOrder(index.OrderUnpacked, index.Title{}) {
		requireNoError(err)
		ordered[title.TitleVersion] = true
	}
	checkProperty(maps.Equal(titles, ordered), "node %d has a wrong order of titles", p.id)
}

func TestScenarioPowerFailsAfterAnErasureOfTheLog(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		sim.commitTitle(nodes[0], 1)
		nodes[0].propose(func([]index.Result) {}, index.RetireTitle{})
		sim.runFor(time.Second)
		for _, node := range nodes {
			node.process.compactLogForErasure()
		}
		sim.requireProgress("the erasures", func() bool { return sim.coverage["erased log"] == len(nodes) })
		for _, node := range nodes {
			node.crash()
			node.start()
		}
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}
