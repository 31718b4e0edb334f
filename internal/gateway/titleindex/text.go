package titleindex

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// baseLetters covers the characters that Unicode does not decompose, and that users type as ASCII.
var baseLetters = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe", "’", "'", "–", "-")

// foldText removes case, accents and compatibility forms.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return baseLetters.Replace(strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Mn, unicode.Cf) {
			return -1
		}
		return character
	}, cases.Fold().String(norm.NFKD.String(text))))
}

func isDirectory(name string) bool { return strings.HasSuffix(name, "/") }

// buildSortKey returns a string that ends with a NUL and name, and whose byte order is the natural order
// of names: directories first, without regard to case and accents, and "2" before "10".
func buildSortKey(name string) string {
	key := append(make([]byte, 0, 512), 'T')
	if isDirectory(name) {
		key[0] = 'D'
	}
	for rest := foldText(name); rest != ""; {
		length := 1
		switch character := rest[0]; {
		case '0' <= character && character <= '9':
			length = len(rest) - len(strings.TrimLeft(rest, digits))
			number := strings.TrimLeft(rest[:length], "0")
			key = append(append(key, '0', byte(len(number)>>8), byte(len(number))), number...)
		case character == '/': // "a/z" precedes "a b/a".
			key = append(key, 1)
		case character == '.': // "a.mp4" precedes "a 2.mp4".
			key = append(key, 2)
		default:
			key = append(key, character)
		}
		rest = rest[length:]
	}
	return string(append(append(key, 0), name...))
}

// buildTitleKeyPrefix returns the start of the sort key of each title below directory.
func buildTitleKeyPrefix(directory string) string {
	return "T" + strings.TrimSuffix(buildSortKey(directory), "\x00"+directory)[1:]
}

// extractName reverses buildSortKey.
func extractName(sortKey string) string { return sortKey[strings.LastIndexByte(sortKey, 0)+1:] }
