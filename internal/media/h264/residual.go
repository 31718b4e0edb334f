package h264

// blockCategory holds the first ctxIdx of the syntax elements of one ctxBlockCat, from tables 9-34 and 9-40 of ITU-T H.264.
type blockCategory struct{ coefficientCount, codedContext, significantContext, lastContext, levelContext int }

var (
	lumaDC   = blockCategory{16, 85, 105, 166, 227}
	lumaAC   = blockCategory{15, 89, 120, 181, 237}
	luma4x4  = blockCategory{16, 93, 134, 195, 247}
	chromaDC = blockCategory{4, 97, 149, 210, 257}
	chromaAC = blockCategory{15, 101, 152, 213, 266}
	luma8x8  = blockCategory{64, 0, 402, 417, 426}
)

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
	for index := range category.coefficientCount - 1 {
		significantOffset, lastOffset := index, index
		if category == &luma8x8 {
			significantOffset, lastOffset = significantOffsets8x8[index], lastOffsets8x8[index]
		}
		if p.decodeBin(category.significantContext+significantOffset) == 1 {
			if count++; p.decodeBin(category.lastContext+lastOffset) == 1 {
				return count
			}
		}
	}
	return count + 1
}

func (p *intraParser) parseCoefficients(category *blockCategory) {
	const maxUnaryLevel, maxSuffixBits = 15, 16
	oneCount, greaterCount := 0, 0
	for range p.parseSignificanceMap(category) {
		level, offset := 1, min(1+oneCount, 4)
		if greaterCount > 0 {
			offset = 0
		}
		for ; level < maxUnaryLevel && p.decodeBin(category.levelContext+offset) == 1; level++ {
			offset = 5 + min(greaterCount, 4)
		}
		if level == 1 {
			oneCount++
		} else {
			greaterCount++
		}
		suffixBits := 0
		for level == maxUnaryLevel && suffixBits < maxSuffixBits && p.decodeBypass() {
			suffixBits++
		}
		for range suffixBits + 1 { // The sign follows the suffix.
			p.decodeBypass()
		}
	}
}
