package titleindex

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// namesPerRun bounds the names that a listBuilder holds uncompressed.
const namesPerRun = 1 << 16

// A search scans blocksPerBatch blocks at a time, on searchConcurrency goroutines.
const blocksPerBatch, searchConcurrency = 256, 6

// nameList is an immutable list of names in natural order.
type nameList []*block

// iterateMatches yields the names that follow after, which can be empty, and contain all terms.
func (l nameList) iterateMatches(terms []term, after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		afterKey := ""
		if after != "" {
			afterKey = buildSortKey(after)
		}
		rest := l[sort.Search(len(l), func(index int) bool { return l[index].lastSortKey > afterKey }):]
		names, isPastCursor := rest.iterateNames, false
		if len(terms) > 0 {
			names = rest.searchNames(terms)
		}
		for name := range names {
			if isPastCursor = isPastCursor || buildSortKey(name) > afterKey; isPastCursor && !yield(name) {
				return
			}
		}
	}
}

func (l nameList) containsName(name string) bool {
	sortKey := buildSortKey(name)
	index := sort.Search(len(l), func(index int) bool { return l[index].lastSortKey >= sortKey })
	return index < len(l) && slices.Contains(l[index].decodeNames(), name)
}

func (l nameList) containsNameBelow(directory string) bool {
	keyPrefix := buildTitleKeyPrefix(directory)
	rest := l[sort.Search(len(l), func(index int) bool { return l[index].lastSortKey >= keyPrefix }):]
	for name := range rest.iterateNames {
		if strings.HasPrefix(name, directory) {
			return true
		} else if sortKey := buildSortKey(name); sortKey > keyPrefix && !strings.HasPrefix(sortKey, keyPrefix) {
			break
		}
	}
	return false
}

func (l nameList) computeDigest() uint64 {
	digest := xxhash.New()
	for _, hashed := range l {
		_, _ = digest.Write(hashed.names)
	}
	return digest.Sum64()
}

func (l nameList) iterateNames(yield func(string) bool) {
	for _, decoded := range l {
		if slices.ContainsFunc(decoded.decodeNames(), func(name string) bool { return !yield(name) }) {
			return
		}
	}
}

func (l nameList) searchNames(terms []term) iter.Seq[string] {
	return func(yield func(string) bool) {
		matchers := slices.Repeat([]matcher{{terms: terms}}, searchConcurrency)
		for batch := range slices.Chunk(l, blocksPerBatch) {
			for offset, indexes := range batch.findIndexes(matchers) {
				if len(indexes) == 0 {
					continue
				}
				if names := batch[offset].decodeNames(); slices.ContainsFunc(indexes, func(index int) bool { return !yield(names[index]) }) {
					return
				}
			}
		}
	}
}

// findIndexes returns the indexes of the matching names of each block.
func (l nameList) findIndexes(matchers []matcher) [][]int {
	indexes := make([][]int, len(l))
	var group sync.WaitGroup
	for first := range matchers {
		group.Go(func() {
			for offset := first; offset < len(l); offset += len(matchers) {
				indexes[offset] = matchers[first].findIndexes(l[offset])
			}
		})
	}
	group.Wait()
	return indexes
}

// listBuilder sorts names by a merge of compressed runs. addName is safe for concurrent use.
type listBuilder struct {
	mutex     sync.Mutex
	runLength int
	runs      []nameList
	runBytes  int64
	sortKeys  []string
	nameCount int
}

// addName returns the size of the finished runs, which is about that of the list so far.
func (b *listBuilder) addName(name string) (byteCount int64) {
	sortKey := buildSortKey(name)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nameCount++
	if b.sortKeys = append(b.sortKeys, sortKey); len(b.sortKeys) == b.runLength {
		b.finishRunLocked()
	}
	return b.runBytes
}

func (b *listBuilder) setNameCount(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nameCount = count
}

func (b *listBuilder) countNames() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.nameCount
}

func (b *listBuilder) finishRunLocked() {
	slices.Sort(b.sortKeys)
	run := compressNames(slices.Values(b.sortKeys))
	for _, added := range run {
		b.runBytes += int64(added.countBytes())
	}
	b.runs, b.sortKeys = append(b.runs, run), b.sortKeys[:0]
}

// buildList must follow the last addName.
func (b *listBuilder) buildList() nameList {
	if b.finishRunLocked(); len(b.runs) == 1 {
		return b.runs[0]
	}
	return compressNames(mergeRuns(b.runs))
}

// mergeRuns yields the sort keys of all runs in order.
func mergeRuns(runs []nameList) iter.Seq[string] {
	type head struct {
		sortKey  string
		readName func() (string, bool)
	}
	return func(yield func(string) bool) {
		var heads []head // In descending order.
		insertHead := func(readName func() (string, bool)) {
			if name, hasName := readName(); hasName {
				sortKey := buildSortKey(name)
				index := sort.Search(len(heads), func(index int) bool { return heads[index].sortKey < sortKey })
				heads = slices.Insert(heads, index, head{sortKey, readName})
			}
		}
		for _, run := range runs {
			readName, stop := iter.Pull(run.iterateNames)
			defer stop()
			insertHead(readName)
		}
		for len(heads) > 0 {
			lowest := heads[len(heads)-1]
			if heads = heads[:len(heads)-1]; !yield(lowest.sortKey) {
				return
			}
			insertHead(lowest.readName)
		}
	}
}

// compressNames drops repeated keys.
func compressNames(sortKeys iter.Seq[string]) (list nameList) {
	var names []string
	var previousKey string
	for sortKey := range sortKeys {
		if sortKey == previousKey {
			continue
		}
		previousKey = sortKey
		if names = append(names, extractName(sortKey)); len(names) == namesPerBlock {
			list, names = append(list, newBlock(names)), names[:0]
		}
	}
	if len(names) > 0 {
		list = append(list, newBlock(names))
	}
	return list
}
