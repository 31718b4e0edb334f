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
	// With these values, the proxy tries the other gateways after a 504, and then repeats the request without "failover".
	proxyForwardWithFailover, proxyAuthorizeWithFailover = "forward, failover", "authorize, failover"
	// lastResortLocation is the location of deploy/nginx.conf that repeats it.
	lastResortLocation = "@playhead_last_resort"
	// storageHeader states where the proxy may keep the response.
	storageHeader = "Playhead-Storage"
	// cacheControlHeader replaces the Cache-Control that the proxy has stored, which may predate the title's protection.
	cacheControlHeader = "Playhead-Cache-Control"
)

// failoverAuthorizationTimeout is half of the time after which deploy/nginx.conf takes a gateway for silent.
const failoverAuthorizationTimeout = 500 * time.Millisecond

func (c *call) isAuthorization() bool {
	mode := c.request.Header.Get(proxyHeader)
	return c.version.Version != 0 && (mode == proxyAuthorize || mode == proxyAuthorizeWithFailover)
}

// hasLastResort reports whether the proxy repeats the request if every gateway refuses it.
func (c *call) hasLastResort() bool {
	mode := c.request.Header.Get(proxyHeader)
	return mode == proxyForwardWithFailover || mode == proxyAuthorizeWithFailover
}

// getTimeout returns the time from the call's start to its refusal. A proxy forwards a request whose authorization timed out.
func (c *call) getTimeout() time.Duration {
	if c.request.Header.Get(proxyHeader) == proxyAuthorizeWithFailover {
		return failoverAuthorizationTimeout
	}
	return max(c.timeout, viewer.RequestTimeout)
}

// authorizeSegment makes the checks of a request for a segment, and moves its session's playhead, without reading it.
func (s *server) authorizeSegment(c *call) error {
	var segmentKey *segment.Key
	if c.request.PathValue("file") != "" {
		key, err := s.observeSegmentRequest(c)
		if err == nil {
			err = s.observeCachedRequest(c, key)
		}
		if segmentKey = &key; err != nil {
			return err
		}
	}
	if err := s.requireIndexUnlessReady(c, segmentKey); err != nil {
		return err
	}
	manifest, err := s.getManifest(c, c.version)
	if err != nil {
		return err
	}
	if err := s.approveDelivery(c, manifest.IsSealed, manifest.Epochs); err != nil {
		return err
	}
	storage := "disk"
	if manifest.IsSealed && c.deliveryKey == nil {
		storage = "memory"
	}
	c.writer.Header().Set(storageHeader, storage)
	c.writer.Header()[cacheControlHeader] = s.selectCacheControl(c, manifest.IsSealed)
	c.writer.Header()["Cache-Control"] = cacheNever
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) observeCachedRequest(c *call, key segment.Key) error {
	mayStartPlayback := !c.hasPlayed && c.session.Name != "" && key.Track.Kind() == segment.KindVideo
	if !key.Track.IsAligned() && !mayStartPlayback {
		return nil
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
	if _, isStarted := s.Sessions.StartSession(c.session); isStarted &&
		(!key.Track.IsCopied() || s.admitToOriginal(c, manifest.Manifest, key) == 0) {
		s.useViewer(c, func(_ time.Duration, v *viewer.Viewer) { v.ObserveDelivery(key) })
	}
	return nil
}
