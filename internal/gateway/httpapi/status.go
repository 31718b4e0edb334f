package httpapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// reportTimeout bounds the wait for another role's report: operators need an answer most when a node is silent.
const reportTimeout = 2 * time.Second

const confirmationInterval = 20 * time.Millisecond

func (s *server) getStatus(c *call) error {
	ctx, cancel := context.WithTimeout(c.getContext(), reportTimeout)
	defer cancel()
	var store client.StoreStatus
	var storeErr error
	var group sync.WaitGroup
	group.Go(func() { store, storeErr = s.getStoreStatus(ctx) })
	status, schedulerErr := s.Schedulers.GetStatus(ctx)
	status.DamagedTitles = s.removeDeletedTitles(ctx, status.DamagedTitles)
	group.Wait()

	status.Store, status.Gateway = store, s.describeGateway()
	for _, err := range []error{schedulerErr, storeErr} {
		if err != nil {
			status.Errors = append(status.Errors, err.Error())
		}
	}
	s.addNodes(&status)
	for tier, isBusy := range s.Store.GetBackpressure().IsBusy {
		if name := demand.Tier(tier).String(); isBusy && !slices.Contains(status.BusyTiers, name) {
			status.BusyTiers = append(status.BusyTiers, name)
		}
	}
	for offset := range status.HotTitles {
		status.HotTitles[offset].TitleSummary = summarizeTitle(status.HotTitles[offset].ID)
	}
	status.BusyTiers, status.HotTitles = replaceNil(status.BusyTiers), replaceNil(status.HotTitles)
	status.Errors, status.Store.Members = replaceNil(status.Errors), replaceNil(store.Members)
	status.Store.SecondsUntilFull = s.Forecast.AddSamples(time.Now(), store)
	status.Store.IsGrowthUnknown = status.Store.SecondsUntilFull == nil && s.Forecast.HasShortHistory(time.Now())
	health.AssessStatus(&status)
	return c.writeJSON(status)
}

// getStoreStatus confirms an unreachable member until ctx is done if the gateway is congested: it then reads heartbeats late.
func (s *server) getStoreStatus(ctx context.Context) (client.StoreStatus, error) {
	isUnreachable := func(member client.StoreMember) bool { return member.State == storeclient.StateUnreachable }
	for {
		store, err := s.Store.GetStatus(ctx)
		if !s.Sessions.IsCongested() || !slices.ContainsFunc(store.Members, isUnreachable) ||
			wait.Sleep(ctx, confirmationInterval) != nil {
			return store, err
		}
	}
}

// addNodes adds the nodes that the schedulers do not report.
func (s *server) addNodes(status *client.Status) {
	fault := s.Monitor.DescribeFault()
	self := client.Node{
		Name: s.GatewayName, Role: "gateway", Version: buildinfo.GetVersion(), IsHealthy: fault == "", IsRunning: true, Detail: fault,
	}
	if offset := slices.IndexFunc(status.Nodes, func(node client.Node) bool { return node.Name == self.Name }); offset >= 0 {
		status.Nodes[offset] = self
	} else {
		status.Nodes = append(status.Nodes, self)
	}
	for _, member := range status.Store.Members {
		node := client.Node{
			Name: cmp.Or(member.Name, member.Address), Role: "store", Address: member.Address, Version: member.Version,
			IsHealthy: member.State == storeclient.StateHealthy,
			IsRunning: member.State != storeclient.StateUnreachable && member.State != storeclient.StateLost,
		}
		if !node.IsHealthy {
			node.Detail = member.State
		}
		status.Nodes = append(status.Nodes, node)
	}
}

