// Package repair keeps every entry able to survive the loss of any minority.
//
// Each node restores its own missing or corrupt shards. Each entry also has one
// repair owner, which recodes it when it has too few active holders (after a
// change of the membership) or wastes space.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	pollInterval  = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

var errMembershipChanged = errors.New("the membership changed during the audit")

// Config configures a Repairer.
type Config struct {
	ID        model.NodeID
	Consensus *consensus.Node
	Log       *shardlog.Log
	Writer    *upload.Writer
	Exchange  *transport.Server
	// BytesPerSecond limits the object bytes that this node repairs.
	BytesPerSecond int
	// SuspectFilesPath names the file that lists the shard files with unrepaired damage.
	SuspectFilesPath string
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
}

// Repairer runs the repairs of one node.
type Repairer struct {
	Config
	limiter *rate.Limiter

	restoredCount, recodedCount, failedCount prometheus.Counter
	// lastUnavailableTime belongs to the goroutine of Run.
	lastUnavailableTime  time.Time
	lastWritableTierTime time.Time
	suspectFileAdded     wait.Signal
	// hasFailedRead is set until the next probe of the disk.
	hasFailedRead atomic.Bool

	// saveMutex guards savedFiles, which is the content of SuspectFilesPath.
	saveMutex  sync.Mutex
	savedFiles []shardlog.FileID

	mutex sync.Mutex
	// audited is the membership for which the last audit of the index completed.
	audited      membership
	scannedRatio float64
	// improvedIndex is the latest membership index for which a complete pass handled the degraded keys.
	improvedIndex uint64
	// suspects may violate the durability rule, and degraded keys only waste space.
	suspects, degraded keySet
	suspectFiles       map[shardlog.FileID]bool
	// isRepairing is set while suspects that were taken from the set are in progress.
	isRepairing bool
	// The remaining fields describe the latest pass.
	lastPolicy                      placement.Policy
	hasDestroyedEntries, lacksSpace bool
}

// membership holds everything whose change requires a new audit.
type membership struct {
	incarnation, membershipIndex uint64
}

// New returns a Repairer that does nothing until Run is called.
func New(config Config) *Repairer {
	repairs := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "playhead_store_repairs_total", Help: "Repairs of index entries: restored, recoded or failed.",
	}, []string{"result"})
	r := &Repairer{
		Config: config, limiter: newByteLimiter(config.BytesPerSecond), restoredCount: repairs.WithLabelValues("restored"),
		recodedCount: repairs.WithLabelValues("recoded"), failedCount: repairs.WithLabelValues("failed"),
		suspectFiles: map[shardlog.FileID]bool{}, suspectFileAdded: wait.NewSignal(),
	}
	r.loadSuspectFiles()
	return r
}

func (r *Repairer) getMembership(state *model.State) membership {
	self, _ := state.FindMember(r.ID)
	return membership{incarnation: self.Incarnation, membershipIndex: state.MembershipIndex}
}

// GetState returns the progress of the repairs for the membership of state. It does not block.
func (r *Repairer) GetState(state *model.State) *storepb.RepairState {
	current := r.getMembership(state)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &storepb.RepairState{
		IsComplete:   current.incarnation > 0 && current == r.audited && !r.isRepairing && !r.hasRequiredWorkLocked(state),
		ScannedRatio: r.scannedRatio, HasDestroyedEntries: r.hasDestroyedEntries, LacksSpace: r.lacksSpace,
	}
}

// hasRequiredWorkLocked includes the recodes with which a growth frees the space of full nodes.
// Nearly full nodes require one pass only, because publishes keep adding degraded keys.
func (r *Repairer) hasRequiredWorkLocked(state *model.State) bool {
	needsSpace := r.lastPolicy.Full != 0 || (r.lastPolicy.NearlyFull != 0 && r.improvedIndex != state.MembershipIndex)
	return !r.suspects.isEmpty() || (!r.degraded.isEmpty() && needsSpace && !state.IsRepaired())
}

// reportSuspect schedules a check of key. It does not block.
func (r *Repairer) reportSuspect(key segment.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspects.add(key)
}

// ObserveCommits schedules the recoding of those entries that were written degraded. It does not block.
func (r *Repairer) ObserveCommits(entries ...model.Entry) {
	policy := r.Writer.GetPolicy(r.Consensus.GetIndex().GetState())
	policy.IsChangingMembership = false // Coding each new copy would keep the change from completing.
	for _, entry := range entries {
		if defect := r.findPlacementDefect(entry, policy); defect != noDefect {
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
	if found == wastedSpace {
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
	hasNewDestination := p.policy.NearlyFull != 0 && p.policy.Spacious&^r.lastPolicy.Spacious != 0
	if hasNewDestination || r.lastPolicy.Full&^p.policy.Full != 0 {
		r.degraded.hasOverflowed = true // Only a scan finds the entries that can use the new space.
	}
	r.lastPolicy = p.policy
	r.isRepairing = r.hasRequiredWorkLocked(r.Consensus.GetIndex().GetState())
	suspects, degraded := r.suspects.take(), keySet{}
	canImprove := p.canImprovePlacements()
	if canImprove {
		degraded = r.degraded.take()
	}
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
	r.isRepairing, r.hasDestroyedEntries, r.lacksSpace = false, p.hasDestroyedEntries.Load(), p.lacksSpace.Load()
	if errors.Is(auditError, errMembershipChanged) {
		return nil
	} else if auditError == nil {
		r.audited, r.scannedRatio = p.membership, 1
		if canImprove {
			r.improvedIndex = p.membership.membershipIndex
		}
		if r.suspects.isEmpty() && ctx.Err() == nil {
			clear(r.suspectFiles)
		}
	}
	return cmp.Or(auditError, err)
}

// auditIndex checks every entry against the sizes of the local files. It reads only the shards in suspect files.
func (r *Repairer) auditIndex(ctx context.Context, p *pass) error {
	state := r.Consensus.GetIndex().GetState()
	entryCount, scannedCount := state.EntryCount-state.ColdTier.EntryCount, uint64(0)
	for entry, err := range r.Consensus.GetIndex().ScanEntries(segment.Key{}) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if r.getMembership(r.Consensus.GetIndex().GetState()) != p.membership {
			return errMembershipChanged
		}
		p.checkEntry(ctx, entry, r.isPresent)
		scannedCount++
		r.mutex.Lock()
		// The scan also meets entries that were committed after it began.
		r.scannedRatio = max(r.scannedRatio, float64(scannedCount)/float64(max(entryCount, scannedCount)+1))
		r.mutex.Unlock()
	}
	return nil
}
