// Package store is the storage role. A node holds shards, commits publishes with a
// put-if-absent in the replicated index, and serves reads.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/cold"
	"github.com/dimora/playhead/internal/store/data/reclaim"
	"github.com/dimora/playhead/internal/store/data/repair"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/metadata/watch"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	// ShardDirectoryName is the subdirectory of the data directory that holds the shard log.
	ShardDirectoryName     = "shards"
	consensusDirectoryName = "consensus"
	scrubCursorName        = "scrub-cursor.v1"
	reclaimProgressName    = "reclaim-progress.v1"
	coldLocationName       = "cold-location.v1"
	suspectFilesName       = "suspect-files.v1"
	auditRecordName        = "audit-record.v1"
	damagedPacksName       = "damaged-packs.v1"
	clockStepsName         = "clock-steps.v1"
	epochStartName         = "epoch-start.v1"
	watchBacklogName       = "watch-backlog.v1"
	maxCachedRetiredTitles = 100_000
	maxZoneBytes           = 64
	drainTimeout           = time.Second
)

// processCloseTimeout lets a node exit while its disk is stalled or full.
const processCloseTimeout = 3 * time.Second

// Config configures a store node. Start from DefaultConfig.
type Config struct {
	ID model.NodeID
	// Peers holds the address of every node, this one included.
	Peers         map[model.NodeID]string
	Listen        string
	DataDirectory string
	// Zone names the nodes that can fail together. Only status uses it.
	Zone string
	// IsRestored declares that DataDirectory comes from a backup.
	IsRestored bool
	// CapacityBytes limits the space for shards. Zero means the free space of the file system.
	CapacityBytes int
	// ColdTier is cold.Config.Location.
	ColdTier string
	// ColdAge is cold.Config.MaxUnwatchedAge, and MaxUnpackedCount is cold.Config.MaxEntryCount.
	ColdAge          time.Duration
	MaxUnpackedCount int64
	// MaxCopyBytes is placement.Policy.MaxCopyBytes. All nodes must have the same value.
	MaxCopyBytes    int
	IndexCacheBytes int
	// RepairBytesPerSecond and ScrubBytesPerSecond follow the spare capacity if they are 0.
	RepairBytesPerSecond int
	ScrubBytesPerSecond  int
	// ScrubInterval is the delay between the end of one scrub and the start of the next.
	ScrubInterval time.Duration
	// UploadTimeout is reclaim.Config.UploadTimeout.
	UploadTimeout time.Duration
	// ownsProcess lets the node pace the garbage collector.
	ownsProcess bool
	// closeTimeout is consensus.Config.CloseTimeout.
	closeTimeout time.Duration
	// getClockOffset, if set, lets a test step the wall clock.
	getClockOffset func() time.Duration
}

// DefaultConfig holds the defaults of the fields that have one.
var DefaultConfig = Config{
	MaxCopyBytes:     upload.DefaultMaxCopyBytes,
	IndexCacheBytes:  index.DefaultCacheBytes,
	ScrubInterval:    time.Hour,
	UploadTimeout:    3 * time.Second,
	ColdAge:          24 * time.Hour,
	MaxUnpackedCount: 10_000_000,
}

func (c *Config) readWallClock() time.Time {
	if c.getClockOffset != nil {
		return time.Now().Add(c.getClockOffset())
	}
	return time.Now()
}

func (c *Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.Peers[c.ID] == "":
		return fmt.Errorf("--peers has no address for --id %d", c.ID)
	case len(c.Zone) > maxZoneBytes || !utf8.ValidString(c.Zone) || strings.ContainsFunc(c.Zone, unicode.IsControl):
		return fmt.Errorf("--zone is %q, expected printable UTF-8 of at most %d bytes", c.Zone, maxZoneBytes)
	case c.RepairBytesPerSecond < 0 || c.ScrubBytesPerSecond < 0 || c.ScrubInterval <= 0:
		return errors.New("--scrub-interval must be positive, and --repair-rate and --scrub-rate must not be negative")
	case c.ColdAge < 0 || c.MaxUnpackedCount < 0:
		return errors.New("--cold-after and --max-unpacked-entries must not be negative")
	}
	return nil
}

