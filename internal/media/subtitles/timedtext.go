package subtitles

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// findStyleRecords returns the records of the styl box among the boxes that follow the text of a sample (3GPP TS 26.245).
func findStyleRecords(boxes []byte) []byte {
	const headerBytes, countBytes = 8, 2
	for len(boxes) >= headerBytes {
		size := min(max(int(binary.BigEndian.Uint32(boxes)), headerBytes), len(boxes))
		if string(boxes[4:headerBytes]) == "styl" {
			return boxes[min(headerBytes+countBytes, size):size]
		}
		boxes = boxes[size:]
	}
	return nil
}

// addStyleTags returns UTF-8 text with SubRip tags for records. It ignores those that overlap or are out of range.
func addStyleTags(text, records []byte) []byte {
	const recordBytes, flagsOffset = 12, 6
	if !utf8.Valid(text) {
		return text
	}
	var styled []byte
	runes, copiedCount := []rune(string(text)), 0
	for record := range slices.Chunk(records[:len(records)/recordBytes*recordBytes], recordBytes) {
		start, end := int(binary.BigEndian.Uint16(record)), min(int(binary.BigEndian.Uint16(record[2:])), len(runes))
		if start < copiedCount || start >= end {
			continue
		}
		span := string(runes[start:end])
		for bit, tag := range []string{"b", "i", "u"} {
			if record[flagsOffset]>>bit&1 != 0 {
				span = "<" + tag + ">" + span + "</" + tag + ">"
			}
		}
		styled, copiedCount = append(styled, string(runes[copiedCount:start])+span...), end
	}
	return append(styled, string(runes[copiedCount:])...)
}
