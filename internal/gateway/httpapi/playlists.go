package httpapi

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// playerParameter marks the URLs in a playlist whose session has no sessions.MintedPrefix.
// A player fetches a playlist once, and may then pause or move to another gateway.
const playerParameter = "player"

func (s *server) getMultivariantPlaylist(c *call) error {
	bounds, err := parseBounds(c.query, c.request.Header)
	if err := cmp.Or(err, c.selectSession(cmp.Or(c.query.Get("session"), sessions.MintedPrefix+rand.Text()))); err != nil {
		return err
	}
	s.observePlaylist(c)
	s.setSubtitleVersion(c, segment.TitleVersion{}) // The player starts again, with the current subtitles.
	selection, resolve := playlist.Selection(path.Base(c.request.URL.Path)), s.resolvePlayableVersion
	if selection == playlist.SelectOriginal {
		resolve = func(c *call) (segment.TitleRef, titles.Manifest, error) {
			return s.resolveWithTracks(c, segment.TrackOriginal.String())
		}
	}
	title, manifest, err := s.resolveAllTracks(c, resolve)
	if err != nil {
		return err
	}
	if selection == playlist.SelectOriginal && manifest.FindTrack(segment.TrackOriginal) == nil {
		return problem.Errorf(codeTrackNotFound,
			"title %q has no original: %s", c.titleID, findRefusal(manifest, segment.TrackOriginal))
	}
	mayNotPlay := playlist.IsWithheldFromApple(manifest.Manifest) && isApplePlayer(c.request.UserAgent())
	if selection != playlist.SelectOriginal && selection != playlist.SelectEncoded &&
		(mayNotPlay || !s.canOfferOriginal(c, title, manifest)) {
		selection = playlist.SelectEncoded
	}
	setPlaylistHeaders(c)
	return playlist.WriteMultivariant(c.writer, manifest.Manifest, selection, bounds, title.Version,
		s.View.GetLineage().GetLatest(), s.formatChildQuery(c))
}

// isApplePlayer reports whether userAgent is AVPlayer or WebKit, whose HLS is reported to ignore the matrix of a track.
func isApplePlayer(userAgent string) bool {
	return strings.Contains(userAgent, "Apple") && !strings.Contains(userAgent, "Chrome/")
}

// nonAdaptivePlayers matches the players that ignore CODECS or never change the variant, and those that adapt only within
// one codec, as ExoPlayer does. Televisions are included because none was tested: see journal/original-codecs.md.
var nonAdaptivePlayers = regexp.MustCompile(
	`Lavf|mpv|Kodi|VLC|GStreamer|ExoPlayer|AndroidXMedia|Dalvik|stagefright|Roku|Tizen|Web0S|HbbTV`)

// isMediaElement recognizes the native HLS of Chromium, which stops at a change of codec. A proxy can remove a header.
func isMediaElement(header http.Header) bool {
	return header.Get("Sec-Fetch-Dest") == "video" || header.Get("Range") != "" ||
		strings.HasSuffix(header.Get("Accept-Encoding"), "*;q=0")
}

func parseBounds(query url.Values, header http.Header) (bounds playlist.Bounds, _ error) {
	bounds.CannotAdapt = nonAdaptivePlayers.MatchString(header.Get("User-Agent")) || isMediaElement(header)
	if text := query.Get("audio"); text != "" && text != "original" {
		return bounds, problem.Errorf(codeInvalidRequest, "audio is %.40q, expected original", text)
	}
	bounds.DecodesCopiedAudio = query.Get("audio") != ""
	if text := query.Get("max_bitrate"); text != "" {
		value, err := strconv.ParseUint(text, 10, 62)
		if bounds.MaxBitsPerSecond = int(value); err != nil || value == 0 {
			return bounds, problem.Errorf(codeInvalidRequest, "max_bitrate is %.40q, expected bits per second, such as 20000000", text)
		}
	}
	for name, height := range map[string]*int{
		"min_height": &bounds.Min, "max_height": &bounds.Max, "first_height": &bounds.First,
	} {
		if text := query.Get(name); text != "" {
			value, err := strconv.ParseUint(strings.TrimSuffix(strings.ToLower(text), "p"), 10, 16)
			if *height = int(value); err != nil || value == 0 {
				return bounds, problem.Errorf(codeInvalidRequest, "%s is %.40q, expected a height such as 720 or 720p", name, text)
			}
		}
	}
	if bounds.Max > 0 && bounds.Min > bounds.Max {
		return bounds, problem.Errorf(codeInvalidRequest, "min_height is %d, expected at most max_height %d", bounds.Min, bounds.Max)
	}
	return bounds, nil
}

func (s *server) getMediaPlaylist(c *call) error {
	key, err := parseTrackPath(c)
	if err := cmp.Or(err, c.selectSession(c.query.Get("session"))); err != nil {
		return err
	}
	if err := s.requireIndex(c); err != nil {
		return err
	}
	manifest, track, err := s.findTrack(c, key)
	if err != nil {
		return err
	}
	s.observePlaylist(c)
	s.observeSubtitleRequest(c, key)
	setPlaylistHeaders(c)
	return playlist.WriteMedia(c.writer, manifest.Manifest, track, s.selectKeyID(key.Track), s.formatChildQuery(c))
}

func (s *server) observePlaylist(c *call) {
	s.useViewer(c, func(_ time.Duration, v *viewer.Viewer) { v.ObservePlaylist() })
}

// setPlaylistHeaders forbids caching, because a playlist contains one viewer's session and token.
func setPlaylistHeaders(c *call) {
	c.writer.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
	c.writer.Header()["Cache-Control"] = cacheNever
}

// formatChildQuery returns the query for the URLs in a playlist. A token that
// arrived in a header stays out of URLs.
func (s *server) formatChildQuery(c *call) string {
	query := url.Values{}
	if c.session.Name != "" {
		query.Set("session", c.session.Name)
	}
	if text := c.query.Get("token"); text != "" && s.canPassOn(c, text) {
		query.Set("token", text)
	}
	if c.session.Name != "" && !strings.HasPrefix(c.session.Name, sessions.MintedPrefix) {
		return "?" + query.Encode() + "&" + playerParameter + "=1"
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}
