package peercache

import (
	"context"
	"errors"

	"github.com/dimora/playhead/api/gatewaypb"
)

var errIsLister = errors.New("this gateway lists the source")

// TitleList is the list of all titles that a gateway offers to the others, as titleindex.Index does.
type TitleList interface {
	HasList() bool
	// StartScans makes the gateway get a list, and keep it current.
	StartScans()
	SendList(digest uint64, stream gatewaypb.CacheService_ListTitlesServer) error
}

func (s *server) ListTitles(request *gatewaypb.ListTitlesRequest, stream gatewaypb.CacheService_ListTitlesServer) error {
	if err := s.checkCall(request.GetPeerId()); err != nil {
		return err
	}
	return s.group.config.Titles.SendList(request.GetDigest(), stream)
}

// RequestTitles is a titleindex.ListRequester. The call also ends when the other gateway is excluded.
func (g *Group) RequestTitles(ctx context.Context, digest uint64) (gatewaypb.CacheService_ListTitlesClient, error) {
	lister, period := g.findLister()
	if lister == nil {
		return nil, errIsLister
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(period.Context, cancel)
	context.AfterFunc(ctx, func() { stopWatching() })
	return lister.client.ListTitles(ctx, &gatewaypb.ListTitlesRequest{PeerId: lister.ID, Digest: digest})
}

// findLister returns the gateway with the highest ID among those that have a list, or among all, and nil for this one.
// So a new gateway causes no scan, and requests form no cycle.
func (g *Group) findLister() (lister *peer, period *healthyPeriod) {
	maxID, hasList := g.self.ID, g.config.Titles.HasList()
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for _, candidate := range g.peers {
		health, candidateHasList := candidate.health.Load(), candidate.hasTitleList.Load()
		if health != nil && (candidateHasList && !hasList || candidateHasList == hasList && candidate.ID > maxID) {
			lister, period, maxID, hasList = candidate, health, candidate.ID, candidateHasList
		}
	}
	return lister, period
}
