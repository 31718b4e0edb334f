package playlist

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/segment"
)

// Alternative is an audio or subtitle track as a player offers it.
type Alternative struct {
	segment.TrackInfo
	// Name is readable, distinct among the tracks of its kind, and safe in a quoted string.
	Name string
}

// FindDefaultAudio returns the audio track that plays unless the viewer selects another, or nil.
func FindDefaultAudio(manifest *segment.Manifest) *segment.TrackInfo {
	var selected *segment.TrackInfo
	for offset := range manifest.Tracks {
		track := &manifest.Tracks[offset]
		if track.Track.Kind() == segment.KindAudio && (selected == nil || rankTrack(track) < rankTrack(selected)) {
			selected = track
		}
	}
	return selected
}

// ListAlternatives returns the tracks of one kind in playlist order. Players
// take the first track, or the first in the viewer's language, whatever its attributes.
func ListAlternatives(manifest *segment.Manifest, kind segment.TrackKind) []Alternative {
	var alternatives []Alternative
	isNameUsed := map[string]bool{}
	for _, track := range filterTracks(manifest, kind) {
		baseName := formatTrackName(&track)
		name := baseName
		for number := 2; isNameUsed[name]; number++ {
			name = fmt.Sprint(baseName, " ", number)
		}
		isNameUsed[name] = true
		alternatives = append(alternatives, Alternative{TrackInfo: track, Name: name})
	}
	slices.SortStableFunc(alternatives, func(a, b Alternative) int {
		return cmp.Compare(rankTrack(&a.TrackInfo), rankTrack(&b.TrackInfo))
	})
	return alternatives
}

// audioGroup holds one form of each audio track. All variants are listed with it, so that a switch does not interrupt the audio.
type audioGroup struct {
	id     string
	tracks []Alternative
}

// getCodec returns the codec of all tracks, which is empty if there are none.
func (g audioGroup) getCodec() string {
	if len(g.tracks) == 0 {
		return ""
	}
	return g.tracks[0].Codec
}

// hasOneChannelCount is false if Shaka could play another track than the default, because it prefers the first one in stereo.
func (g audioGroup) hasOneChannelCount() bool {
	return !slices.ContainsFunc(g.tracks, func(track Alternative) bool {
		return track.SurroundChannelCount != g.tracks[0].SurroundChannelCount
	})
}

// listAudioGroups returns the group that every player decodes. If the original is among
// variants, and has other copied audio with one codec, a group with those copies precedes it.
func listAudioGroups(manifest *segment.Manifest, variants []segment.TrackInfo) []audioGroup {
	common := audioGroup{id: "audio", tracks: ListAlternatives(manifest, segment.KindAudio)}
	if !slices.ContainsFunc(variants, func(variant segment.TrackInfo) bool { return variant.Track.IsCopied() }) {
		return []audioGroup{common}
	}
	copies := audioGroup{id: "original-audio", tracks: slices.Clone(common.tracks)}
	needsFallback, hasOneCodec := false, true
	for index, track := range common.tracks {
		preferred := manifest.FindTrack(manifest.PreferCopy(track.Track))
		if copies.tracks[index].TrackInfo = *preferred; !preferred.NeedsFallback() {
			common.tracks[index].TrackInfo = *preferred
		}
		needsFallback, hasOneCodec = needsFallback || preferred.NeedsFallback(), hasOneCodec && preferred.Codec == copies.getCodec()
	}
	if needsFallback && hasOneCodec {
		return []audioGroup{copies, common}
	}
	return []audioGroup{common}
}

// rankTrack orders tracks by how well they serve a viewer who states only a language.
func rankTrack(track *segment.TrackInfo) int {
	switch roles := track.Roles; {
	case track.IsDefault && !roles.IsForced:
		return 0
	case roles == segment.Roles{}:
		return 1
	case roles == segment.Roles{IsForHearingImpaired: true}:
		return 2
	default:
		return 3
	}
}

// writeGroup writes one group of alternative renditions, and returns the attribute that refers to it.
func writeGroup(output io.Writer, mediaType, groupID string, tracks []Alternative, formatURI func(segment.Track) string) string {
	isSelectorUsed := map[string]bool{}
	hasDefault := false
	// Players would prefer any stereo track to one that is declared as mono, including its own fallback.
	isMono := !slices.ContainsFunc(tracks, func(track Alternative) bool { return !track.IsMono || track.NeedsFallback() })
	for _, track := range tracks {
		selector := formatSelector(&track.TrackInfo)
		fmt.Fprintf(output, `#EXT-X-MEDIA:TYPE=%s,GROUP-ID="%s",NAME="%s"%s`, mediaType, groupID, track.Name, selector)
		isDefault := track.IsDefault && !hasDefault
		if isDefault {
			fmt.Fprint(output, ",DEFAULT=YES")
			hasDefault = true
		}
		// RFC 8216 asks that the tracks which a player can select by itself have distinct selectors.
		if isDefault || !track.Roles.IsCommentary && !isSelectorUsed[selector] {
			fmt.Fprint(output, ",AUTOSELECT=YES")
			isSelectorUsed[selector] = true
		}
		if isMono {
			fmt.Fprint(output, `,CHANNELS="1"`)
		} else if track.Track.Kind() == segment.KindAudio {
			fmt.Fprintf(output, `,CHANNELS="%d"`, cmp.Or(track.SurroundChannelCount, 2))
		}
		fmt.Fprintf(output, ",URI=\"%s\"\n", formatURI(track.Track))
	}
	return fmt.Sprintf(`,%s="%s"`, mediaType, groupID)
}

// formatSelector returns the attributes that a player compares with the viewer's preferences.
func formatSelector(track *segment.TrackInfo) (attributes string) {
	if language := sanitizeText(track.Language); language != "" {
		attributes += `,LANGUAGE="` + language + `"`
	}
	isSubtitles := track.Track.Kind() == segment.KindSubtitles
	if track.Roles.IsForced && isSubtitles {
		attributes += ",FORCED=YES"
	}
	const prefix = "public.accessibility."
	var characteristics []string
	if track.Roles.IsDescription {
		characteristics = append(characteristics, prefix+"describes-video")
	}
	if track.Roles.IsForHearingImpaired && isSubtitles {
		characteristics = append(characteristics, prefix+"transcribes-spoken-dialog", prefix+"describes-music-and-sound")
	} else if track.Roles.IsForHearingImpaired {
		characteristics = append(characteristics, prefix+"enhances-speech-intelligibility")
	}
	if len(characteristics) > 0 {
		attributes += `,CHARACTERISTICS="` + strings.Join(characteristics, ",") + `"`
	}
	return attributes
}
