package store

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

// Watch times are wall-clock times, and a purge deletes by their age. So a node takes them from the median of the
// members' clocks, and remembers the steps of that clock, which are no time in which a title was unwatched.

const (
	// maxClockError is the difference between two clocks that is ignored. It exceeds the age of a reachable member's state.
	maxClockError      = 3 * time.Second
	clockCheckInterval = 100 * time.Millisecond
	maxClockLagCount   = 64
	// A gap of minPauseLength between two readings means that the process was paused.
	minPauseLength = maxClockError / 3
)

// readWatchClock returns the current watch time.
func (s *server) readWatchClock() time.Time {
	now := s.config.readWallClock().Round(0)
	times := []time.Time{now}
	for _, member := range s.writer.Pool.GetMembers() {
		if state := member.GetReachableState(); state != nil && member.ID != s.config.ID {
			times = append(times, time.UnixMicro(state.UnixTimeUs))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if median := times[len(times)/2]; median.Sub(now).Abs() > maxClockError {
		now = median
	}
	// A node that cannot commit records nothing, and may not have heard from its peers yet.
	return s.clockSteps.observeTime(now, s.consensus.GetStatus().Reason == "")
}

// runClockChecks saves the steps of the watch clock and the start of each epoch.
func (s *server) runClockChecks(ctx context.Context) {
	for wait.Sleep(ctx, clockCheckInterval) == nil {
		now := s.readWatchClock()
		if s.consensus.GetStatus().Reason == "" {
			s.epochStart.observeEpoch(s.index.GetState().Epochs.GetLatest(), now)
		}
		s.clockSteps.saveLags()
	}
}

// clockSteps tracks a clock against the monotonic one. It is safe for concurrent use.
type clockSteps struct {
	path  string
	mutex sync.Mutex
	// The clock showed baseReading at baseTime, and has made no step since.
	baseReading, baseTime time.Time
	// readingTime is the time of the latest reading, and resumeTime that of the first one after a pause.
	readingTime, resumeTime time.Time
	// lags is sorted by time.
	lags    []clockLag
	isDirty bool
}

// clockLag states that before EndUnixUs, in today's time, the clock was up to LagUs behind that time.
type clockLag struct{ EndUnixUs, LagUs int64 }

func loadClockSteps(path string) *clockSteps {
	encoded, _ := os.ReadFile(path) // The other nodes have seen the same steps.
	c := &clockSteps{path: path, lags: make([]clockLag, len(encoded)/binary.Size(clockLag{}))}
	_, _ = binary.Decode(encoded, binary.BigEndian, c.lags)
	return c
}

// observeTime returns the watch time for reading, and records a step if recordsStep is set. For maxClockError
// after a pause, reading can come from the peers' states of before the pause, so the monotonic clock replaces it.
func (c *clockSteps) observeTime(reading time.Time, recordsStep bool) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if !c.baseTime.IsZero() && now.Sub(c.readingTime) >= minPauseLength {
		c.resumeTime = now
	}
	c.readingTime = now
	expected := c.baseReading.Add(now.Sub(c.baseTime))
	switch step := reading.Sub(expected); {
	case c.baseTime.IsZero():
	case step.Abs() <= maxClockError:
		return reading
	case now.Sub(c.resumeTime) < maxClockError:
		return expected
	case recordsStep:
		c.addStep(reading.UnixMicro(), step.Microseconds())
	}
	if recordsStep {
		c.baseReading, c.baseTime = reading, now
	}
	return reading
}

func (c *clockSteps) addStep(unixTimeUs, stepUs int64) {
	for offset, lag := range c.lags {
		c.lags[offset] = clockLag{EndUnixUs: lag.EndUnixUs + stepUs, LagUs: lag.LagUs + stepUs}
	}
	// A period that includes an earlier lag includes this one too.
	c.lags = slices.DeleteFunc(c.lags, func(lag clockLag) bool { return lag.LagUs <= max(stepUs, maxClockError.Microseconds()) })
	if stepUs > 0 {
		c.lags = append(c.lags, clockLag{EndUnixUs: unixTimeUs, LagUs: stepUs})
	}
	if len(c.lags) > maxClockLagCount {
		c.lags[1].LagUs, c.lags = c.lags[0].LagUs, c.lags[1:]
	}
	c.isDirty = true
}

// findPeriodStart returns a time that precedes every reading of the clock within length before now.
func (c *clockSteps) findPeriodStart(now time.Time, length time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := now.Add(-length)
	for _, lag := range c.lags { // The lags decrease.
		if lag.EndUnixUs >= start.UnixMicro() {
			return start.Add(-time.Duration(lag.LagUs) * time.Microsecond)
		}
	}
	return start
}

// saveLags does not hold the mutex while the disk stalls. Calls must not overlap, and the next one repeats a failed write.
func (c *clockSteps) saveLags() {
	c.mutex.Lock()
	lags, isDirty := slices.Clone(c.lags), c.isDirty
	c.isDirty = false
	c.mutex.Unlock()
	if isDirty && writeRecordFile(c.path, lags) != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isDirty = true
	}
}
