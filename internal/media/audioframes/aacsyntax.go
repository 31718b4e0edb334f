package audioframes

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The IDs of the syntactic elements of an AAC frame (ISO/IEC 14496-3, 4.4.2).
const (
	singleElement       = 0
	pairElement         = 1
	lowFrequencyElement = 3
	dataStreamElement   = 4
	programElement      = 5
	fillElement         = 6
	endElement          = 7
)

const elementIDBits, elementTagBits = 3, 4

// Codebooks without spectral data, above those of spectrumCodebooks.
const reservedCodebook, noiseCodebook = 12, 13

// maxElementCount is that of 22.2 channels.
const maxElementCount = 16

// maxSectionCount is that of 8 groups of short windows with 15 bands.
const maxSectionCount = 8 * 15

// frameParser finds the ends of the elements of one frame of AAC-LC. It computes no sample.
type frameParser struct {
	data []byte
	// position counts bits. It lies beyond data after an error, where all bits are zero.
	position int
	bands    *bandTable
	// sections holds the sectionCount sections of a channel that have a band.
	sections     [maxSectionCount]section
	sectionCount int
}

// windowInfo is an ics_info.
type windowInfo struct {
	isShort   bool
	bandCount int
	// Each of groupCount groups has groupSizes windows.
	groupCount int
	groupSizes [8]int
}

// section is a run of bands with one codebook.
type section struct{ codebook, bandCount, coefficientCount uint16 }

// ParseLayout returns the channel elements of a raw frame of AAC-LC. It is empty unless the whole frame is valid at sampleRate.
func ParseLayout(frame []byte, sampleRate int64) Layout {
	tableIndex := slices.IndexFunc(bandTables, func(table bandTable) bool { return sampleRate >= table.minSampleRate })
	p := frameParser{data: frame, bands: &bandTables[max(tableIndex, 0)]}
	for layout := make([]byte, 0, maxElementCount); len(layout) <= maxElementCount; {
		switch element := p.readBits(elementIDBits); {
		case p.hasFailed():
			return ""
		case element == endElement:
			return Layout(layout)
		case element == singleElement || element == lowFrequencyElement || element == pairElement:
			layout = append(layout, byte(element<<elementTagBits|p.readBits(elementTagBits)))
			p.skipChannelElement(element == pairElement)
		default:
			p.skipOtherElement(element)
		}
	}
	return ""
}

func (p *frameParser) hasFailed() bool { return p.position > 8*len(p.data) }

func (p *frameParser) failIf(isInvalid bool) {
	if isInvalid {
		p.position = 8*len(p.data) + 1
	}
}

// peekBits returns at least the next 57 bits of data, from the highest bit of the result on.
func peekBits(data []byte, position int) uint64 {
	if offset := position >> 3; offset+8 <= len(data) {
		return binary.BigEndian.Uint64(data[offset:]) << (position & 7)
	}
	var tail [8]byte
	copy(tail[:], data[min(position>>3, len(data)):])
	return binary.BigEndian.Uint64(tail[:]) << (position & 7)
}

func (p *frameParser) readBits(count int) int {
	value := peekBits(p.data, p.position) >> (64 - count)
	p.position += count
	return int(value)
}

func (p *frameParser) readFlag() bool { return p.readBits(1) == 1 }

func (p *frameParser) skipBits(count int) { p.position += count }

func (p *frameParser) alignToByte() { p.position = (p.position + 7) &^ 7 }

// skipOtherElement fails for a coupling channel, which few decoders support.
func (p *frameParser) skipOtherElement(element int) {
	var byteCount int
	switch element {
	case fillElement:
		if byteCount = p.readBits(4); byteCount == 15 {
			byteCount += p.readBits(8) - 1
		}
	case dataStreamElement:
		isAligned := p.readBits(elementTagBits+1)&1 == 1
		if byteCount = p.readBits(8); byteCount == 255 {
			byteCount += p.readBits(8)
		}
		if isAligned {
			p.alignToByte()
		}
	case programElement:
		p.skipBits(elementTagBits + 6)
		listBits := 5*(p.readBits(4)+p.readBits(4)+p.readBits(4)) + 4*(p.readBits(2)+p.readBits(3)) + 5*p.readBits(4)
		for _, mixdownBits := range []int{4, 4, 3} {
			p.skipBits(mixdownBits * p.readBits(1))
		}
		p.skipBits(listBits)
		p.alignToByte()
		byteCount = p.readBits(8)
	default:
		p.failIf(true)
	}
	p.skipBits(8 * byteCount)
}

func (p *frameParser) skipChannelElement(isPair bool) {
	var common *windowInfo
	if isPair && p.readFlag() {
		const hasMask, reservedMask = 1, 3
		common = new(p.readWindowInfo())
		maskType := p.readBits(2)
		if p.failIf(maskType == reservedMask); maskType == hasMask {
			p.skipBits(common.groupCount * common.bandCount)
		}
	}
	if p.skipChannel(common); isPair {
		p.skipChannel(common)
	}
}

