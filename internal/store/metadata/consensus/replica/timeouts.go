package replica

import (
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model"
)

// A source's messages arrive in order, so it is silent while a log slice or a snapshot chunk crosses a slow link.
// A request is therefore overdue only once later messages of the source have arrived without its answer.

const (
	// requestTimeoutTicks is the wait after which a request is repeated.
	requestTimeoutTicks = 2 * ticksPerSecond
	// progressTimeoutTicks is the wait after which a snapshot changes its source.
	progressTimeoutTicks = 3*requestTimeoutTicks + silenceTicks
	// transferSilenceTicks without a message from the source end a transfer. It allows for 1 MiB on a link of 5 Mbit/s.
	transferSilenceTicks = 3 * ticksPerSecond
	maxTimeoutDoublings  = 4
)

// scaleTimeout doubles ticks after each timeout, so that a transfer also completes if all sources or links are slow.
func (c *recovery) scaleTimeout(ticks int) int {
	return ticks << min(c.timeoutCount, maxTimeoutDoublings)
}

func (c *recovery) isSilent(source model.NodeID) bool {
	return c.tick-c.peers[source].lastMessageTick >
		failpoint.ChooseValue(failpoint.SilenceEndsTransfer, c.scaleTimeout(transferSilenceTicks), transferSilenceTicks)
}

// measureWait returns the ticks from startTick to the latest message of source.
func (c *recovery) measureWait(source model.NodeID, startTick int) int {
	return c.peers[source].lastMessageTick - startTick
}
