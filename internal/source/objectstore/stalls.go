package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

const (
	// minStallTime, plus the time for its bytes at minBytesPerSecond, makes a read stalled.
	minStallTime = 5 * time.Second
	// stallRetention covers the time until the retry of a failed read has stalled too.
	stallRetention = 15 * time.Second
)

// MonitoredStore notes the reads of a Store that stall. It must not be copied after its first use.
type MonitoredStore struct {
	Store

	mutex sync.Mutex
	// stalledCounts holds the number of stalled reads in progress, by object name.
	stalledCounts map[string]int
	// failedName is the object of the last read that stalled and then failed, at failedAt.
	failedName string
	failedAt   time.Time
}

// DescribeStall is source.StallReporter.DescribeStall.
func (s *MonitoredStore) DescribeStall() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var name string
	if time.Since(s.failedAt) < stallRetention {
		name = s.failedName
	}
	for stalledName := range s.stalledCounts {
		name = max(name, stalledName)
	}
	if name == "" {
		return ""
	}
	return fmt.Sprintf("the source does not answer reads of %.200q", name)
}

func (s *MonitoredStore) monitorRead(name string, byteCount int64, read func() error) error {
	var isStalled, hasEnded bool // s.mutex protects both.
	timer := time.AfterFunc(minStallTime+time.Duration(byteCount/minBytesPerSecond)*time.Second, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.stalledCounts == nil {
			s.stalledCounts = map[string]int{}
		}
		if isStalled = !hasEnded; isStalled {
			s.stalledCounts[name]++
		}
	})
	err := read()
	if timer.Stop() && !errors.Is(err, errHung) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasEnded = true; isStalled {
		if s.stalledCounts[name]--; s.stalledCounts[name] == 0 {
			delete(s.stalledCounts, name)
		}
	}
	if err != nil && !problem.GetCode(err).IsPermanent() {
		s.failedName, s.failedAt = name, time.Now()
	}
	return err
}

// Stat implements Store.
func (s *MonitoredStore) Stat(ctx context.Context, name string) (object Object, err error) {
	err = s.monitorRead(name, 0, func() error {
		object, err = s.Store.Stat(ctx, name)
		return err
	})
	return object, err
}

// ReadHead implements Store.
func (s *MonitoredStore) ReadHead(ctx context.Context, name string, maxBytes int64) (object Object, head []byte, err error) {
	err = s.monitorRead(name, maxBytes, func() error {
		object, head, err = s.Store.ReadHead(ctx, name, maxBytes)
		return err
	})
	return object, head, err
}

// ReadRange implements Store.
func (s *MonitoredStore) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	return s.monitorRead(object.Name, int64(len(buffer)), func() error { return s.Store.ReadRange(ctx, object, buffer, offset) })
}

// ScanRange implements Store.
func (s *MonitoredStore) ScanRange(
	ctx context.Context, object Object, within source.Range, scan ScanFunc,
) (summary []byte, err error) {
	err = s.monitorRead(object.Name, within.Length(), func() error {
		summary, err = s.Store.ScanRange(ctx, object, within, scan)
		return err
	})
	return summary, err
}
