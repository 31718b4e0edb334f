// Package cea608 finds the samples of a closed caption track that the captions of a time range depend on.
package cea608

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
)

// CEA-608 is a stream of commands, so the decoder needs the samples around a time range too.
const (
	// Margin is always read. It covers the loading of a caption and the 16 s after which a television erases it.
	Margin = 32 * time.Second
	// captionContextPairCount is the number of byte pairs, other than padding, in three captions of four full rows.
	captionContextPairCount = 256
	// A track can be padding throughout, so a search ends after Margin, maxCaptionContextSamples and the read budget.
	maxCaptionContextSamples = 64
	// HeaderBytes is the size of the atom header before the pairs of a sample.
	HeaderBytes = 8
)

// Commands of CEA-608 channel 1.
const (
	rollUpTwoRows, rollUpFourRows, resumeDirectCaptioning, carriageReturn = 0x1425, 0x1427, 0x1429, 0x142D
	EraseDisplayedMemory                                                  = 0x142C
	EndOfCaption                                                          = 0x142F
	resumeCaptionLoading, eraseNonDisplayedMemory                         = 0x1420, 0x142E
)

// MinTextPair is the lowest pair that starts with a character.
const MinTextPair = 0x2000

// IsMode reports whether pair selects pop-on, paint-on or roll-up captions.
func IsMode(pair uint16) bool {
	return pair == resumeCaptionLoading || pair == resumeDirectCaptioning || pair >= rollUpTwoRows && pair <= rollUpFourRows
}

// ListPairs returns the byte pairs in the atoms of packet, without parity bits and padding.
func ListPairs(packet []byte) (pairs []uint16) {
	const parityMask = 0x7F7F
	for len(packet) >= HeaderBytes {
		size := min(max(int(binary.BigEndian.Uint32(packet)), HeaderBytes), len(packet))
		for offset := HeaderBytes; offset+2 <= size; offset += 2 {
			if pair := binary.BigEndian.Uint16(packet[offset:]) & parityMask; pair != 0 {
				pairs = append(pairs, pair)
			}
		}
		packet = packet[size:]
	}
	return pairs
}

// IsContextComplete takes the pairs that a search in direction has found, nearest first.
func IsContextComplete(pairs []uint16, direction int) bool {
	if len(pairs) >= captionContextPairCount {
		return true
	}
	pairs = slices.Compact(slices.Clone(pairs)) // Commands are usually sent twice.
	index := slices.Index(pairs, EndOfCaption)
	if direction > 0 {
		return index >= 0 || slices.Contains(pairs, EraseDisplayedMemory) || slices.Contains(pairs, carriageReturn)
	}
	if index < 0 {
		return hasAllDisplayedRows(pairs)
	}
	earlier := pairs[index+1:]
	return slices.Contains(earlier, eraseNonDisplayedMemory) || slices.Contains(earlier, EndOfCaption)
}

// hasAllDisplayedRows reports whether pairs select roll-up or paint-on mode, and erase or scroll out all earlier text.
func hasAllDisplayedRows(pairs []uint16) bool {
	const maxRowCount = 4
	var rowCount int
	var hasMode bool
	for _, pair := range pairs {
		hasMode = hasMode || IsMode(pair) && pair != resumeCaptionLoading
		if pair == carriageReturn {
			rowCount++
		}
	}
	return hasMode && (rowCount > maxRowCount || slices.Contains(pairs, EraseDisplayedMemory))
}

// ExceedsSearch reports whether a search that starts at one of two indexes of samples ends before the other.
func ExceedsSearch(samples []container.Sample, earlier, later int) bool {
	return later-earlier >= maxCaptionContextSamples && samples[later].Offset-samples[earlier].Offset > container.ReadBudgetBytes
}
