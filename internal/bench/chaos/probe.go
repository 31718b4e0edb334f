package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/audit"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	probeTrack      = "360p"
	firstProbeTitle = 2_000_000
	probeRetryDelay = 100 * time.Millisecond
	// maxReportDelay bounds the wait of a fault for a ready report, since another fault may prevent any.
	maxReportDelay = 300 * time.Millisecond
)

// prober makes the requests that viewers do not: cold segments at a fixed rate, whose
// waits bound every interruption, and a second fetch of segments that were just reported ready.
type prober struct {
	config     Config
	history    *history.Writer
	gateways   []*client.Client
	titleCount atomic.Int64
	// readBacks receives the farthest segment of each ready report, and coldReports each response after an encode.
	readBacks   chan history.Segment
	coldReports chan struct{}

	mutex sync.Mutex
	// receivedSegments holds the segments that a client had to wait for, in the order of their arrival.
	receivedSegments []history.Segment
}

func newProber(config Config, recorded *history.Writer) *prober {
	p := &prober{config: config, history: recorded, readBacks: make(chan history.Segment, 64), coldReports: make(chan struct{})}
	recorded.OnEvent = p.observeEvent
	return p
}

func sendIfPossible[Value any](channel chan<- Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

func (p *prober) observeEvent(event *history.Event) {
	if event.Demand != nil && event.Demand.Track == segment.TrackOriginal.String() {
		event.Demand.SegmentSeconds = getOriginalSegmentDuration(event.Demand.Title).Seconds()
	}
	if event.Fetch != nil && event.Fetch.WasCold {
		sendIfPossible(p.coldReports, struct{}{})
		p.mutex.Lock()
		p.receivedSegments = append(p.receivedSegments, event.Fetch.Segment)
		p.mutex.Unlock()
	}
	if event.Demand != nil || event.Fetch != nil && event.Fetch.WasCold && event.Fetch.Client == history.ClientViewer {
		if stream, ready := event.GetReadyRange(); !ready.IsEmpty() {
			sendIfPossible(p.readBacks, history.Segment{Stream: stream, Index: ready.End - 1})
		}
	}
}

// drawReadySegments returns the newest segment that a client has waited for, and two others.
func (p *prober) drawReadySegments(random *rand.Rand) (segments []history.Segment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, ratio := range []float64{1, random.Float64(), random.Float64()} {
		if count := len(p.receivedSegments); count > 0 {
			segments = append(segments, p.receivedSegments[int(ratio*float64(count-1))])
		}
	}
	return segments
}

// waitForSegments returns once clients have waited for minCount segments, or after recoveryTimeout.
func (p *prober) waitForSegments(ctx context.Context, minCount int) {
	hasEnough := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.receivedSegments) >= minCount
	}
	for start := time.Now(); !hasEnough() && time.Since(start) < recoveryTimeout && ctx.Err() == nil; {
		_ = wait.Sleep(ctx, pollInterval)
	}
}

// waitForReadyReport returns when the next new segment reaches a client, the worst moment for a fault.
func (p *prober) waitForReadyReport() {
	select {
	case <-p.coldReports:
	case <-time.After(maxReportDelay):
	}
}

func (p *prober) sendRequests(ctx context.Context, probeInterval time.Duration) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ticks := time.Tick(probeInterval); ; {
		gateway := p.gateways[rand.IntN(len(p.gateways))]
		select {
		case <-ctx.Done():
			return
		case ready := <-p.readBacks:
			requests.Go(func() { p.readBack(ctx, gateway, ready) })
		case <-ticks:
			requests.Go(func() {
				if probe, err := p.findColdSegment(ctx, gateway, probeTrack); err == nil {
					p.fetchUntilReceived(ctx, gateway, probe, history.ClientProbe)
				}
			})
		}
	}
}

func (p *prober) addTitle(ctx context.Context) (string, error) {
	return p.config.provideTitle(ctx, firstProbeTitle+int(p.titleCount.Add(1)))
}

// playSegment requests id in the current version of its title, until it is received or ctx is done.
func (p *prober) playSegment(ctx context.Context, gateway *client.Client, id history.Segment) error {
	for cause := "no response"; ; {
		var failure string
		if title, err := gateway.GetTitle(ctx, id.Title); err != nil {
			failure = err.Error()
		} else {
			id.Version = title.Version
			event, _ := audit.FetchSegment(ctx, gateway, id, history.ClientReadBack)
			if p.history.WriteEvent(event); event.Fetch.Code == "" {
				return nil
			}
			failure = event.Fetch.Error
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s does not play on %s: %s", id, gateway.BaseURL, cause)
		}
		cause = failure
		_ = wait.Sleep(ctx, probeRetryDelay)
	}
}

// findColdSegment returns the first segment of a new title, so that probes spread over the schedulers.
func (p *prober) findColdSegment(ctx context.Context, gateway *client.Client, track string) (history.Segment, error) {
	titleID, err := p.addTitle(ctx)
	if err != nil {
		return history.Segment{}, err
	}
	title, err := gateway.GetTitle(ctx, titleID)
	if err != nil {
		return history.Segment{}, err
	}
	return history.Segment{Stream: history.Stream{Title: titleID, Version: title.Version, Track: track}}, nil
}

func (p *prober) fetchUntilReceived(ctx context.Context, gateway *client.Client, id history.Segment, clientName string) {
	for firstStart := history.NewIntervalSince(time.Now()).Start; ; {
		event, _ := audit.FetchSegment(ctx, gateway, id, clientName)
		event.Fetch.FirstStart = firstStart
		p.history.WriteEvent(event)
		if event.Fetch.Digest != "" || wait.Sleep(ctx, probeRetryDelay) != nil {
			return
		}
	}
}

// readBack fetches a ready segment, and compares a random range of it from a random gateway.
func (p *prober) readBack(ctx context.Context, gateway *client.Client, id history.Segment) {
	event, body := audit.FetchSegment(ctx, gateway, id, history.ClientReadBack)
	if p.history.WriteEvent(event); len(body) == 0 {
		return
	}
	first, gateway := rand.IntN(len(body)), p.gateways[rand.IntN(len(p.gateways))]
	last, start := first+rand.IntN(len(body)-first), time.Now()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, gateway.BaseURL+id.FormatURL(), nil)
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, last))
	response, err := gateway.HTTPClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	part, err := io.ReadAll(response.Body)
	switch digest := strings.Trim(response.Header.Get("ETag"), `"`); {
	case err != nil || response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusGone:
	case response.StatusCode == http.StatusPartialContent && digest != event.Fetch.Digest:
		second := *event.Fetch
		second.Gateway, second.Digest, second.WasCold = gateway.BaseURL, digest, false
		p.history.WriteEvent(history.Event{Interval: history.NewIntervalSince(start), Fetch: &second})
	case !bytes.Equal(part, body[first:last+1]):
		p.history.WriteFailure(checker.Integrity, fmt.Errorf("bytes %d-%d of %s from %s differ from the whole segment (status %d)",
			first, last, id, gateway.BaseURL, response.StatusCode))
	}
}
