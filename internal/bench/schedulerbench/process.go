package schedulerbench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/scheduler"
	"github.com/dimora/playhead/internal/scheduler/schedulertest"
	"github.com/dimora/playhead/internal/segment"
)

const (
	maxQueuedReadyKeys = 1 << 16
	// readyBatchInterval is the store's group commit period.
	readyBatchInterval = 2 * time.Millisecond
)

// schedulerProcess is a child that prints its address, and reads the keys of ready segments from its standard input.
type schedulerProcess struct {
	command    *exec.Cmd
	input      io.WriteCloser
	address    string
	nameHash   uint64
	readyKeys  chan segment.Key
	cpuSeconds float64
}

func startScheduler(ctx context.Context, settings config, number int) (*schedulerProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprint("scheduler-", number)
	command := exec.CommandContext(ctx, "taskset", "--cpu-list", fmt.Sprint("0-", settings.schedulerCoreCount-1),
		executable, "scheduler", "child", "--name", name)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(settings.schedulerCoreCount/settings.schedulerCount, 1)))
	command.Stderr = os.Stderr
	scheduler := &schedulerProcess{
		command: command, nameHash: segment.HashTitle(name), readyKeys: make(chan segment.Key, maxQueuedReadyKeys),
	}
	if scheduler.input, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	if _, err := fmt.Fscanln(output, &scheduler.address); err != nil {
		return nil, fmt.Errorf("read the address of %s: %w", name, err)
	}
	return scheduler, nil
}

func findOwner(schedulers []*schedulerProcess, title segment.TitleVersion) *schedulerProcess {
	computeWeight := func(scheduler *schedulerProcess) uint64 {
		return rendezvous.ComputeWeight(scheduler.nameHash, title.TitleHash)
	}
	return slices.MaxFunc(schedulers, func(left, right *schedulerProcess) int {
		return cmp.Compare(computeWeight(left), computeWeight(right))
	})
}

// forwardReadyKeys returns when ctx is done and the child has exited.
func (s *schedulerProcess) forwardReadyKeys(ctx context.Context) error {
	// The exit status carries no information: cancelling ctx kills the child.
	defer func() { _ = s.command.Wait() }()
	for batch := []byte(nil); ctx.Err() == nil; batch = batch[:0] {
		time.Sleep(readyBatchInterval)
		for range len(s.readyKeys) {
			batch = (<-s.readyKeys).AppendTo(batch)
		}
		if _, err := s.input.Write(batch); err != nil && ctx.Err() == nil {
			return fmt.Errorf("the scheduler at %s has exited: %w", s.address, err)
		}
	}
	return nil
}

// takeUsage returns the child's CPU time since the previous call, and its memory.
func (s *schedulerProcess) takeUsage() (cpuSeconds float64, residentBytes int, err error) {
	process, err := procfs.NewProc(s.command.Process.Pid)
	if err != nil {
		return 0, 0, err
	}
	usage, err := process.Stat()
	cpuSeconds, s.cpuSeconds = usage.CPUTime()-s.cpuSeconds, usage.CPUTime()
	return cpuSeconds, usage.ResidentMemory(), err
}

func newSchedulerCommand() *cobra.Command {
	var settings node.Config
	command := &cobra.Command{
		Use: "child", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.Run(command.Context(), "scheduler", settings, runScheduler)
		},
	}
	settings.AddFlags(command.Flags())
	return command
}

func runScheduler(ctx context.Context, self *node.Node) error {
	listener, err := self.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	store := &schedulertest.Store{GetSnapshot: buildSnapshot}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		input, encoded := bufio.NewReader(os.Stdin), make([]byte, segment.KeySize)
		for _, err := io.ReadFull(input, encoded); err == nil; _, err = io.ReadFull(input, encoded) {
			// Every value of KeySize bytes is a valid key.
			key, _ := segment.DecodeKey(encoded)
			store.ReportReady(key)
		}
	}()
	return cmp.Or(scheduler.Run(ctx, self, store.BuildConfig(listener)), context.Canceled)
}

func buildSnapshot(title segment.TitleVersion) map[segment.Track]segment.IndexSet {
	end := uint32(titleSegmentCount)
	if title.Version == coldVersion {
		end = firstColdIndex
	}
	return map[segment.Track]segment.IndexSet{segment.Track720p: {{End: end}}}
}
