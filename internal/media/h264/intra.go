package h264

// The first ctxIdx of syntax elements, from table 9-34 of ITU-T H.264.
const (
	contextMacroblockType = 3
	contextQPDelta        = 60
	contextChromaMode     = 64
	contextLumaMode       = 68
	contextLumaPattern    = 73
	contextChromaPattern  = 77
	contextTransformSize  = 399
)

const (
	modeDC = 2
	// maxQPDeltaCode is the code number of an mb_qp_delta of -26.
	maxQPDeltaCode = 52
)

// modeSet holds, as bit masks, the prediction modes that read the samples to the left of a block, and above it.
type modeSet struct{ readsLeft, readsAbove uint }

var (
	blockModes      = modeSet{readsLeft: 0b1_0111_0010, readsAbove: 0b0_1111_1001}
	macroblockModes = modeSet{readsLeft: 0b1010, readsAbove: 0b1001}
	chromaModes     = modeSet{readsLeft: 0b1010, readsAbove: 0b1100}
)

// macroblock holds what selects the contexts of its neighbours. Each flag is 0 or 1, so that it can be added to a ctxIdx.
type macroblock struct {
	isIntra16x16, hasTransform8x8, hasChromaMode int
	lumaPattern, chromaPattern                   int
	modes                                        blockGrid
	// hasDC and hasAC are the coded_block_flag of Y, Cb and Cr.
	hasDC [3]uint8
	hasAC [3]blockGrid
}

// blockGrid holds a value for each 4x4 luma block of a macroblock, by row and column.
type blockGrid [4][4]uint8

func (g *blockGrid) fillSquare(x, y, size int, value uint8) {
	if g[y&3][x&3] = value; size > 1 {
		for row := range size {
			for column := range size {
				g[(y+row)&3][(x+column)&3] = value
			}
		}
	}
}

// findNeighbors returns the values to the left of and above a block of g, whose neighbours have the grids left and above.
func (g *blockGrid) findNeighbors(left, above *blockGrid, x, y int) (leftValue, aboveValue uint8) {
	if x > 0 {
		left = g
	}
	if y > 0 {
		above = g
	}
	return left[y&3][(x+3)&3], above[(y+3)&3][x&3]
}

// unavailable stands for a macroblock outside the picture.
var unavailable = func() *macroblock {
	outside := &macroblock{lumaPattern: 0b1111, hasDC: [3]uint8{1, 1, 1}}
	for plane := range outside.hasAC {
		outside.hasAC[plane].fillSquare(0, 0, 4, 1)
	}
	return outside
}()

// intraParser parses the macroblocks of a CABAC I slice that starts an 8-bit 4:2:0 frame, without reconstructing them.
type intraParser struct {
	*arithmeticDecoder
	allowsTransform8x8   bool
	current, left, above *macroblock
	previousHasQPDelta   int
	isInvalid            bool
}

// checkMacroblocks reports whether the first maxBytes of a frame of width by height macroblocks are valid.
func (p *intraParser) checkMacroblocks(width, height, maxBytes int) bool {
	if p.isOutOfRange() {
		return false
	}
	ring := make([]macroblock, width+1)
	for index := range width * height {
		p.left, p.above, p.current = p.current, &ring[(index+1)%len(ring)], &ring[index%len(ring)]
		if *p.current = (macroblock{}); index%width == 0 {
			p.left = unavailable
		}
		if index < width {
			p.above = unavailable
		}
		if p.parseMacroblock(); p.isInvalid || p.isOutOfRange() || p.getBitOffset() > 8*len(p.data) {
			return false
		} else if p.getBitOffset() > 8*maxBytes {
			return true
		} else if p.decodeTerminate() {
			const maxTrailingBytes = 2
			return len(p.data)-p.getBitOffset()/8 <= maxTrailingBytes
		}
	}
	return false
}

