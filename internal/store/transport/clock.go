package transport

import (
	"time"

	"github.com/dimora/playhead/api/storepb"
)

const (
	// The clocks of two machines drift apart by at most 1/clockDriftDivisor, which is NTP's limit of 500 ppm.
	clockDriftDivisor = 2000
	// maxTransitDelay bounds the error after a client's clock has stopped. A longer delay ends the stream.
	maxTransitDelay = disconnectTicks * TickInterval
)

// readClock returns the reading that heartbeats and requests for grants carry.
func (c *Connection) readClock() time.Duration { return time.Since(c.creationTime) }

// clientClock converts the readings of one client's clock to local times. The zero value is ready.
//
// The queues of the nodes' links differ. Due times that included them would order the shards differently
// on each node, and a publish commits only when the last node has granted its shard.
type clientClock struct {
	// origin is the local time of the reading zero, as implied by the message with the shortest transit.
	origin     time.Time
	sampleTime time.Time
}

// recordReading returns the time at which a message with reading would have arrived through empty queues.
func (c *clientClock) recordReading(reading time.Duration) time.Time {
	now := time.Now()
	var transitDelay time.Duration
	if !c.sampleTime.IsZero() {
		transitDelay = min(max(now.Sub(c.origin)-reading-now.Sub(c.sampleTime)/clockDriftDivisor, 0), maxTransitDelay)
	}
	c.origin, c.sampleTime = now.Add(-transitDelay-reading), now
	return now.Add(-transitDelay)
}

// computeDueTime returns the local time at which request, which has just arrived, was or is due.
func (c *clientClock) computeDueTime(request *storepb.Request) time.Time {
	ageTime := time.Now()
	if request.ClockMilliseconds != 0 {
		ageTime = c.recordReading(time.Duration(request.ClockMilliseconds) * time.Millisecond)
	}
	return ageTime.Add(-time.Duration(request.AgeMilliseconds) * time.Millisecond)
}
