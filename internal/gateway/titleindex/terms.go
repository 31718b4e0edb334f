package titleindex

import (
	"bytes"
	"strings"
)

const (
	digits = "0123456789"
	// maxExtensionBytes includes the dot.
	maxExtensionBytes = 5
)

// Keyboards of phones replace the ASCII quotation mark.
var quotationMarks = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`, "«", `"`, "»", `"`)

// term is a folded word or phrase that a name must contain. A word of only digits matches only a whole number.
type term struct {
	text                             []byte
	startsWithNumber, endsWithNumber bool
}

// parseTerms splits query into words and quoted phrases. An unclosed phrase ends with query.
func parseTerms(query string) (terms []term) {
	for offset, part := range strings.Split(quotationMarks.Replace(foldText(query)), `"`) {
		words := strings.Fields(part)
		if isQuoted := offset%2 == 1; isQuoted && len(words) > 1 {
			terms = append(terms, term{[]byte(strings.TrimSpace(part)), isNumber(words[0]), isNumber(words[len(words)-1])})
			continue
		}
		for _, word := range words {
			for isNumber(word) && len(word) > 1 && word[0] == '0' {
				word = word[1:]
			}
			terms = append(terms, term{[]byte(word), isNumber(word), isNumber(word)})
		}
	}
	return terms
}

func isNumber(word string) bool { return strings.Trim(word, digits) == "" }

func isDigitAt(text []byte, offset int) bool {
	return offset >= 0 && offset < len(text) && '0' <= text[offset] && text[offset] <= '9'
}

func (t term) matchesName(name []byte) bool {
	for start := 0; ; start++ {
		offset := bytes.Index(name[start:], t.text)
		if offset < 0 {
			return false
		}
		start += offset
		if (!t.endsWithNumber || !isDigitAt(name, start+len(t.text))) && (!t.startsWithNumber || isNumberStart(name, start)) {
			return true
		}
	}
}

// isNumberStart ignores leading zeros, and digits in extensions such as ".mp4" and ".m4v.age".
func isNumberStart(name []byte, offset int) bool {
	stem := bytes.TrimSuffix(name, []byte(".age"))
	dot := bytes.LastIndexByte(stem, '.')
	isInExtension := dot >= 0 && dot < offset && len(stem)-dot <= maxExtensionBytes && len(bytes.Fields(stem[dot:])) == 1
	return !isInExtension && !isDigitAt(name, len(bytes.TrimRight(name[:offset], "0"))-1)
}
