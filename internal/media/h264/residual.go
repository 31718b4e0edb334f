package h264

// blockCategory holds the first ctxIdx of the syntax elements of one ctxBlockCat, from tables 9-34 and 9-40 of ITU-T H.264.
type blockCategory struct {
	codedContext, levelContext int
	// mapContexts has an element for each coefficient but the last.
	mapContexts []mapContexts
}

// mapContexts holds the ctxIdx of significant_coeff_flag and last_significant_coeff_flag.
type mapContexts struct{ significant, last uint16 }

var (
	lumaDC   = newBlockCategory(16, 85, 105, 166, 227)
	lumaAC   = newBlockCategory(15, 89, 120, 181, 237)
	luma4x4  = newBlockCategory(16, 93, 134, 195, 247)
	chromaDC = newBlockCategory(4, 97, 149, 210, 257)
	chromaAC = newBlockCategory(15, 101, 152, 213, 266)
	luma8x8  = newBlockCategory(64, 0, 402, 417, 426)
)

func newBlockCategory(coefficientCount, codedContext, significantContext, lastContext, levelContext int) blockCategory {
	category := blockCategory{codedContext: codedContext, levelContext: levelContext}
	for index := range coefficientCount - 1 {
		significantOffset, lastOffset := index, index
		if coefficientCount > len(significantOffsets8x8) {
			significantOffset, lastOffset = significantOffsets8x8[index], lastOffsets8x8[index]
		}
		category.mapContexts = append(category.mapContexts,
			mapContexts{uint16(significantContext + significantOffset), uint16(lastContext + lastOffset)})
	}
	return category
}

// The ctxIdxInc of each coefficient of an 8x8 block in a frame, from table 9-43.
var (
	significantOffsets8x8 = [63]int{
		0, 1, 2, 3, 4, 5, 5, 4, 4, 3, 3, 4, 4, 4, 5, 5, 4, 4, 4, 4, 3, 3, 6, 7, 7, 7, 8, 9, 10, 9, 8, 7,
		7, 6, 11, 12, 13, 11, 6, 7, 8, 9, 14, 10, 9, 8, 6, 11, 12, 13, 11, 6, 9, 14, 10, 9, 11, 12, 13, 11, 14, 10, 12,
	}
	lastOffsets8x8 = [63]int{
		0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2,
		3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7, 8, 8, 8,
	}
)

func (p *intraParser) parseResidual() {
	current, category := p.current, &luma4x4
	if current.isIntra16x16 == 1 {
		category = &lumaAC
		p.parseDCBlock(&lumaDC, 0)
	}
	for index := range 16 {
		switch x, y := locateBlock(index); {
		case current.lumaPattern>>(index/4)&1 == 0:
		case current.hasTransform8x8 == 0:
			p.parseACBlock(category, 0, x, y, 1)
		case index%4 == 0:
			current.hasAC[0].fillSquare(x, y, 2, 1)
			p.parseCoefficients(&luma8x8)
		}
	}
	for plane := 1; plane <= 2 && current.chromaPattern > 0; plane++ {
		p.parseDCBlock(&chromaDC, plane)
	}
	for index := 0; index < 8 && current.chromaPattern > 1; index++ {
		p.parseACBlock(&chromaAC, 1+index/4, 2*(index%2), index&2, 2)
	}
}

func (p *intraParser) parseDCBlock(category *blockCategory, plane int) {
	p.current.hasDC[plane] = p.parseBlock(category, p.left.hasDC[plane], p.above.hasDC[plane])
}

func (p *intraParser) parseACBlock(category *blockCategory, plane, x, y, size int) {
	grid := &p.current.hasAC[plane]
	left, above := grid.findNeighbors(&p.left.hasAC[plane], &p.above.hasAC[plane], x, y)
	grid.fillSquare(x, y, size, p.parseBlock(category, left, above))
}

// parseBlock returns the coded_block_flag of a block whose neighbours have the flags left and above.
func (p *intraParser) parseBlock(category *blockCategory, left, above uint8) uint8 {
	if p.decodeBin(category.codedContext+int(left+2*above)) == 0 {
		return 0
	}
	p.parseCoefficients(category)
	return 1
}

// parseSignificanceMap returns the number of nonzero coefficients.
func (p *intraParser) parseSignificanceMap(category *blockCategory) (count int) {
	d := p.arithmeticDecoder
	current, bin := d.interval, uint8(0)
	for _, contexts := range category.mapContexts {
		current, bin = current.selectPart(&d.contexts[contexts.significant])
		if current = d.refillBits(current.renormalize()); bin == 0 {
			continue
		}
		current, bin = current.selectPart(&d.contexts[contexts.last])
		if current = d.refillBits(current.renormalize()); bin == 1 {
			break
		}
		count++
	}
	d.interval = current
	return count + 1
}

func (p *intraParser) parseCoefficients(category *blockCategory) {
	const maxUnaryLevel, maxSuffixBits = 15, 16
	d, count := p.arithmeticDecoder, p.parseSignificanceMap(category)
	current, bin, isSet := d.interval, uint8(0), false
	contexts, firstOffset, laterOffset := d.contexts[category.levelContext:][:10], 1, 5
	for range count {
		current, bin = current.selectPart(&contexts[firstOffset])
		if current = current.renormalize(); bin == 0 {
			firstOffset = min(2*firstOffset, firstOffset+1, 4)
		} else {
			level := 1
			for ; bin == 1 && level < maxUnaryLevel-1; level++ {
				current, bin = d.refillBits(current).selectPart(&contexts[laterOffset])
				current = current.renormalize()
			}
			firstOffset, laterOffset = 0, min(laterOffset+1, 9)
			suffixBits := 0
			for ; bin == 1 && suffixBits < maxSuffixBits; suffixBits++ {
				if current, isSet = d.refillBits(current).decodeBypass(); !isSet {
					break
				}
			}
			for range suffixBits {
				current, _ = d.refillBits(current).decodeBypass()
			}
		}
		current, _ = current.decodeBypass() // The sign.
		current = d.refillBits(current)
	}
	d.interval = current
}
