package schedulerbench

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/executor"
)

// A title's version tells a scheduler's store how much of the title is ready.
const (
	readyVersion segment.Version = iota
	coldVersion
)

const (
	titleSegmentCount = 1 << 20
	// firstColdIndex is the end of the soon window at position 0. In a longer window, segments would accumulate into runs.
	firstColdIndex uint32 = 12
	// connectTime precedes the first statement.
	connectTime = 2 * time.Second
)

// population is the viewers, and the executor of all workers. Each viewer plays its
// own title and restates demand once per segment. On a cold title, each statement
// adds one missing segment to the end of the soon window.
type population struct {
	titles     []segment.TitleRef
	schedulers []*schedulerProcess
	slotTime   time.Duration
	startedAt  time.Time

	mutex sync.Mutex
	// statedAt holds the time of the statement of each segment that is not claimed yet.
	statedAt map[segment.Key]time.Duration
	measurements
}

type measurements struct {
	latencies                      histogram.Histogram
	statementCount, duplicateCount int64
}

func newPopulation(settings config, schedulers []*schedulerProcess) *population {
	viewers := &population{
		schedulers: schedulers, slotTime: settings.slotTime, startedAt: time.Now().Add(connectTime),
		statedAt: map[segment.Key]time.Duration{},
	}
	coldCount := settings.claimsPerSecond * int(segment.Duration/time.Second)
	for number := range settings.viewerCount {
		title := segment.NewTitleRef("title-"+strconv.Itoa(number), "revision", "profile", 0)
		if title.Version = readyVersion; number*coldCount%settings.viewerCount < coldCount {
			title.Version = coldVersion
		}
		viewers.titles = append(viewers.titles, title)
	}
	return viewers
}

// stateDemand plays the viewers of one gateway, evenly spread in time, until ctx is done.
func (p *population) stateDemand(ctx context.Context, router *schedulerclient.Router, gateway int) {
	tracks := []segment.Track{segment.Track720p}
	for position := time.Duration(0); ctx.Err() == nil && gateway < len(p.titles); position += segment.Duration {
		windows := demand.BuildDefaultWindows(position, 1, titleSegmentCount)[:demand.Background]
		windows[demand.Soon].End = segment.ToIndex(position) + firstColdIndex
		for number := gateway; number < len(p.titles); number += gatewayCount {
			time.Sleep(time.Until(p.startedAt.Add(position + segment.Duration*time.Duration(number)/time.Duration(len(p.titles)))))
			p.recordStatement(p.titles[number].Key(tracks[0], windows[demand.Soon].End-1))
			router.SetDemand(demand.ID(number), demand.Demand{
				Title: p.titles[number], Tracks: tracks, Position: position, Rate: 1, Windows: windows, SinceSeek: position,
			})
		}
	}
}

func (p *population) recordStatement(last segment.Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statementCount++
	if last.Title.Version == coldVersion && last.Index >= firstColdIndex {
		p.statedAt[last] = time.Since(p.startedAt)
	}
}

func (p *population) recordClaim(key segment.Key) {
	now := time.Since(p.startedAt)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if statedAt, isFirstClaim := p.statedAt[key]; isFirstClaim {
		delete(p.statedAt, key)
		p.latencies.Add(now - statedAt)
	} else {
		p.duplicateCount++
	}
}

// Execute implements worker.Executor.
func (p *population) Execute(ctx context.Context, task executor.Task) error {
	key := task.Title.Key(task.Track, task.Segments.Start)
	p.recordClaim(key)
	time.Sleep(p.slotTime)
	task.OnEncoded(key.Index, nil)
	select {
	case findOwner(p.schedulers, key.Title).readyKeys <- key:
	case <-ctx.Done():
	}
	task.OnPublished(key.Index, nil)
	return nil
}

func (p *population) takeMeasurements() (taken measurements) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken, p.measurements = p.measurements, measurements{}
	return taken
}
