package resize

// filterRows writes the weighted sum of the first 2*pairCount sourceRows.
//
//go:noescape
func filterRows(output []byte, sourceRows *[maxTapCount]*byte, weights *[maxTapCount]int8, pairCount int)

// filterColumns applies the first 4*groupCount taps of each block.
// For each group, it prefetches prefetchStep more bytes of upcoming.
//
//go:noescape
func filterColumns(output, paddedRow []byte, blocks []block, groupCount int, upcoming *byte, prefetchStep int)
