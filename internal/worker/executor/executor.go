// Package executor carries out a worker's claims: it opens the source, runs the
// encoder and publishes the result. It makes no scheduling decision.
package executor

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/provenance"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const publishTimeout = time.Minute

// Store is the part of storeclient.Client that the executor uses.
type Store interface {
	provenance.Store
	AfterEpoch(epoch uint64, onEnd func()) (stop func() bool)
}

// Sealer is the part of keyring.Keyring that the executor uses.
type Sealer interface {
	storeclient.Sealer
	SealWithDigest(key segment.Key, digest segment.Digest, plaintext []byte) ([]byte, error)
}

// Config holds the executor's collaborators.
type Config struct {
	Catalog source.Catalog
	Encoder encoder.Encoder
	// Profile is profile.Settings.Profile of Encoder.
	Profile string
	Store   Store
	// Sealer is required only for encrypted titles.
	Sealer Sealer
	// StoresOnlyDigests publishes the digest of each copied segment instead of its bytes, which saves over 99% of
	// the writes. It is off by default because those segments then need the source and a worker. Turn it on if the
	// source is durable: see journal/originals.md.
	StoresOnlyDigests bool
	// TrustsOlderCopies is that of provenance.Config.
	TrustsOlderCopies bool
	// MemoryLimit and SlotCount size the caches and queues. Zero is no limit, and one slot.
	MemoryLimit memory.Limit
	SlotCount   int
}

// Task is one claim: a run of segments, or the probe, scan or index pass that publishes an object of a metadata track.
type Task struct {
	Title    segment.TitleRef
	Track    segment.Track
	Segments segment.Range
	// AudioTrack and AudioSegments are those of claim.Claim.
	AudioTrack    segment.Track
	AudioSegments segment.Range
	// NeedsCompleteProbe is that of claim.Claim.
	NeedsCompleteProbe bool
	// ScanStart is that of claim.Claim.
	ScanStart   uint32
	RequestScan ScanRequester
	// GetBusyTime returns the time for which the task has had a core, and OnDamage precedes the
	// OnEncoded of a damaged title. Only an index pass needs them.
	GetBusyTime func() time.Duration
	OnDamage    func(damage error)
	// PartsToJoin, if set, holds the result of each part of the one segment, which then needs no encode.
	PartsToJoin [][]byte
	// Part, NextParts, Tier, IsBlocking, Threads and Suspension are passed on to encoder.Job.
	Part       segment.Part
	NextParts  []segment.Part
	Tier       demand.Tier
	IsBlocking bool
	Threads    int
	Suspension *encoder.Suspension
	// IsDue means that the first segment is about to enter a must window, so its publish ranks with those of must work.
	IsDue bool
	// Slack is that of the claim. It ranks the publishes of soon work, which must not wait past its deadline.
	Slack time.Duration
	// OnOpened, if set, is called when the source is open and its manifest loaded.
	OnOpened func()
	// OnBlocked, if set, is called when the task starts and stops waiting for the source or the store.
	OnBlocked func(isBlocked bool)
	// OnHeld is called when the output starts and stops waiting for a scan. If it is nil, the task fails instead of waiting.
	OnHeld func(isHeld bool)
	// OnEncoded is called, before Execute returns, when a segment's encode ends.
	// encodedPart is the result of a task for a part, and otherwise nil.
	OnEncoded func(index uint32, encodedPart []byte)
	// OnPublished is called once for each whole segment, from another goroutine and
	// possibly after Execute has returned. A nil err means that the segment is
	// ready, whichever worker's version won.
	OnPublished func(index uint32, err error)

	// file, monitor, usedProbe and isIndexed are set by Execute. isIndexed describes the manifest of the task's latest job.
	file      *provenance.File
	monitor   *inputMonitor
	usedProbe *atomic.Pointer[usedProbe]
	isIndexed *atomic.Bool
	// waitForComparison, if set, is the result of provenance.File.StartComparison.
	waitForComparison func() error
	// isRebuild means that the store has the digest of the one segment.
	isRebuild bool
	// prefersFewRequests sends each index page of a probe once, to a store node that writes its copies.
	prefersFewRequests bool
	// pagesEpoch, if set, is the epoch in which the publish of a probe began. All its objects must commit in that history.
	pagesEpoch *uint64
	// indexRecord, if set, is published after the first manifest of a version, unless that of another probe wins.
	indexRecord []byte
}

func (t Task) reportOpened() {
	if t.OnOpened != nil {
		t.OnOpened()
	}
}

