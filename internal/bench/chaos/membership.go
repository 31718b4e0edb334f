package chaos

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// This file holds the operator's procedures that change the set of store nodes.

// runStoreCommand runs "playhead store" with arguments, and records its failure.
func (i *injection) runStoreCommand(arguments ...string) {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	addresses := strings.Join(describeNodes(i.nodes).ListAddresses(launcher.RoleStore), ",")
	arguments = slices.Concat([]string{launcher.RoleStore}, arguments, []string{"--insecure", "--stores", addresses})
	if output, err := exec.CommandContext(ctx, i.config.Program, arguments...).CombinedOutput(); err != nil {
		i.history.WriteFailure(checker.Recovery, fmt.Errorf("playhead store %s: %w: %s", arguments[1], err, findLastLine(output)))
	}
}

// growStore adds the spare store nodes, and returns when the store reports that the growth is complete.
func growStore(i *injection) error {
	arguments := []string{"add"}
	i.targets = i.spareNodes
	for _, added := range i.targets {
		i.nodes = append(i.nodes, added)
		arguments = append(arguments, fmt.Sprint(len(i.listNodes(launcher.RoleStore)), "=", added.Address))
	}
	if len(i.targets) == 0 {
		return nil
	}
	err := i.startNodes(i.targets)
	i.runStoreCommand(arguments...)
	return err
}

// declareNodesLost kills every store node and restarts all but the targets, which it
// declares lost. After the repair the targets return with empty disks.
func declareNodesLost(i *injection) error {
	stores := i.listNodes(launcher.RoleStore)
	for _, store := range stores {
		store.stop(syscall.SIGKILL)
	}
	err := i.startNodes(i.excludeTargets(stores))
	_ = wait.Sleep(i.ctx, i.duration)
	for _, target := range i.targets {
		i.runStoreCommand("declare-lost", fmt.Sprint(slices.Index(stores, target)+1))
	}
	i.runStoreCommand("wait")
	return cmp.Or(err, eraseDisks(i))
}
