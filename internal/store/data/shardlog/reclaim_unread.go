package shardlog

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
)

// GetSettledBytes returns the most disk space that the record needs. Records below one block share their blocks.
func (r Record) GetSettledBytes() int64 {
	if r.Size < blockBytes {
		return int64(headerSize + r.Size)
	}
	return r.GetMaxAllocatedBytes()
}

// ReclaimExcept is Reclaim for a file that cannot be read. live must hold every record of extent that is referenced.
func (l *Log) ReclaimExcept(extent Extent, live []Record) error {
	if _, err := os.Lstat(l.getPath(extent.File)); errors.Is(err, fs.ErrNotExist) {
		return l.checkDirectory()
	}
	if len(live) == 0 && extent.isWholeFile {
		return l.removeFile(extent.File)
	}
	file, err := os.OpenFile(l.getPath(extent.File), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := &extentScanner{log: l, file: file, extent: extent, deadEnd: extent.size}
	slices.SortFunc(live, func(left, right Record) int { return cmp.Compare(left.Address, right.Address) })
	var liveEnd int64
	for _, record := range live {
		if start := min(record.Address.getOffset(), extent.size); start > liveEnd {
			if err := scanner.punchHole(liveEnd, start); err != nil {
				return err
			}
		}
		liveEnd = record.getEndOffset()
	}
	return scanner.punchHole(liveEnd, extent.size)
}
