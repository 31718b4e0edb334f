// Package joined finds the recordings that were joined in an Ogg, FLV or ADTS file.
package joined

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/media/container"
)

// The fields of an Ogg page (RFC 3533, section 6).
const (
	pageHeaderBytes                           = 27
	flagsOffset, serialOffset, sequenceOffset = 5, 14, 18
	firstPageFlag                             = 2
	maxPageBytes                              = 64 << 10
)

var pageSignature = []byte("OggS\x00")

type oggPage struct {
	offset           int64
	serial, sequence uint32
	isFirst          bool
}

// findPage returns the first page in [start, end), or one whose offset is end.
func findPage(reader *container.Reader, start, end int64) (page oggPage, err error) {
	page.offset, err = reader.FindSignature(start, end, pageSignature, pageHeaderBytes, func(header []byte) bool {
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
		if isChained, err := sampleOggPages(reader); !isChained || err != nil {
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

// sampleCount is the number of evenly spaced pages that sampleOggPages reads.
const sampleCount = 32

// sampleOggPages reports whether a sample of the pages has a stream that the first link lacks, or a falling sequence number.
func sampleOggPages(reader *container.Reader) (isChained bool, _ error) {
	sequences := map[uint32]uint32{}
	for page := (oggPage{offset: -1, isFirst: true}); page.isFirst && page.offset < reader.Size(); {
		var err error
		if page, err = findPage(reader, page.offset+1, reader.Size()); err != nil {
			return false, err
		}
		sequences[page.serial] = 0
	}
	for index := range int64(sampleCount) {
		start := (reader.Size() - maxPageBytes) * (index + 1) / sampleCount
		page, err := findPage(reader, start, start+maxPageBytes)
		if sequence, isKnown := sequences[page.serial]; err != nil {
			return false, err
		} else if page.offset < start+maxPageBytes && (!isKnown || page.sequence < sequence) {
			return true, nil
		} else if page.offset < start+maxPageBytes {
			sequences[page.serial] = page.sequence
		}
	}
	return false, nil
}
