package subtitles

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

const (
	// innerSymbols can stand between two letters, and outerSymbols cannot.
	innerSymbols, outerSymbols = "\u00a0\u00ad‘’´–—…·", "“”„«»°ºª€£¢¥©®™§¶•×±¼½¾²³µ¡¿"
	maxMatchedBytes            = 64 << 10
	// maxForeignPercent is the share of the non-ASCII characters that foreign names and rare symbols may have.
	maxForeignPercent = 5
)

// alphabet holds the non-ASCII letters of some languages, and their legacy code page.
type alphabet struct {
	languages, letters string
	codePage           *charmap.Charmap
}

// alphabets distinguish the Latin code pages. The detector reports Windows-1252 for each language that it lacks.
var alphabets = []alphabet{
	{"fr", "àâçéèêëîïôùûœ", charmap.Windows1252},
	{"de sv fi", "äåéöüß", charmap.Windows1252},
	{"es gl eu ga", "áéíñóúü", charmap.Windows1252},
	{"pt", "áàâãçéêíóôõú", charmap.Windows1252},
	{"it", "àèéìòù", charmap.Windows1252},
	{"ca", "àçèéíïòóúü", charmap.Windows1252},
	{"nl af sq", "áçéèêëíïóöü", charmap.Windows1252},
	{"da no nb nn", "åæéø", charmap.Windows1252},
	{"is", "áæðéíóöúýþ", charmap.Windows1252},
	{"cs", "áčďéěíňóřšťúůýž", charmap.Windows1250},
	{"cs", "áčďéěíňóřšťúůýž", charmap.ISO8859_2},
	{"sk", "áäčďéíĺľňóôšťúýž", charmap.Windows1250},
	{"pl", "ąćęłńóśźż", charmap.Windows1250},
	{"pl", "ąćęłńóśźż", charmap.ISO8859_2},
	{"hu", "áéíóöőúüű", charmap.Windows1250},
	{"ro", "ăâîşţ", charmap.Windows1250},
	{"hr bs sr sl", "čćđšž", charmap.Windows1250},
	{"tr", "âçğıİöşü", charmap.Windows1254},
	{"lt", "ąčęėįšųūž", charmap.Windows1257},
	{"lv", "āčēģīķļņšūž", charmap.Windows1257},
	{"et", "äõöšüž", charmap.Windows1257},
}

// englishAlphabet holds the letters of loanwords and names.
var englishAlphabet = alphabet{"en", "àáâãäåçèéêëíîïñóôöøúü", charmap.Windows1252}

// listLatinEncodings returns the code pages in which data is written in one alphabet: only that of language, if it matches.
func listLatinEncodings(data []byte, language string, mayBeEnglish bool) (encodings []encoding.Encoding, matchesLanguage bool) {
	var ofLanguage []encoding.Encoding
	for _, candidate := range append([]alphabet{englishAlphabet}, alphabets...) {
		if candidate == englishAlphabet && !mayBeEnglish || !candidate.matchesText(data[:min(len(data), maxMatchedBytes)]) {
			continue
		}
		if encodings = append(encodings, candidate.codePage); slices.Contains(strings.Fields(candidate.languages), language) {
			ofLanguage = append(ofLanguage, candidate.codePage)
		}
	}
	if ofLanguage != nil {
		return ofLanguage, true
	}
	return encodings, false
}

// accentedName matches a capitalized word with one non-ASCII letter.
var accentedName = regexp.MustCompile(`\b[A-Z][a-z]*[^\x00-\x7f][a-z]*([ -@]|$)`)

// findCodePageWithoutNames returns the only code page of language in which data, apart from names, is written in its alphabet.
func findCodePageWithoutNames(data []byte, language string) encoding.Encoding {
	words := accentedName.ReplaceAll(data, []byte(" "))
	if encodings, matchesLanguage := listLatinEncodings(words, language, false); matchesLanguage && len(encodings) == 1 &&
		!utf8.Valid(words) {
		return encodings[0]
	}
	return nil
}

func (a alphabet) matchesText(data []byte) bool {
	var count, foreignCount, runLength int
	previous, known := ' ', a.letters+strings.ToUpper(a.letters)+innerSymbols+outerSymbols
	for offset, octet := range data {
		char := a.codePage.DecodeByte(octet)
		if runLength++; char < utf8.RuneSelf || !unicode.IsLetter(char) {
			runLength = 0
		}
		if char >= utf8.RuneSelf {
			// Other scripts have runs of non-ASCII letters, and other code pages put capitals and symbols inside words.
			isInsideWord := unicode.IsLetter(previous) && offset+1 < len(data) && unicode.IsLetter(rune(data[offset+1]))
			isMisplaced := runLength > 2 || unicode.IsLower(previous) && unicode.IsUpper(char) ||
				isInsideWord && strings.ContainsRune(outerSymbols, char)
			if count++; isMisplaced || !strings.ContainsRune(known, char) {
				foreignCount++
			}
		}
		previous = char
	}
	return 100*foreignCount <= maxForeignPercent*count
}