func (p *intraParser) parseMacroblock() {
	current := p.current
	current.isIntra16x16 = p.decodeBin(contextMacroblockType + p.left.isIntra16x16 + p.above.isIntra16x16)
	if current.isIntra16x16 == 0 {
		p.parseBlockModes()
		p.parseChromaMode()
		p.parsePatterns()
	} else {
		if p.decodeTerminate() {
			p.skipPCMSamples()
			return
		}
		current.modes.fillSquare(0, 0, 4, modeDC)
		current.lumaPattern = 0b1111 * p.decodeBin(contextMacroblockType+3)
		if p.decodeBin(contextMacroblockType+4) == 1 {
			current.chromaPattern = 1 + p.decodeBin(contextMacroblockType+5)
		}
		p.checkMode(macroblockModes, 2*p.decodeBin(contextMacroblockType+6)+p.decodeBin(contextMacroblockType+7), 0, 0)
		p.parseChromaMode()
	}
	code := 0
	if current.isIntra16x16+current.lumaPattern+current.chromaPattern > 0 {
		for offset := p.previousHasQPDelta; code <= maxQPDeltaCode && p.decodeBin(contextQPDelta+offset) == 1; code++ {
			offset = 2 + min(code, 1)
		}
		p.parseResidual()
	}
	p.previousHasQPDelta, p.isInvalid = min(code, 1), p.isInvalid || code > maxQPDeltaCode
}

func (p *intraParser) skipPCMSamples() {
	const sampleCount = 384
	*p.current = *unavailable // All blocks count as coded.
	p.current.isIntra16x16, p.current.chromaPattern, p.previousHasQPDelta = 1, 2, 0
	p.current.modes.fillSquare(0, 0, 4, modeDC)
	p.startAt((p.getBitOffset()+7)/8 + sampleCount)
}

// checkMode sets isInvalid if the block at x, y is predicted from outside the picture.
func (p *intraParser) checkMode(modes modeSet, mode, x, y int) {
	p.isInvalid = p.isInvalid || x == 0 && p.left == unavailable && modes.readsLeft>>mode&1 == 1 ||
		y == 0 && p.above == unavailable && modes.readsAbove>>mode&1 == 1
}

// locateBlock returns the column and row of the 4x4 block at an index in decoding order.
func locateBlock(index int) (x, y int) { return index&1 | index>>1&2, index>>1&1 | index>>2&2 }

func (p *intraParser) parseBlockModes() {
	if p.allowsTransform8x8 {
		p.current.hasTransform8x8 = p.decodeBin(contextTransformSize + p.left.hasTransform8x8 + p.above.hasTransform8x8)
	}
	for index, size := 0, 1+p.current.hasTransform8x8; index < 16; index += size * size {
		x, y := locateBlock(index)
		leftMode, aboveMode := p.current.modes.findNeighbors(&p.left.modes, &p.above.modes, x, y)
		mode := int(min(leftMode, aboveMode))
		if x == 0 && p.left == unavailable || y == 0 && p.above == unavailable {
			mode = modeDC
		}
		if predicted := mode; p.decodeBin(contextLumaMode) == 0 {
			const context = contextLumaMode + 1
			if mode = p.decodeBin(context) + 2*p.decodeBin(context) + 4*p.decodeBin(context); mode >= predicted {
				mode++
			}
		}
		p.checkMode(blockModes, mode, x, y)
		p.current.modes.fillSquare(x, y, size, uint8(mode))
	}
}

func (p *intraParser) parseChromaMode() {
	p.current.hasChromaMode = p.decodeBin(contextChromaMode + p.left.hasChromaMode + p.above.hasChromaMode)
	mode := p.current.hasChromaMode
	for mode > 0 && mode < 3 && p.decodeBin(contextChromaMode+3) == 1 {
		mode++
	}
	p.checkMode(chromaModes, mode, 0, 0)
}

// parsePatterns parses coded_block_pattern.
func (p *intraParser) parsePatterns() {
	for quadrant := range 4 {
		left, above := [2]*macroblock{p.left, p.current}[quadrant%2], [2]*macroblock{p.above, p.current}[quadrant/2]
		offset := ^left.lumaPattern>>(quadrant^1)&1 + 2*(^above.lumaPattern>>(quadrant^2)&1)
		p.current.lumaPattern |= p.decodeBin(contextLumaPattern+offset) << quadrant
	}
	left, above := p.left.chromaPattern, p.above.chromaPattern
	if p.decodeBin(contextChromaPattern+min(left, 1)+2*min(above, 1)) == 1 {
		p.current.chromaPattern = 1 + p.decodeBin(contextChromaPattern+4+left/2+2*(above/2))
	}
}
