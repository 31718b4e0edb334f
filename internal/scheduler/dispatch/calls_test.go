package dispatch_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	randomDemandCount  = 40
	randomGatewayCount = 2
)

var randomTracks = []segment.Track{
	segment.Track360p, segment.Track720p, segment.Track1080p, segment.NewTrack(segment.KindAudio, 0),
	segment.NewTrack(segment.KindSubtitles, 0), segment.TrackManifest,
}

// FuzzDispatcherCalls checks that no order of inputs panics, and that every report can be built and encoded after each.
// Unlike in FuzzCluster, many viewers share segments, sessions wait, and most workers can be lost for a long time.
func FuzzDispatcherCalls(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := newCluster(t, seed)
		c.extraJobCount = randomDemandCount
		for range 600 {
			c.injectEvent()
			for index, receiver := range c.schedulers {
				c.relayBalances(receiver)
				c.injectCall(receiver, fmt.Sprint(index))
				c.inspectScheduler(receiver, fmt.Sprint(index))
			}
			c.advanceTick()
		}
	})
}

func (c *cluster) relayBalances(receiver *clusterScheduler) {
	state := ledger.GatewayState{AdmissionRate: math.Inf(1)}
	for _, sender := range c.schedulers {
		state.Balances = append(state.Balances, sender.BuildBalance())
	}
	receiver.SetGatewayState(gatewayID, state)
}

// injectCall uses other gateways than injectEvent, whose demands keep their sessions.
func (c *cluster) injectCall(receiver *clusterScheduler, titleID string) {
	gateway := dispatch.GatewayID(gatewayID + 1 + c.random.IntN(randomGatewayCount))
	id := demand.ID(c.random.IntN(randomDemandCount))
	switch kind := c.random.IntN(400); {
	case kind == 0:
		receiver.RemoveGateway(c.now, gateway)
	case kind == 1:
		receiver.ResetReadiness(c.now)
		receiver.Subscribe(newTitle(titleID).TitleVersion)
	case kind == 2 && c.random.IntN(4) == 0:
		receiver.queueStoreEvent(model.Event{Kind: model.EventRetired, Title: newTitle(titleID).TitleVersion})
	case kind == 3:
		for _, lost := range c.workers[c.random.IntN(2):] {
			lost.pausedUntil = c.now + 10*time.Second
		}
	case kind < 8:
		receiver.SetStoreBackpressure(demand.Backpressure{IsBusy: [demand.TierCount]bool{false, kind == 4, kind < 6}})
		receiver.SetStoreCapacity(model.PublishCapacity{BytesPerSecond: float64(c.random.IntN(3) << 20)})
	case kind < 12:
		receiver.AddDelaySample(time.Duration(c.random.IntN(2)) * 5 * time.Second)
	case kind < 25:
		receiver.WithdrawDemand(c.now, gateway, id)
	case kind < 35:
		receiver.HandOverDemand(c.now, gateway, id)
	case kind < 50:
		c.markReady(c.drawKey(titleID))
	case kind < 200:
		receiver.SetDemand(c.now, gateway, id, c.drawDemand(titleID, id))
	}
}

// drawKey prefers a few positions, which many viewers then share.
func (c *cluster) drawKey(titleID string) segment.Key {
	index := min(c.random.Uint32N(5)*50+c.random.Uint32N(4), segmentCount-1)
	return newTitle(titleID).Key(randomTracks[c.random.IntN(len(randomTracks))], index)
}

func (c *cluster) drawDemand(titleID string, id demand.ID) demand.Demand {
	key := c.drawKey(titleID + []string{"", "", "a", "b"}[c.random.IntN(4)])
	stated := newDemand(titleID, key.Index, c.random.IntN(demand.TierCount+1))
	if key.Title != stated.Title.TitleVersion {
		stated.Title = segment.TitleRef{TitleVersion: key.Title, ID: "other"}
	}
	stated.Tracks, stated.SegmentCount = []segment.Track{key.Track}, segmentCount
	stated.Rate = []float64{0, 1e-12, 1, 1, 4}[c.random.IntN(5)]
	stated.Position += time.Duration(c.random.Int64N(int64(segment.Duration)))
	stated.SourceCosts, stated.CopiesAudio = buildSourceCosts(key.Index, c.keyframeInterval), c.random.IntN(2) == 0
	stated.Session = demand.Session{
		ID: id / 2, Client: uint64(id / 2 % 3), Stage: demand.Stage(c.random.IntN(3)), State: demand.SessionState(c.random.IntN(3)),
	}
	switch {
	case key.Track == segment.TrackManifest:
		stated.Position, stated.SourceCosts, stated.SegmentCount = 0, nil, 0
		stated.Windows = []demand.Window{{Tier: demand.Tier(c.random.IntN(2)), Range: segment.Range{End: 1}}}
	case key.Track.Kind() == segment.KindVideo && c.random.IntN(2) == 0:
		stated.Tracks = append(stated.Tracks, segment.NewTrack(segment.KindAudio, 0))
	}
	if c.random.IntN(4) == 0 && key.Track != segment.TrackManifest {
		indexes := segment.Range{Start: key.Index - min(key.Index, c.random.Uint32N(5)), End: key.Index + 1}
		added := demand.Window{Tier: demand.Tier(c.random.IntN(demand.TierCount)), Range: indexes}
		stated.Windows = append(slices.Clone(stated.Windows), added)
	}
	return stated
}

func (c *cluster) inspectScheduler(inspected *clusterScheduler, titleID string) {
	key := c.drawKey(titleID)
	reports := []any{inspected.ExplainSegment(c.now, key), inspected.GetBackpressure()}
	if c.random.IntN(10) == 0 {
		status, _ := inspected.BuildStatus(func() {})
		reports = append(reports, status, inspected.BuildTimeline(key.Title))
	}
	_, err := json.Marshal(reports)
	require.NoError(c.t, err)
}
