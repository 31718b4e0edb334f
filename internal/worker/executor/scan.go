package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// checkpointInterval is the time after which a scan stores its frontier, which also shows its scheduler that it advances.
	checkpointInterval = time.Second
	// sharedFrontierPeriod is the media time of an original that gateways send to one worker.
	sharedFrontierPeriod = time.Minute
	// A damaged range is scanned again after minRescanInterval, or rescanIdleRatio times the time that it took, if that is longer.
	minRescanInterval, rescanIdleRatio = 5 * time.Second, 10
	// maxUnreadableCount is the number of unreadable frontiers after which a job fails.
	maxUnreadableCount = 3
	// scanPollTimeout is short enough for a gateway to notice a silent worker.
	scanPollTimeout      = 500 * time.Millisecond
	indexRequestInterval = time.Minute
)

// ScanRequester demands an object of a scan track at the index end or later, and returns its index.
// For segment.TrackIndexRecord, it starts an index pass in the background instead.
type ScanRequester func(ctx context.Context, track segment.Track, end uint32) (uint32, error)

// scanSource runs the claim for a scan. It continues from the furthest frontier that the worker can get.
func (e *Executor) scanSource(ctx context.Context, task Task, name string) error {
	manifest, err := e.loadCurrentManifest(ctx, task, name)
	if err != nil {
		return err
	}
	task.reportOpened()
	kind, state := encoder.ScanKind(slices.Index(scanTracks[:], task.Track)), e.ensureScanState(task.Title)
	defer e.updateScanWeight(task.Title)
	if task.ScanStart > toScanIndex(state.getFrontier(kind).End) {
		_ = e.loadFrontier(ctx, task, state, kind, task.ScanStart) // Without it, the scan starts earlier.
	}
	if kind == encoder.ScanKeyframes && manifest.Index > 0 && e.hasPassedAudit(ctx, task) {
		state.addRecord(encoder.ScanRecord{Kind: kind, End: manifest.Duration})
	}
	end := min(time.Duration(task.Segments.Start)*segment.ScanUnit, manifest.Duration)
	if start, storedAt := state.getFrontier(kind).End, time.Now(); start < end {
		err = e.runScan(ctx, task, manifest, scanRange{kind, start, end}, func(record encoder.ScanRecord) {
			// The object at the index of the claim would end it.
			if state.addRecord(record); time.Since(storedAt) >= checkpointInterval && state.getFrontier(kind).End < end {
				e.storeFrontier(task, state, kind, segment.ScanUnit)
				storedAt = time.Now()
			}
		})
	}
	reached, _ := state.takeUnstoredFrontier(kind, segment.ScanUnit)
	if err != nil {
		return err
	} else if reached.End < end {
		return fmt.Errorf("the scan of title %s has ended at %s, expected %s", task.Title.ID, reached.End, end)
	}
	return e.newPublisher(ctx, task)(task.Segments.Start, reached.encode())
}

// hasPassedAudit reports whether release c36299b has scanned all keyframes of the version without a finding.
func (e *Executor) hasPassedAudit(ctx context.Context, task Task) bool {
	data, err := e.readSharedObject(ctx, task.Title.Key(segment.TrackAudit, 0), task.file.IsEncrypted())
	return err == nil && string(data) == `{"format":1}`
}

func (e *Executor) runScan(
	ctx context.Context, task Task, manifest *segment.Manifest, scanned scanRange, onRecord func(encoder.ScanRecord),
) error {
	scanner, isScanner := e.config.Encoder.(encoder.Scanner)
	if !isScanner {
		return fmt.Errorf("encoder %T cannot scan title %s", e.config.Encoder, task.Title.ID)
	}
	job := encoder.Job{
		Title: task.Title, Manifest: manifest, File: task.getEncoderFile(), LoadIndexPage: e.newPageLoader(task, manifest),
	}
	return scanner.Scan(ctx, job, scanned.kind, scanned.start, scanned.end, func(record encoder.ScanRecord) error {
		onRecord(record)
		return ctx.Err()
	})
}

// pendingScanError ends a remux instead of a wait, which its gateway would take for a slow worker.
type pendingScanError struct{ encoder.ScanNeed }

func (e *pendingScanError) Error() string {
	return fmt.Sprintf("the scan up to %s is pending", e.Until)
}

// scanControl implements encoder.ScanControl for one task.
type scanControl struct {
	executor *Executor
	// lifetime ends with the task.
	lifetime context.Context
	task     Task
	manifest *segment.Manifest
	state    *scanState
}

func (e *Executor) newScanControl(ctx context.Context, task Task, manifest *segment.Manifest) scanControl {
	return scanControl{e, ctx, task, manifest, e.ensureScanState(task.Title)}
}

