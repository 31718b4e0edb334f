// Package bundle compresses the index pages of a title, without loss, into the objects that are stored.
//
// The tracks of a file are interleaved, so most samples start where a sample of some track has ended. A bundle holds the
// pages that cover one range of the file, and so needs to store little more than the size of each sample.
package bundle

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
)

const (
	// A bundle is its format, and a column with the number, the sample count and the raw length of each page. The raw
	// pages follow, and then the order, the gaps, and the sizes, PTS steps and duration steps of each page of samples.
	format = 1
	// A page of fewer samples stays raw.
	minSampleCount = 256
	// rawBundleBytes bounds a bundle of several raw pages, because every job loads a header from one.
	rawBundleBytes = 16 << 10
)

var errMalformed = errors.New("the bundle of index pages is malformed, or has another format")

// page has either samples or raw bytes.
type page struct {
	number  uint32
	samples []container.Sample
	raw     []byte
}

func encodeSamples(samples []container.Sample) []byte {
	encoder := container.SampleEncoder{Page: make([]byte, 0, 7*len(samples))}
	for _, sample := range samples {
		encoder.AddSample(sample)
	}
	return encoder.Page
}

// Pack returns the bundles, and for each page the index of the one that holds it. It is deterministic.
func Pack(pages container.Pages) (bundles [][]byte, bundleIndexes []uint32) {
	bundleIndexes = make([]uint32, len(pages))
	var members []page
	flush := func() {
		if len(members) > 0 {
			for _, member := range members {
				bundleIndexes[member.number] = uint32(len(bundles))
			}
			bundles, members = append(bundles, encodeBundle(members)), nil
		}
	}
	var rawBytes int
	var sampled []sampledPage
	for number, data := range pages {
		if extent, isSampled := measureSamples(uint32(number), data); isSampled {
			sampled = append(sampled, extent)
			continue
		}
		if rawBytes += len(data); rawBytes > rawBundleBytes {
			flush()
			rawBytes = len(data)
		}
		members = append(members, page{number: uint32(number), raw: data})
	}
	slices.SortStableFunc(sampled, func(a, b sampledPage) int { return cmp.Compare(a.firstOffset, b.firstOffset) })
	end := int64(math.MinInt64)
	for _, next := range sampled {
		if next.firstOffset >= end { // A page of the bundle has ended.
			flush()
			end = next.lastOffset
		}
		samples := slices.AppendSeq(make([]container.Sample, 0, next.sampleCount), container.DecodeSamples(pages[next.number]))
		members, end = append(members, page{number: next.number, samples: samples}), min(end, next.lastOffset)
	}
	flush()
	return bundles, bundleIndexes
}

// sampledPage describes a page that container.SampleEncoder has written.
type sampledPage struct {
	number                  uint32
	sampleCount             int
	firstOffset, lastOffset int64
}

// measureSamples fails unless the samples of data give the same bytes again.
func measureSamples(number uint32, data []byte) (measured sampledPage, isSampled bool) {
	encoder := container.SampleEncoder{Page: make([]byte, 0, len(data))}
	for sample := range container.DecodeSamples(data) {
		if encoder.AddSample(sample); encoder.SampleCount == 1 {
			measured.firstOffset = sample.Offset
		}
		measured.lastOffset = sample.Offset
	}
	measured.number, measured.sampleCount = number, encoder.SampleCount
	return measured, encoder.SampleCount >= minSampleCount && bytes.Equal(encoder.Page, data)
}

func encodeBundle(pages []page) []byte {
	var directory, order, gaps []int64
	var raw []byte
	remaining := make([][]container.Sample, len(pages))
	for index, page := range pages {
		directory = append(directory, int64(page.number), int64(len(page.samples)), int64(len(page.raw)))
		raw, remaining[index] = append(raw, page.raw...), page.samples
	}
	for end := int64(0); ; {
		next := -1
		for index, samples := range remaining {
			if len(samples) > 0 && (next < 0 || samples[0].Offset < remaining[next][0].Offset) {
				next = index
			}
		}
		if next < 0 {
			break
		}
		sample := remaining[next][0]
		order, gaps = append(order, int64(next)), append(gaps, sample.Offset-end)
		end, remaining[next] = sample.Offset+sample.Size, remaining[next][1:]
	}
	encoded := appendColumn(appendColumn(appendBlock(appendColumn([]byte{format}, directory), raw), order), gaps)
	for _, page := range pages {
		encoded = appendSampleColumns(encoded, page.samples)
	}
	return encoded
}

// appendSampleColumns appends everything but the offsets.
func appendSampleColumns(encoded []byte, samples []container.Sample) []byte {
	var columns [4][]int64
	for index := range columns {
		columns[index] = make([]int64, len(samples))
	}
	var previous container.Sample
	for index, sample := range samples {
		columns[0][index], columns[1][index] = sample.Size, sample.PTS-previous.PTS-previous.Duration
		if columns[2][index] = sample.Duration - previous.Duration; sample.IsKeyframe {
			columns[3][index] = 1
		}
		previous = sample
	}
	for _, column := range columns {
		encoded = appendColumn(encoded, column)
	}
	return encoded
}

// Unpack returns the pages of a bundle by their numbers.
func Unpack(bundle []byte) (map[uint32][]byte, error) {
	if len(bundle) == 0 || bundle[0] != format {
		return nil, errMalformed
	}
	input := decoder{rest: bundle[1:]}
	directory, raw, order, gaps := input.readColumn(), input.readBlock(), input.readColumn(), input.readColumn()
	pages, counts := make([]page, len(directory)/3), make([]int, len(directory)/3)
	for index := range pages {
		number, sampleCount, rawBytes := directory[3*index], directory[3*index+1], directory[3*index+2]
		samples := input.readSampleColumns()
		if int64(len(samples)) != sampleCount || rawBytes < 0 || rawBytes > int64(len(raw)) {
			return nil, errMalformed
		}
		pages[index], raw = page{uint32(number), samples, raw[:rawBytes:rawBytes]}, raw[rawBytes:]
	}
	if input.hasFailed || len(gaps) != len(order) {
		return nil, errMalformed
	}
	var end int64
	for position, index := range order {
		if index < 0 || index >= int64(len(pages)) || counts[index] == len(pages[index].samples) {
			return nil, errMalformed
		}
		sample := &pages[index].samples[counts[index]]
		sample.Offset = end + gaps[position]
		end, counts[index] = sample.Offset+sample.Size, counts[index]+1
	}
	unpacked := make(map[uint32][]byte, len(pages))
	for _, page := range pages {
		if unpacked[page.number] = page.raw; len(page.samples) > 0 {
			unpacked[page.number] = encodeSamples(page.samples)
		}
	}
	return unpacked, nil
}

func (d *decoder) readSampleColumns() []container.Sample {
	sizes, steps, durationSteps, flags := d.readColumn(), d.readColumn(), d.readColumn(), d.readColumn()
	if len(steps) != len(sizes) || len(durationSteps) != len(sizes) || len(flags) != len(sizes) {
		d.hasFailed = true
		return nil
	}
	samples := make([]container.Sample, len(sizes))
	var previous container.Sample
	for index := range samples {
		previous = container.Sample{
			Size: sizes[index], PTS: previous.PTS + previous.Duration + steps[index],
			Duration: previous.Duration + durationSteps[index], IsKeyframe: flags[index] != 0,
		}
		samples[index] = previous
	}
	return samples
}
