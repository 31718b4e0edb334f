package httpapi

import (
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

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

// trackCopiedNeed returns the argument getNeed of delivery.Originals.FetchSegment. The caller must call endTracking.
func (s *server) trackCopiedNeed(
	c *call, key segment.Key, timeline segment.Timeline,
) (getNeed func() viewer.Need, endTracking func()) {
	useViewer := func(use func(now time.Duration, v *viewer.Viewer)) { s.useViewer(c, use) }
	if c.session.Name == "" {
		shared, _ := s.sessionless.ComputeIfAbsent(sessionlessID{c.session.Client, key.Title}, func() (*sessionlessViewer, bool) {
			return &sessionlessViewer{viewer: viewer.New(nil, 0, 0, c.session.Client)}, false
		})
		useViewer = func(use func(now time.Duration, v *viewer.Viewer)) {
			shared.mutex.Lock()
			defer shared.mutex.Unlock()
			use(time.Since(s.startedAt), shared.viewer)
		}
		useViewer(func(now time.Duration, v *viewer.Viewer) { v.ObserveCopiedRequest(now, c.titleID, key) })
	}
	var request *viewer.CopiedRequest
	return func() (need viewer.Need) {
			hint := readHint(c)
			useViewer(func(now time.Duration, v *viewer.Viewer) {
				if request == nil {
					request = v.OpenCopiedRequest(now, key, timeline, hint)
				}
				need = v.UpdateCopiedNeed(now, request)
			})
			return need
		}, func() {
			if request != nil {
				useViewer(func(now time.Duration, v *viewer.Viewer) { v.CloseCopiedRequest(now, request) })
			}
		}
}
