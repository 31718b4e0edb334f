package dispatch

import "time"

// burstPeriod is the time before a client's first wait from which its admissions count as the cause of that wait.
const burstPeriod = 5 * time.Second

func (c *clientState) addWaitingSession(now time.Duration) {
	if c.waitingCount++; c.waitingCount == 1 {
		c.queuedAt = now
	}
}

func (c *clientState) causesOverload() bool { return c.waitingCount > minBulkRequests }

// isSurplus reports whether the session was admitted as part of an overload that its own client causes.
func (s *session) isSurplus() bool {
	return s.isAdmitted && s.client.causesOverload() && s.admittedAt >= s.client.queuedAt-burstPeriod
}

// displaceSurplusSession revokes the latest surplus admission in favour of a session of
// another client. Otherwise a client that opens many players would keep everybody else waiting.
func (d *Dispatcher) displaceSurplusSession(favoured *clientState) bool {
	state := &d.admission
	for len(state.admitted) > 0 && len(state.waiting) > minBulkRequests && !favoured.causesOverload() {
		latest := state.admitted[0].value
		if latest.admittedNode.remove(); latest.isSurplus() {
			d.addLoad(latest, -d.addLoad(latest, 0))
			latest.isAdmitted, latest.isDisplaced, latest.hasDisplaced = false, true, false
			for _, member := range latest.viewers {
				d.enqueueViewer(member)
			}
			return true
		}
	}
	return false
}
