package worker

import (
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/executor"
)

// UrgencyMonitor is an Executor that tracks the slack of its video encodes. They run at a low priority, so all other work
// of the worker delays them. It is safe for concurrent use.
type UrgencyMonitor struct {
	Executor
	CoreCount int

	mutex   sync.Mutex
	encodes map[*monitoredEncode]struct{}
}

type monitoredEncode struct {
	threadCount int
	// isBlocking means that a viewer waits for the current segment.
	isBlocking bool
	// urgentAt estimates the time at which the current segment enters a must window.
	urgentAt time.Time
}

// Execute implements Executor.
func (m *UrgencyMonitor) Execute(ctx context.Context, task executor.Task) error {
	if task.Track.Kind() != segment.KindVideo || task.Tier == demand.Background {
		return m.Executor.Execute(ctx, task)
	}
	encode := &monitoredEncode{threadCount: max(task.Threads, 1), isBlocking: task.IsBlocking, urgentAt: time.Now()}
	if task.Tier != demand.Must { // Slack excludes the encode itself, which takes about segment.Duration.
		encode.urgentAt = encode.urgentAt.Add(task.Slack + segment.Duration)
	}
	m.updateEncodes(func() { m.encodes[encode] = struct{}{} })
	defer m.updateEncodes(func() { delete(m.encodes, encode) })
	onEncoded := task.OnEncoded
	task.OnEncoded = func(index uint32, encodedPart []byte) {
		if encodedPart == nil {
			m.updateEncodes(func() { encode.urgentAt, encode.isBlocking = encode.urgentAt.Add(segment.Duration), false })
		}
		onEncoded(index, encodedPart)
	}
	return m.Executor.Execute(ctx, task)
}

func (m *UrgencyMonitor) updateEncodes(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.encodes == nil {
		m.encodes = map[*monitoredEncode]struct{}{}
	}
	update()
}

// IsBusy reports whether urgent encodes need all cores.
func (m *UrgencyMonitor) IsBusy() bool {
	return m.usesAllCores(func(encode *monitoredEncode) bool { return !time.Now().Before(encode.urgentAt) })
}

// IsBlockingViewers reports whether the encodes for which viewers wait need all cores.
func (m *UrgencyMonitor) IsBlockingViewers() bool {
	return m.usesAllCores(func(encode *monitoredEncode) bool { return encode.isBlocking })
}

func (m *UrgencyMonitor) usesAllCores(isCounted func(*monitoredEncode) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	threadCount := 0
	for encode := range m.encodes {
		if isCounted(encode) {
			threadCount += encode.threadCount
		}
	}
	return threadCount >= m.CoreCount
}
