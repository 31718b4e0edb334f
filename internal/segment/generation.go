package segment

// Series is a random number that a store draws at its creation, and after each loss of most of its disks. So it never
// encodes a version that an earlier store, or a lost commit, has served. Stores of formats before 7 begin with series 0.
type Series uint32

// Generation holds a Series in its upper half. Its lower half counts a revision's purges and supersessions in that series.
type Generation uint64

const seriesShift = 32

// GetFirstGeneration returns the generation with which each revision starts in the series.
func (s Series) GetFirstGeneration() Generation { return Generation(s) << seriesShift }

// GetSeries returns the series of the generation.
func (g Generation) GetSeries() Series { return Series(g >> seriesShift) }

// IsFirst reports whether the generation has no predecessor in its series.
func (g Generation) IsFirst() bool { return g == g.GetSeries().GetFirstGeneration() }
