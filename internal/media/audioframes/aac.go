package audioframes

import (
	"bytes"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/bits"
)

// Layout has one byte for each channel element of an AAC frame, with its ID above its tag.
type Layout string

// channelElements holds the elements of a frame by channel configuration.
var channelElements = [][]byte{
	1: {singleElement}, 2: {pairElement}, 3: {singleElement, pairElement}, 4: {singleElement, pairElement, singleElement},
	5: {singleElement, pairElement, pairElement}, 6: {singleElement, pairElement, pairElement, lowFrequencyElement},
	7: {singleElement, pairElement, pairElement, pairElement, lowFrequencyElement},
}

// MaxChannelConfiguration is that of 7.1 channels.
const MaxChannelConfiguration = 7

// FindChannelConfiguration returns 0 if only a program config element can describe l.
// Like decoders, it ignores the tags, and takes a single channel element for one of low frequencies.
func (l Layout) FindChannelConfiguration() byte {
	return byte(max(0, slices.IndexFunc(channelElements, func(elements []byte) bool {
		return slices.EqualFunc(elements, []byte(l), func(expected, actual byte) bool {
			return (expected == pairElement) == (actual>>elementTagBits == pairElement)
		})
	})))
}

// CountChannels returns the number of channels that l decodes to.
func (l Layout) CountChannels() int {
	count := len(l)
	for _, element := range []byte(l) {
		if element>>elementTagBits == pairElement {
			count++
		}
	}
	return count
}

// BuildADTSFrame returns frame with a header that states l. That is frame itself if ADTS has no code for sampleRate.
func (l Layout) BuildADTSFrame(frame []byte, sampleRate int64) []byte {
	configuration, payload := l.FindChannelConfiguration(), frame
	if configuration == 0 {
		payload = append(l.buildProgramElement(aac.ReverseFrequencies[int(sampleRate)]), frame...)
	}
	header, err := aac.NewADTSHeader(int(sampleRate), configuration, aac.AAClc, uint16(len(payload)))
	if err != nil {
		return frame
	}
	return append(header.Encode(), payload...)
}

// buildProgramElement guesses the positions: the first pair and the first channel beside it are in front, and the others behind.
func (l Layout) buildProgramElement(frequencyIndex byte) []byte {
	const front, back, lowFrequency, lowComplexity = 0, 1, 2, 1
	var groups [3][]byte
	for index, element := range []byte(l) {
		switch id := element >> elementTagBits; {
		case id == lowFrequencyElement:
			groups[lowFrequency] = append(groups[lowFrequency], element&(1<<elementTagBits-1))
		case index == 0 || index == 1 && (id == singleElement || l[0]>>elementTagBits == singleElement):
			groups[front] = append(groups[front], element)
		default:
			groups[back] = append(groups[back], element)
		}
	}
	var output bytes.Buffer
	writer := bits.NewWriter(&output)
	writer.Write(programElement<<10|lowComplexity<<4|uint(frequencyIndex), elementIDBits+10)
	writer.Write(uint(len(groups[front]))<<8|uint(len(groups[back])), 12) // No element is at the side.
	writer.Write(uint(len(groups[lowFrequency]))<<10, 12)                 // Nor is there data, coupling or a mixdown.
	for group, elementBits := range []int{1 + elementTagBits, 1 + elementTagBits, elementTagBits} {
		for _, element := range groups[group] {
			writer.Write(uint(element), elementBits)
		}
	}
	writer.Flush()
	return append(output.Bytes(), 0) // The length of its comment.
}

// BuildSilentFrame returns an AAC frame without scale factor bands.
func BuildSilentFrame(channelConfiguration byte) []byte {
	const emptyChannelBits = 22
	var frame bytes.Buffer
	writer, counts := bits.NewWriter(&frame), map[byte]uint{}
	for _, element := range channelElements[channelConfiguration] {
		writer.Write(uint(element)<<elementTagBits|counts[element], elementIDBits+elementTagBits)
		if counts[element]++; element == pairElement {
			writer.Write(0, 1+emptyChannelBits) // The first bit is common_window.
		}
		writer.Write(0, emptyChannelBits)
	}
	writer.Write(endElement, elementIDBits)
	writer.Flush()
	return frame.Bytes()
}
