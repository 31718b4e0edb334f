package localrun

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// RoleTools is this process: the generator and the object server.
const RoleTools = "tools"

// LargeWorkerCoreCount is the size of each of Config.LargeWorkerCount workers.
const LargeWorkerCoreCount = 4

// discoveryDelay lets the gateways learn the addresses of the workers, and the Go runtimes notice their new affinity.
const discoveryDelay = 3 * time.Second

// CoreUsers lists the keys of Config.CoreCounts, in the order in which they get cores. The scheduler shares those of the store.
var CoreUsers = []string{launcher.RoleWorker, launcher.RoleGateway, launcher.RoleStore, RoleTools}

// assignCores returns the cores of each role. It reuses the allowed cores if there are too few.
func (b *benchmark) assignCores() (map[string][]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	cores, core := map[string][]string{}, 0
	for _, role := range CoreUsers {
		count := b.CoreCounts[role]
		if role == launcher.RoleWorker {
			count += b.LargeWorkerCount * LargeWorkerCoreCount
		}
		for ; len(cores[role]) < count; core = (core + 1) % (8 * binary.Size(allowed)) {
			if allowed.IsSet(core) {
				cores[role] = append(cores[role], strconv.Itoa(core))
			}
		}
	}
	cores[launcher.RoleScheduler] = cores[launcher.RoleStore]
	return cores, nil
}

// pinNodes restarts the workers and gateways on their cores, so that they are sized for those and have empty caches.
func (b *benchmark) pinNodes(ctx context.Context) error {
	cores, coresErr := b.assignCores()
	nodes, err := b.cluster.ListNodes("")
	if err := cmp.Or(coresErr, err); err != nil {
		return err
	}
	for _, node := range append(nodes, launcher.Node{Role: RoleTools, PID: os.Getpid()}) {
		ownCores, arguments := cores[node.Role], []string(nil)
		if node.Role == launcher.RoleWorker {
			count := 1
			if len(ownCores) > b.CoreCounts[node.Role] {
				count = LargeWorkerCoreCount
				arguments = []string{fmt.Sprint("--slots=", count), fmt.Sprint("--encode-threads=", count)}
			}
			ownCores, cores[node.Role] = ownCores[:count], ownCores[count:]
		}
		coreList := strings.Join(ownCores, ",")
		if node.Role != launcher.RoleWorker && node.Role != launcher.RoleGateway {
			_, err = b.runProgram(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", coreList, strconv.Itoa(node.PID))
		} else if err = b.cluster.StopNode(ctx, node.Name, syscall.SIGTERM); err == nil {
			b.cluster.StartPrefix = []string{"taskset", "--cpu-list", coreList}
			if _, err = b.cluster.StartNode(node.Name, arguments...); err == nil {
				err = node.WaitUntilReady(ctx)
			}
		}
		if err != nil {
			return fmt.Errorf("pin %s to cores %s: %w", node.Role, coreList, err)
		}
	}
	return wait.Sleep(ctx, discoveryDelay)
}
