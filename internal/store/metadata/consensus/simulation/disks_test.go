package simulation

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/model"
)

// This file holds the events that replace the disks of most nodes at once.

type diskImage struct {
	disk                *vfs.MemFS
	shards              map[shardID]uint64
	backups             []*vfs.MemFS
	isDamaged, hasVoted bool
}

type backup struct {
	images  map[model.NodeID]diskImage
	checker *checker
	members model.NodeSet
}

func newEmptyImage() diskImage {
	return diskImage{disk: vfs.NewCrashableMem(), shards: map[shardID]uint64{}}
}

func (n *node) saveImage() diskImage {
	return diskImage{cloneDisk(n.disk), maps.Clone(n.shards), slices.Clip(n.backups), n.isDamaged, n.hasVoted}
}

func (n *node) loadImage(image diskImage) {
	n.crash()
	n.disk, n.shards, n.backups = cloneDisk(image.disk), maps.Clone(image.shards), image.backups
	n.isDamaged, n.hasVoted = image.isDamaged, image.hasVoted
}

// unmountDisks gives all nodes but a healthy minority, which may be empty, blank directories for a while.
func (i *injector) unmountDisks(*node) {
	if i.remountDisks != nil || len(i.checker.leaders) == 0 {
		return
	}
	i.coverage["unmounted disks"]++
	images, mountedCount := map[model.NodeID]diskImage{}, 0
	for _, n := range i.nodes {
		if mountedCount < i.getFaultTolerance() && !n.isDamaged && n.getStatus().Reason == "" && i.drawBool(0.5) {
			mountedCount++
			continue
		}
		images[n.id] = n.saveImage()
		n.loadImage(newEmptyImage())
	}
	i.remountDisks = sync.OnceFunc(func() {
		i.remountDisks = nil
		for id, image := range images {
			i.nodes[id-1].loadImage(image)
		}
	})
	i.schedule(i.drawDuration(time.Second), i.remountDisks)
}

// moveDisks stops all nodes or some, and copies their files.
func (i *injector) moveDisks(*node) {
	i.coverage["moved disks"]++
	for _, n := range i.listNodes(pickOne(i.cluster, model.AllNodes, i.drawNodeSet())) {
		n.crash()
		n.copyCount++
	}
}

func (i *injector) backUpOrRestore(skipped *node) {
	hasAbandonedDisk := func(n *node) bool { return n.hasAbandonedDisk }
	switch {
	case i.remountDisks != nil || slices.ContainsFunc(i.nodes, hasAbandonedDisk):
	case i.backup != nil:
		i.restoreBackup(skipped)
	case i.isSettled() && i.findLeader() != nil:
		i.backup = &backup{images: map[model.NodeID]diskImage{}, checker: i.checker.clone(), members: i.members}
		for _, n := range i.nodes {
			i.backup.images[n.id] = n.saveImage()
		}
	}
}

// restoreBackup may leave out skipped. That node is then lost, and returns with its newer disk in the final phase.
func (i *injector) restoreBackup(skipped *node) {
	i.coverage["restored"]++
	abandoned := skipped.saveImage()
	canSkip := skipped.getStatus().Reason == ""
	for _, n := range i.nodes {
		image, isSaved := i.backup.images[n.id]
		if !isSaved {
			image = newEmptyImage()
		}
		n.loadImage(image)
		n.copyCount++
	}
	i.restoreCount++
	// skipped could be the live store of a later membership, which ends the nodes of an undeclared restore.
	isDeclared := i.backup.members&^(i.members&i.targetMembers) != 0
	i.checker, i.members, i.targetMembers, i.lostNodes = i.backup.checker, i.backup.members, i.backup.members, 0
	i.backup = nil
	if canSkip && i.members.Contains(skipped.id) && i.canDamage(skipped) {
		skipped.loadImage(abandoned)
		for _, n := range i.nodes {
			n.isRestoreDeclared = isDeclared && n != skipped
		}
		skipped.copyCount--
		skipped.isDamaged, skipped.hasAbandonedDisk, i.lostNodes = true, true, model.NewNodeSet(skipped.id)
		i.schedule(time.Second, i.declareLostNodes)
	}
}
