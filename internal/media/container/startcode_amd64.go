package container

// findStartCode returns the index of the first start code in data from start on, or any index of at least end. data must have
// startCodeSlackBytes after end. bytes.Index stops at each zero: see journal/index-pass.md.
//
//go:noescape
func findStartCode(data []byte, start, end int) int
