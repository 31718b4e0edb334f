package worker

import (
	"context"
	"sync/atomic"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/worker/executor"
)

// UrgencyMonitor is an Executor that counts its must work. It is safe for concurrent use.
type UrgencyMonitor struct {
	Executor
	CoreCount int

	threadCount atomic.Int64
}

// Execute implements Executor.
func (m *UrgencyMonitor) Execute(ctx context.Context, task executor.Task) error {
	if threadCount := int64(max(task.Threads, 1)); task.Tier == demand.Must {
		m.threadCount.Add(threadCount)
		defer m.threadCount.Add(-threadCount)
	}
	return m.Executor.Execute(ctx, task)
}

// IsBusy reports whether must work needs all cores.
func (m *UrgencyMonitor) IsBusy() bool { return m.threadCount.Load() >= int64(m.CoreCount) }
