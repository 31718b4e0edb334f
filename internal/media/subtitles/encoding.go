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
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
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
	// latinEncodings are the results of the detector that an alphabet must confirm.
	latinEncodings = []encoding.Encoding{charmap.Windows1252, charmap.Windows1250, charmap.ISO8859_2, charmap.Windows1254}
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
	if unmarked := detectBySignature(data); unmarked != nil {
		data = convertToUTF8(data, unmarked)
	}
	text, err := decodeUnicode(data)
	if err == nil {
		return text, nil
	}
	if tags.Encoding == nil {
		tags.Encoding = detectEncoding(data, tags.Language)
	}
	if tags.Encoding != nil {
		if decoded := convertToUTF8(data, tags.Encoding); !bytes.ContainsRune(decoded, utf8.RuneError) {
			return decodeUnicode(decoded)
		}
	}
	return "", fmt.Errorf("%w: save the file as UTF-8, or state its encoding in its name, as in film.ru.cp1251.srt", err)
}

func convertToUTF8(data []byte, from encoding.Encoding) []byte {
	decoded, _ := from.NewDecoder().Bytes(data) // Decoders replace invalid input with utf8.RuneError.
	return decoded
}

// detectBySignature returns the encoding of data if that is one whose bytes can pass for UTF-8 or UTF-16, or else nil.
func detectBySignature(data []byte) encoding.Encoding {
	// The first timestamp has the characters "0:", at an odd offset if they are big-endian.
	utf16Offset, utf32Offset := bytes.Index(data, []byte("0\x00:\x00")), bytes.Index(data, []byte("0\x00\x00\x00:\x00"))
	switch {
	case utf16Offset >= 0:
		return unicode.UTF16(unicode.Endianness(utf16Offset%2 == 0), unicode.UseBOM)
	case utf32Offset >= 0:
		return utf32.UTF32(utf32.Endianness(utf32Offset%2 == 0), utf32.UseBOM)
	case bytes.Contains(data, []byte("\x1b$B")):
		return japanese.ISO2022JP
	default:
		return nil
	}
}

// detectEncoding returns the legacy encoding of data, or nil if it is uncertain.
func detectEncoding(data []byte, language string) encoding.Encoding {
	lines := nonASCIILine.FindAll(data, -1)
	sample := bytes.Join(lines, []byte(" "))
	if len(sample) < minSampleBytes {
		sample = data
	}
	// A line in a legacy encoding is rarely valid UTF-8.
	if isMixed := 10*len(slices.DeleteFunc(slices.Clone(lines), utf8.Valid)) < 9*len(lines); isMixed {
		return nil
	}
	language, _, _ = strings.Cut(language, "-")
	detected, detectedLanguage := detectByStatistics(data, sample, language)
	candidates, matchesLanguage := listLatinEncodings(sample, language, language == "en" || detectedLanguage == "en")
	if len(candidates) == 0 && detected != nil && !slices.Contains(latinEncodings, detected) {
		return detected
	} else if len(candidates) == 0 {
		return findCodePageWithoutNames(sample, language)
	}
	texts := map[string]encoding.Encoding{}
	for _, candidate := range candidates {
		texts[string(convertToUTF8(sample, candidate))] = candidate
	}
	switch _, matchesDetectedLanguage := listLatinEncodings(sample, detectedLanguage, true); {
	case len(texts) > 1 && !matchesDetectedLanguage:
		return nil // The statistics of a language that lacks these letters cannot choose between code pages.
	case detected != nil && (len(texts) > 1 || !slices.Contains(latinEncodings, detected)):
		return texts[string(convertToUTF8(sample, detected))]
	case len(texts) == 1 && (matchesLanguage || len(sample) >= minSampleBytes || candidates[0] == charmap.Windows1252):
		return candidates[0]
	default:
		return nil
	}
}

// detectByStatistics infers from sample the encoding of data, or nil if it is uncertain, and the likeliest language.
func detectByStatistics(data, sample []byte, language string) (detected encoding.Encoding, detectedLanguage string) {
	results, err := chardet.NewTextDetector().DetectAll(sample)
	if err != nil {
		return nil, ""
	}
	best := results[0]
	detected, err = htmlindex.Get(best.Charset)
	if similar := similarEncodings[best.Charset]; err != nil || best.Confidence < minConfidence ||
		len(results) > 1 && results[1].Confidence == best.Confidence || len(sample) < minSampleBytes && language != best.Language ||
		similar != nil && !bytes.Equal(convertToUTF8(data, similar), convertToUTF8(data, detected)) {
		return nil, best.Language
	}
	return detected, best.Language
}