// server connects the components of one node.
type server struct {
	storepb.UnimplementedStoreServiceServer
	storepb.UnimplementedAdminServiceServer

	config           Config
	name             string
	logger           *slog.Logger
	metrics          *metrics
	consensus        *consensus.Node
	index            *index.Index
	shards           *shardlog.Log
	writer           upload.Writer
	exchange         *transport.Server
	availability     availabilityTracker
	lag              lagTracker
	starvation       starvationTracker
	hub              *watch.Hub
	repairer         *repair.Repairer
	coldTier         *cold.Tier
	reclaimer        *reclaim.Reclaimer
	state            atomic.Pointer[storepb.NodeState]
	lastWriteFailure atomic.Pointer[time.Time]
	// hasUnreadableMetadata is set by runMetadataScrubs.
	hasUnreadableMetadata atomic.Bool
	watchPeriod           watchPeriod
	clockSteps            *clockSteps
	epochStart            *epochStart
	processID             uint64
	// retiredTitles holds recently purged versions, which spares small writes an index lookup.
	retiredTitles *otter.Cache[segment.TitleVersion, struct{}]
	// freeBytes is the free space of the file system.
	freeBytes atomic.Int64

	// requestContext ends drainTimeout after the shutdown begins.
	requestContext context.Context
	// Each request in progress holds one unit of requestGate. The shutdown takes all units for good.
	requestGate     *semaphore.Weighted
	relayBytes      *semaphore.Weighted
	concurrentReads *semaphore.Weighted
	// erasureGate is a mutex for erasedLog, the position through which this process has erased the Raft log.
	erasureGate *semaphore.Weighted
	erasedLog   model.Position
}

// Run runs a store node until ctx is done, and then drains it.
func Run(ctx context.Context, environment *node.Node, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	listener, err := environment.Listen(ctx, cmp.Or(config.Listen, config.Peers[config.ID]))
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	config.ownsProcess, config.closeTimeout = true, processCloseTimeout
	return Serve(ctx, environment, config, listener)
}

// Serve is Run on an open listener, which it closes.
func Serve(ctx context.Context, environment *node.Node, config Config, listener net.Listener) (err error) {
	defer listener.Close()
	s := &server{
		config: config, name: environment.Name, logger: environment.Logger, processID: rand.Uint64(),
		requestGate: semaphore.NewWeighted(math.MaxInt64), erasureGate: semaphore.NewWeighted(1),
		relayBytes: semaphore.NewWeighted(maxRelayBytes), concurrentReads: semaphore.NewWeighted(maxConcurrentReads),
		clockSteps: loadClockSteps(filepath.Join(config.DataDirectory, clockStepsName)),
	}
	s.retiredTitles = otter.Must(&otter.Options[segment.TitleVersion, struct{}]{MaximumSize: maxCachedRetiredTitles})
	s.exchange = transport.NewServer(s)
	// The index is opened first, because its lock keeps a second process out of the data directory.
	s.consensus, err = consensus.Open(consensus.Config{
		ID: config.ID, Peers: config.Peers, Directory: filepath.Join(config.DataDirectory, consensusDirectoryName),
		CacheBytes: int64(config.IndexCacheBytes), Transport: environment.Transport, IsRestored: config.IsRestored,
		Logger: s.logger, Metrics: environment.Metrics, OnChanges: s.observeChanges, OnReceive: s.exchange.RecordConsensusBytes,
		CloseTimeout: config.closeTimeout,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.consensus.Close()) }()
	s.index = s.consensus.GetIndex()
	if err := errors.Join(s.openWatchState(), database.SyncAncestors(config.DataDirectory)); err != nil {
		return err
	}
	s.shards, err = shardlog.Open(filepath.Join(config.DataDirectory, ShardDirectoryName))
	if err != nil {
		return err
	}
	defer s.shards.Close()
	s.reclaimer = reclaim.New(reclaim.Config{
		ID: config.ID, Consensus: s.consensus, Log: s.shards, UploadTimeout: config.UploadTimeout, Logger: s.logger,
		ProgressPath: filepath.Join(config.DataDirectory, reclaimProgressName),
	})
	peers := maps.Clone(config.Peers)
	delete(peers, config.ID)
	s.writer.GetState = s.index.GetState
	s.writer.Pool = transport.NewPool(transport.Config{
		Addresses: slices.Collect(maps.Values(peers)), Transport: environment.Transport, Logger: s.logger, Local: s,
	})
	defer s.writer.Pool.Close()
	s.writer.Pool.EnableFrequentHeartbeats()
	s.repairer = repair.New(repair.Config{
		ID: config.ID, Consensus: s.consensus, Log: s.shards, Writer: &s.writer, Exchange: s.exchange,
		SuspectFilesPath: filepath.Join(config.DataDirectory, suspectFilesName),
		AuditRecordPath:  filepath.Join(config.DataDirectory, auditRecordName), MaxCopyBytes: config.MaxCopyBytes,
		BytesPerSecond: config.RepairBytesPerSecond, Logger: s.logger, Metrics: environment.Metrics,
	})
	s.coldTier, err = cold.New(cold.Config{
		Location: config.ColdTier, ID: config.ID, Consensus: s.consensus, Pool: s.writer.Pool, Exchange: s.exchange,
		LocationRecordPath:  filepath.Join(config.DataDirectory, coldLocationName),
		DamagedPacksPath:    filepath.Join(config.DataDirectory, damagedPacksName),
		RecordWatchedTitles: s.hub.RecordAllTitles, MarkWatched: s.hub.MarkWatched, LoadRetentionPolicy: s.loadRetentionPolicy,
		MaxUnwatchedAge: config.ColdAge, MaxEntryCount: config.MaxUnpackedCount,
		Logger: s.logger, Metrics: environment.Metrics,
	})
	if err != nil {
		return err
	}
	s.refreshState()
	s.metrics = newMetrics(environment.Metrics, s.GetState, s.exchange)
	environment.SetReadinessCheck(s.checkReadiness)
	return s.run(ctx, environment.Transport, listener)
}

