package schedulerpb

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/segment"
)

// SchedulerStatus is the document that InspectionService.GetStatus returns.
type SchedulerStatus struct {
	// Status holds the scheduler's part of the cluster status. Its first node is the scheduler.
	Status client.Status `json:"status"`
	// MustWaits holds the recent cold must waits.
	MustWaits histogram.Histogram `json:"must_waits"`
	// Audiences is keyed by gateway name. SumAudiences moves their ViewerCounts and Waits to Viewers.
	Audiences map[string]Audience `json:"audiences"`
	Viewers   Audience            `json:"viewers"`
}

// SumAudiences keeps the document small in a cluster with many gateways.
func (s *SchedulerStatus) SumAudiences() {
	s.Viewers.ViewerCounts = map[string]int{}
	for name, audience := range s.Audiences {
		s.Viewers.Waits.Merge(audience.Waits)
		for id, count := range audience.ViewerCounts {
			s.Viewers.ViewerCounts[id] += count
		}
		s.Audiences[name] = Audience{DeferredCount: audience.DeferredCount, RemuxLimit: audience.RemuxLimit}
	}
	s.Viewers.KeepHotTitles()
}

// ReportedTitleCount exceeds the titles of a status, because gateways and schedulers differ in their most watched ones.
const ReportedTitleCount = 50

// KeepHotTitles leaves the ReportedTitleCount titles with the most viewers in ViewerCounts.
func (a *Audience) KeepHotTitles() {
	ids := a.SortTitles()
	for _, id := range ids[min(len(ids), ReportedTitleCount):] {
		delete(a.ViewerCounts, id)
	}
}

// SortTitles returns the keys of ViewerCounts, highest count first.
func (a *Audience) SortTitles() []string {
	return slices.SortedFunc(maps.Keys(a.ViewerCounts), func(left, right string) int {
		return cmp.Or(a.ViewerCounts[right]-a.ViewerCounts[left], cmp.Compare(left, right))
	})
}

// GatewayReport is the document that a gateway passes to InspectionService.ExchangeReports.
type GatewayReport struct {
	GatewayName string   `json:"gateway_name"`
	Audience    Audience `json:"audience"`
	// Peer is zero if the gateway does not share its cache.
	Peer Peer `json:"peer"`
	// Departures is the scheduler's previous answer, received DeparturesAge ago. It outlasts the scheduler's restart.
	Departures    Departures    `json:"departures"`
	DeparturesAge time.Duration `json:"departures_age_ns"`
}

// DamageReport is the document of InspectionService.ReportDamage: the workers have failed to copy a segment of a damaged title.
type DamageReport struct {
	TitleID string `json:"title_id"`
	// Without Detail, the report ends the listing of the title, unless its damage is that of Version, which can be zero.
	Detail  string          `json:"detail"`
	Version segment.Version `json:"version,omitzero"`
}

// Peer is a gateway that shares its cache.
type Peer struct {
	// ID is unique for each start of a gateway.
	ID      uint64 `json:"id"`
	Address string `json:"address"`
}

// ReportReply is the document that InspectionService.ExchangeReports returns.
type ReportReply struct {
	Departures
	Peers []Peer `json:"peers"`
	// GatewayNames lists the gateways that have a demand stream.
	GatewayNames []string `json:"gateway_names"`
}

// Audience describes a gateway's viewers who state no demand to a scheduler, such as those of originals.
type Audience struct {
	// ViewerCounts is keyed by title ID, and has only the most watched titles.
	ViewerCounts map[string]int `json:"viewer_counts"`
	// Waits holds the recent waits for copied segments that were not ready.
	Waits histogram.Histogram `json:"waits,omitzero"`
	// DeferredCount is the number of sessions that wait for the gateway's own capacity, or for an original.
	DeferredCount int64 `json:"deferred_count,omitempty"`
	// RemuxLimit is the client.Status.AdmissionLimit of those that wait for an original, or else empty.
	RemuxLimit string `json:"remux_limit,omitempty"`
}

// Departures lists the nodes that left without draining, and have not been replaced.
type Departures struct {
	Gateways []Departure `json:"gateways"`
	Workers  []Departure `json:"workers"`
}

// Departure is a node that left Age ago.
type Departure struct {
	// NodeCount is the number of nodes of that role, with those that have left.
	NodeCount int `json:"node_count,omitempty"`

	Name    string        `json:"name"`
	Version string        `json:"version"`
	Age     time.Duration `json:"age_ns"`
}
