package deadline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/slots"
)

// An image holds its slot for imageStepCount steps. Its viewer requests another one scrubRoundTrip after the response.
const imageStep, imageStepCount, scrubRoundTrip = 20 * time.Millisecond, 5, 50 * time.Millisecond

// scrubbedCluster adds viewers who each request one cold image after another, of a title of their own.
type scrubbedCluster struct {
	*cluster
	onPublished map[segment.Key]func()
	waits       []time.Duration
}

func (c *scrubbedCluster) requestImage(scrubbed segment.TitleRef, index uint32) {
	owner, id, key := c.schedulers[0], demand.ID(scrubbed.Version)+demand.ID(index), scrubbed.Key(segment.TrackStoryboard, index)
	stated, requestedAt := viewer.BuildRequestDemand(viewer.Title{TitleRef: scrubbed}, key, 0, demand.Must, 0), owner.Now()
	stated.Session.Client = scrubbed.TitleHash
	endRequest := func() {
		if c.onPublished[key] != nil {
			delete(c.onPublished, key)
			c.waits = append(c.waits, owner.Now()-requestedAt)
			owner.sendInput(owner.Loop, func(now time.Duration) { owner.core.WithdrawDemand(now, 0, id) })
			owner.RunAfter(scrubRoundTrip, func() { c.requestImage(scrubbed, index+1) })
		}
	}
	c.onPublished[key] = endRequest
	owner.RunAfter(viewer.RequestTimeout, endRequest)
	owner.sendInput(owner.Loop, func(now time.Duration) { owner.core.SetDemand(now, 0, id, stated) })
}

func (c *scrubbedCluster) AddWorker(machine *simulator.Machine) {
	c.cluster.AddWorker(machine)
	added := c.workers[machine.ID]
	added.core = slots.NewManager(slots.Config{Name: fmt.Sprint(machine.ID), SlotCount: 1, SchedulerCount: 1}, imageWorker{added, c})
	added.core.Connect(machine.Now(), 0)
}

type imageWorker struct {
	*worker
	owner *scrubbedCluster
}

func (w imageWorker) StartJob(started claim.Claim, threadCount int) {
	if started.Track != segment.TrackStoryboard {
		w.worker.StartJob(started, threadCount)
		return
	}
	running, stepCount := &job{}, 0
	w.jobs[started.ID] = running
	w.machine.RunEvery(imageStep, imageStep, func() bool {
		if !running.isSuspended {
			stepCount++
		}
		if w.jobs[started.ID] != nil && stepCount == imageStepCount {
			delete(w.jobs, started.ID)
			w.core.HandleEncoded(w.machine.Now(), started.ID)
			w.core.HandlePublished(w.machine.Now(), started.ID, started.Segments.Start, nil)
			if endRequest := w.owner.onPublished[started.Title.Key(started.Track, started.Segments.Start)]; endRequest != nil {
				endRequest()
			}
		}
		return w.jobs[started.ID] != nil
	})
}

// simulateScrubbing returns the report of the viewers who play, and the sorted waits of those who scrub.
func simulateScrubbing(t *testing.T, viewerCount, scrubberCount int) (*report.Report, []time.Duration) {
	replayed, err := workload.BuildTrace(workload.Config{Name: "scatter", ViewerCount: viewerCount, Duration: 2 * time.Minute})
	require.NoError(t, err)
	scrubbed := &scrubbedCluster{onPublished: map[segment.Key]func(){}}
	measured, err := simulator.Run(t.Context(), simulator.Config{
		Trace: replayed, SlotsPerWorker: 1, RoundTrip: simulator.DefaultRoundTrip, PublishDelay: simulator.DefaultPublishDelay,
		Cluster: report.Cluster{WorkerSlots: 50, Encoder: profile.Settings{Name: profile.NameFake, FakeCost: time.Second}},
		NewPolicy: func(simulation *simulator.Simulation) simulator.Policy {
			scrubbed.cluster = New(simulation, Config{SchedulerCount: 1}).(*cluster)
			for number := range scrubberCount {
				added := &title{Title: viewer.Title{TitleRef: segment.NewTitleRef(fmt.Sprint(number), "", "", 0)}}
				scrubbed.titlesByVersion[added.TitleVersion] = added
				simulation.RunAfter(time.Duration(10_000+number)*time.Millisecond, func() { scrubbed.requestImage(added.TitleRef, 0) })
			}
			return scrubbed
		},
	})
	require.NoError(t, err)
	slices.Sort(scrubbed.waits)
	return report.Build(replayed, measured), scrubbed.waits
}

func TestScrubbingViewersDoNotChangeTheWaitsOfOthers(t *testing.T) {
	for _, viewerCount := range []int{25, 45, 65} {
		t.Run(fmt.Sprint(viewerCount), func(t *testing.T) {
			t.Parallel()
			expected, _ := simulateScrubbing(t, viewerCount, 0)
			for _, scrubberCount := range []int{5, 1000} {
				actual, waits := simulateScrubbing(t, viewerCount, scrubberCount)
				t.Logf("peak load %.2f, %d scrubbers: must wait %+v, cold seek %+v, median image wait %s",
					actual.PeakLoad, scrubberCount, actual.MustWait, actual.ColdSeekWait, waits[len(waits)/2])
				require.Zero(t, actual.MustLateCount)
				require.InDelta(t, expected.MustWait.P99, actual.MustWait.P99, 0.05)
				require.InDelta(t, expected.ColdSeekWait.P50, actual.ColdSeekWait.P50, 0.05)
				if scrubberCount == 5 {
					require.Less(t, waits[len(waits)*9/10], 500*time.Millisecond)
				}
			}
		})
	}
}
