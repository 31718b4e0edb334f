package bundle

import "encoding/binary"

// table holds the varints of a page of container.SampleEncoder by column, with absolute offsets.
// sizes includes the keyframe flag.
type table struct{ offsets, sizes, timeSteps, durationSteps []int64 }

func (t *table) getEnd(index int) int64 { return t.offsets[index] + t.sizes[index]>>1 }

func readFirstOffset(page []byte) int64 {
	offset, _ := binary.Varint(page)
	return offset
}

// parseTable fails unless table.encode would return data.
func parseTable(data []byte) (parsed table, isValid bool) {
	var varintCount int
	for _, digit := range data {
		varintCount += int(^digit >> 7)
	}
	columns := [...]*[]int64{&parsed.offsets, &parsed.sizes, &parsed.timeSteps, &parsed.durationSteps}
	for _, column := range columns {
		*column = make([]int64, varintCount/len(columns))
	}
	for index, end := 0, int64(0); index < len(parsed.offsets); index++ {
		for _, column := range columns {
			value, length := binary.Varint(data)
			if length <= 0 || length > 1 && data[length-1] == 0 {
				return table{}, false
			}
			(*column)[index], data = value, data[length:]
		}
		parsed.offsets[index] += end
		end = parsed.getEnd(index)
	}
	return parsed, len(data) == 0
}

func (t *table) encode() []byte {
	const usualSampleBytes = 8
	page, end := make([]byte, 0, usualSampleBytes*len(t.offsets)), int64(0)
	for index, offset := range t.offsets {
		page = binary.AppendVarint(binary.AppendVarint(page, offset-end), t.sizes[index])
		page = binary.AppendVarint(binary.AppendVarint(page, t.timeSteps[index]), t.durationSteps[index])
		end = t.getEnd(index)
	}
	return page
}
