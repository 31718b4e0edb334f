// Package bundle compresses the index pages of a title, without loss, into the objects that are stored.
//
// The tracks of a file are interleaved, so most samples start where a sample of some track has ended. A bundle holds the
// pages that cover one range of the file, and so needs to store little more than the size of each sample.
package bundle

import (
	"cmp"
	"errors"
	"slices"
)

const (
	// A bundle is its format, a column with the number and the raw length of each page, the raw pages, the order of the
	// samples in the file, the gap before each, and then the columns of each page other than its offsets.
	format = 1
	// A shorter page stays raw.
	minTableBytes = 1 << 10
	// rawBundleBytes bounds a bundle of several short pages, because every job loads a header from one.
	rawBundleBytes = 16 << 10
)

var errMalformed = errors.New("the bundle of index pages is malformed, or has another format")

// page has either raw bytes or a table.
type page struct {
	number int
	raw    []byte
	table
}

// Pack returns the bundles, and for each page the index of the one that holds it. It is deterministic.
func Pack(pages [][]byte) (bundles [][]byte, bundleIndexes []uint32) {
	bundleIndexes = make([]uint32, len(pages))
	addBundle := func(members ...page) {
		for _, member := range members {
			bundleIndexes[member.number] = uint32(len(bundles))
		}
		if len(members) > 0 {
			bundles = append(bundles, encodeBundle(members))
		}
	}
	var short, long, members []page
	var shortBytes int
	for number, data := range pages {
		if len(data) >= minTableBytes {
			long = append(long, page{number: number, raw: data})
			continue
		} else if shortBytes += len(data); shortBytes > rawBundleBytes {
			addBundle(short...)
			short, shortBytes = nil, len(data)
		}
		short = append(short, page{number: number, raw: data})
	}
	addBundle(short...)
	slices.SortStableFunc(long, func(a, b page) int { return cmp.Compare(readFirstOffset(a.raw), readFirstOffset(b.raw)) })
	for _, next := range long {
		samples, isTable := parseTable(next.raw)
		if !isTable {
			addBundle(next)
			continue
		}
		if slices.ContainsFunc(members, func(member page) bool { return member.offsets[len(member.offsets)-1] <= samples.offsets[0] }) {
			addBundle(members...)
			members = nil
		}
		members = append(members, page{number: next.number, table: samples})
	}
	addBundle(members...)
	return bundles, bundleIndexes
}

func encodeBundle(pages []page) []byte {
	var directory []int64
	var raw []byte
	var sampleCount int
	for _, page := range pages {
		directory, raw = append(directory, int64(page.number), int64(len(page.raw))), append(raw, page.raw...)
		sampleCount += len(page.offsets)
	}
	order, gaps, counts := make([]int64, sampleCount), make([]int64, sampleCount), make([]int, len(pages))
	var end int64
	for position := range order {
		next, offset := -1, int64(0)
		for index, count := range counts {
			if offsets := pages[index].offsets; count < len(offsets) && (next < 0 || offsets[count] < offset) {
				next, offset = index, offsets[count]
			}
		}
		order[position], gaps[position] = int64(next), offset-end
		end, counts[next] = pages[next].getEnd(counts[next]), counts[next]+1
	}
	encoded := appendColumn(appendColumn(appendBlock(appendColumn([]byte{format}, directory), raw), order), gaps)
	for _, page := range pages {
		encoded = appendColumn(appendColumn(appendColumn(encoded, page.sizes), page.timeSteps), page.durationSteps)
	}
	return encoded
}

// Unpack returns the pages of a bundle by their numbers.
func Unpack(bundle []byte) (map[uint32][]byte, error) {
	if len(bundle) == 0 || bundle[0] != format {
		return nil, errMalformed
	}
	input := decoders.Get().(*decoder)
	defer decoders.Put(input)
	input.rest, input.hasFailed, input.values = bundle[1:], false, input.values[:0]
	directory, raw, order, gaps := input.readColumn(), input.readBlock(nil), input.readColumn(), input.readColumn()
	unpacked, tables := map[uint32][]byte{}, make([]table, len(directory)/2)
	for index := range tables {
		samples, rawBytes := table{nil, input.readColumn(), input.readColumn(), input.readColumn()}, directory[2*index+1]
		count := len(samples.sizes)
		if len(samples.timeSteps) != count || len(samples.durationSteps) != count || rawBytes < 0 || rawBytes > int64(len(raw)) {
			return nil, errMalformed
		}
		samples.offsets = input.allocateColumn(count)[:0]
		tables[index], unpacked[uint32(directory[2*index])], raw = samples, raw[:rawBytes:rawBytes], raw[rawBytes:]
	}
	if input.hasFailed || len(gaps) != len(order) {
		return nil, errMalformed
	}
	var end int64
	for position, index := range order {
		if index < 0 || index >= int64(len(tables)) || len(tables[index].offsets) == len(tables[index].sizes) {
			return nil, errMalformed
		}
		samples := &tables[index]
		samples.offsets = append(samples.offsets, end+gaps[position])
		end = samples.getEnd(len(samples.offsets) - 1)
	}
	for index, samples := range tables {
		if len(samples.offsets) > 0 {
			unpacked[uint32(directory[2*index])] = samples.encode()
		}
	}
	return unpacked, nil
}
