// Package joined finds the recordings that were joined in an Ogg, FLV or ADTS file.
package joined

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/media/container"
)

// The fields of an Ogg page (RFC 3533, section 6).
const (
	pageHeaderBytes                                          = 27
	flagsOffset, granuleOffset, serialOffset, sequenceOffset = 5, 6, 14, 18
	firstPageFlag                                            = 2
	maxPageBytes                                             = 64 << 10
)

var pageSignature = []byte("OggS\x00")

type oggPage struct {
	offset, granule  int64
	serial, sequence uint32
	isFirst          bool
}

// findPage returns the first page in [start, end), or one whose offset is end.
func findPage(reader *container.Reader, start, end int64) (page oggPage, err error) {
	page.offset, err = reader.FindSignature(start, end, pageSignature, pageHeaderBytes, func(header []byte) bool {
		page.granule = int64(binary.LittleEndian.Uint64(header[granuleOffset:]))
		page.serial = binary.LittleEndian.Uint32(header[serialOffset:])
		page.sequence = binary.LittleEndian.Uint32(header[sequenceOffset:])
		page.isFirst = header[flagsOffset] == firstPageFlag && page.sequence == 0
		return header[flagsOffset] < 8
	})
	return page, err
}

// FindOggPassages returns the links of a chained file, or nil. Unless readsAll, it first samples the file.
func FindOggPassages(reader *container.Reader, readsAll bool) ([]container.Passage, error) {
	if !readsAll {
		if mayBeChained, err := sampleOggPages(reader); !mayBeChained || err != nil {
			return nil, err
		}
	}
	var offsets []int64
	for previous := (oggPage{offset: -1, isFirst: true}); ; {
		page, err := findPage(reader, previous.offset+1, reader.Size())
		if err != nil || page.offset == reader.Size() {
			return container.SplitAt(offsets, reader.Size()), err
		} else if page.isFirst && !previous.isFirst {
			offsets = append(offsets, page.offset)
		}
		previous = page
	}
}

// sampleOggPages reports whether the file can have a later link. With random serial numbers, that has another stream than the
// first link, or is a copy or a cut of it, so that its sequence numbers and granule positions fall.
func sampleOggPages(reader *container.Reader) (mayBeChained bool, _ error) {
	// A muxer without random numbers counts its streams.
	const minRandomSerial = 1 << 16
	latest, tailStart := map[uint32]oggPage{}, max(reader.Size()-2*maxPageBytes, 0)
	// Each sample lies a quarter further than the one before it, so the start of a link is small beside the pages before it.
	for start, isHead := int64(0), true; start < reader.Size(); {
		end := start + maxPageBytes
		if start >= tailStart {
			end = reader.Size()
		}
		for offset := start; ; {
			page, err := findPage(reader, offset, end)
			previous, isKnown := latest[page.serial]
			if offset = page.offset + 1; err != nil {
				return false, err
			} else if page.offset >= end {
				break
			}
			if isHead = isHead && page.isFirst; page.granule < 0 { // No packet ends in the page.
				page.granule = previous.granule
			}
			if page.serial < minRandomSerial || !isKnown && !isHead || isKnown && page.precedes(previous) {
				return true, nil
			}
			latest[page.serial] = page
		}
		start = max(end, min(end+end/4, tailStart))
	}
	return false, nil
}

func (p oggPage) precedes(other oggPage) bool {
	return p.sequence <= other.sequence || p.granule < other.granule
}
