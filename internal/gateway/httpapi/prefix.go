package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// prefixHeader holds the start of the path that a proxy has removed. Each further proxy can append its own, after a comma.
	prefixHeader   = "X-Forwarded-Prefix"
	maxPrefixBytes = 256
)

// parsePathPrefix returns the escaped path of the gateway's root for the client, without a final slash.
// Any client can send prefixHeader, so the result is always a path on the same host, and must not reach a cacheable response.
func parsePathPrefix(header http.Header) (prefix string, _ error) {
	text := strings.Join(header[prefixHeader], ",")
	for part := range strings.FieldsFuncSeq(text, func(char rune) bool { return char == ',' }) {
		path, err := url.PathUnescape(strings.TrimSpace(part))
		elements := strings.FieldsFunc(path, func(char rune) bool { return char == '/' })
		if err != nil || len(text) > maxPrefixBytes || strings.Contains(path, "://") ||
			slices.Contains(elements, ".") || slices.Contains(elements, "..") {
			return "", problem.Errorf(codeInvalidRequest,
				"%s is %.80q, expected a path such as /video, of at most %d bytes", prefixHeader, text, maxPrefixBytes)
		}
		for _, element := range elements {
			prefix += "/" + url.PathEscape(element)
		}
	}
	return prefix, nil
}

// addPathPrefix puts prefix before every URL of title.
func addPathPrefix(title *client.Title, prefix string) {
	urls := []*string{&title.PlaylistURL}
	addTrack := func(track *client.Track) { urls = append(urls, &track.SegmentURLTemplate, &track.InitURL) }
	trackLists := [][]client.Track{title.Renditions, title.AudioTracks, title.SubtitleTracks}
	if original := title.Original; original != nil {
		urls, trackLists = append(urls, &original.PlaylistURL), append(trackLists, original.AudioTracks)
		addTrack(&original.Track)
	}
	for _, tracks := range trackLists {
		for index := range tracks {
			addTrack(&tracks[index])
		}
	}
	for _, text := range urls {
		if *text != "" {
			*text = prefix + *text
		}
	}
}
