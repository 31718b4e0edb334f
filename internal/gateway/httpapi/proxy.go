package httpapi

import (
	"net/http"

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
	if err != nil || !key.Track.IsAligned() {
		return err
	}
	manifest, track, err := s.findSegment(c, key)
	if err == nil {
		s.observeAlignedRequest(c, key, fragment.NewCut(manifest.Manifest, track, key.Index).Sources)
	}
	return err
}
