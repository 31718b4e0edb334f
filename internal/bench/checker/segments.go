package checker

import (
	"unique"

	"github.com/dimora/playhead/internal/bench/history"
)

// pageLength saves map look-ups: the report on a warm title covers hundreds of segments.
const pageLength = 32

// segmentPage holds consecutive segments of one stream.
type segmentPage [pageLength]segmentState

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
	var page *segmentPage
	for index := ready.Start; index < ready.End; index++ {
		if page == nil || index%pageLength == 0 {
			key := history.Segment{Stream: stream, Index: index / pageLength}
			if page = c.pages[key]; page == nil {
				page = &segmentPage{}
				c.pages[key] = page
			}
		}
		state := &page[index%pageLength]
		if !state.isReady {
			c.ReadyCount++
		}
		if !state.isReady || event.End < state.readyAt {
			state.isReady, state.readyAt, state.readyGateway = true, event.End, unique.Make(event.GetRequest().Gateway)
		}
	}
}

// findReadySegment returns nil if the history never reports id ready.
func (c *checker) findReadySegment(id history.Segment) *segmentState {
	page := c.pages[history.Segment{Stream: id.Stream, Index: id.Index / pageLength}]
	if page == nil || !page[id.Index%pageLength].isReady {
		return nil
	}
	return &page[id.Index%pageLength]
}
