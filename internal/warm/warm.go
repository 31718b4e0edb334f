// Package warm encodes ranges of titles ahead of their viewers. It states
// background demand through the public API, as any client could.
package warm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxConcurrentProbes is low because a probe is must work, which competes with viewers.
	maxConcurrentProbes   = 2
	maxConcurrentSessions = 32
	restateInterval       = 500 * time.Millisecond
)

var errReplaced = errors.New("the title has a new version")

// Values of Progress.State.
const (
	StateWarming  = "warming"
	StateBusy     = "waiting: background work is refused as busy"
	StateRetrying = "retrying a failed request"
)

// Request selects the segments to encode.
type Request struct {
	// TitleIDs can also hold the encoded paths of directories.
	TitleIDs []string
	// Renditions names video tracks that every named title must have. A smaller title
	// in a directory supplies its highest one instead. Empty selects all.
	Renditions []string
	// StartSeconds and EndSeconds are media times. The end is clamped to each title.
	StartSeconds, EndSeconds float64
	// OnRetry, unless nil, receives each failed look-up of a title or directory that is repeated. It is called concurrently.
	OnRetry func(error)
}

// Progress is the result of one demand statement.
type Progress struct {
	State           string
	NewlyReadyCount int
}

// Plan is a validated Request.
type Plan struct {
	// SegmentCount is the sum of Progress.NewlyReadyCount over a complete run. A video segment and the audio and
	// subtitles of its session count as one. Run updates it for replaced titles, but never during a call of onProgress.
	SegmentCount int

	gateway *retryingClient
	request Request
	titles  []plannedTitle
	// omissionErr names the directories that could not be listed.
	omissionErr error
}

// plannedTitle holds the demands that cover one version of a title.
type plannedTitle struct {
	selectedTitle
	version string
	demands []client.Demand
}

// NewPlan looks up every title, so that a wrong argument fails before any segment is encoded.
func NewPlan(ctx context.Context, gateway *client.Client, request Request) (*Plan, error) {
	plan := &Plan{gateway: &retryingClient{Client: gateway, onRetry: request.OnRetry}, request: request}
	walk := directoryWalk{gateway: plan.gateway, listingID: rand.Text()}
	titles, err := walk.expandDirectories(ctx, request.TitleIDs)
	if err != nil {
		return nil, err
	}
	plan.omissionErr = errors.Join(walk.omissions...)
	return plan, plan.planTitles(ctx, titles)
}

// planTitles replaces p.titles, and adds their segments to p.SegmentCount.
func (p *Plan) planTitles(ctx context.Context, titles []selectedTitle) error {
	p.titles = make([]plannedTitle, len(titles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentProbes)
	for index, selected := range titles {
		group.Go(func() (err error) {
			p.titles[index], err = p.planTitle(ctx, selected)
			return addTitleToError(selected.id, err)
		})
	}
	err := group.Wait()
	for _, planned := range p.titles {
		for _, demand := range planned.demands {
			p.SegmentCount += countSegments(demand.PositionSeconds, demand.Windows[0].EndSeconds)
		}
	}
	return err
}

func (p *Plan) planTitle(ctx context.Context, selected selectedTitle) (plannedTitle, error) {
	request := p.request
	title, err := p.gateway.getTitle(ctx, selected.id)
	if selected.isInDirectory &&
		(hasProblemCode(err, problem.UnsupportedMedia) || err == nil && title.DurationSeconds <= request.StartSeconds) {
		return plannedTitle{}, nil
	} else if err != nil {
		return plannedTitle{}, err
	}
	if selected.isInDirectory {
		request.Renditions = limitRenditions(request.Renditions, len(title.Renditions))
	}
	demands, err := buildDemands(title, request)
	return plannedTitle{selectedTitle: selected, version: title.Version, demands: demands}, err
}

// limitRenditions replaces the names above the first renditionCount steps of the ladder by the highest of those steps.
func limitRenditions(names []string, renditionCount int) (limited []string) {
	if renditionCount == 0 {
		return nil
	}
	for _, name := range names {
		if track, err := segment.ParseTrack(name); err == nil && track >= segment.Track360p && track <= segment.Track1080p {
			name = segment.Renditions[min(track.Ordinal(), renditionCount-1)].Name
		}
		if !slices.Contains(limited, name) {
			limited = append(limited, name)
		}
	}
	return limited
}

// buildDemands covers the requested tracks with the fewest sessions. A session holds one track of each kind.
func buildDemands(title *client.Title, request Request) ([]client.Demand, error) {
	if request.StartSeconds >= title.DurationSeconds {
		return nil, fmt.Errorf("the range starts at %gs, but the title lasts %gs", request.StartSeconds, title.DurationSeconds)
	}
	renditions, audio, subtitles := listNames(title.Renditions), listNames(title.AudioTracks), listNames(title.SubtitleTracks)
	for _, name := range request.Renditions {
		if !slices.Contains(renditions, name) {
			return nil, fmt.Errorf("rendition %q is not one of %v", name, renditions)
		}
	}
	if len(request.Renditions) > 0 {
		renditions = request.Renditions
	}
	window := client.Window{
		Tier:         client.TierBackground,
		StartSeconds: request.StartSeconds - math.Mod(request.StartSeconds, segment.Duration.Seconds()),
		EndSeconds:   min(request.EndSeconds, title.DurationSeconds),
	}
	demands := make([]client.Demand, max(len(renditions), len(audio), len(subtitles)))
	for index := range demands {
		demands[index] = client.Demand{
			Title: title.ID, PositionSeconds: window.StartSeconds, Windows: []client.Window{window},
			Rendition: selectName(renditions, index), Audio: selectName(audio, index), Subtitles: selectName(subtitles, index),
		}
	}
	return demands, nil
}

func listNames(tracks []client.Track) (names []string) {
	for _, track := range tracks {
		names = append(names, track.Name)
	}
	return names
}

func selectName(names []string, index int) string {
	if len(names) == 0 {
		return ""
	}
	return names[index%len(names)]
}

// Run returns when every segment is ready, or on the first permanent failure. It calls
// onProgress concurrently. A title that gets a new version meanwhile is planned again. If a directory
// could not be listed, it fails after the other titles are ready.
func (p *Plan) Run(ctx context.Context, onProgress func(Progress)) error {
	var readyCount atomic.Int64
	for len(p.titles) > 0 {
		replaced, err := p.runSessions(ctx, func(progress Progress) {
			readyCount.Add(int64(progress.NewlyReadyCount))
			onProgress(progress)
		})
		if err != nil {
			return err
		}
		p.SegmentCount = int(readyCount.Load())
		if err := p.planTitles(ctx, replaced); err != nil {
			return err
		}
	}
	return p.omissionErr
}

// runSessions returns the titles that are incomplete because they have a new version.
func (p *Plan) runSessions(ctx context.Context, onProgress func(Progress)) (replaced []selectedTitle, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSessions)
	isReplaced := make([]atomic.Bool, len(p.titles))
	for index, planned := range p.titles {
		for _, demand := range planned.demands {
			group.Go(func() error {
				err := p.runSession(ctx, planned.version, demand, onProgress)
				if errors.Is(err, errReplaced) || err != nil && p.hasNewVersion(ctx, planned) {
					isReplaced[index].Store(true)
					return nil
				}
				return addTitleToError(demand.Title, err)
			})
		}
	}
	err = group.Wait()
	for index, planned := range p.titles {
		if isReplaced[index].Load() {
			replaced = append(replaced, planned.selectedTitle)
		}
	}
	return replaced, err
}

