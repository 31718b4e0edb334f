package repair

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store/transport"
)

const (
	// MinRepairBytesPerSecond and minScrubBytesPerSecond are the rates of a busy store, unless the operator sets one.
	MinRepairBytesPerSecond = 64 << 20
	minScrubBytesPerSecond  = 16 << 20
	// minRecodeBytesPerSecond applies to recodes that only save space. After the return of a zone every node has those, and
	// each moves 3 bytes through a link for each byte. At MinRepairBytesPerSecond they would queue ahead of every commit.
	minRecodeBytesPerSecond = 8 << 20
	// maxSpeedup bounds the use of spare capacity, which a node sees only 0.1 s late.
	maxSpeedup = 16
	// A rate doubles in seven intervals with spare capacity, and halves in one without.
	adjustmentInterval = 100 * time.Millisecond
	rateGrowthFactor   = 1.1
	// maxSpareSeconds is the longest wait of a write, a proposal or a grant on a node with spare capacity.
	maxSpareSeconds = 0.05
	// minIdleRatio of the node's cores must be idle, so that a repair takes none from a worker on the same machine.
	minIdleRatio = 0.1
	// minChargedBytes makes a byte rate also limit the rate of small operations.
	minChargedBytes = 16 << 10
)

// pacer limits a rate to between minRate and maxRate, in bytes per second, by the spare capacity of the store.
// It is not safe for concurrent use.
type pacer struct {
	minRate, maxRate float64
	pool             *transport.Pool
	limiter          *rate.Limiter
	adjustmentTime   time.Time
	// idleSeconds is the result of measureIdleSeconds at adjustmentTime.
	idleSeconds float64
}

// newPacer keeps to configuredRate, unless that is 0.
func newPacer(pool *transport.Pool, configuredRate, minRate int) *pacer {
	p := &pacer{pool: pool, minRate: float64(configuredRate), maxRate: float64(configuredRate)}
	if configuredRate == 0 {
		p.minRate, p.maxRate = float64(minRate), float64(maxSpeedup*minRate)
	}
	p.limiter = rate.NewLimiter(rate.Limit(p.minRate), getBurstBytes(p.minRate))
	return p
}

// newRecodePacer starts lower than repairPacer, and reaches the same rate. A configured rate is shared.
func newRecodePacer(repairPacer *pacer) *pacer {
	if repairPacer.minRate == repairPacer.maxRate {
		return repairPacer
	}
	p := newPacer(repairPacer.pool, 0, minRecodeBytesPerSecond)
	p.maxRate = repairPacer.maxRate
	return p
}

func getBurstBytes(bytesPerSecond float64) int { return max(int(bytesPerSecond/10), minChargedBytes) }

// measureIdleSeconds returns the mean idle time since boot of the cores that this process may use, or 0 if it is unknown.
func measureIdleSeconds() (idleSeconds float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	statistics, _ := proc.Stat()
	for core, times := range statistics.CPU {
		if allowed.IsSet(int(core)) {
			idleSeconds += (times.Idle + times.Iowait) / float64(allowed.Count())
		}
	}
	return idleSeconds
}

// hasSpareCapacity asks every reachable node, because a repair reads from its peers and commits on all.
func (p *pacer) hasSpareCapacity() bool {
	previous := p.idleSeconds
	if p.idleSeconds = measureIdleSeconds(); p.idleSeconds-previous < minIdleRatio*time.Since(p.adjustmentTime).Seconds() {
		return false
	}
	for _, member := range p.pool.GetMembers() {
		state := member.GetReachableState()
		load := state.GetLoad()
		if max(load.GetDelaySeconds(), load.GetQueueSeconds()) > maxSpareSeconds || state.GetHasStalledReads() || state.GetIsLagging() {
			return false
		}
	}
	return true
}

// waitForBytes accepts a byteCount above the burst. The rate is at most ceiling.
func (p *pacer) waitForBytes(ctx context.Context, byteCount int, ceiling float64) error {
	for remaining := max(byteCount, minChargedBytes); remaining > 0; remaining -= p.limiter.Burst() {
		if current := float64(p.limiter.Limit()); time.Since(p.adjustmentTime) >= adjustmentInterval || current > ceiling {
			next := current / 2
			if p.minRate < p.maxRate && p.hasSpareCapacity() {
				next = current * rateGrowthFactor
			}
			next, p.adjustmentTime = min(max(next, p.minRate), p.maxRate, ceiling), time.Now()
			p.limiter.SetLimit(rate.Limit(next))
			p.limiter.SetBurst(getBurstBytes(min(next, p.minRate)))
		}
		if err := p.limiter.WaitN(ctx, min(remaining, p.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
