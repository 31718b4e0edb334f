package titleindex

import (
	"bytes"
	"cmp"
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
	text []byte
	// continuations holds the rest of a phrase, split before each number. In a name, zeros can precede each.
	continuations                    [][]byte
	startsWithNumber, endsWithNumber bool
}

// parseTerms splits query into words and quoted phrases. An unclosed phrase ends with query.
func parseTerms(query string) (terms []term) {
	for offset, part := range strings.Split(quotationMarks.Replace(foldText(query)), `"`) {
		words := strings.Fields(part)
		if isQuoted := offset%2 == 1; isQuoted && len(words) > 1 {
			terms = append(terms, parsePhrase(strings.TrimSpace(part)))
			continue
		}
		for _, word := range words {
			terms = append(terms, parsePhrase(word))
		}
	}
	return terms
}

// parsePhrase removes the leading zeros of the numbers in phrase, which starts and ends with a word.
func parsePhrase(phrase string) (parsed term) {
	pieces := [][]byte{nil}
	for offset, word := range strings.Split(phrase, " ") {
		if offset > 0 {
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], ' ')
		}
		if parsed.endsWithNumber = word != "" && isNumber(word); parsed.endsWithNumber {
			if word = cmp.Or(strings.TrimLeft(word, "0"), "0"); offset == 0 {
				parsed.startsWithNumber = true
			} else {
				pieces = append(pieces, nil)
			}
		}
		pieces[len(pieces)-1] = append(pieces[len(pieces)-1], word...)
	}
	parsed.text, parsed.continuations = pieces[0], pieces[1:]
	return parsed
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
		end, isFound := t.matchContinuations(name, start+len(t.text))
		if isFound && (!t.endsWithNumber || !isDigitAt(name, end)) && (!t.startsWithNumber || isNumberStart(name, start)) {
			return true
		}
	}
}

// matchContinuations returns the end of the continuations, if name has them from offset on.
func (t term) matchContinuations(name []byte, offset int) (end int, isFound bool) {
	for _, continuation := range t.continuations {
		for isDigitAt(name, offset+1) && name[offset] == '0' {
			offset++
		}
		if !bytes.HasPrefix(name[offset:], continuation) {
			return 0, false
		}
		offset += len(continuation)
	}
	return offset, true
}

// isNumberStart ignores leading zeros, and digits in extensions such as ".mp4" and ".m4v.age".
func isNumberStart(name []byte, offset int) bool {
	stem := bytes.TrimSuffix(name, []byte(".age"))
	dot := bytes.LastIndexByte(stem, '.')
	isInExtension := dot >= 0 && dot < offset && len(stem)-dot <= maxExtensionBytes && len(bytes.Fields(stem[dot:])) == 1
	return !isInExtension && !isDigitAt(name, len(bytes.TrimRight(name[:offset], "0"))-1)
}
