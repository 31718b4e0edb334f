package health

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/wait"
)

const (
	sourceCheckInterval = 5 * time.Second
	sourceCheckTimeout  = 5 * time.Second
	// errorRetention is the time for which an error response is a fault of the gateway.
	errorRetention = 10 * time.Second

	sourceFaultPrefix, responseFaultPrefix = "cannot read the source: ", "answers with "
)

// Monitor finds the faults of one gateway. The zero value is ready, and safe for concurrent use.
type Monitor struct {
	// RemuxWaits holds the waits for copied segments that were not ready.
	RemuxWaits RecentWaits
	// DescribeTokenFault, if set before the first DescribeFault, is token.Verifier.DescribeFault.
	DescribeTokenFault func() string

	mutex       sync.Mutex
	stalls      source.StallReporter
	lostKeyIDs  []string
	sourceErr   error
	responseErr error
	respondedAt time.Time
}

// WatchSource tests catalog until ctx is done. A hung mount can keep it from returning.
// loadMountPoints is titles.Resolver.LoadMountPoints.
func (m *Monitor) WatchSource(ctx context.Context, catalog source.Catalog, loadMountPoints func(context.Context) error) {
	m.mutex.Lock()
	m.stalls, _ = catalog.(source.StallReporter)
	m.mutex.Unlock()
	for hasReadManifests := false; ctx.Err() == nil; _ = wait.Sleep(ctx, sourceCheckInterval) {
		timer := time.AfterFunc(sourceCheckTimeout, func() { m.setSourceError(fmt.Errorf("no answer within %s", sourceCheckTimeout)) })
		checkContext, cancel := context.WithTimeout(ctx, sourceCheckTimeout)
		err := source.CheckReachability(checkContext, catalog, sealed.ManifestExtension)
		// That name covers --manifests too. An empty directory there is no fault before its first manifest.
		if hasReadManifests = hasReadManifests || err == nil; !hasReadManifests && checkContext.Err() == nil {
			err = source.CheckReachability(checkContext, catalog, "")
		}
		timer.Stop()
		// An empty --manifests is a fault if a gateway has recorded a mount there.
		if inspector, isInspector := catalog.(source.DirectoryInspector); isInspector && !hasReadManifests && err == nil {
			_ = loadMountPoints(ctx) // An outage of the store is no fault of the source.
			err = inspector.CheckDirectory(ctx, "")
		}
		cancel()
		m.setSourceError(err)
	}
}

func (m *Monitor) setSourceError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sourceErr = err
}

// IsSourceReadable reports the result of the last test.
func (m *Monitor) IsSourceReadable() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sourceErr == nil
}

// RecordServerError notes that a request has failed through no fault of the client or the title.
func (m *Monitor) RecordServerError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.responseErr, m.respondedAt = err, time.Now()
}

// SetLostKeys sets the IDs of the lost segment keys whose segments have not been purged.
func (m *Monitor) SetLostKeys(keyIDs []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lostKeyIDs = keyIDs
}

// IsSourceFault reports whether fault, a result of DescribeFault, means that its gateway fails to read the source.
func IsSourceFault(fault string) bool {
	return strings.HasPrefix(fault, sourceFaultPrefix) ||
		strings.HasPrefix(fault, responseFaultPrefix+string(problem.SourceUnavailable))
}

// DescribeFault returns "" if the gateway has no fault.
func (m *Monitor) DescribeFault() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var stall string
	if m.stalls != nil {
		stall = m.stalls.DescribeStall()
	}
	switch {
	case m.sourceErr != nil:
		return fmt.Sprintf("%s%.300v", sourceFaultPrefix, m.sourceErr)
	case time.Since(m.respondedAt) < errorRetention:
		return fmt.Sprintf("%s%s: %.300v", responseFaultPrefix, problem.GetCode(m.responseErr), m.responseErr)
	case m.DescribeTokenFault != nil && m.DescribeTokenFault() != "":
		return m.DescribeTokenFault()
	case stall != "":
		return stall
	case len(m.lostKeyIDs) > 0:
		return fmt.Sprintf("segment key %[1]s is lost, and its purge is not recorded: run `playhead purge --segment-key %[1]s`",
			m.lostKeyIDs[0])
	default:
		return ""
	}
}
