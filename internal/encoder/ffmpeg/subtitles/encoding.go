package subtitles

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gogs/chardet"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Conditions under which a detected encoding is accepted: see journal/subtitles.md.
const (
	minConfidence = 30
	// minSampleBytes applies unless the file name confirms the detected language.
	minSampleBytes = 1000
)

var (
	lineEndReplacer = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n", "\x00", "", "\x1a", "", "\ufeff", "")
	nonASCIILine    = regexp.MustCompile(`[^\r\n]*[^\x00-\x7f][^\r\n]*`)
	// similarEncodings maps a result of the detector to an encoding that it can mistake for that result.
	similarEncodings = map[string]encoding.Encoding{"ISO-8859-2": charmap.Windows1250, "ISO-8859-7": charmap.Windows1253}
)

// decodeUnicode follows a byte order mark, and requires UTF-8 without one. Lines of the result end with "\n".
func decodeUnicode(data []byte) (string, error) {
	decoded, _, err := transform.Bytes(transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator), data)
	text := lineEndReplacer.Replace(string(decoded))
	if err != nil {
		return "", fmt.Errorf("line %d is not valid UTF-8", strings.Count(text, "\n")+1)
	}
	return text, nil
}

// DecodeFile returns the text of a subtitle file whose name has tags.
func DecodeFile(data []byte, tags Tags) (string, error) {
	text, err := decodeUnicode(data)
	if err == nil && !bytes.Contains(data, []byte{0}) {
		return text, nil
	}
	if tags.Encoding == nil && err != nil {
		tags.Encoding = detectEncoding(data, tags.Language)
	}
	if tags.Encoding != nil {
		if decoded := convertToUTF8(data, tags.Encoding); !bytes.ContainsRune(decoded, utf8.RuneError) {
			return decodeUnicode(decoded)
		}
	}
	if err != nil {
		err = fmt.Errorf("%w: save the file as UTF-8, or state its encoding in its name, as in film.ru.cp1251.srt", err)
	}
	return text, err
}

func convertToUTF8(data []byte, from encoding.Encoding) []byte {
	decoded, _ := from.NewDecoder().Bytes(data) // Decoders replace invalid input with utf8.RuneError.
	return decoded
}

// detectEncoding returns the legacy encoding of data, or nil if it is uncertain.
func detectEncoding(data []byte, language string) encoding.Encoding {
	lines := nonASCIILine.FindAll(data, -1)
	sample := bytes.Join(lines, []byte(" "))
	if len(sample) < minSampleBytes {
		sample = data
	}
	// A line in a legacy encoding is rarely valid UTF-8.
	isMixed := 10*len(slices.DeleteFunc(slices.Clone(lines), utf8.Valid)) < 9*len(lines)
	results, err := chardet.NewTextDetector().DetectAll(sample)
	if err != nil || isMixed || results[0].Confidence < minConfidence ||
		len(results) > 1 && results[1].Confidence == results[0].Confidence {
		return nil
	}
	if base, _, _ := strings.Cut(language, "-"); len(sample) < minSampleBytes && base != results[0].Language {
		return nil
	}
	detected, err := htmlindex.Get(results[0].Charset)
	if similar := similarEncodings[results[0].Charset]; err != nil ||
		similar != nil && !bytes.Equal(convertToUTF8(data, similar), convertToUTF8(data, detected)) {
		return nil
	}
	return detected
}
