package worker

import (
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/worker/executor"
)

const (
	// A test of the source fails after sourceTestTimeout, and its result is used for sourceTestLifetime.
	sourceTestTimeout, sourceTestLifetime = 6 * time.Second, 2 * time.Second
	// maxUrgentTestWait bounds the time by which a test delays the retry of a viewer's claim on another worker.
	maxUrgentTestWait = 100 * time.Millisecond
)

// OutageMonitor is an Executor that tells an unreadable title from an unreadable source, which jobs wait for.
type OutageMonitor struct {
	Executor
	Catalog source.Catalog

	mutex sync.Mutex
	// tests is keyed by the extension of the name that is looked up. Chunk manifests can be in another location.
	tests map[string]*sourceTest
}

// sourceTest is immutable after done is closed.
type sourceTest struct {
	done    chan struct{}
	endedAt time.Time
	// hadFailed is the result of the previous test.
	hasFailed, hadFailed bool
}

// Execute implements Executor.
func (m *OutageMonitor) Execute(ctx context.Context, task executor.Task) error {
	err := m.Executor.Execute(ctx, task)
	if problem.GetCode(err) == problem.SourceUnavailable && ctx.Err() == nil && m.isSourceUnreadable(ctx, task) {
		return source.MarkOutage(err)
	}
	return err
}

func (m *OutageMonitor) isSourceUnreadable(ctx context.Context, task executor.Task) bool {
	extension, timeout := "", 2*sourceTestTimeout
	if sealed.IsManifestName(task.Title.ID) {
		extension = sealed.ManifestExtension
	}
	if task.Tier != demand.Background {
		timeout = maxUrgentTestWait
	}
	test := m.ensureTest(extension)
	select {
	case <-test.done:
		return test.hasFailed
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return test.hadFailed
}

// ensureTest returns a test that is in progress, or has just ended.
func (m *OutageMonitor) ensureTest(extension string) *sourceTest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.tests[extension]
	if previous != nil && (previous.endedAt.IsZero() || time.Since(previous.endedAt) < sourceTestLifetime) {
		return previous
	} else if m.tests == nil {
		m.tests = map[string]*sourceTest{}
	}
	test := &sourceTest{done: make(chan struct{}), hadFailed: previous != nil && previous.hasFailed}
	m.tests[extension] = test
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), sourceTestTimeout)
		defer cancel()
		err := source.CheckReachability(ctx, m.Catalog, extension)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		test.hasFailed, test.endedAt = err != nil, time.Now()
		close(test.done)
	}()
	return test
}
