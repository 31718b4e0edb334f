package viewer

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Interval is the media time [Start, End), needed at one tier.
type Interval struct {
	Tier       demand.Tier
	Start, End time.Duration
}

// Statement is the demand that a client states through the API.
type Statement struct {
	Title  Title
	Tracks []segment.Track
	// SubtitleTracks belong to SubtitleVersion, which replaces the subtitles of Title after its sidecars have changed.
	SubtitleTracks  []segment.Track
	SubtitleVersion *segment.TitleRef
	Position        time.Duration
	// JoinedSources holds the segments from which that of an aligned track at Position is joined. It is empty for other tracks.
	JoinedSources segment.Range
	// Rate is zero for a pause. Rates above MaxRate count as MaxRate.
	Rate float64
	// Intervals is nil for the default windows.
	Intervals []Interval
	// Sequence orders the statements of a session. Zero is unordered.
	Sequence uint64
}

// StateDemand replaces the stated demand for TTL, and returns its intervals after
// the caps. It changes nothing and reports isStale if a statement with a higher
// sequence was made within TTL, even if that was withdrawn.
func (v *Viewer) StateDemand(now time.Duration, statement Statement) (capped []Interval, isStale bool) {
	if now < v.stated.updatedAt+TTL {
		if statement.Sequence = cmp.Or(statement.Sequence, v.statement.Sequence); statement.Sequence < v.statement.Sequence {
			return nil, true
		}
	}
	title := statement.Title.TitleVersion
	isSeek := !v.stated.isReachable(now, title, statement.Position) || !slices.Equal(statement.Tracks, v.statement.Tracks)
	if played := statement.Position - v.stated.position; !isSeek && played > 0 {
		v.playsUntil = max(v.playsUntil, now) + min(scaleDuration(played, 1/v.stated.getWindowRate()), now-v.stated.updatedAt)
	}
	v.advanceStage(demand.Newcomer)
	v.stated.moveTo(now, title, statement.Position, statement.Rate, isSeek)
	v.statement, v.statementExpiresAt = statement, now+TTL
	v.expireEstimates()
	// The position and the rate determine deadlines, so an unchanged window is sent too.
	v.sendDemand(statementIDOffset, v.buildStatedDemand(now))
	v.UpdateDemand(now)
	return v.capIntervals(now), false
}

// HasStatement reports whether stated demand is in force.
func (v *Viewer) HasStatement(now time.Duration) bool { return now < v.statementExpiresAt }

// PlaysContinuously reports whether the stated playhead advances, and the latest statement was no seek.
func (v *Viewer) PlaysContinuously(now time.Duration) bool {
	return now < v.playsUntil && v.stated.seekAt < v.stated.updatedAt
}

func (v *Viewer) listStatedIntervals() []Interval {
	if v.statement.Intervals == nil {
		// The caps divide this interval into the default windows.
		return []Interval{{Tier: demand.Must, Start: v.statement.Position, End: v.statement.Title.Duration}}
	}
	return v.statement.Intervals
}

// capIntervals applies the caps in media time, for the client.
func (v *Viewer) capIntervals(now time.Duration) []Interval {
	position, rate := v.stated.position, v.stated.getWindowRate()
	limits := caps[time.Duration]{
		start:    segment.GetStart(segment.ToIndex(position)),
		mustEnd:  position + scaleDuration(demand.MustHorizon, rate),
		soonEnd:  position + scaleDuration(demand.SoonHorizon, rate),
		titleEnd: v.statement.Title.Duration,
	}
	if v.stated.isThrottled(now) {
		limits.mustEnd, limits.soonEnd = limits.start+segment.Duration, limits.start+segment.Duration
	}
	capped := make([]Interval, 0, demand.TierCount)
	for _, interval := range v.listStatedIntervals() {
		limits.splitWindow(interval.Tier, interval.Start, interval.End, func(tier demand.Tier, start, end time.Duration) {
			capped = append(capped, Interval{Tier: tier, Start: start, End: end})
		})
	}
	return capped
}

// buildStatedDemand applies the caps in segment indexes, for the scheduler.
func (v *Viewer) buildStatedDemand(now time.Duration) demand.Demand {
	v.wasThrottled = v.stated.isThrottled(now)
	limits := computeIndexCaps(v.stated.position, v.stated.rate, v.statement.Title, v.wasThrottled)
	windows := make([]demand.Window, 0, demand.TierCount)
	for _, interval := range v.listStatedIntervals() {
		if interval.Start < interval.End {
			indexes := segment.Range{Start: segment.ToIndex(interval.Start), End: segment.CountSegments(interval.End)}
			windows = appendCappedWindows(windows, limits, demand.Window{Tier: interval.Tier, Range: indexes})
		}
	}
	if sources := v.statement.JoinedSources; !sources.IsEmpty() && !v.wasThrottled {
		for offset, window := range windows {
			if window.Contains(limits.start) {
				windows[offset].Range = segment.Range{Start: min(window.Start, sources.Start), End: max(window.End, sources.End)}
			}
		}
	}
	stated := v.stated.buildDemand(v.stated.updatedAt, v.statement.Title, v.statement.Tracks, v.stated.position, windows)
	stated.Age = now - v.stated.updatedAt
	return stated
}

// buildSubtitleDemand returns the demand for Statement.SubtitleTracks that accompanies stated.
func (v *Viewer) buildSubtitleDemand(stated demand.Demand) demand.Demand {
	if stated.Tracks = v.statement.SubtitleTracks; len(stated.Tracks) > 0 {
		stated.Title = *v.statement.SubtitleVersion
	}
	return stated
}

// caps bounds the tiers around one playhead, in media time or in segment indexes.
type caps[Unit cmp.Ordered] struct {
	start, mustEnd, soonEnd, titleEnd Unit
}

// splitWindow calls emit for each part of the window [start, end) that lies in
// the title. A part outside the cap of tier drops to the next tier that allows it.
func (c caps[Unit]) splitWindow(tier demand.Tier, start, end Unit, emit func(tier demand.Tier, start, end Unit)) {
	emitUpTo := func(tier demand.Tier, limit Unit) {
		if limit = min(limit, end, c.titleEnd); start < limit {
			emit(tier, start, limit)
			start = limit
		}
	}
	if tier != demand.Background {
		emitUpTo(demand.Background, c.start)
		if tier == demand.Must {
			emitUpTo(demand.Must, c.mustEnd)
		}
		emitUpTo(demand.Soon, c.soonEnd)
	}
	emitUpTo(demand.Background, end)
}

func computeIndexCaps(position time.Duration, rate float64, title Title, isThrottled bool) caps[uint32] {
	segmentCount := segment.CountSegments(title.Duration)
	ranges := demand.ComputeCaps(position, rate, segmentCount)
	limits := caps[uint32]{
		start: ranges[demand.Must].Start, mustEnd: ranges[demand.Must].End, soonEnd: ranges[demand.Soon].End, titleEnd: segmentCount,
	}
	if isThrottled {
		limits.mustEnd, limits.soonEnd = limits.start+1, limits.start+1
	}
	return limits
}

func appendCappedWindows(windows []demand.Window, limits caps[uint32], window demand.Window) []demand.Window {
	limits.splitWindow(window.Tier, window.Start, window.End, func(tier demand.Tier, start, end uint32) {
		windows = append(windows, demand.Window{Tier: tier, Range: segment.Range{Start: start, End: end}})
	})
	return windows
}
