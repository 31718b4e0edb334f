// Package playlist writes the HLS playlists (RFC 8216) of a title from its manifest.
// Every URI is relative, and ends with the query that the caller passes down.
package playlist

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dimora/playhead/internal/segment"
)

// File names within the URL directory of a track.
const (
	FileName     = "playlist.m3u8"
	InitFileName = "init.mp4"
)

const (
	header        = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n"
	maxLabelRunes = 100
)

// GetSegmentExtension returns what follows the index in the file name of a segment of track.
func GetSegmentExtension(track segment.Track) string {
	if track.Kind() == segment.KindSubtitles {
		return ".vtt"
	}
	return ".m4s"
}

// FindDefaultAudio returns the audio track that plays unless the viewer selects another, or nil.
func FindDefaultAudio(manifest *segment.Manifest) *segment.TrackInfo {
	var selected *segment.TrackInfo
	for offset := range manifest.Tracks {
		track := &manifest.Tracks[offset]
		if track.Track.Kind() == segment.KindAudio && (selected == nil || track.IsDefault && !selected.IsDefault) {
			selected = track
		}
	}
	return selected
}

func filterTracks(manifest *segment.Manifest, kind segment.TrackKind) []segment.TrackInfo {
	return slices.DeleteFunc(slices.Clone(manifest.Tracks), func(track segment.TrackInfo) bool { return track.Track.Kind() != kind })
}

// WriteMultivariant writes the playlist that lists every track of one title
// version. query is empty or starts with "?", and is URL-encoded.
func WriteMultivariant(writer io.Writer, manifest *segment.Manifest, version segment.Version, query string) error {
	output := bufio.NewWriter(writer)
	fmt.Fprint(output, header)
	formatURI := func(track segment.Track) string { return fmt.Sprintf("%s/%s/%s%s", version, track, FileName, query) }
	variants, audioTracks := filterTracks(manifest, segment.KindVideo), filterTracks(manifest, segment.KindAudio)
	audio := cmp.Or(FindDefaultAudio(manifest), &segment.TrackInfo{})
	var groups string
	if len(audioTracks) > 1 || len(audioTracks) == 1 && len(variants) > 0 {
		groups += writeGroup(output, "AUDIO", audioTracks, audio.Track, formatURI)
	}
	if subtitles := filterTracks(manifest, segment.KindSubtitles); len(subtitles) > 0 {
		groups += writeGroup(output, "SUBTITLES", subtitles, segment.TrackManifest, formatURI)
	}
	if len(variants) == 0 {
		variants = []segment.TrackInfo{{Track: audio.Track}}
	}
	for _, variant := range variants {
		fmt.Fprintf(output, "#EXT-X-STREAM-INF:BANDWIDTH=%d", variant.BitsPerSecond+audio.BitsPerSecond)
		if codecs := strings.Trim(variant.Codec+","+audio.Codec, ","); codecs != "" {
			fmt.Fprintf(output, `,CODECS="%s"`, sanitizeText(codecs))
		}
		if variant.Width > 0 {
			fmt.Fprintf(output, ",RESOLUTION=%dx%d,FRAME-RATE=%.3f,CLOSED-CAPTIONS=NONE",
				variant.Width, variant.Height, float64(variant.FrameRate.Frames)/float64(variant.FrameRate.Seconds))
		}
		fmt.Fprintf(output, "%s\n%s\n", groups, formatURI(variant.Track))
	}
	return output.Flush()
}

// writeGroup writes one group of alternative renditions, and returns the attribute that refers to it.
func writeGroup(
	output io.Writer, mediaType string, tracks []segment.TrackInfo, defaultTrack segment.Track, formatURI func(segment.Track) string,
) string {
	groupID := strings.ToLower(mediaType)
	usedNames := map[string]bool{}
	for _, track := range tracks {
		language := sanitizeText(track.Language)
		name := cmp.Or(sanitizeText(track.Label), language, track.Track.String())
		for usedNames[name] {
			name += " (" + track.Track.String() + ")"
		}
		usedNames[name] = true
		fmt.Fprintf(output, `#EXT-X-MEDIA:TYPE=%s,GROUP-ID="%s",NAME="%s"`, mediaType, groupID, name)
		if language != "" {
			fmt.Fprintf(output, `,LANGUAGE="%s"`, language)
		}
		if track.Track == defaultTrack {
			fmt.Fprint(output, ",DEFAULT=YES")
		}
		fmt.Fprintf(output, ",AUTOSELECT=YES,URI=\"%s\"\n", formatURI(track.Track))
	}
	return fmt.Sprintf(`,%s="%s"`, mediaType, groupID)
}

// sanitizeText makes untrusted text the content of a quoted string. HLS has no
// escape sequences, but ffmpeg reads a backslash as one.
func sanitizeText(text string) string {
	return strings.TrimSpace(strings.Map(func(char rune) rune {
		switch {
		case char == '"':
			return '\''
		case char == '\\':
			return '/'
		case unicode.In(char, unicode.Cc, unicode.Zl, unicode.Zp):
			return ' '
		}
		return char
		// "{$" starts a variable reference, and an undefined variable is a fatal error in players.
	}, strings.ReplaceAll(fmt.Sprintf("%.*s", maxLabelRunes, text), "{$", "{ $")))
}

// WriteMedia writes the playlist that lists every segment of track. query is as for WriteMultivariant.
func WriteMedia(writer io.Writer, manifest *segment.Manifest, track *segment.TrackInfo, query string) error {
	targetDuration := segment.Duration
	for index := range manifest.SegmentCount() {
		targetDuration = max(targetDuration, computeSegmentDuration(manifest, track, index).Round(time.Second))
	}
	output := bufio.NewWriterSize(writer, 32<<10)
	fmt.Fprintf(output, "%s#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n",
		header, targetDuration/time.Second)
	if len(track.InitSegment) > 0 {
		fmt.Fprintf(output, "#EXT-X-MAP:URI=\"%s%s\"\n", InitFileName, query)
	}
	suffix := GetSegmentExtension(track.Track) + query + "\n"
	var entry []byte
	for index := range manifest.SegmentCount() {
		entry = append(entry[:0], "#EXTINF:"...)
		entry = strconv.AppendFloat(entry, computeSegmentDuration(manifest, track, index).Seconds(), 'f', 6, 64)
		entry = append(strconv.AppendUint(append(entry, ",\n"...), uint64(index), 10), suffix...)
		if _, err := output.Write(entry); err != nil {
			return err
		}
	}
	fmt.Fprint(output, "#EXT-X-ENDLIST\n")
	return output.Flush()
}

// computeSegmentDuration returns the time from the segment's first frame to that
// of the next segment, or to the end of the title.
func computeSegmentDuration(manifest *segment.Manifest, track *segment.TrackInfo, index uint32) time.Duration {
	computeStart := func(index uint32) time.Duration {
		rate := track.FrameRate
		if rate.Frames == 0 {
			return segment.StartOf(index)
		}
		// Whole microseconds are printed exactly, so rounding errors do not accumulate over a playlist.
		return time.Duration(rate.FirstFrame(index)*rate.Seconds*1e6/rate.Frames) * time.Microsecond
	}
	return max(min(computeStart(index+1), manifest.Duration)-computeStart(index), time.Millisecond)
}