// Executor runs tasks concurrently.
type Executor struct {
	config     Config
	guard      *provenance.Guard
	manifests  *otter.Cache[cacheKey, *segment.Manifest]
	indexPages *otter.Cache[cacheKey, []byte]
	// lastIndexes is used by findLastIndex, and bypassedManifests by bypassManifest.
	lastIndexes       *otter.Cache[cacheKey, lastManifest]
	bypassedManifests *otter.Cache[cacheKey, time.Time]
	upgrades          singleflight.Group
	scanStates        *otter.Cache[cacheKey, *scanState]
	// remuxCount is the number of remuxes in progress.
	remuxCount atomic.Int64

	remuxBudget     *fairshare.Limiter[string]
	publishQueue    *semaphore.Weighted
	digestOffers    *semaphore.Weighted
	publishes       sync.WaitGroup
	publishContext  context.Context
	cancelPublishes context.CancelFunc
}

// New returns an executor. The caller must Close it.
func New(config Config) *Executor {
	publishContext, cancel := context.WithCancel(context.Background())
	return &Executor{
		config: config, manifests: newManifestCache(config), indexPages: newIndexPageCache(config),
		lastIndexes: newLastIndexCache(), bypassedManifests: newBypassCache(),
		remuxBudget:    newRemuxBudget(config.MemoryLimit),
		publishQueue:   semaphore.NewWeighted(scaleBudget(publishQueueBytes, config.MemoryLimit)),
		digestOffers:   semaphore.NewWeighted(maxDigestOfferCount),
		publishContext: publishContext, cancelPublishes: cancel, scanStates: newScanStateCache(config.MemoryLimit),
		guard: provenance.NewGuard(provenance.Config{
			Catalog: config.Catalog, Store: config.Store, Profile: config.Profile, TrustsOlderCopies: config.TrustsOlderCopies,
		}),
	}
}

// Close cancels the pending publishes and waits for them to end.
func (e *Executor) Close() {
	e.cancelPublishes()
	e.publishes.Wait()
}

// Execute returns when the task's last encode ends, which frees the slot.
// Cancelling ctx stops the encode, but finished segments are still published.
func (e *Executor) Execute(ctx context.Context, task Task) error {
	switch {
	case task.Track == segment.TrackManifest:
		return e.useSource(ctx, task, e.probeTitle)
	case task.Track == segment.TrackIndexRecord:
		return e.useSource(ctx, task, e.indexTitle)
	case task.Track.IsScan():
		return e.useSource(ctx, task, e.scanSource)
	default:
		return e.useSource(ctx, task, e.encodeSegments)
	}
}

// useSource calls use with the name of the task's title, while task.file is open.
func (e *Executor) useSource(ctx context.Context, task Task, use func(ctx context.Context, task Task, name string) error) error {
	title := task.Title
	if segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, title.Generation) != title {
		return fmt.Errorf("version %s of title %s is not for profile %s: gateways and workers need the same --encoder",
			title.Version, title.ID, e.config.Profile)
	}
	name, err := segment.DecodeTitleID(title.ID)
	if err != nil {
		return problem.Errorf(problem.TitleNotFound, "%w", err)
	}
	task.monitor, task.usedProbe = cmp.Or(task.monitor, newInputMonitor(task.OnBlocked)), &atomic.Pointer[usedProbe]{}
	task.isIndexed = &atomic.Bool{}
	e.startIndexPrefetch(ctx, task, name)
	file, err := monitorRead(task.monitor, func() (source.File, error) {
		return e.config.Catalog.Open(ctx, name, title.GetSourceRevision())
	})
	if err != nil {
		return err
	}
	defer file.Close()
	task.file = e.guard.TrackFile(title, file)
	if task.Tier == demand.Background {
		ctx = source.MarkBackground(ctx)
	}
	if task.mayReadFromPeers() {
		ctx = source.MarkDeferrable(ctx)
	}
	return e.useDigests(ctx, task, file, func(ctx context.Context) (err error) {
		if err = use(ctx, task, name); e.bypassManifest(ctx, task, err) {
			err = use(ctx, task, name)
		}
		return e.explainFailure(ctx, task, err)
	})
}

func (e *Executor) buildJob(ctx context.Context, task Task, name string) (encoder.Job, error) {
	manifest, err := monitorRead(task.monitor, func() (*segment.Manifest, error) {
		if task.isRebuild {
			return e.loadTaskManifest(ctx, task, name)
		}
		return e.loadCurrentManifest(ctx, task, name)
	})
	if err != nil {
		return encoder.Job{}, fmt.Errorf("load the manifest of title %s: %w", task.Title.ID, err)
	}
	if !manifest.HasSegments(task.Track, task.Segments) {
		return encoder.Job{}, fmt.Errorf("title %s has no segments %v in track %s", task.Title.ID, task.Segments, task.Track)
	}
	manifest, loadPage := e.preferIndexedParent(ctx, task, name, manifest)
	task.isIndexed.Store(manifest.IsIndexed())
	return encoder.Job{
		Title: task.Title, Manifest: manifest, File: task.getEncoderFile(), Track: task.Track, Segments: task.Segments, Part: task.Part,
		Tier: task.Tier, IsBlocking: task.IsBlocking, Threads: max(task.Threads, 1), Suspension: task.Suspension,
		NextParts: task.NextParts, LoadIndexPage: loadPage,
		Scans: e.newScanControl(ctx, task, manifest),
	}, nil
}

