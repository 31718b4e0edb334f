// Package load replays a trace against real gateways on the wall clock, and verifies every response.
package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/wait"
)

const (
	resultQueueLength = 1 << 14
	runIDLength       = 8
	// maxConcurrentCloses keeps the end of a trace, at which every session closes, from opening one connection each.
	maxConcurrentCloses = 256
	// closeTimeout bounds the time that those final requests can take in all.
	closeTimeout = 5 * time.Second
	// maxKeyRecordCount allows for the records of keys in use, which a store counts as segments.
	maxKeyRecordCount = 8
)

// Config configures a replay.
type Config struct {
	Gateways *Gateways
	Trace    *trace.Trace
	Subset   trace.Subset
	Player   viewer.Player
	Download viewer.Download
	// PrefersOriginals makes viewers play the original of each title that has one, whatever rendition the trace names.
	PrefersOriginals bool
	// ReadyAtStart holds the ready segments of calibrated titles, which cannot be looked up without a probe.
	ReadyAtStart trace.SegmentSet
	// UsesWarmRanges makes a session that starts within ReadyAtStart request only the first 4 KiB of each segment, which
	// cuts delivery by 98%. It is off because no player does that. Turn it on where the network cannot carry
	// whole segments. See journal/workloads.md.
	UsesWarmRanges bool
	// HashInterval, if above 1, makes viewers hash and parse only a random one in so many segments. They receive the others
	// whole, and compare their ETag, length and first 4 KiB. It is off because that can miss a rare wrong byte.
	// Turn it on if the generator lags. See journal/originals-benchmark.md.
	HashInterval uint
	Failover     Failover
	// DemandTimeout is the time without an answer to its demand after which a viewer with FailoverTimeout
	// leaves a gateway. Zero is 0.6 s, or 2 s with one gateway or after a slow answer.
	DemandTimeout time.Duration
	// Balancer, if set, chooses the gateway of each new session.
	Balancer *Balancer
	// AuditLimit, if positive, makes an audit fetch only a random sample of that size.
	AuditLimit int
	// SourceServerURLs lists the servers of package objectserver from which the cluster reads.
	SourceServerURLs []string
	// StartAt is the wall-clock time of trace time 0. Zero starts as soon as the titles are resolved.
	StartAt time.Time
	// IsExcluded, if set, selects titles whose waits and playback are not counted.
	IsExcluded func(*trace.Title) bool
	// OnStart, if set, is called at trace time 0 and must not block.
	OnStart func(start time.Time)
	// Observer, if set, receives every segment and session request with its outcome. It is called concurrently.
	Observer func(Exchange)
	Logger   *slog.Logger
}

// Exchange is one request and its outcome.
type Exchange struct {
	// Method is GET for a segment, PUT for demand and DELETE for the close of a session.
	Method     string
	GatewayURL string
	SessionID  string
	Start, End time.Time
	// Err is a *client.Problem, a verification error, a transport error, or
	// context.Canceled for a request that the viewer abandoned.
	Err error

	// Demand is set for PUT, and DemandResult too if Err is nil.
	Demand       *client.Demand
	DemandResult *client.DemandResult

	// Title and SegmentID are set for GET, and Segment too if the digest was right.
	// Segment.Data is valid only until the observer returns.
	Title     *client.Title
	SegmentID trace.SegmentID
	Segment   client.Segment
	// FirstStart is the start of a GET's first attempt. Unless IsStock, the segment entered the must window then.
	FirstStart time.Time
	IsStock    bool
}

// replay is the viewer.Service of a real cluster. One goroutine owns the
// population and the recorder. Each request runs in a goroutine of its own and
// sends its result back as a function.
type replay struct {
	Config
	ctx        context.Context
	runID      string
	start      time.Time
	titles     []titleState
	recorder   *report.Recorder
	population *viewer.Population
	// sessions is indexed by viewer index.
	sessions []*session
	// downloadClient has the connections of the download tool.
	downloadClient *client.Client

	requests       sync.WaitGroup
	results        chan func()
	closeSemaphore chan struct{}
}

