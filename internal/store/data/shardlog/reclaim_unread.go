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

// ReclaimExcept is Reclaim for a file that cannot be read. live must hold every referenced record of the file.
func (l *Log) ReclaimExcept(extent Extent, live []Record) error {
	if _, err := os.Lstat(l.getPath(extent.File)); errors.Is(err, fs.ErrNotExist) {
		return l.checkDirectory()
	}
	if len(live) == 0 && extent.IsClosed {
		return l.removeFile(extent.File)
	}
	slices.SortFunc(live, func(left, right Record) int { return cmp.Compare(left.Address, right.Address) })
	return l.useScanner(extent, 0, func(scanner *extentScanner) error {
		var liveEnd int64
		for _, record := range live {
			if err := scanner.zeroRange(liveEnd, min(record.Address.GetOffset(), extent.Size)); err != nil {
				return err
			}
			liveEnd = record.getEndOffset()
		}
		return scanner.zeroRange(liveEnd, extent.Size)
	})
}
