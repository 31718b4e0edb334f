package viewer

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// maxCMCDValue bounds every number that is accepted. As milliseconds it is one day.
const maxCMCDValue = 86_400_000

// Hint is what a player reports about itself with a request. The zero value reports nothing.
type Hint struct {
	// BufferLength is the media time from the playhead to the requested segment.
	BufferLength    time.Duration
	HasBufferLength bool
	// Rate is the playback rate. Zero is a pause.
	Rate    float64
	HasRate bool
	// SessionID is the player's own name for the playback.
	SessionID string
}

// ParseCMCD reads a Common Media Client Data (CTA-5004) key list of version 1
// or 2. As that standard requires, it ignores unknown keys and invalid values.
func ParseCMCD(list string) Hint {
	var hint Hint
	var deadline time.Duration
	var hasDeadline bool
	for list != "" {
		var member string
		member, list = cutMember(list)
		key, value, _ := strings.Cut(strings.TrimSpace(member), "=")
		switch key {
		case "bl":
			hint.BufferLength, hint.HasBufferLength = parseMilliseconds(value)
		case "dl":
			deadline, hasDeadline = parseMilliseconds(value)
		case "su", "bs":
			// A start or a stall means an empty buffer, unless a length is given.
			hasDeadline = hasDeadline || value == "" || value == "?1"
		case "pr":
			hint.Rate, hint.HasRate = parseNumber(value)
		case "sid":
			hint.SessionID = strings.Trim(value, `"`)
		}
	}
	if hasDeadline && !hint.HasBufferLength {
		hint.BufferLength, hint.HasBufferLength = scaleDuration(deadline, min(cmp.Or(hint.Rate, 1), MaxRate)), true
	}
	return hint
}

// cutMember splits list at its first comma outside a quoted string.
func cutMember(list string) (member, rest string) {
	isQuoted := false
	for offset := 0; offset < len(list); offset++ {
		switch char := list[offset]; {
		case char == '\\':
			offset++
		case char == '"':
			isQuoted = !isQuoted
		case char == ',' && !isQuoted:
			return list[:offset], list[offset+1:]
		}
	}
	return list, ""
}

// parseNumber reads a number, or the first number of a version 2 list such as "(2100;v 3200;a)".
func parseNumber(value string) (float64, bool) {
	value = strings.TrimPrefix(value, "(")
	if end := strings.IndexAny(value, "; )"); end >= 0 {
		value = value[:end]
	}
	number, err := strconv.ParseFloat(value, 64)
	if err != nil || !(number >= 0 && number <= maxCMCDValue) {
		return 0, false
	}
	return number, true
}

func parseMilliseconds(value string) (time.Duration, bool) {
	milliseconds, isValid := parseNumber(value)
	return scaleDuration(time.Millisecond, milliseconds), isValid
}
