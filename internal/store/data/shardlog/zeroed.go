package shardlog

import (
	"cmp"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// FindZeroedFiles reads zeroSampleCount blocks of each file, and ends after cleanFileCount consecutive files without zeros.
const zeroSampleCount, cleanFileCount = 8, 32

// FindZeroedFiles returns the files that may have been zeroed before Open. It must precede the first Append. It samples the
// files that were modified last: an overwrite renews that time, and a disk that ignores syncs loses its latest writes.
func (l *Log) FindZeroedFiles() (zeroed []FileID) {
	sizes, modifiedAt := l.GetFileSizes(), map[FileID]int64{}
	for id := range sizes {
		if info, err := os.Stat(l.getPath(id)); err == nil {
			modifiedAt[id] = info.ModTime().UnixNano()
		}
	}
	cleanCount, compareAges := 0, func(a, b FileID) int { return cmp.Compare(modifiedAt[b], modifiedAt[a]) }
	for _, id := range slices.SortedFunc(maps.Keys(modifiedAt), compareAges) {
		isZeroed := false
		// CheckFiles reports a file that cannot be opened.
		_ = l.useScanner(Extent{File: id, Size: sizes[id]}, blockBytes, func(scanner *extentScanner) error {
			isZeroed = sizes[id] > 0 && scanner.isZero(0, sizes[id]) || scanner.hasZeroBlock()
			return nil
		})
		if cleanCount++; isZeroed {
			zeroed, cleanCount = append(zeroed, id), 0
		} else if cleanCount == cleanFileCount {
			break
		}
	}
	return zeroed
}

// hasZeroBlock samples the allocated blocks. The log frees whole blocks as holes, so it leaves none that has only zeros.
func (s *extentScanner) hasZeroBlock() bool {
	for sample := range int64(zeroSampleCount) {
		start, err := s.seek(roundDown(s.extent.Size*sample/zeroSampleCount), unix.SEEK_DATA)
		if err == nil && start+blockBytes <= s.extent.Size && s.isZero(start, start+blockBytes) {
			return true
		}
	}
	return false
}
