package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	auditRequestCount = 32
	// remuxAttemptCount bounds the attempts at a copied segment. Its remux can be refused while all generators audit at once.
	remuxAttemptCount = 5
)

// auditor fetches segments of one trace, and adds them to measured.
type auditor struct {
	Config
	titles []titleState
	// mutex guards measured.
	mutex    sync.Mutex
	measured *report.Measurements
}

// AuditMeasurements fetches and verifies the whole of every ready segment of measured, and adds the results to it.
// The generators divide config.ReadyAtStart between them, which they all play. It stops at the first segment that
// cannot be read, because each of those takes 8 s.
func AuditMeasurements(ctx context.Context, config Config, measured *report.Measurements) error {
	if err := measured.CheckTrace(config.Trace); err != nil {
		return err
	}
	a := &auditor{Config: config, titles: make([]titleState, len(config.Trace.Titles)), measured: measured}
	ready := measured.ListReadySegments()
	ready.AddAll(config.ReadyAtStart)
	if err := a.resolveTitles(ctx, ready); err != nil {
		return err
	}
	ids := a.selectSegments(ready)
	if config.AuditLimit > 0 && len(ids) > config.AuditLimit {
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		ids = ids[:config.AuditLimit]
	}
	measured.Audited = trace.SegmentSet{}
	return requestSegments(ctx, len(ids), auditRequestCount, a.Logger, func(ctx context.Context, index int) error {
		for attempt := 1; ; attempt++ {
			err := a.Gateways.callAny(ctx, index, func(ctx context.Context, gateway *client.Client) error {
				return a.auditSegment(ctx, gateway, ids[index])
			})
			if !isBusy(err) || !ids[index].Track.IsCopied() || attempt == remuxAttemptCount {
				return err
			}
			_ = wait.Sleep(ctx, computeRetryDelay(err))
		}
	})
}

func (a *auditor) resolveTitles(ctx context.Context, segments trace.SegmentSet) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	titles := map[*trace.Title]bool{}
	for stream := range segments {
		titles[a.Trace.Titles[stream.TitleIndex]] = true
	}
	for title := range titles {
		group.Go(func() (err error) {
			a.titles[title.Index].document, err = a.Gateways.getTitle(ctx, title)
			return err
		})
	}
	return group.Wait()
}

// selectSegments adds the audio of ReadyAtStart to ready, and leaves out the other generators' shares of ReadyAtStart.
func (a *auditor) selectSegments(ready trace.SegmentSet) []trace.SegmentID {
	shared := trace.SegmentSet{}
	for stream, indexes := range a.ReadyAtStart {
		shared[stream] = indexes
		if audio := findDefaultTrack(a.titles[stream.TitleIndex].document.AudioTracks); audio != nil {
			stream.Track, _ = segment.ParseTrack(audio.Name)
			shared[stream] = indexes
		}
	}
	ready.AddAll(shared)
	return slices.DeleteFunc(ready.ListSegments(), func(id trace.SegmentID) bool {
		if !shared.Contains(id) {
			return false
		}
		track := a.findTrack(id.Stream)
		return track == nil || int(id.Index) >= track.SegmentCount || !a.measured.Subset.Contains(int(id.Index))
	})
}

func (a *auditor) findTrack(stream trace.Stream) *client.Track {
	title := a.titles[stream.TitleIndex].document
	tracks := slices.Concat(title.Renditions, title.AudioTracks)
	if title.Original != nil {
		tracks = append(append(tracks, title.Original.Track), title.Original.AudioTracks...)
	}
	return findTrack(tracks, func(listed client.Track) bool { return listed.Name == stream.Track.String() })
}

func (a *auditor) auditSegment(ctx context.Context, gateway *client.Client, id trace.SegmentID) error {
	titleID, track := a.Trace.Titles[id.TitleIndex].ID, a.findTrack(id.Stream)
	if track == nil {
		return fmt.Errorf("title %.80q no longer has track %s", titleID, id.Track)
	}
	url := track.FormatSegmentURL(int(id.Index))
	received, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: url})
	if err == nil && !id.Track.IsCopied() { // Viewers have verified the whole of each copied segment.
		err = a.titles[id.TitleIndex].verifySegment(ctx, gateway, titleID, id, track, received.Data)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case isViolation(err):
		a.measured.AddViolation(err.Error())
	case err != nil:
		return fmt.Errorf("read ready segment %s: %w", url, err)
	case received.WasCold && !id.Track.IsCopied():
		a.measured.AddViolation(fmt.Sprintf("ready segment %s was encoded again", url))
	default:
		a.measured.AddVersion(a.Trace, id, computeVersion(received))
		a.measured.Audited.Add(id)
	}
	return nil
}