func (e *Executor) encodeSegments(ctx context.Context, task Task, name string) error {
	if task.Part.IsWhole() {
		task.waitForComparison = task.file.StartComparison(ctx)
	}
	job, err := e.buildJob(ctx, task, name)
	if err != nil {
		return err
	}
	task.reportOpened()
	// The next run can start on any worker.
	defer e.storeFrontier(task, e.ensureScanState(task.Title), encoder.ScanKeyframes, segment.Duration)
	publish := e.newPublisher(ctx, task)
	switch {
	case task.PartsToJoin != nil:
		joined, err := e.joinParts(ctx, job, task.file, task.PartsToJoin)
		if err != nil {
			return err
		}
		return publish(task.Segments.Start, joined)
	case task.Part.IsWhole():
		audio := e.startAudioCopier(ctx, task, name)
		defer audio.waitForCopies()
		audio.copySegment(task.Segments.Start)
		return e.config.Encoder.Encode(ctx, job, func(index uint32, data []byte) error {
			defer audio.copySegment(index + 1)
			return publish(index, data)
		})
	default:
		return e.config.Encoder.Encode(ctx, job, func(index uint32, data []byte) error {
			if err := e.checkUsedProbe(ctx, task); err != nil {
				return err
			}
			packed, err := monitorRead(task.monitor, func() ([]byte, error) { return e.packPart(ctx, job, task.file, data) })
			if err == nil {
				task.OnEncoded(index, packed)
			}
			return err
		})
	}
}

// newPublisher returns the function that takes the whole segments of task.
func (e *Executor) newPublisher(ctx context.Context, task Task) func(index uint32, data []byte) error {
	return func(index uint32, data []byte) error {
		return e.enqueuePublish(ctx, task, index, len(data), func(ctx context.Context) error {
			return e.publishObject(ctx, task, task.Track, index, data)
		})
	}
}

// enqueuePublish waits for the comparison of the source and for capacity in the queue, then runs publish in the background.
// A comparison within the publish would fill the queue of all titles, and look like an outage of the store.
func (e *Executor) enqueuePublish(
	ctx context.Context, task Task, index uint32, size int, publish func(context.Context) error,
) error {
	if task.waitForComparison != nil {
		if _, err := monitorRead(task.monitor, func() (any, error) { return nil, task.waitForComparison() }); err != nil {
			return err
		}
	}
	weight := min(max(int64(size), minTaskBytes), scaleBudget(publishQueueBytes, e.config.MemoryLimit))
	// TryAcquire succeeds even if ctx is done, so a finished encode is not discarded.
	if !e.publishQueue.TryAcquire(weight) {
		if err := e.publishQueue.Acquire(ctx, weight); err != nil {
			return err
		}
	}
	encodeReported := make(chan struct{})
	e.publishes.Go(func() {
		ctx, cancel := context.WithTimeout(e.publishContext, publishTimeout)
		defer cancel()
		err := publish(ctx)
		e.publishQueue.Release(weight)
		<-encodeReported
		task.OnPublished(index, err)
	})
	// OnEncoded starts the next job. The goroutine started last runs next on this thread, while another thread is slow to wake.
	task.OnEncoded(index, nil)
	close(encodeReported)
	return nil
}

func (e *Executor) publishObject(ctx context.Context, task Task, track segment.Track, index uint32, data []byte) error {
	_, _, err := e.commitObject(ctx, task, task.Title.Key(track, index), data)
	return err
}

// commitObject makes key ready, and reports whether winner holds this data.
func (e *Executor) commitObject(
	ctx context.Context, task Task, key segment.Key, data []byte,
) (winner model.Entry, isWinner bool, err error) {
	content := storeclient.Content{
		Data: data, IsSealed: task.file.IsEncrypted(), UsesCoordinator: task.prefersFewRequests,
		Series: new(task.Title.Generation.GetSeries()),
	}
	if task.Tier != demand.Must && !task.IsDue {
		content.IsDeferrable, content.Slack = task.Tier == demand.Background, task.Slack
	}
	err = e.runWhileProbeIsStored(ctx, task, func(ctx context.Context, epoch *uint64) (err error) {
		content.Epoch = cmp.Or(task.pagesEpoch, epoch)
		winner, isWinner, err = task.file.Publish(ctx, key, &content)
		return err
	})
	if err != nil {
		return winner, false, err
	}
	return winner, isWinner, cmp.Or(task.file.ConfirmPublish(ctx, content.Provenance), e.checkUsedProbe(ctx, task))
}