func (s *server) openWatchState() (err error) {
	directory := s.config.DataDirectory
	s.epochStart, err = openEpochStart(filepath.Join(directory, epochStartName), s.index.GetState().Epochs.GetLatest())
	if err != nil {
		return err
	}
	s.hub, err = watch.NewHub(watch.Config{
		Index: s.index, Propose: s.proposeIfWritable, ReportRollback: s.consensus.ReportRollback, Logger: s.logger,
		BacklogPath: filepath.Join(directory, watchBacklogName), MaxLag: s.config.ColdAge, ReadClock: s.readWatchClock,
	})
	return err
}

// run shuts down in this order: requests, then consensus, which needs the network
// to transfer its leadership, then the gRPC server.
func (s *server) run(ctx context.Context, transport rpc.Transport, listener net.Listener) error {
	grpcContext, stopGRPC := context.WithCancel(context.WithoutCancel(ctx))
	defer stopGRPC()
	var cancelRequests context.CancelFunc
	s.requestContext, cancelRequests = context.WithCancel(grpcContext)
	defer cancelRequests()
	grpcServer := transport.NewServer()
	storepb.RegisterStoreServiceServer(grpcServer, s)
	storepb.RegisterAdminServiceServer(grpcServer, s)
	s.consensus.Register(grpcServer)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(grpcContext, grpcServer, listener) })
	group.Go(func() error {
		defer stopGRPC()
		err := s.consensus.Run(s.requestContext)
		if errors.Is(err, replica.ErrSuperseded) {
			// The process keeps running without its gRPC server, so that nobody mistakes it for the member.
			s.logger.Error("store node is inactive; stop this process", "error", err)
			return nil
		}
		return err
	})
	if s.config.ownsProcess {
		go memory.PaceCollector(ctx, s.index.MeasureCacheBytes)
	}
	for _, task := range []func(context.Context){
		s.runStateRefresh, s.runLeadershipCheck, s.runStarvationCheck, s.runLagProbes, s.runDrainSuspension,
		s.runScrubs, s.runMetadataScrubs, s.hub.Run, s.runRepairCompletion, s.reclaimer.Run, s.repairer.Run, s.coldTier.Run,
		s.repairer.MonitorFiles, s.repairer.ProbeDisk, s.runErasures, s.runClockChecks,
		func(ctx context.Context) { s.runRetention(ctx, transport) },
	} {
		group.Go(func() error { task(ctx); return nil })
	}
	<-ctx.Done()
	defer time.AfterFunc(drainTimeout, cancelRequests).Stop()
	_ = s.requestGate.Acquire(context.Background(), math.MaxInt64)
	cancelRequests()
	return group.Wait()
}

// observeChanges runs on the goroutine that applies the log.
func (s *server) observeChanges(changes index.Changes) {
	if s.consensus.GetStatus().NeedsEpoch {
		s.hub.PublishChanges(index.Changes{IsReset: true}) // The epochs of these entries can still change.
	} else {
		s.hub.PublishChanges(changes)
	}
	s.repairer.ObserveChanges(changes)
	s.reclaimer.ObserveChanges(changes)
	for _, entry := range changes.Committed {
		s.exchange.RecordCommit(entry.Size)
	}
	for _, title := range changes.Retired {
		s.retiredTitles.Set(title, struct{}{})
	}
	if changes.IsReset {
		s.retiredTitles.InvalidateAll()
	}
}
