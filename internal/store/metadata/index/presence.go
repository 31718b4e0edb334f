package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// blockLength is the number of consecutive segments in one presence bitmap.
	blockLength = 64
	// generationLength exceeds the number of tracks that are being encoded at once.
	generationLength = 200_000
	// Misses may wait for the disk, so they are read in parallel.
	maxLoadGoroutines     = 8
	minBlocksPerGoroutine = 8
)

// presence is what a Commit has to know about a block of keys.
type presence struct {
	bitmap    uint64
	isRetired bool
}

// presenceCache answers "is this key absent?" without a database read, which
// would cost more than the rest of a commit. Playback commits consecutive
// segments, so most commits find their block here. Blocks that a whole
// generation has not used are dropped.
type presenceCache struct {
	current, previous map[segment.Key]presence
	// retired holds the titles whose blocks may have been cached before their retirement.
	retired map[segment.TitleVersion]bool
	// totals spares most commits the read of their title's record.
	totals map[segment.TitleVersion]*Totals
}

// locateInBlock returns the first key of the block of key, and the bit of key.
func locateInBlock(key segment.Key) (block segment.Key, bit uint64) {
	offset := key.Index % blockLength
	key.Index -= offset
	return key, 1 << offset
}

// loadBlocks puts the blocks of all Commit commands in entries into the current generation.
func (c *presenceCache) loadBlocks(db *pebble.DB, entries []LogEntry, hasPacks bool) error {
	maxLength := failpoint.ChooseValue(failpoint.SmallBuffers, generationLength, 100)
	if c.current == nil || len(c.retired) >= maxLength {
		*c = presenceCache{current: map[segment.Key]presence{}, retired: map[segment.TitleVersion]bool{}}
	} else if len(c.current) >= maxLength {
		c.current, c.previous = map[segment.Key]presence{}, c.current
	}
	var misses []blockRead
	addBlock := func(key segment.Key) {
		block, _ := locateInBlock(key)
		if _, isCurrent := c.current[block]; isCurrent {
			return
		}
		var isCached bool
		if c.current[block], isCached = c.previous[block]; !isCached {
			misses = append(misses, blockRead{block: block, firstKey: encodeEntryKey(block), hasPacks: hasPacks})
		}
	}
	for _, entry := range entries {
		for _, command := range entry.Commands {
			if commit, isCommit := command.(Commit); isCommit {
				if addBlock(commit.Key); commit.AbsentKey != nil {
					addBlock(*commit.AbsentKey)
				}
			}
		}
	}
	err := readBlocks(db, misses)
	for _, miss := range misses {
		c.current[miss.block] = miss.presence
	}
	return err
}

type blockRead struct {
	block    segment.Key
	firstKey []byte
	hasPacks bool
	presence
}

func readBlocks(db *pebble.DB, reads []blockRead) error {
	// In key order, consecutive seeks reuse open tables.
	slices.SortFunc(reads, func(left, right blockRead) int { return bytes.Compare(left.firstKey, right.firstKey) })
	var readers errgroup.Group
	for group := range slices.Chunk(reads, max(minBlocksPerGoroutine, len(reads)/maxLoadGoroutines+1)) {
		readers.Go(func() error {
			return useIterator(db, titleIterOptions, func(iterator *pebble.Iterator) error {
				for offset := range group {
					if err := group[offset].readPresence(iterator); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return readers.Wait()
}

func (r *blockRead) readPresence(iterator *pebble.Iterator) error {
	if !iterator.SeekPrefixGE(encodeTombstoneKey(r.block.Title)) {
		return iterator.Error()
	}
	if r.isRetired = isAtTombstone(iterator); r.isRetired {
		return nil
	}
	if bytes.Compare(iterator.Key(), r.firstKey) < 0 {
		iterator.SeekPrefixGE(r.firstKey)
	}
	for ; isAtEntry(iterator); iterator.Next() {
		key, err := decodeCurrentKey(iterator)
		if err != nil {
			return err
		}
		block, bit := locateInBlock(key)
		if block != r.block {
			break
		}
		r.bitmap |= bit
	}
	if !r.hasPacks || iterator.Error() != nil {
		return iterator.Error()
	}
	records, err := readPacks(iterator, r.block.Title)
	for offset := range uint32(blockLength) {
		key := r.block.Title.Key(r.block.Track, r.block.Index+offset)
		if slices.ContainsFunc(records, func(record PackRecord) bool { return record.ContainsKey(key) }) {
			r.bitmap |= 1 << offset
		}
	}
	return err
}
