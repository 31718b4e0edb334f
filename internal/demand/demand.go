// Package demand defines what a viewer needs: tiered windows of segments around
// a playhead. Gateways build demand and schedulers merge it.
package demand

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// Tier is the urgency class of a window. Lower values are more urgent.
type Tier uint8

// The tiers, most urgent first.
const (
	Must Tier = iota
	Soon
	Background
	TierCount = 3
)

var tierNames = [TierCount]string{"must", "soon", "background"}

func (t Tier) String() string { return tierNames[t] }

// ParseTier reverses Tier.String.
func ParseTier(name string) (Tier, error) {
	offset := slices.Index(tierNames[:], name)
	if offset < 0 {
		return 0, fmt.Errorf("tier %.40q is not must, soon or background", name)
	}
	return Tier(offset), nil
}

// Window is a range of segments needed at one tier.
type Window struct {
	Tier Tier
	segment.Range
}

// ID identifies one Demand among those of a gateway. A new Demand with the same
// ID replaces the previous one.
type ID uint64

// Demand is the state of one playhead. A session has one. A held request outside
// any session is a Demand with a one-segment must window, and a probe is the
// same for index 0 of segment.TrackManifest. Its slices are immutable once it
// has been handed to another component.
type Demand struct {
	Title segment.TitleRef
	// SegmentCount is the length of the title, or zero if it is unknown.
	SegmentCount uint32
	// Tracks lists the tracks that every window applies to.
	Tracks []segment.Track
	// Position is the media time of the playhead when the demand was stated.
	Position time.Duration
	// Rate is the playback rate. Zero is a pause.
	Rate float64
	// Windows lie within the title and within the caps of their tiers. Where
	// they overlap, the most urgent tier applies.
	Windows []Window
	// SourceCosts describes the source from FindFirstSourceCost(Position) on. It is empty without keyframes.
	SourceCosts segment.SourceCosts
	CostFactors segment.CostFactors
	// SegmentDuration is the media time of the one segment of a copied track that needs an encode. Zero is segment.Duration.
	SegmentDuration time.Duration
	// CopiesAudio means that the audio track in Tracks has segment.TrackInfo.CopiesPackets, and may wait for its video.
	CopiesAudio bool
	// Age is the time since the demand was stated. It is nonzero when demand is
	// restated to another scheduler, so that a failover keeps the deadlines.
	Age time.Duration
	// SinceSeek is the time from the last play or seek to the statement.
	SinceSeek time.Duration
	Session   Session
	// IsJob gives the background windows every idle slot, outside the byte budget, and reports their failures.
	IsJob bool
}

// Backpressure reports which tiers a scheduler currently refuses. The zero value refuses none.
type Backpressure struct {
	// IsBusy is indexed by Tier.
	IsBusy [TierCount]bool
	// RetryAfter is the suggested delay before restating a refused window.
	RetryAfter time.Duration
	// WaitingTitles holds the titles that wait for their turn at background work.
	WaitingTitles TitleHashRange
	// FittingRenditionCount is the number of renditions, from the lowest, with which the first waiting session would fit.
	FittingRenditionCount int
	// RemuxLoad is the CPU time of remuxes, over what the workers have for them. From 1 on, newcomers to originals wait.
	RemuxLoad float64
}

// ResolveForTitle returns the backpressure of one title, in which IsBusy accounts for WaitingTitles.
func (a Backpressure) ResolveForTitle(titleHash uint64) Backpressure {
	a.IsBusy[Background] = a.IsBusy[Background] || uint32(titleHash)-a.WaitingTitles.Start < a.WaitingTitles.Length
	return a
}

// TitleHashRange is a range of the low 32 bits of title hashes. It can wrap around.
type TitleHashRange struct {
	Start, Length uint32
}
