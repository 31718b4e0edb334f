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

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/index"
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
	// BytesPerSecond limits the object bytes that this node repairs. 0 selects the spare capacity.
	BytesPerSecond int
	// MaxCopyBytes is placement.Policy.MaxCopyBytes.
	MaxCopyBytes int
	// AuditRecordPath names the file that lets a start skip the audit of unchanged entries.
	AuditRecordPath string
	// SuspectFilesPath names the file that lists the shard files with unrepaired damage.
	SuspectFilesPath string
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
}

// Repairer runs the repairs of one node.
type Repairer struct {
	Config
	pacer, recodePacer *pacer

	restoredCount, recodedCount, failedCount, auditedCount prometheus.Counter
	// lastUnavailableTime belongs to the goroutine of Run.
	lastUnavailableTime  time.Time
	lastWritableTierTime time.Time
	suspectFileAdded     wait.Signal
	// hasFailedRead is set until the next probe of the disk.
	hasFailedRead atomic.Bool

	// saveMutex guards savedFiles, savedHeader and isRecordValid, which describe SuspectFilesPath and AuditRecordPath.
	saveMutex     sync.Mutex
	savedHeader   auditHeader
	savedFiles    []shardlog.FileID
	isRecordValid bool

	mutex sync.Mutex
	// audited is the membership for which the last audit of the index completed.
	audited      membership
	scannedRatio float64
	// observedState is the state after the latest changes that ObserveChanges has seen.
	observedState *model.State
	// resumable is the audit of an earlier start, until the first pass or a snapshot.
	resumable *auditHeader
	// improvedIndex is the latest membership index for which a complete pass handled the degraded keys.
	improvedIndex uint64
	// suspects may violate the durability rule, and degraded keys only waste space.
	suspects, degraded keySet
	suspectFiles       map[shardlog.FileID]bool
	// isRepairing and isImproving are set while suspects and degraded keys that were taken from their sets are in progress.
	isRepairing, isImproving bool
	// The remaining fields describe the latest pass.
	lastPolicy                      placement.Policy
	hasDestroyedEntries, lacksSpace bool
}

// membership holds everything whose change requires a new audit.
type membership struct {
	incarnation, membershipIndex uint64
}

// New returns a Repairer that does nothing until Run is called. The consensus must not be running yet.
func New(config Config) *Repairer {
	repairs := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "playhead_store_repairs_total", Help: "Repairs of index entries: restored, recoded or failed.",
	}, []string{"result"})
	r := &Repairer{
		Config: config, pacer: newPacer(config.Writer.Pool, config.BytesPerSecond, MinRepairBytesPerSecond),
		observedState: config.Consensus.GetIndex().GetState(), restoredCount: repairs.WithLabelValues("restored"),
		recodedCount: repairs.WithLabelValues("recoded"), failedCount: repairs.WithLabelValues("failed"),
		suspectFiles: map[shardlog.FileID]bool{}, suspectFileAdded: wait.NewSignal(),
	}
	r.auditedCount = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "playhead_store_audited_entries_total", Help: "Index entries that scans have compared with the shard files.",
	})
	r.recodePacer = newRecodePacer(r.pacer)
	r.loadSuspectFiles()
	r.loadAuditRecord()
	r.Log.OnFileRemoved = r.recordFileRemoval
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

// ObserveChanges schedules the repair of the entries that were written degraded, or whose shard this disk lacks.
// It must see all changes of the index, before the next one is applied. It does not block.
func (r *Repairer) ObserveChanges(changes index.Changes) {
	r.observeEntries(changes.Committed...)
	for _, replacement := range changes.Replaced {
		r.observeEntries(replacement.New)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.observedState = r.Consensus.GetIndex().GetState(); changes.IsReset {
		r.degraded.hasOverflowed, r.resumable = true, nil // Only a scan finds the entries that arrived in a snapshot.
	}
}

func (r *Repairer) observeEntries(entries ...model.Entry) {
	policy := r.Writer.GetPolicy(r.Consensus.GetIndex().GetState())
	policy.IsChangingMembership = false // Coding each new copy would keep the change from completing.
	for _, entry := range entries {
		found := r.findPlacementDefect(entry, policy)
		record, isHolder := shardlog.FindRecord(entry, r.ID)
		if isHolder && !r.Log.IsOnDisk(record) && !failpoint.IsActive(failpoint.StartTrustsOldDisk) {
			found = missingShard
		}
		if found != noDefect {
			r.deferRepair(entry.Key, found)
		}
	}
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
	canCommit := func() bool { return r.Consensus.GetStatus().Reason == "" }
	wait.NewBackoff(pollInterval, maxRetryDelay).RunRounds(ctx, canCommit, r.runPass,
		func(err error) { r.Logger.Warn("some repairs failed", "error", err) })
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
	r.isImproving = !degraded.isEmpty()
	r.resumeAuditLocked(p.membership)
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
	r.isRepairing, r.isImproving = false, false
	r.hasDestroyedEntries, r.lacksSpace = p.hasDestroyedEntries.Load(), p.lacksSpace.Load()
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
		r.auditedCount.Inc()
		r.mutex.Lock()
		// The scan also meets entries that were committed after it began.
		r.scannedRatio = max(r.scannedRatio, float64(scannedCount)/float64(max(entryCount, scannedCount)+1))
		r.mutex.Unlock()
	}
	return nil
}
