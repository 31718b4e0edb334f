package titleindex

import (
	"cmp"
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
	// fillScan sets the results of current. previous is zero for the first scan.
	fillScan func(current, previous *scan)
	maxBytes int64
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
	list               nameList
	digest             uint64
	err                error
	startedAt, endedAt time.Time
	// duration is at most twice that of the previous scan, so that a hang of the source does not delay the next one.
	duration time.Duration
	// Only a scan of the catalog has gaps. Its unavailable directories are listed again after retryAt.
	gaps
	retryAt time.Time
	// unread holds the unavailable directories for which no earlier list stands in.
	unread directorySet
}

// loadList returns the latest scan, whose list is nil if there is an error.
// It fails with problem.Busy if ctx ends before the first scan. That scan continues.
func (s *snapshot) loadList(ctx context.Context) (*scan, error) {
	finished, err := s.loadScan(ctx)
	if err != nil {
		return &scan{}, err
	} else if finished.list != nil {
		return finished, nil
	}
	return finished, finished.err
}

// loadScan returns the latest scan, which may have failed. Its own error is that of loadList.
func (s *snapshot) loadScan(ctx context.Context) (*scan, error) {
	finished, running := s.startScanIf((*scan).needsScan)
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
			return nil, s.newBusyError()
		}
	}
	return finished, nil
}

// loadListSince returns the result of a scan that started after startTime, and never an earlier list. It fails as loadList does.
func (s *snapshot) loadListSince(ctx context.Context, startTime time.Time) (nameList, error) {
	isOutdated := func(finished *scan) bool { return finished.err != nil || finished.startedAt.Before(startTime) }
	for {
		finished, running := s.startScanIf(isOutdated)
		if finished != nil && !isOutdated(finished) {
			return finished.list, nil
		}
		select {
		case <-running.done:
		case <-ctx.Done():
			return nil, s.newBusyError()
		}
		if running.err != nil && !running.startedAt.Before(startTime) {
			return nil, running.err
		}
	}
}

func (s *snapshot) newBusyError() error {
	return problem.Errorf(problem.Busy, "the source is being indexed: %d names so far", s.countScannedNames())
}

func (s *snapshot) countScannedNames() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil {
		return 0
	}
	return s.running.builder.countNames()
}

func (s *snapshot) startScanIf(isOutdated func(finished *scan) bool) (finished, running *scan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil && (s.finished == nil || isOutdated(s.finished)) {
		s.running = &scan{done: make(chan struct{}), builder: &listBuilder{runLength: namesPerRun}, startedAt: time.Now()}
		go s.runScan(s.running, cmp.Or(s.finished, &scan{}))
	}
	return s.finished, s.running
}

func (s *scan) isOutdated() bool {
	return time.Since(s.endedAt) >= rescanFactor*s.duration || s.list == nil && problem.GetCode(s.err) == problem.SourceUnavailable
}

// needsScan is isOutdated, but also true if unavailable directories are due for another attempt.
func (s *scan) needsScan() bool {
	return s.isOutdated() || s.list != nil && len(s.unavailable) > 0 && time.Now().After(s.retryAt)
}

func (s *snapshot) runScan(current, previous *scan) {
	s.fillScan(current, previous)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current.builder = nil
	s.finished, s.running = current, nil
	close(current.done)
}

func (s *snapshot) addName(current *scan, name string) error {
	if current.builder.addName(name) > s.maxBytes {
		return problem.Errorf(problem.Internal, "an index of over %d names exceeds the gateway's limit of %s",
			current.builder.countNames(), humanize.IBytes(uint64(s.maxBytes)))
	}
	return nil
}

// setDuration records the end of a scan of the source.
func (s *scan) setDuration(duration time.Duration, previous *scan) {
	if s.endedAt, s.duration = time.Now(), duration; previous.list != nil {
		s.duration = min(duration, 2*previous.duration)
	}
}
