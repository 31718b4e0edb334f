package checker

import (
	"cmp"
	"math"
	"unique"

	"github.com/dimora/playhead/internal/bench/history"
)

// pageLength saves map look-ups: the report on a warm title covers hundreds of segments.
const pageLength = 32

// segmentPage holds consecutive segments of one stream.
type segmentPage [pageLength]segmentState

type pageKey struct {
	stream history.Stream
	number uint32
	// expiry is the start of the restore that undoes the page's ready reports, or +Inf.
	expiry float64
}

type segmentState struct {
	// readyAt is the end of the first response that reported the segment ready.
	readyAt float64
	// readyGateway sent that response.
	readyGateway unique.Handle[string]
	// digest is that of the first body in the history.
	digest             string
	isReady, isAudited bool
}

func (c *checker) collectReadyReports(event *history.Event) {
	stream, ready := event.GetReadyRange()
	expiry := c.withdrawals.FindExpiry(event.Interval)
	var page *segmentPage
	for index := ready.Start; index < ready.End && event.End < expiry; index++ {
		if page == nil || index%pageLength == 0 {
			key := pageKey{stream: stream, number: index / pageLength, expiry: expiry}
			if page = c.pages[key]; page == nil {
				page = &segmentPage{}
				c.pages[key] = page
			}
		}
		state := &page[index%pageLength]
		if !state.isReady && math.IsInf(expiry, 1) {
			c.ReadyCount++
		}
		if !state.isReady || event.End < state.readyAt {
			state.isReady, state.readyAt, state.readyGateway = true, event.End, unique.Make(event.GetRequest().Gateway)
		}
	}
}

// findReadySegment returns nil unless the segment of a fetch was reported ready by its end, and no restore had undone that.
func (c *checker) findReadySegment(event *history.Event) *segmentState {
	id := event.Fetch.Segment
	for _, expiry := range c.withdrawals.ListExpiries(event.Interval) {
		page := c.pages[pageKey{stream: id.Stream, number: id.Index / pageLength, expiry: expiry}]
		if page == nil || expiry <= event.End {
			continue
		}
		// An audit can run on a machine with another clock.
		state := &page[id.Index%pageLength]
		if state.isReady && (state.readyAt <= event.End || event.Fetch.Client == history.ClientAudit) {
			return state
		}
	}
	return nil
}

// findFirstDigest returns the first digest of the URL of a fetch that has received one, also if a restore has undone its commit.
func (c *checker) findFirstDigest(event *history.Event) (digest string, isRepetition bool) {
	if c.withdrawals.HasRestore() {
		first := c.firstDigests[event.Fetch.Segment]
		c.firstDigests[event.Fetch.Segment] = cmp.Or(first, event.Fetch.Digest)
		return first, first != ""
	}
	state := c.findReadySegment(event)
	first := state.digest
	state.digest = cmp.Or(first, event.Fetch.Digest)
	return first, first != ""
}