func (s *server) describeGateway() client.GatewayStatus {
	busyWindows := &s.counters.busyWindows
	return client.GatewayStatus{
		Name: s.GatewayName, SessionCount: s.Sessions.CountSessions(), HeldRequestCount: s.Sessions.CountHeldRequests(),
		CacheBytes: s.View.CountCacheBytes(), StoreReadsTotal: s.View.Counters.StoreReads.Load(),
		SegmentsServedTotal: s.counters.segmentsServed.Load(), BusyResponsesTotal: s.counters.problems[problem.Busy].Load(),
		BytesServedTotal: s.counters.bytesServed.Load(), WatchSecondsTotal: s.Sessions.CountWatchSeconds(),
		BusyWindowsTotal: client.ByTier[int64]{
			Must: busyWindows[demand.Must].Load(), Soon: busyWindows[demand.Soon].Load(),
			Background: busyWindows[demand.Background].Load(),
		},
	}
}

func (s *server) getTimeline(c *call) error {
	title, manifest, err := s.resolveAllTracks(c, s.resolveCurrentVersion)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.getContext(), reportTimeout)
	defer cancel()
	// Without a scheduler nothing is demanded or being encoded, and the ready ranges are still right.
	activity, _ := s.Schedulers.GetTimeline(ctx, title.TitleVersion)
	timeline := client.Timeline{Version: s.formatVersion(title.Version), SegmentCount: int(manifest.SegmentCount())}
	for _, info := range manifest.Tracks {
		track := activity[info.Track]
		track.Name = info.Track.String()
		for _, indexes := range s.listReady(title, &info) {
			track.Ready = append(track.Ready, client.IndexRange(indexes))
		}
		for _, ranges := range []*[]client.IndexRange{
			&track.Ready, &track.Encoding, &track.Demanded.Must, &track.Demanded.Soon, &track.Demanded.Background,
		} {
			*ranges = replaceNil(*ranges)
		}
		timeline.Tracks = append(timeline.Tracks, track)
	}
	timeline.Original = s.listCopiedTimelines(title, manifest)
	return c.writeJSON(timeline)
}

func (s *server) explainPosition(c *call) error {
	if err := c.selectTitle(c.query.Get("title")); err != nil {
		return err
	}
	title, manifest, err := s.resolveAllTracks(c, s.resolveCurrentVersion)
	if err != nil {
		return err
	}
	seconds, err := strconv.ParseFloat(c.query.Get("position_s"), 64)
	if duration := convertToSeconds(manifest.Duration); err != nil || !(seconds >= 0 && seconds < duration) {
		return problem.Errorf(codeInvalidRequest,
			"position_s is %.40q, expected at least 0 and less than %g", c.query.Get("position_s"), duration)
	}
	index := segment.ToIndex(convertFromSeconds(seconds, manifest.Duration))
	explanation := client.Explanation{Title: title.ID, Version: s.formatVersion(title.Version), Index: index}
	for _, info := range manifest.Tracks {
		state := client.SegmentExplanation{State: client.StateReady}
		if !s.listReady(title, &info).Contains(index) {
			if state, err = s.Schedulers.Explain(c.getContext(), info.GetKey(title.TitleVersion, index)); err != nil {
				return problem.Errorf(problem.Busy,
					"segment %d of track %s is not ready, and no scheduler answers: %w", index, info.Track, err)
			}
		}
		state.Track, state.Claims = info.Track.String(), replaceNil(state.Claims)
		explanation.Segments = append(explanation.Segments, state)
	}
	explanation.Original = s.explainOriginal(c, title, manifest, convertFromSeconds(seconds, manifest.Duration))
	return c.writeJSON(explanation)
}

func (s *server) listReady(title segment.TitleRef, track *segment.TrackInfo) segment.IndexSet {
	readiness := s.View.AcquireTitle(title.ID, track.GetKey(title.TitleVersion, 0).Title)
	defer readiness.Release()
	return readiness.ListReady(track.Track)
}

// replaceNil makes a nil slice encode as an empty JSON array.
func replaceNil[Element any](elements []Element) []Element {
	if elements == nil {
		return []Element{}
	}
	return elements
}
