package chaos

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/bench/audit"
	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// This file holds the operator's actions that delete, hide or replace the contents of the store.

// maxReplicationLag bounds the age of the commits that a healthy minority of the store nodes can lack.
const maxReplicationLag = 2 * time.Second

// backup holds the disks and the configuration of the store.
type backup struct {
	cluster   cluster
	snapshots map[*node]faultfs.Snapshot
	// takenAt precedes every commit that the snapshots lack, unless an earlier restore has undone it.
	takenAt time.Time
}

func takeSnapshots(nodes []*node) map[*node]faultfs.Snapshot {
	snapshots := map[*node]faultfs.Snapshot{}
	for _, n := range nodes {
		snapshots[n] = n.disk.TakeSnapshot()
	}
	return snapshots
}

func purgeTitles(i *injection) error {
	i.affectedSegments = i.prober.drawReadySegments(i.random)
	var purgedBodies [][]byte
	for _, id := range i.affectedSegments {
		// An earlier action may have left the title with nothing to purge.
		if err := i.prober.playSegment(i.ctx, i.gateways.ListClients()[0], id); err != nil {
			return err
		}
		i.purge.NamedTitles = append(i.purge.NamedTitles, id.Title)
		// Only a fake segment with a random attempt has bytes that no later encode repeats.
		if _, body := audit.FetchSegment(i.ctx, i.gateways.ListClients()[0], id, history.ClientReadBack); len(body) > 0 &&
			!i.config.usesFFmpeg() && !i.config.Encoder.FakeDeterministic {
			purgedBodies = append(purgedBodies, body[:min(len(body), model.MaxValueBytes)])
		}
	}
	err := i.completeCommand(append([]string{"purge", "--ids"}, i.purge.NamedTitles...)...)
	if err == nil {
		i.checkErasure(purgedBodies)
	}
	return err
}

// checkErasure records a violation if a file of a running store node holds one of purgedBodies.
func (i *injection) checkErasure(purgedBodies [][]byte) {
	for _, n := range i.listNodes(launcher.RoleStore) {
		_ = filepath.WalkDir(n.DataDir, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // The node deletes files meanwhile.
			if slices.ContainsFunc(purgedBodies, func(body []byte) bool { return bytes.Contains(content, body) }) {
				i.history.WriteFailure(checker.Retirement, fmt.Errorf("%s holds a purged segment", path))
			}
			return nil
		})
	}
}

// restartStore stops all store nodes, calls changeDisks, and starts those that are then configured.
func (i *injection) restartStore(signal syscall.Signal, changeDisks func() error) error {
	i.isOutage = true
	stopNodes(i.listNodes(launcher.RoleStore), signal)
	if err := changeDisks(); err != nil {
		return err
	}
	return forEachNode(i.listNodes(launcher.RoleStore), (*node).start)
}

// restartClients restarts each gateway, scheduler and worker with a probability of one half.
func (i *injection) restartClients() error {
	clients := slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool { return n.disk != nil || i.random.IntN(2) == 0 })
	stopNodes(clients, syscall.SIGKILL)
	return forEachNode(clients, (*node).start)
}

func backUpStore(i *injection) error {
	i.backup = &backup{cluster: *i.cluster, takenAt: time.Now()}
	return i.restartStore(syscall.SIGTERM, func() error {
		i.backup.snapshots = takeSnapshots(slices.Concat(i.listNodes(launcher.RoleStore), i.lostNodes))
		return nil
	})
}

// beginRestore declares that the commits after backupTime are about to be undone.
func (i *injection) beginRestore(backupTime time.Time) {
	i.coldTier.mayHaveOrphans.Store(true)
	undone := history.NewIntervalSince(backupTime)
	i.restore = &history.Event{Interval: history.Interval{Start: undone.End}, Restore: &history.Restore{BackupTime: undone.Start}}
	i.affectedSegments = i.prober.drawReadySegments(i.random)
}

// restoreStore copies the files of the last backup, while the gateways, schedulers and workers keep running.
func restoreStore(i *injection) error {
	i.beginRestore(i.backup.takenAt)
	return i.restartStore(syscall.SIGTERM, func() error {
		*i.cluster, i.backup.takenAt = i.backup.cluster, time.Now()
		i.updatePeers(i.nodes)
		copies := map[*node]faultfs.Snapshot{}
		for n, snapshot := range i.backup.snapshots {
			copies[n] = snapshot.CopyFiles()
		}
		return replaceDisks(slices.Concat(i.listNodes(launcher.RoleStore), i.lostNodes, i.spareNodes), copies)
	})
}

// unmountDisks runs most store nodes on empty directories for a while. Half of the time, the others are paused.
func unmountDisks(i *injection) error {
	stores := i.listNodes(launcher.RoleStore)
	i.targets = i.drawStores(len(stores) - i.random.IntN(i.spareTolerance+1))
	var paused []*node
	if i.random.IntN(2) == 0 {
		paused = excludeNodes(stores, i.targets)
	}
	i.isOutage = true
	signalNodes(paused, syscall.SIGSTOP)
	stopNodes(i.targets, syscall.SIGKILL)
	snapshots := takeSnapshots(i.targets)
	if err := cmp.Or(replaceDisks(i.targets, nil), forEachNode(i.targets, (*node).start), i.restartClients()); err != nil {
		return err
	}
	_ = wait.Sleep(i.ctx, i.duration)
	signalNodes(paused, syscall.SIGCONT)
	_ = wait.Sleep(i.ctx, drawDuration(i.random, time.Second))
	stopNodes(i.targets, syscall.SIGTERM)
	return cmp.Or(replaceDisks(i.targets, snapshots), forEachNode(i.targets, (*node).start))
}

// destroyMajority erases all disks but those of a minority of the members.
func destroyMajority(i *injection) error {
	_ = wait.Sleep(i.ctx, maxReplicationLag)
	i.beginRestore(time.Now().Add(-maxReplicationLag))
	i.restore.Restore.IsLoss = true
	storeCount := len(i.listNodes(launcher.RoleStore))
	i.acceptsLoss, i.targets = true, i.drawStores(storeCount-1-i.random.IntN(max((storeCount-1)/2, 1)))
	return i.restartStore(syscall.SIGKILL, func() error { return cmp.Or(replaceDisks(i.targets, nil), i.restartClients()) })
}