// StartScan asks for an index pass if isBackground, because that takes only idle slots, and checks the published segments too.
func (c scanControl) StartScan(need encoder.ScanNeed, isBackground bool) {
	if isBackground {
		c.state.indexRequests.Do(func() {
			c.executor.publishes.Go(func() {
				ctx, cancel := context.WithTimeout(c.executor.publishContext, indexRequestInterval)
				defer cancel()
				_, _ = c.task.RequestScan(ctx, segment.TrackIndexRecord, 0) // A later job repeats the request.
			})
		})
	} else if need.Until = min(need.Until, c.manifest.Duration); c.state.getFrontier(need.Kind).End < need.Until {
		go func() { _ = c.advanceFrontier(c.lifetime, need) }() // WaitForScan reports the cause.
	}
}

func (c scanControl) AddScanRecord(record encoder.ScanRecord) {
	c.state.addRecord(record)
	c.executor.storeFrontier(c.task, c.state, record.Kind, sharedFrontierPeriod)
}

func (c scanControl) WaitForScan(ctx context.Context, need encoder.ScanNeed) (records []encoder.ScanRecord, err error) {
	if need.Until = min(need.Until, c.manifest.Duration); c.state.getFrontier(need.Kind).End < need.Until {
		if c.task.OnHeld == nil {
			return nil, &pendingScanError{need}
		}
		c.task.OnHeld(true)
		err := c.advanceFrontier(ctx, need)
		if c.task.OnHeld(false); err != nil {
			return nil, err
		}
	}
	for _, record := range c.state.getFrontier(need.Kind).Records {
		current := []encoder.ScanRecord{record}
		if record.Damage != "" && record.Start < need.Until {
			if current, err = c.rescanDamage(ctx, getRange(record)); err != nil {
				return nil, err
			}
		}
		records = append(records, current...)
	}
	for _, record := range c.state.getFrontier(encoder.ScanPackets).Records {
		if need.Kind == encoder.ScanKeyframes && record.Damage == "" {
			records = append(records, record)
		}
	}
	return slices.DeleteFunc(records, func(record encoder.ScanRecord) bool { return record.Start >= need.Until }), nil
}

// pollScan fails with a pendingScanError unless a scan covers awaited within scanPollTimeout.
func (c scanControl) pollScan(ctx context.Context, awaited *workerpb.Scan) error {
	if int(awaited.GetKind()) >= len(scanTracks) {
		return fmt.Errorf("the scan has kind %d, expected less than %d", awaited.GetKind(), len(scanTracks))
	}
	need := encoder.ScanNeed{Kind: encoder.ScanKind(awaited.GetKind()), Until: time.Duration(awaited.GetUntilNs())}
	ctx, cancel := context.WithTimeout(ctx, scanPollTimeout)
	defer cancel()
	if err := c.advanceFrontier(ctx, need); err == nil || ctx.Err() == nil {
		return err
	}
	return &pendingScanError{need}
}

// advanceFrontier returns nil once the frontier covers need, whether through a scan or the reads of other jobs.
func (c scanControl) advanceFrontier(ctx context.Context, need encoder.ScanNeed) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		c.state.waitForNeed(ctx, need)
		cancel()
	}()
	var err error
	for end, failureCount := toScanIndex(need.Until), 0; c.state.getFrontier(need.Kind).End < need.Until; end++ {
		if errors.Is(err, errFrontierUnreadable) && failureCount < maxUnreadableCount {
			failureCount++
		} else if code := problem.GetCode(err); code.IsPermanent() || err != nil && ctx.Err() != nil {
			return err
		} else if err != nil {
			// Another code would count against this worker, although the scan can have failed on another.
			return problem.Errorf(problem.Busy, "the scan of the source has failed: %s", err.Error())
		}
		if end, err = c.task.RequestScan(ctx, scanTracks[need.Kind], end); err == nil {
			err = c.executor.loadFrontier(ctx, c.task, c.state, need.Kind, end)
		}
	}
	return nil
}

// rescanDamage returns the current records of a damaged range. Its chunk can have returned, or be readable on this worker.
func (c scanControl) rescanDamage(ctx context.Context, damaged scanRange) ([]encoder.ScanRecord, error) {
	c.state.mutex.Lock()
	latest := c.state.rescans[damaged]
	c.state.mutex.Unlock()
	startTime := time.Now()
	if startTime.Before(latest.expiresAt) {
		return latest.records, nil
	}
	var records []encoder.ScanRecord
	err := c.executor.runScan(ctx, c.task, c.manifest, damaged, func(record encoder.ScanRecord) {
		if record.End > damaged.start && record.Start < damaged.end && (record.Damage != "" || record.Findings != nil) {
			records = append(records, record)
		}
	})
	if err != nil {
		return nil, err
	}
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	c.state.rescans[damaged] = rescan{records, time.Now().Add(max(minRescanInterval, rescanIdleRatio*time.Since(startTime)))}
	return records, nil
}
