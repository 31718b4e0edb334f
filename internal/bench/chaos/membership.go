package chaos

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// This file holds the operator's actions that change the set of store nodes.

// maxInterruptionDelay is about the time that a command takes to commit its changes.
const maxInterruptionDelay = 800 * time.Millisecond

// drawStores returns count running store nodes.
func (i *injection) drawStores(count int) []*node {
	stores := i.listNodes(launcher.RoleStore)
	i.random.Shuffle(len(stores), func(left, right int) { stores[left], stores[right] = stores[right], stores[left] })
	return stores[:count]
}

// cutStorePower restarts stores at once, after a power loss.
func (i *injection) cutStorePower(stores []*node) error {
	i.isOutage = i.isOutage || len(stores) > i.spareTolerance
	return cutPower(&injection{run: i.run, ctx: i.ctx, targets: stores, seed: i.random.Uint64()})
}

// interruptCommand kills a command at a random step.
func (i *injection) interruptCommand(arguments ...string) {
	ctx, cancel := context.WithTimeout(i.ctx, drawDuration(i.random, drawDuration(i.random, maxInterruptionDelay)+1))
	defer cancel()
	_ = i.runOperatorCommand(ctx, arguments...)
}

// completeCommand runs a command. One time in three, a power loss of some store nodes interrupts a first attempt.
func (i *injection) completeCommand(arguments ...string) error {
	if i.random.IntN(3) == 0 {
		i.interruptCommand(arguments...)
		if err := i.cutStorePower(i.drawStores(1 + i.random.IntN(len(i.listNodes(launcher.RoleStore))))); err != nil {
			return err
		}
		if err := i.waitUntilWritable(); err != nil {
			return err
		}
	}
	return i.runOperatorCommand(i.ctx, arguments...)
}

// startSpares starts count new store nodes. One time in three, the other nodes keep their old lists of peers.
func (i *injection) startSpares(count int) error {
	i.targets, i.spareNodes = i.spareNodes[:count], i.spareNodes[count:]
	i.nodes = slices.Concat(i.nodes, i.targets)
	if i.updatePeers(i.targets); i.random.IntN(3) > 0 {
		i.updatePeers(i.nodes)
	}
	return forEachNode(i.targets, (*node).start)
}

func buildAddArguments(added []*node) []string {
	arguments := []string{"store", "add"}
	for _, n := range added {
		arguments = append(arguments, n.formatPeer())
	}
	return arguments
}

func (i *injection) addSpares(count int) error {
	if err := i.startSpares(count); err != nil || count == 0 {
		return err
	}
	return i.completeCommand(buildAddArguments(i.targets)...)
}

func addAllSpares(i *injection) error { return i.addSpares(len(i.spareNodes)) }

func addSomeSpares(i *injection) error {
	return i.addSpares(min(1+i.random.IntN(3), len(i.spareNodes)))
}

// interruptGrowth starts two nodes, loses the second before or after it has become a member, and adds the first.
func interruptGrowth(i *injection) error {
	if err := i.startSpares(2); err != nil {
		return err
	}
	_ = wait.Sleep(i.ctx, drawDuration(i.random, 2*maxUptime))
	i.interruptCommand(buildAddArguments(i.targets[:1+i.random.IntN(2)])...)
	if err := i.loseNodes(i.targets[1:]); err != nil {
		return err
	}
	if err := i.waitUntilWritable(); err != nil {
		return err
	}
	return i.runOperatorCommand(i.ctx, buildAddArguments(i.targets[:1])...)
}

// loseNodes stops nodes until they return. Half of the time, all other store nodes lose power too.
func (i *injection) loseNodes(lost []*node) error {
	stopNodes(lost, syscall.SIGKILL)
	i.nodes, i.lostNodes = excludeNodes(i.nodes, lost), slices.Concat(i.lostNodes, lost)
	i.spareTolerance -= len(lost)
	if i.random.IntN(2) == 0 {
		return nil
	}
	return i.cutStorePower(i.listNodes(launcher.RoleStore))
}

func loseMinority(i *injection) error {
	i.targets = i.drawStores(1 + i.random.IntN(i.spareTolerance))
	// A client needs the address of a node that is not lost.
	i.updatePeers(i.nodes)
	return i.loseNodes(i.targets)
}

// startLostNodes starts returned, of which erased get empty disks.
func (c *cluster) startLostNodes(returned, erased []*node) error {
	c.nodes, c.lostNodes = slices.Concat(c.nodes, returned), excludeNodes(c.lostNodes, returned)
	c.updatePeers(returned)
	return cmp.Or(replaceDisks(erased, nil), forEachNode(returned, (*node).start))
}

// returnLostNodes starts some lost nodes, each with its old disk or an empty one.
func returnLostNodes(i *injection) error {
	i.targets = i.lostNodes[:1+i.random.IntN(len(i.lostNodes))]
	erased := slices.DeleteFunc(slices.Clone(i.targets), func(*node) bool { return i.random.IntN(2) == 0 })
	if err := i.startLostNodes(i.targets, erased); err != nil {
		return err
	}
	// A node that was lost during a growth may not be a member yet.
	return i.runOperatorCommand(i.ctx, buildAddArguments(i.targets)...)
}

func removeNode(i *injection) error {
	i.targets = i.drawStores(1)
	if err := i.completeCommand("store", "remove", fmt.Sprint(i.targets[0].id)); err != nil {
		return err
	}
	stopNodes(i.targets, syscall.SIGTERM)
	i.nodes = excludeNodes(i.nodes, i.targets)
	i.updatePeers(i.nodes)
	return nil
}

// reuseNodeID removes a node, and adds it again with an empty disk.
func reuseNodeID(i *injection) error {
	if err := removeNode(i); err != nil {
		return err
	}
	i.nodes = slices.Concat(i.nodes, i.targets)
	i.updatePeers(i.nodes)
	if err := cmp.Or(replaceDisks(i.targets, nil), forEachNode(i.targets, (*node).start)); err != nil {
		return err
	}
	return i.completeCommand(buildAddArguments(i.targets)...)
}

// replaceDisks gives each stopped node its element of snapshots, or else an empty disk.
func replaceDisks(nodes []*node, snapshots map[*node]faultfs.Snapshot) error {
	return forEachNode(nodes, func(n *node) error { return n.remountDisk(func() { n.disk.RestoreSnapshot(snapshots[n]) }) })
}

func stopNodes(nodes []*node, signal syscall.Signal) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(func() { n.stop(signal) })
	}
	group.Wait()
}