// Run replays config.Trace to its end. Failed requests are retried and measured:
// Run fails only if the replay cannot start or ctx ends. It sets the duration of
// the trace's titles.
func Run(ctx context.Context, config Config) (*report.Measurements, error) {
	requestCtx, cancelRequests := context.WithCancel(ctx)
	defer cancelRequests()
	r := &replay{
		Config: config, ctx: requestCtx, runID: rand.Text()[:runIDLength],
		recorder: report.NewRecorder(config.Trace, config.Subset, config.IsExcluded),
		sessions: make([]*session, len(config.Trace.ViewerIDs)),
		results:  make(chan func(), resultQueueLength), closeSemaphore: make(chan struct{}, maxConcurrentCloses),
	}
	r.population = viewer.NewPopulation(viewer.Config{
		Trace: config.Trace, Subset: config.Subset, Player: config.Player, Download: config.Download,
		Service: r, Recorder: r.recorder,
	})
	r.downloadClient = config.Gateways.newClientFrom(config.Download.Address)
	defer r.downloadClient.HTTPClient.CloseIdleConnections()
	r.recorder.Failover = r.Failover.String()
	r.recorder.Cluster.ReadyAtStart.AddAll(config.ReadyAtStart)
	if err := r.resolveTitles(ctx); err != nil {
		return nil, err
	}
	initialSource, err := objectserver.SumStatistics(ctx, r.SourceServerURLs)
	if err != nil {
		return nil, fmt.Errorf("--source-servers: %w", err)
	}
	initialStatus, err := r.waitForStart(ctx)
	if err != nil {
		return nil, err
	}
	r.requests.Go(func() {
		if r.Subset.Index != 0 {
			return // The status describes the whole cluster, so one generator polls it.
		}
		encodeTime, err := r.Gateways.measureEncodeTime(requestCtx, initialStatus, r.start.Add(r.Trace.Duration))
		if err != nil && ctx.Err() == nil {
			r.Logger.Warn("played_encode_ratio is unknown", "error", err)
		}
		r.results <- func() { r.recorder.Cluster.EncodeTime = encodeTime }
	})
	r.playTrace()
	r.recorder.DownloadedCount = r.population.CountDownloadedSegments()
	defer time.AfterFunc(closeTimeout, cancelRequests).Stop()
	go func() {
		r.requests.Wait()
		close(r.results)
	}()
	for applyResult := range r.results {
		applyResult()
	}
	if source, err := objectserver.SumStatistics(ctx, r.SourceServerURLs); err == nil {
		r.recorder.Cluster.SourceReadBytes = source.ByteCount - initialSource.ByteCount
	} else if ctx.Err() == nil {
		r.Logger.Warn("read_ratio is unknown", "error", err)
	}
	if err := r.addReadySegments(ctx, r.recorder.Cluster.ReadyAtEnd); err != nil && ctx.Err() == nil {
		r.Logger.Warn("encoded_cost_s is unknown", "error", err)
		clear(r.recorder.Cluster.ReadyAtEnd)
	}
	return r.recorder.Measurements, ctx.Err()
}

// waitForStart describes the cluster at trace time 0, and returns its status.
func (r *replay) waitForStart(ctx context.Context) (*client.Status, error) {
	if delay := time.Until(r.StartAt); !r.StartAt.IsZero() {
		if delay < 0 {
			return nil, fmt.Errorf("--start-at passed %s before the titles were resolved", -delay.Round(time.Millisecond))
		}
		_ = wait.Sleep(ctx, delay-statusLeadTime)
	}
	status, err := r.Gateways.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	r.recorder.Cluster.WorkerSlots, r.recorder.Cluster.Encoder = status.WorkerSlots, convertSettings(status.Encoder)
	if r.Trace.Titles[0].Cost != nil && len(r.ReadyAtStart) == 0 && !r.PrefersOriginals &&
		status.Store.SegmentCount > maxKeyRecordCount {
		r.Logger.Warn("the store is not empty, but load assumes that calibrated titles are cold",
			"segment_count", status.Store.SegmentCount)
	}
	// Deriving the start from time.Now keeps its monotonic clock reading.
	if r.start = time.Now(); !r.StartAt.IsZero() {
		r.start = r.start.Add(r.StartAt.Sub(r.start))
	}
	_ = wait.Sleep(ctx, time.Until(r.start))
	r.Logger.Info("replay started", "duration", r.Trace.Duration, "shard", r.Subset, "worker_slots", status.WorkerSlots)
	if r.OnStart != nil {
		r.OnStart(r.start)
	}
	return status, ctx.Err()
}

// playTrace returns at the end of the trace, or when r.ctx is done.
func (r *replay) playTrace() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		applyResult := func() {}
		select {
		case applyResult = <-r.results:
		case <-timer.C:
		case <-r.ctx.Done():
			return
		}
		now := min(time.Since(r.start), r.Trace.Duration)
		r.population.AdvanceTo(now)
		applyResult()
		// One result for each advance would let a generator that has fallen behind start requests faster than it ends them.
		for range len(r.results) {
			(<-r.results)()
		}
		if now == r.Trace.Duration {
			r.population.Finish()
			return
		}
		timer.Reset(min(r.population.PeekTime(), r.Trace.Duration) - time.Since(r.start))
	}
}

// startRequest runs send in a new goroutine, and records how long after its due time that began.
func (r *replay) startRequest(send func()) {
	dueAt := r.population.Now()
	r.requests.Go(func() {
		lag := time.Since(r.start) - dueAt
		send()
		r.results <- func() { r.recorder.RecordLag(dueAt, lag) }
	})
}