// hasNewVersion explains a refusal of a position or track that only the planned version has.
func (p *Plan) hasNewVersion(ctx context.Context, planned plannedTitle) bool {
	title, err := p.gateway.GetTitle(ctx, planned.id)
	return err == nil && title.Version != planned.version
}

func (p *Plan) runSession(ctx context.Context, version string, demand client.Demand, onProgress func(Progress)) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	sessionID := "warm-" + rand.Text()
	// If the request fails, the demand expires after its TTL.
	defer func() { _ = p.gateway.DeleteSession(context.WithoutCancel(ctx), sessionID) }()
	window := demand.Windows[0]
	for readyUntil, policy := window.StartSeconds, (retryPolicy{}); ; {
		progress := Progress{State: StateRetrying}
		result, err := p.gateway.PutDemand(ctx, sessionID, demand)
		switch {
		case policy.shouldRetry(err):
		case err != nil:
			return err
		case result.Version != "" && result.Version != version:
			return errReplaced
		default:
			previous := readyUntil
			readyUntil = min(max(result.ReadyUntilSeconds, previous), window.EndSeconds)
			progress = Progress{State: getState(result), NewlyReadyCount: countSegments(previous, readyUntil)}
		}
		onProgress(progress)
		if readyUntil == window.EndSeconds {
			return nil
		}
		if progress == (Progress{State: StateWarming}) {
			if err := p.findFailure(ctx, demand, readyUntil); err != nil {
				return err
			}
		}
		if wait.Sleep(ctx, restateInterval) != nil {
			return ctx.Err()
		}
	}
}

// findFailure returns the cause if a demanded segment at positionSeconds has failed its last attempt.
func (p *Plan) findFailure(ctx context.Context, demand client.Demand, positionSeconds float64) error {
	explanation, err := p.gateway.ExplainPosition(ctx, demand.Title, positionSeconds)
	if err != nil {
		if isRetryable(err) {
			return nil
		}
		return err
	}
	tracks := []string{demand.Rendition, demand.Audio, demand.Subtitles}
	for _, explained := range explanation.Segments {
		if explained.State == client.StateFailed && slices.Contains(tracks, explained.Track) {
			return fmt.Errorf("segment %d of %s failed: %s", explanation.Index, explained.Track, explained.Failure)
		}
	}
	return nil
}

func getState(result *client.DemandResult) string {
	if slices.ContainsFunc(result.Windows, func(window client.WindowStatus) bool { return window.Status == client.StatusBusy }) {
		return StateBusy
	}
	return StateWarming
}

// countSegments requires that startSeconds is the start of a segment.
func countSegments(startSeconds, endSeconds float64) int {
	return int(math.Ceil((endSeconds - startSeconds) / segment.Duration.Seconds()))
}

func addTitleToError(id string, err error) error {
	if err != nil {
		return fmt.Errorf("title %s: %w", id, err)
	}
	return nil
}
