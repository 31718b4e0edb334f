package httpapi

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// JSON cannot hold a byte that is not UTF-8, so the name of a directory has byteEscape and two hexadecimal digits for it.
const byteEscape = string(utf8.RuneError)

var escapedBytePattern = regexp.MustCompile(byteEscape + "[89A-F][0-9A-F]")

// escapeDirectory also escapes the bytes of a byteEscape in name that would read as the start of an escape.
func escapeDirectory(name string) string {
	var escaped strings.Builder
	for size := 0; name != ""; name = name[size:] {
		var char rune
		char, size = utf8.DecodeRuneInString(name)
		if char != utf8.RuneError || size > 1 && !escapedBytePattern.MatchString(name[:min(size+2, len(name))]) {
			escaped.WriteString(name[:size])
			continue
		}
		for _, value := range []byte(name[:size]) {
			fmt.Fprintf(&escaped, "%s%02X", byteEscape, value)
		}
	}
	return escaped.String()
}

// unescapeDirectory reverses escapeDirectory. It leaves bytes that are not UTF-8 as they are.
func unescapeDirectory(text string) string {
	return escapedBytePattern.ReplaceAllStringFunc(text, func(match string) string {
		value, _ := hex.DecodeString(match[len(match)-2:])
		if !strings.HasPrefix(match, byteEscape) {
			return match // The pattern takes any invalid byte for utf8.RuneError.
		}
		return string(value)
	})
}
