package httpapi

import (
	"cmp"
	"crypto/rand"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func (s *server) getMultivariantPlaylist(c *call) error {
	if err := c.selectSession(cmp.Or(c.query.Get("session"), rand.Text())); err != nil {
		return err
	}
	title, manifest, err := s.resolveAllTracks(c)
	if err != nil {
		return err
	}
	selection := playlist.Selection(path.Base(c.request.URL.Path))
	if selection == playlist.SelectOriginal && manifest.FindTrack(segment.TrackOriginal) == nil {
		return problem.Errorf(codeTrackNotFound,
			"title %q has no original: %s", c.titleID, findRefusal(manifest, segment.TrackOriginal))
	} else if selection != playlist.SelectOriginal && !s.canOfferOriginal(title, manifest) {
		selection = playlist.SelectEncoded
	}
	setPlaylistHeaders(c)
	return playlist.WriteMultivariant(c.writer, manifest.Manifest, selection, title.Version, formatChildQuery(c))
}

func (s *server) getMediaPlaylist(c *call) error {
	key, err := parseTrackPath(c)
	if err := cmp.Or(err, c.selectSession(c.query.Get("session"))); err != nil {
		return err
	}
	manifest, track, err := s.findTrack(c, key)
	if err != nil {
		return err
	}
	if c.session.Name != "" {
		s.Sessions.UseViewer(c.session, func(_ time.Duration, v *viewer.Viewer) { v.ObservePlaylist() })
	}
	setPlaylistHeaders(c)
	return playlist.WriteMedia(c.writer, manifest.Manifest, track, formatChildQuery(c))
}

// setPlaylistHeaders forbids caching, because a playlist contains one viewer's session and token.
func setPlaylistHeaders(c *call) {
	c.writer.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
	c.writer.Header()["Cache-Control"] = cacheNever
}

// formatChildQuery returns the query for the URLs in a playlist. A token that
// arrived in a header stays out of URLs.
func formatChildQuery(c *call) string {
	query := url.Values{}
	if c.session.Name != "" {
		query.Set("session", c.session.Name)
	}
	if text := c.query.Get("token"); text != "" {
		query.Set("token", text)
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}
