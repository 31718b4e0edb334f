package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// blockLength is the number of consecutive segments in one presence bitmap.
	blockLength = 64
	// generationLength exceeds the number of tracks that are being encoded at once.
	generationLength = 200_000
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
	// totals and previousTotals are the generations that spare most commits the read of their title's record.
	totals, previousTotals map[segment.TitleVersion]*Totals
}

// rotateGenerations runs between transactions, when the database holds every cached value.
func (c *presenceCache) rotateGenerations() {
	maxLength := failpoint.ChooseValue(failpoint.SmallBuffers, generationLength, 100)
	if c.current == nil || len(c.retired) >= maxLength {
		*c = presenceCache{current: map[segment.Key]presence{}, retired: map[segment.TitleVersion]bool{}}
	} else if len(c.current) >= maxLength {
		c.current, c.previous = map[segment.Key]presence{}, c.current
	}
	if c.totals == nil || len(c.totals) >= maxLength {
		c.totals, c.previousTotals = map[segment.TitleVersion]*Totals{}, c.totals
	}
}

// findTotals returns nil unless title is cached. It then is in the current generation.
func (c *presenceCache) findTotals(title segment.TitleVersion) *Totals {
	totals := c.totals[title]
	if totals == nil {
		if totals = c.previousTotals[title]; totals != nil {
			c.totals[title] = totals
		}
	}
	return totals
}

// locateInBlock returns the first key of the block of key, and the bit of key.
func locateInBlock(key segment.Key) (block segment.Key, bit uint64) {
	offset := key.Index % blockLength
	key.Index -= offset
	return key, 1 << offset
}

// listMisses puts the blocks of all Commit commands in entries into the current generation. The caller must load the result.
func (c *presenceCache) listMisses(entries []LogEntry, hasPacks bool) (misses []*blockRead) {
	addBlock := func(key segment.Key) {
		block, _ := locateInBlock(key)
		if _, isCurrent := c.current[block]; isCurrent {
			return
		}
		var isCached bool
		if c.current[block], isCached = c.previous[block]; !isCached {
			misses = append(misses, &blockRead{block: block, firstKey: encodeEntryKey(block), hasPacks: hasPacks})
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
	return misses
}

type blockRead struct {
	block    segment.Key
	firstKey []byte
	hasPacks bool
	presence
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
