package subtitles

import (
	"path"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/language"
	"golang.org/x/text/language/display"
	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/internal/segment"
)

// Tags holds what the name of a subtitle file states.
type Tags struct {
	// Language is a BCP 47 tag or empty.
	Language  string
	Roles     segment.Roles
	IsDefault bool
	Encoding  encoding.Encoding
	// Label holds the words that have no other meaning.
	Label string
}

var wordPattern = regexp.MustCompile(`[\pL\pM\d']+([-_][\pL\pM\d]+)*`)

// getLanguagesByName maps English and native language names, in lower case, to BCP 47 tags.
var getLanguagesByName = sync.OnceValue(func() map[string]string {
	languages := map[string]string{}
	for _, base := range display.Supported.BaseLanguages() {
		for _, name := range []string{display.English.Languages().Name(base), display.Self.Name(base)} {
			if name = strings.ToLower(name); name != "" && languages[name] == "" {
				languages[name] = base.String()
			}
		}
	}
	return languages
})

// ParseTags interprets source.Sidecar.Suffix, such as ".sdh.pt-BR.srt". The order of the words does not matter.
func ParseTags(suffix string) Tags {
	var tags Tags
	for _, word := range wordPattern.FindAllString(norm.NFC.String(strings.TrimSuffix(suffix, path.Ext(suffix))), -1) {
		if tags.applyWord(word) {
			continue
		}
		for _, part := range strings.FieldsFunc(word, func(char rune) bool { return char == '-' || char == '_' }) {
			if !tags.applyWord(part) {
				tags.Label = strings.TrimSpace(tags.Label + " " + part)
			}
		}
	}
	return tags
}

// applyWord reports whether word has a meaning.
func (t *Tags) applyWord(word string) bool {
	word = strings.ToLower(word)
	namedEncoding, _ := htmlindex.Get(word) // The result is nil for other words.
	switch code := parseLanguage(word); {
	case word == "default":
		t.IsDefault = true
	case word == "forced" || word == "foreign":
		t.Roles.IsForced = true
	case word == "commentary":
		t.Roles.IsCommentary = true
	// Beside another language, "hi" stands for hearing impaired and not for Hindi.
	case word == "sdh" || word == "cc" || word == "hi" && t.Language != "":
		t.Roles.IsForHearingImpaired = true
	case code != "" && code != "hi" && t.Language == "hi":
		t.Language, t.Roles.IsForHearingImpaired = code, true
	case code != "" && t.Language == "":
		t.Language = code
	case code == "" && namedEncoding != nil:
		t.Encoding = namedEncoding
	default:
		return false
	}
	return true
}

// parseLanguage returns the BCP 47 tag for a language code or name, or "". Most
// three-letter words are ISO 639-3 codes, so only those of CLDR locales count.
func parseLanguage(word string) string {
	tag, err := language.All.Parse(word)
	if base, _, _ := tag.Raw(); err != nil || tag.IsRoot() || len(base.String()) > 2 && display.Self.Name(base) == "" ||
		strings.HasSuffix(word, "sdh") || strings.HasSuffix(word, "cc") {
		return getLanguagesByName()[word]
	}
	return tag.String()
}
