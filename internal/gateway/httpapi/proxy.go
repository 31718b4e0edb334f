package httpapi

import (
	"net/http"
	"time"

	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// The headers by which a caching proxy such as deploy/nginx.conf works with a gateway. Neither grants any access.
const (
	// proxyHeader marks a request from a proxy. The value proxyAuthorize asks whether a cached response may be used.
	proxyHeader    = "Playhead-Proxy"
	proxyAuthorize = "authorize"
	// storageHeader states where the proxy may keep the response.
	storageHeader = "Playhead-Storage"
)

func (c *call) isAuthorization() bool {
	return c.version.Version != 0 && c.request.Header.Get(proxyHeader) == proxyAuthorize
}

// authorizeSegment makes the checks of a request for a segment, and moves its session's playhead, without reading it.
func (s *server) authorizeSegment(c *call) error {
	if c.request.PathValue("file") != "" {
		if err := s.observeCachedRequest(c); err != nil {
			return err
		}
	}
	manifest, err := s.getManifest(c, c.version)
	if err != nil {
		return err
	}
	storage := "disk"
	if manifest.IsSealed {
		storage = "memory"
	}
	c.writer.Header().Set(storageHeader, storage)
	c.writer.Header()["Cache-Control"] = cacheNever
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) observeCachedRequest(c *call) error {
	key, err := s.observeSegmentRequest(c)
	mayStartPlayback := !c.hasPlayed && c.session.Name != "" && key.Track.Kind() == segment.KindVideo
	if err != nil || !key.Track.IsAligned() && !mayStartPlayback {
		return err
	}
	manifest, track, err := s.findSegment(c, key)
	if err != nil {
		return err
	}
	if key.Track.IsAligned() {
		s.observeAlignedRequest(c, key, fragment.NewCut(manifest.Manifest, track, key.Index).Sources)
	}
	// The gateway does not see the response to a cache hit.
	title, start := segment.TitleRef{ID: c.titleID, TitleVersion: key.Title}, manifest.GetTimeline(track).GetStart(key.Index)
	if !mayStartPlayback || !key.Track.IsCopied() && s.findReadyEnd(title, manifest.Manifest, track, start) <= start {
		return nil
	}
	if _, isStarted := s.Sessions.StartSession(c.session); isStarted {
		s.useViewer(c, func(_ time.Duration, v *viewer.Viewer) { v.ObserveDelivery(key) })
	}
	return nil
}
