package viewer

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// A session's reports together cover at most its lifetime and initialCredit, which is for its wait and its previous gateway.
	initialCredit, maxCredit = 2 * time.Minute, time.Hour
	// Each start, seek or stall takes at least eventCost of that time.
	eventCost = 100 * time.Millisecond
)

// Experience is what a viewer has experienced since the session's previous Experience.
type Experience struct {
	Startups, Seeks     []time.Duration
	StallCount          int64
	StallTime, PlayTime time.Duration
}

// experienceMeter converts and bounds a session's own figures, which are untrusted.
type experienceMeter struct {
	// number is that of the latest client.Experience.
	number uint64
	// spentUntil is the time up to which the session's reports have used its lifetime.
	spentUntil time.Duration
	hasCredit  bool

	// The remaining fields describe the latest video request with CMCD. key is zero before the first.
	key         segment.Key
	hint        Hint
	requestedAt time.Duration
	// waitKind is the wait that has lasted since waitStart.
	waitKind  waitKind
	waitStart time.Duration
}

type waitKind uint8

const (
	noWait waitKind = iota
	startupWait
	seekWait
	stallWait
)

// spendCredit returns the part of claimed that the session can have experienced.
func (m *experienceMeter) spendCredit(now, claimed time.Duration) time.Duration {
	if !m.hasCredit {
		m.hasCredit, m.spentUntil = true, now-initialCredit
	}
	m.spentUntil = max(m.spentUntil, now-maxCredit)
	granted := min(max(claimed, 0), now-m.spentUntil)
	m.spentUntil += granted
	return granted
}

func (m *experienceMeter) appendWait(now time.Duration, waits []time.Duration, claimed time.Duration) []time.Duration {
	if granted := m.spendCredit(now, max(claimed, eventCost)); granted >= eventCost {
		return append(waits, min(claimed, granted))
	}
	return waits
}

// ObserveReport returns the figures of report, which are not negative, or none if it repeats an earlier one.
func (v *Viewer) ObserveReport(now time.Duration, report *client.Experience) (added Experience) {
	m := &v.experience
	if report.Number <= m.number {
		return added
	}
	convertSeconds := func(seconds float64) time.Duration {
		return scaleDuration(time.Second, min(seconds, maxCredit.Seconds()))
	}
	if m.number = report.Number; report.StartupSeconds > 0 {
		added.Startups = m.appendWait(now, nil, convertSeconds(report.StartupSeconds))
	}
	for _, seconds := range report.SeekSeconds {
		added.Seeks = m.appendWait(now, added.Seeks, convertSeconds(seconds))
	}
	stallTime := convertSeconds(report.StallSeconds)
	granted := m.spendCredit(now, max(stallTime, convertSeconds(float64(report.StallCount)*eventCost.Seconds())))
	added.StallCount, added.StallTime = min(report.StallCount, int64(granted/eventCost)), min(stallTime, granted)
	added.PlayTime = m.spendCredit(now, convertSeconds(report.PlaySeconds))
	return added
}

// ObserveHint estimates the experience since the previous request for video, from the CMCD of that for key.
// A wait lasts until the first request without "su". It is a seek if it starts with a jump of the index.
func (v *Viewer) ObserveHint(now time.Duration, key segment.Key, hint Hint) (added Experience) {
	m := &v.experience
	if m.number > 0 || key.Track.Kind() != segment.KindVideo || !hint.HasBufferLength {
		return added
	}
	previous := m.key
	// The buffer can have run out at emptiedAt. An interval of over TTL between requests is taken for a pause.
	emptiedAt := min(m.requestedAt+scaleDuration(m.hint.BufferLength, 1/max(cmp.Or(m.hint.Rate, 1), minRate)), now)
	if previous.Title == key.Title && m.waitKind == noWait && (!m.hint.HasRate || m.hint.Rate > 0) {
		added.PlayTime = m.spendCredit(now, min(emptiedAt-m.requestedAt, TTL))
	}
	m.key, m.hint, m.requestedAt = key, hint, now
	isJump := key.Index+1 < previous.Index || key.Index > previous.Index+2 // Shaka fetches two segments at once.
	// The request for a seek's target can precede the event from which a player sets "su".
	hint.IsStarting = hint.IsStarting || hint.BufferLength == 0 && (isJump || previous.Title != key.Title)
	switch {
	case previous.Title != key.Title && hint.IsStarting && (previous != segment.Key{} || !v.HasPlayed()):
		m.waitKind, m.waitStart = startupWait, now
	case previous.Title != key.Title:
		m.waitKind = noWait
	case isJump && hint.IsStarting && m.waitKind != startupWait:
		m.waitKind, m.waitStart = seekWait, now
	case hint.HasStalled && !isJump && m.waitKind == noWait:
		m.waitKind, m.waitStart = stallWait, emptiedAt
		added.StallCount = int64(m.spendCredit(now, eventCost) / eventCost)
	}
	if m.waitKind == stallWait {
		added.StallTime, m.waitStart = m.spendCredit(now, now-m.waitStart), now
	}
	if hint.IsStarting {
		return added
	}
	switch m.waitKind {
	case startupWait:
		added.Startups = m.appendWait(now, nil, cmp.Or(hint.StartDelay, now-m.waitStart))
	case seekWait:
		added.Seeks = m.appendWait(now, nil, now-m.waitStart)
	}
	m.waitKind = noWait
	return added
}
