package httpapi

import (
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
)

const maxSessionlessViewers = 10_000

// sessionlessID groups the requests for copied segments that have no session.
type sessionlessID struct {
	client uint64
	title  segment.TitleVersion
}

// sessionlessViewer estimates the leads of those requests. It states no demand.
type sessionlessViewer struct {
	mutex  sync.Mutex
	viewer *viewer.Viewer
}

func newSessionlessCache() *otter.Cache[sessionlessID, *sessionlessViewer] {
	return otter.Must(&otter.Options[sessionlessID, *sessionlessViewer]{MaximumSize: maxSessionlessViewers})
}

// needTracker follows one request for a copied segment in its viewer.
type needTracker struct {
	useViewer func(use func(now time.Duration, v *viewer.Viewer))
	key       segment.Key
	timeline  segment.Timeline
	hint      viewer.Hint
	// request is nil until the first call of getNeed.
	request *viewer.CopiedRequest
	// isSpare means that the latest need was neither urgent nor paced.
	isSpare bool
}

// trackNeed returns the tracker of the call, which requests the segment at key of timeline. endTracking ends it.
func (s *server) trackNeed(c *call, key segment.Key, timeline segment.Timeline) *needTracker {
	if c.need != nil {
		return c.need
	}
	c.need = &needTracker{key: key, timeline: timeline, hint: readHint(c)}
	if c.session.Name != "" {
		c.need.useViewer = func(use func(now time.Duration, v *viewer.Viewer)) { s.useViewer(c, use) }
		return c.need
	}
	shared, _ := s.sessionless.ComputeIfAbsent(sessionlessID{c.session.Client, key.Title}, func() (*sessionlessViewer, bool) {
		return &sessionlessViewer{viewer: viewer.New(nil, 0, 0, c.session.Client)}, false
	})
	c.need.useViewer = func(use func(now time.Duration, v *viewer.Viewer)) {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		use(time.Since(s.startedAt), shared.viewer)
	}
	c.need.useViewer(func(now time.Duration, v *viewer.Viewer) { v.ObserveCopiedRequest(now, c.titleID, key) })
	return c.need
}

func (t *needTracker) getNeed() (need viewer.Need) {
	t.useViewer(func(now time.Duration, v *viewer.Viewer) {
		if t.request == nil {
			t.request = v.OpenCopiedRequest(now, t.key, t.timeline, t.hint)
		}
		need = v.UpdateCopiedNeed(now, t.request)
	})
	t.isSpare = need.Lead > viewer.MaxUrgentLead && !need.IsPaced
	return need
}

// endTracking reverses trackNeed and waitForLink.
func (c *call) endTracking() {
	if c.need != nil && c.need.request != nil {
		c.need.useViewer(func(now time.Duration, v *viewer.Viewer) { v.CloseCopiedRequest(now, c.need.request) })
	}
	if c.linkSlot != nil {
		c.linkSlot.Release()
	}
	c.need, c.linkSlot = nil, nil
}

// waitForLink holds a far-ahead request for a copied segment, even a cached one, while the outbound link has no spare capacity.
func (s *server) waitForLink(c *call, key segment.Key) error {
	if !key.Track.IsCopied() || !s.SendBudget.IsLinkCongested() {
		return nil
	}
	manifest, track, err := s.findSegment(c, key)
	if err == nil {
		c.linkSlot, err = s.originals.WaitForLink(c.getContext(), s.trackNeed(c, key, manifest.GetTimeline(track)).getNeed)
	}
	return err
}

// trackResponse passes the call's slot, if it has one, on to its response.
func (c *call) trackResponse() (tracking sendbudget.Tracking) {
	if c.linkSlot != nil {
		tracking.OnArrival, c.linkSlot = c.linkSlot.StartResponse(), nil
	}
	tracking.IsSpare = c.need != nil && c.need.isSpare
	return tracking
}
