package titleindex

import (
	"context"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dimora/playhead/internal/problem"
)

// rescanFactor is the least time between two scans, in multiples of the duration of a scan.
const rescanFactor = 10

// snapshot holds the names of the latest scan of a directory, or of the whole catalog.
type snapshot struct {
	// scanNames calls addName for each name, and stops at its first error.
	scanNames func(addName func(string) error) error
	maxBytes  int64
	// maxRescanWait is the longest wait for a rescan while an outdated list exists.
	maxRescanWait time.Duration

	mutex sync.Mutex
	// finished is the latest scan that has ended, or nil.
	finished, running *scan
}

// scan is immutable after done is closed.
type scan struct {
	done    chan struct{}
	builder *listBuilder
	// list is that of an earlier scan if err is set.
	list    nameList
	err     error
	endedAt time.Time
	// duration is at most twice that of the previous scan, so that a hang of the source does not delay the next one.
	duration time.Duration
}

// loadList fails with problem.Busy if ctx ends before the first scan. That scan continues.
func (s *snapshot) loadList(ctx context.Context) (nameList, error) {
	finished, running := s.startScanIfOutdated()
	hasList := finished != nil && (finished.err == nil || finished.list != nil)
	if running != nil && (!hasList || finished.duration < s.maxRescanWait) {
		var timeout <-chan time.Time
		if hasList {
			timeout = time.After(s.maxRescanWait)
		}
		select {
		case <-running.done:
			finished = running
		case <-timeout:
		case <-ctx.Done():
			return nil, problem.Errorf(problem.Busy, "the source is being indexed: %d names so far", s.countScannedNames())
		}
	}
	if finished.list != nil {
		return finished.list, nil
	}
	return nil, finished.err
}

func (s *snapshot) countScannedNames() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil {
		return 0
	}
	return s.running.builder.countNames()
}

func (s *snapshot) startScanIfOutdated() (finished, running *scan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil && (s.finished == nil || s.finished.isOutdated()) {
		s.running = &scan{done: make(chan struct{}), builder: &listBuilder{runLength: namesPerRun}}
		go s.runScan(s.running, s.finished)
	}
	return s.finished, s.running
}

func (s *scan) isOutdated() bool {
	return time.Since(s.endedAt) >= rescanFactor*s.duration || s.list == nil && problem.GetCode(s.err) == problem.SourceUnavailable
}

func (s *snapshot) runScan(current, previous *scan) {
	startedAt := time.Now()
	current.err = s.scanNames(func(name string) error {
		if current.builder.addName(name) > s.maxBytes {
			return problem.Errorf(problem.Internal, "an index of over %d names exceeds the gateway's limit of %s",
				current.builder.countNames(), humanize.IBytes(uint64(s.maxBytes)))
		}
		return nil
	})
	if current.err == nil {
		current.list = current.builder.buildList()
	} else if previous != nil && problem.GetCode(current.err) == problem.SourceUnavailable {
		current.list = previous.list // Stored titles play while the source is unreachable.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current.builder, current.endedAt, current.duration = nil, time.Now(), time.Since(startedAt)
	if previous != nil && previous.list != nil {
		current.duration = min(current.duration, 2*previous.duration)
	}
	s.finished, s.running = current, nil
	close(current.done)
}