func (p *frameParser) readWindowInfo() windowInfo {
	const eightShortSequence = 2
	info := windowInfo{isShort: p.readBits(4)>>1&3 == eightShortSequence, groupCount: 1, groupSizes: [8]int{1}}
	if !info.isShort {
		info.bandCount = p.readBits(6)
		p.failIf(p.readFlag()) // Only other object types have prediction.
	} else {
		info.bandCount = p.readBits(4)
		for range len(info.groupSizes) - 1 {
			info.groupCount += 1 - p.readBits(1)
			info.groupSizes[info.groupCount-1]++
		}
	}
	return info
}

// skipChannel skips an individual_channel_stream. info is nil unless a pair shares it.
func (p *frameParser) skipChannel(info *windowInfo) {
	if p.skipBits(8); info == nil { // The global gain.
		info = new(p.readWindowInfo())
	}
	p.readSections(info)
	p.skipScaleFactors()
	if p.readFlag() { // Pulses.
		p.skipBits(6 + 9*(p.readBits(2)+1))
		p.failIf(info.isShort)
	}
	if p.readFlag() {
		p.skipNoiseShaping(info.isShort)
	}
	p.failIf(p.readFlag()) // Only other object types have gain control.
	for _, current := range p.sections[:p.sectionCount] {
		if current.codebook > 0 && current.codebook < reservedCodebook && !p.hasFailed() {
			p.skipCodewords(spectrumCodebooks[current.codebook], current.countCodewords())
		}
	}
}

func (s section) countCodewords() int {
	if s.codebook < firstPairCodebook {
		return int(s.coefficientCount / 4)
	}
	return int(s.coefficientCount / 2)
}

func (p *frameParser) readSections(info *windowInfo) {
	offsets, lengthBits := p.bands.long, 5
	if p.sectionCount = 0; info.isShort {
		offsets, lengthBits = p.bands.short, 3
	}
	p.failIf(info.bandCount >= len(offsets))
	for _, windowCount := range info.groupSizes[:info.groupCount] {
		for start := 0; start < info.bandCount; {
			book, end := p.readBits(4), start
			for increment := 1<<lengthBits - 1; increment == 1<<lengthBits-1; end += increment {
				increment = p.readBits(lengthBits)
			}
			if p.failIf(book == reservedCodebook || end > info.bandCount); p.hasFailed() {
				return
			} else if end > start {
				p.sections[p.sectionCount] = section{uint16(book), uint16(end - start), uint16(windowCount * (offsets[end] - offsets[start]))}
				p.sectionCount, start = p.sectionCount+1, end
			}
		}
	}
}

func (p *frameParser) skipScaleFactors() {
	const firstNoiseBits = 9
	count, hasNoise := 0, false
	for _, current := range p.sections[:p.sectionCount] {
		if current.codebook == noiseCodebook && !hasNoise {
			p.skipCodewords(scaleFactorCodebook, count)
			p.skipBits(firstNoiseBits)
			count, hasNoise = -1, true
		}
		count += int(current.bandCount * min(current.codebook, 1))
	}
	p.skipCodewords(scaleFactorCodebook, count)
}

// skipNoiseShaping skips a tns_data.
func (p *frameParser) skipNoiseShaping(isShort bool) {
	windowCount, countBits, lengthBits, orderBits := 1, 2, 6, 5
	if isShort {
		windowCount, countBits, lengthBits, orderBits = 8, 1, 4, 3
	}
	for range windowCount {
		filterCount := p.readBits(countBits)
		coefficientBits := 3 + p.readBits(min(filterCount, 1))
		for range filterCount {
			if order := p.readBits(lengthBits+orderBits) & (1<<orderBits - 1); order > 0 {
				p.skipBits(order * (coefficientBits - p.readBits(2)&1))
			}
		}
	}
}

func (p *frameParser) skipCodewords(book *codebook, count int) {
	data, position := p.data, p.position
	for window := peekBits(data, position); count > 0; {
		run := book.runs[window>>(64-runBitCount)]
		skippedCount := min(run.countCodewords(), count)
		if skippedCount == 0 {
			position = book.skipCodeword(data, position)
			window, count = peekBits(data, position), count-1
			continue
		}
		// This load does not depend on run, so the processor overlaps the two.
		bitCount := run.countBits(skippedCount)
		window, position, count = peekBits(data, position)<<bitCount, position+bitCount, count-skippedCount
	}
	p.position = position
}

// skipCodeword returns the position after one codeword and its escape sequences.
func (b *codebook) skipCodeword(data []byte, position int) int {
	const maxEscapePrefixBits, minEscapeBits = 8, 4
	entry := b.findCodeword(peekBits(data, position))
	position += entry.countBits()
	for range entry >> escapeCountShift {
		prefixBits := bits.LeadingZeros64(^peekBits(data, position))
		if position += 2*prefixBits + 1 + minEscapeBits; prefixBits > maxEscapePrefixBits {
			position += 8 * len(data)
		}
	}
	return position
}
