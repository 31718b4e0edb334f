package playlist

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"github.com/dimora/playhead/internal/segment"
)

const maxLabelRunes = 100

// formatTrackName returns a name such as "English (Stereo, Commentary)". It
// leaves out the language and the roles where the label states them.
func formatTrackName(track *segment.TrackInfo) string {
	label := sanitizeText(track.Label)
	isInLabel := func(term string) bool { return strings.Contains(strings.ToLower(label), strings.ToLower(term)) }
	terms := slices.DeleteFunc([]string{formatLanguageName(track.Language)}, isInLabel)
	switch {
	case label != "":
		terms = append(terms, label)
	case len(terms) > 0:
	case track.Track.Kind() == segment.KindAudio:
		terms = []string{"Audio"}
	default:
		terms = []string{"Subtitles"}
	}
	if terms = append(terms, slices.DeleteFunc(listRoleNames(track.Roles), isInLabel)...); len(terms) == 1 {
		return terms[0]
	}
	return fmt.Sprintf("%s (%s)", terms[0], strings.Join(terms[1:], ", "))
}

// formatLanguageName returns the English name of a BCP 47 tag, or the tag if it has none.
func formatLanguageName(code string) string {
	if tag, err := language.Parse(code); err == nil {
		if name := display.English.Tags().Name(tag); name != "" {
			return name
		}
	}
	return sanitizeText(code)
}

func listRoleNames(roles segment.Roles) (names []string) {
	if roles.IsCommentary {
		names = append(names, "Commentary")
	}
	if roles.IsDescription {
		names = append(names, "Description")
	}
	if roles.IsForHearingImpaired {
		names = append(names, "Hard of hearing")
	}
	if roles.IsForced {
		names = append(names, "Forced")
	}
	return names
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
