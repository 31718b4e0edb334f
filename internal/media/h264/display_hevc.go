package h264

import (
	"errors"
	"reflect"

	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/mp4"
)

// SetHEVCDisplayProperties is SetDisplayProperties for an SPS of HEVC Main or Main 10. parsed is its parsed form.
func SetHEVCDisplayProperties(sps []byte, parsed *hevc.SPS, aspect *mp4.PaspBox, color *mp4.ColrBox) ([]byte, error) {
	emptyVUI := []byte{0, 0x10} // Ten flags that are not set, that of the extensions, and the stop bit.
	changed, err := rewriteVUI(sps, func(c bitCopier) { c.copyUpToHEVCVUI(parsed) }, emptyVUI, aspect, color)
	if err != nil {
		return nil, err
	}
	reparsed, err := hevc.ParseSPSNALUnit(changed)
	if err == nil {
		reparsed.VUIParametersPresentFlag, reparsed.VUI = parsed.VUIParametersPresentFlag, parsed.VUI
		if reflect.DeepEqual(reparsed, parsed) {
			return changed, nil
		}
	}
	return nil, errors.New("the VUI of the SPS cannot be changed without its other fields")
}

// copyUpToHEVCVUI copies what precedes vui_parameters_present_flag in sps (section 7.3.2.2 of ITU-T H.265).
func (c bitCopier) copyUpToHEVCVUI(sps *hevc.SPS) {
	const profileBytes, levelBytes = 11, 1
	c.copyBytes(3 + profileBytes + levelBytes)
	if count := int(sps.MaxSubLayersMinus1); count > 0 {
		for flags := c.copyBits(16) >> (16 - 2*count); flags > 0; flags >>= 2 {
			c.copyBytes(flags>>1&1*profileBytes + flags&1*levelBytes)
		}
	}
	c.copyCodes(4)                   // The ID, the chroma format and the size.
	c.copyCodes(4*c.copyBits(1) + 3) // The crop, the bit depths and the length of a picture order count.
	c.copyBits(1)
	c.copyCodes(3*uint(len(sps.SubLayeringOrderingInfos)) + 6) // The last six are block sizes.
	if isEnabled := c.copyBits(1); c.copyBits(int(isEnabled)) == 1 {
		c.copyScalingLists()
	}
	if c.copyBits(3)&1 == 1 { // PCM.
		c.copyBits(8)
		c.copyCodes(2)
		c.copyBits(1)
	}
	c.copyCodes(1)
	for index := range sps.ShortTermRefPicSets {
		c.copyReferenceSet(sps.ShortTermRefPicSets[:index])
	}
	for range c.copyCodes(c.copyBits(1)) { // Long-term references.
		c.copyBits(int(sps.Log2MaxPicOrderCntLsbMinus4) + 5)
	}
	c.copyBits(2)
}

func (c bitCopier) copyBytes(count uint) {
	for range count {
		c.copyBits(8)
	}
}

func (c bitCopier) copyScalingLists() {
	// The lists of the two largest sizes also have a DC coefficient.
	for _, size := range []struct{ listCount, codeCount uint }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.listCount {
			c.copyCodes(max(c.copyBits(1)*size.codeCount, 1))
		}
	}
}

// copyReferenceSet copies the st_ref_pic_set that follows earlier.
func (c bitCopier) copyReferenceSet(earlier []hevc.ShortTermRPS) {
	if len(earlier) == 0 || c.copyBits(1) == 0 {
		for range c.copyCodes(1) + c.copyCodes(1) {
			c.copyCodes(1)
			c.copyBits(1)
		}
		return
	}
	c.copyBits(1)
	c.copyCodes(1)
	for range earlier[len(earlier)-1].NumDeltaPocs + 1 {
		c.copyBits(1 - int(c.copyBits(1)))
	}
}
