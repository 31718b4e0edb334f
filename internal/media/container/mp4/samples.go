package mp4

import "github.com/dimora/playhead/internal/media/container"

// runTable iterates over a table of (count, value) entries: stts or ctts.
type runTable struct {
	table                 box
	entry, remainingCount int64
}

// readValue returns the value of the next sample, or 0 past the end.
func (t *runTable) readValue() int64 {
	for t.remainingCount == 0 && t.entry*2*wordBytes < int64(len(t.table)) {
		t.entry++
		t.remainingCount = t.table.getWord(2 * t.entry)
	}
	t.remainingCount--
	return int64(int32(t.table.getWord(2*t.entry + 1)))
}

// addTableSamples adds the samples that an stbl box describes.
func (b *trackBuilder) addTableSamples(table box) {
	sizes, chunkRuns, keyframes := table.findBox("stsz"), table.findBox("stsc"), table.findBox("stss")
	offsets32, offsets64 := table.findBox("stco"), table.findBox("co64")
	durations, compositionOffsets := runTable{table: table.findBox("stts")}, runTable{table: table.findBox("ctts")}
	var chunk, chunkRun, remainingInChunk, keyframeEntry, offset int64
	constantSize, sampleCount := sizes.getWord(1), sizes.getWord(2)
	for number := int64(1); number <= sampleCount && !b.isInvalid; number++ {
		if remainingInChunk == 0 {
			if number > truncatedSampleCount && b.limit.sampleCount == 0 {
				b.limit = tableLimit{sampleCount: number - 1, chunkCount: chunk, chunkRunCount: chunkRun + 1, decodeTime: b.decodeTime}
			}
			if chunk++; chunkRuns.getWord(2+3*(chunkRun+1)) == chunk {
				chunkRun++
			}
			remainingInChunk, offset = chunkRuns.getWord(3+3*chunkRun), offsets32.getWord(1+chunk)+offsets64.getDoubleWord(2*chunk)
			b.isInvalid = remainingInChunk == 0 || offset <= 0
		}
		size := constantSize
		if size == 0 {
			size = sizes.getWord(2 + number)
		}
		isListed := keyframes.getWord(2+keyframeEntry) == number
		if isListed {
			keyframeEntry++
		}
		b.addSample(container.Sample{
			Offset: offset, Size: size, Duration: durations.readValue(), IsKeyframe: isListed || keyframes == nil || number == 1,
		}, compositionOffsets.readValue())
		offset += size
		remainingInChunk--
	}
}

// Flags of the tfhd and trun boxes that announce optional fields.
const (
	hasBaseOffset       = 0x1
	hasDescriptionIndex = 0x2
	hasDefaultDuration  = 0x8
	hasDefaultSize      = 0x10
	hasDefaultFlags     = 0x20
	isBaseAtFragment    = 0x20000

	hasDataOffset         = 0x1
	hasFirstSampleFlags   = 0x4
	hasDurations          = 0x100
	hasSizes              = 0x200
	hasSampleFlags        = 0x400
	hasCompositionOffsets = 0x800
)

// dependentSampleFlags mark a sample that is no keyframe.
const dependentSampleFlags = 0x1010000

// fieldReader reads the optional fields that follow the first two words of a tfhd or trun box.
type fieldReader struct {
	box
	readCount int64
}

func (r *fieldReader) readField(flag, defaultValue int64) int64 {
	if r.getWord(0)&flag == 0 {
		return defaultValue
	}
	r.readCount++
	return r.getWord(1 + r.readCount)
}

// addFragmentSamples adds the samples of a traf box. dataEnd is where the data
// of the preceding traf box ends, and the result is the same for this one.
func (b *trackBuilder) addFragmentSamples(fragment box, fragmentOffset, dataEnd int64) int64 {
	header := fieldReader{box: fragment.findBox("tfhd")}
	if header.getWord(0)&isBaseAtFragment != 0 {
		dataEnd = fragmentOffset
	}
	base := header.readField(hasBaseOffset, 0)<<32 | header.readField(hasBaseOffset, dataEnd)
	header.readField(hasDescriptionIndex, 0)
	duration := header.readField(hasDefaultDuration, b.defaults.getWord(3))
	size := header.readField(hasDefaultSize, b.defaults.getWord(4))
	defaultFlags := header.readField(hasDefaultFlags, b.defaults.getWord(5))
	if header.getWord(0)&hasBaseOffset != 0 {
		b.tables.separateLaterFile()
	}
	id := fragmentID{offset: fragmentOffset, trackID: header.getWord(1)}
	if decodeTime := fragment.findBox("tfdt"); decodeTime.getVersion() == 1 {
		b.setDecodeTime(id, decodeTime.getDoubleWord(1))
	} else if decodeTime != nil {
		b.setDecodeTime(id, decodeTime.getWord(1))
	}
	dataEnd = base
	for runBox := range fragment.listChildren("trun") {
		run := fieldReader{box: runBox}
		dataEnd = base + int64(int32(run.readField(hasDataOffset, dataEnd-base)))
		flags := run.readField(hasFirstSampleFlags, defaultFlags)
		for count := run.getWord(1); count > 0 && !b.isInvalid; count-- {
			sample := container.Sample{Offset: dataEnd, Duration: run.readField(hasDurations, duration)}
			sample.Size = run.readField(hasSizes, size)
			sample.IsKeyframe = run.readField(hasSampleFlags, flags)&dependentSampleFlags == 0
			b.addSample(sample, int64(int32(run.readField(hasCompositionOffsets, 0))))
			dataEnd, flags = dataEnd+sample.Size, defaultFlags
		}
	}
	return dataEnd
}
