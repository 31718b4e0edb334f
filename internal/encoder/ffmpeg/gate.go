package ffmpeg

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/problem"
)

// assumption is something that the output of a job assumes about bytes that neither the job nor the probe has read.
type assumption struct {
	// ScanNeed is the scan that checks it.
	encoder.ScanNeed
	// subject names what is assumed, in the error of a refusal.
	subject string
	// toleratesDamage reports whether the assumption stands although the scan could not read record. If it is nil, it does not.
	toleratesDamage func(record encoder.ScanRecord) bool
	// isFallback delays the scan until those of the earlier assumptions have found nothing.
	isFallback bool
	// isScanRestarted means that each scan of the container starts at time 0.
	isScanRestarted bool
}

// publishGate holds the output of a job until what it assumes has been read. It is safe for concurrent use.
// The gate of a job that stores nothing is nil, and passes everything.
type publishGate struct {
	job encoder.Job
	// title is the result of reader.DecodeTitleData.
	title *reader.TitleData
	// findings holds the records whose findings the job knows.
	findings []encoder.ScanRecord

	mutex sync.Mutex
	// Each of checks yields nil if the output can be published. Before that, it can add assumptions and further checks.
	checks      []<-chan error
	assumptions []assumption
	// The first scannedCount assumptions hold.
	scannedCount int
	// failure is the result of decidePublication once that has failed.
	failure error
}

// addAssumption starts the scan for added, and holds all later output for it.
func (g *publishGate) addAssumption(added assumption) {
	if g == nil || added.Until <= 0 {
		return
	}
	added.Until = min(added.Until, g.job.Manifest.Duration)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if slices.ContainsFunc(g.assumptions, func(known assumption) bool { return known.ScanNeed == added.ScanNeed }) {
		return
	}
	g.assumptions = append(g.assumptions, added)
	if added.isScanRestarted {
		// Scans up to powers of two keep the reads of linear play linear.
		added.Until = min(1<<bits.Len64(uint64(added.Until)), g.job.Manifest.Duration)
	}
	if !added.isFallback {
		g.job.Scans.StartScan(added.ScanNeed, false)
	}
}

// startScan starts a scan for which no output waits yet.
func (g *publishGate) startScan(need encoder.ScanNeed, isBackground bool) {
	if g != nil && need.Until > 0 {
		g.job.Scans.StartScan(need, isBackground)
	}
}

// startCheck runs check beside the job, and holds all later output for its result.
func (g *publishGate) startCheck(check func() error) {
	if g == nil {
		return
	}
	result := make(chan error, 1)
	go func() { result <- check() }()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.checks = append(g.checks, result)
}

// takeCheck removes the first of checks, or returns nil.
func (g *publishGate) takeCheck() (result <-chan error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.checks) > 0 {
		result, g.checks = g.checks[0], g.checks[1:]
	}
	return result
}

// decidePublication precedes each output, and each report of damage. It waits until scans cover all assumptions.
// It then returns nil to publish, errNewFindings to repeat the job, or the refusal. Calls must not overlap.
func (g *publishGate) decidePublication(ctx context.Context) error {
	if g == nil {
		return nil
	} else if g.failure == nil {
		g.failure = g.checkAssumptions(ctx)
	}
	return g.failure
}

func (g *publishGate) checkAssumptions(ctx context.Context) error {
	for result := g.takeCheck(); result != nil; result = g.takeCheck() {
		if err := <-result; err != nil {
			return err
		}
	}
	g.mutex.Lock()
	assumptions := g.assumptions
	g.mutex.Unlock()
	for ; g.scannedCount < len(assumptions); g.scannedCount++ {
		current := assumptions[g.scannedCount]
		records, err := g.job.Scans.WaitForScan(ctx, current.ScanNeed)
		if err != nil {
			return err
		} else if err := g.addFindings(ctx, records); err != nil {
			return err
		}
		for _, record := range records {
			if record.Damage != "" && (current.toleratesDamage == nil || !current.toleratesDamage(record)) {
				return newUnreadChunkError(current.subject, record.Damage)
			}
		}
	}
	return nil
}

func newUnreadChunkError(subject, cause string) error {
	return problem.Errorf(problem.SourceDamaged, "%s can depend on bytes that cannot be read: %s", subject, cause)
}
