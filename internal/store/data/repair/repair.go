// Package repair keeps every entry able to survive the loss of any minority.
//
// Each node restores its own missing or corrupt shards. Each entry also has one
// responsible node, which recodes it when it has too few holders (after growth,
// or after a node is declared lost) or too small a k (it was written while nodes
// were down).
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	pollInterval  = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// Config configures a Repairer.
type Config struct {
	ID        model.NodeID
	Consensus *consensus.Node
	Log       *shardlog.Log
	Writer    *upload.Writer
	// BytesPerSecond limits the object bytes that this node repairs.
	BytesPerSecond int
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Repairer runs the repairs of one node.
type Repairer struct {
	Config
	limiter *rate.Limiter

	restoredCount, recodedCount, failedCount prometheus.Counter
	// lastUnavailableTime belongs to the goroutine of Run.
	lastUnavailableTime time.Time

	mutex sync.Mutex
	// audited is the membership for which the last audit of the index completed.
	audited      membership
	scannedRatio float64
	// suspects may violate the durability rule, and degraded keys only waste space.
	suspects, degraded keySet
	// isRepairing is set while suspects that were taken from the set are in progress.
	isRepairing bool
}

// membership holds everything whose change requires a new audit.
type membership struct {
	incarnation    uint64
	faultTolerance int
	// isLive is indexed by node ID. It is true for members that are not declared lost.
	isLive    [model.MaxNodeCount + 1]bool
	liveCount int
}

// New returns a Repairer that does nothing until Run is called.
func New(config Config) *Repairer {
	repairs := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "playhead_store_repairs_total", Help: "Repairs of index entries: restored, recoded or failed.",
	}, []string{"result"})
	return &Repairer{
		Config: config, limiter: newByteLimiter(config.BytesPerSecond), restoredCount: repairs.WithLabelValues("restored"),
		recodedCount: repairs.WithLabelValues("recoded"), failedCount: repairs.WithLabelValues("failed"),
	}
}

func (r *Repairer) getMembership() membership {
	state, lost := r.Consensus.GetIndex().GetState(), r.Consensus.GetStatus().Lost
	self, _ := state.FindMember(r.ID)
	current := membership{incarnation: self.Incarnation, faultTolerance: state.GetFaultTolerance()}
	current.faultTolerance -= failpoint.ChooseValue(failpoint.OneShardTooFew, 0, 1)
	for _, member := range state.Members {
		if !slices.Contains(lost, member.ID) {
			current.isLive[member.ID] = true
			current.liveCount++
		}
	}
	return current
}

// GetState returns the progress of the repairs. It does not block.
func (r *Repairer) GetState() *storepb.RepairState {
	current := r.getMembership()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &storepb.RepairState{
		IsComplete:   current.isLive[r.ID] && current == r.audited && r.suspects.isEmpty() && !r.isRepairing,
		ScannedRatio: r.scannedRatio,
	}
}

// ReportSuspect schedules a check of key, whose shard failed a read. It does not block.
func (r *Repairer) ReportSuspect(key segment.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspects.add(key)
}

// ObserveCommits schedules the recoding of those entries that were written degraded. It does not block.
func (r *Repairer) ObserveCommits(entries ...model.Entry) {
	current := r.getMembership()
	for _, entry := range entries {
		if defect := r.findPlacementDefect(entry, &current); defect != noDefect {
			r.deferRepair(entry.Key, defect)
		}
	}
}

// ObserveReset schedules a scan for the degraded entries that arrived in a snapshot. It does not block.
func (r *Repairer) ObserveReset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.degraded.hasOverflowed = true
}

func (r *Repairer) deferRepair(key segment.Key, found defect) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found == degradedCode {
		r.degraded.add(key)
	} else {
		r.suspects.add(key)
	}
}

// Run repairs entries until ctx is done.
func (r *Repairer) Run(ctx context.Context) {
	for backoff := wait.NewBackoff(pollInterval, maxRetryDelay); backoff.Sleep(ctx) == nil; {
		if r.Consensus.GetStatus().Reason != "" {
			backoff.Reset()
			continue
		}
		if err := r.runPass(ctx); err == nil {
			backoff.Reset()
		} else if ctx.Err() == nil {
			r.Logger.Warn("some repairs failed", "error", err)
		}
	}
}

// runPass handles the queued keys, and audits the whole index if that is due.
func (r *Repairer) runPass(ctx context.Context) error {
	p := r.newPass()
	r.mutex.Lock()
	suspects, degraded := r.suspects.take(), keySet{}
	if p.canImproveCode() {
		degraded = r.degraded.take()
	}
	r.isRepairing = !suspects.isEmpty()
	if suspects.hasOverflowed || p.membership != r.audited {
		r.audited, r.scannedRatio = membership{}, 0
	}
	isAuditDue := p.membership != r.audited || degraded.hasOverflowed
	r.mutex.Unlock()

	p.checkKeys(ctx, suspects)
	p.checkKeys(ctx, degraded)
	var auditError error
	if isAuditDue {
		auditError = r.auditIndex(ctx, p)
	}
	err := p.repairs.Wait()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRepairing = false
	if auditError == nil {
		r.audited, r.scannedRatio = p.membership, 1
	}
	return cmp.Or(auditError, err)
}

// auditIndex checks every entry against the sizes of the local files. It reads no shard that is present.
func (r *Repairer) auditIndex(ctx context.Context, p *pass) error {
	entryCount, scannedCount := r.Consensus.GetIndex().GetState().EntryCount, uint64(0)
	for entry, err := range r.Consensus.GetIndex().ScanEntries(segment.Key{}) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		p.checkEntry(ctx, entry, r.Log.Contains)
		scannedCount++
		r.mutex.Lock()
		// The scan also meets entries that were committed after it began.
		r.scannedRatio = max(r.scannedRatio, float64(scannedCount)/float64(max(entryCount, scannedCount)+1))
		r.mutex.Unlock()
	}
	return nil
}
