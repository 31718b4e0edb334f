package titleindex

import (
	"bytes"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
)

// journal/title-search.md has measurements with these sizes.
const (
	namesPerBlock   = 256
	filterIndexBits = 14
	filterBytes     = 1 << filterIndexBits / 8
)

const separator = "\x00"

// block holds consecutive names, and their folded forms, each joined by separator and compressed.
type block struct {
	names, foldedNames []byte
	lastSortKey        string
	// filter has a bit set for each trigram of foldedNames, so that a search skips most blocks.
	filter [filterBytes]byte
}

func newBlock(names []string) *block {
	folded := make([]string, len(names))
	for offset, name := range names {
		folded[offset] = foldText(name)
	}
	foldedText := []byte(strings.Join(folded, separator))
	created := &block{
		names:       slices.Clone(s2.Encode(nil, []byte(strings.Join(names, separator)))),
		foldedNames: slices.Clone(s2.Encode(nil, foldedText)),
		lastSortKey: buildSortKey(names[len(names)-1]),
	}
	for ; len(foldedText) >= 3; foldedText = foldedText[1:] {
		offset, mask := hashTrigram(foldedText)
		created.filter[offset] |= mask
	}
	return created
}

func hashTrigram(text []byte) (offset uint32, mask byte) {
	const goldenRatio = 2654435761
	index := (uint32(text[0])<<16 | uint32(text[1])<<8 | uint32(text[2])) * goldenRatio >> (32 - filterIndexBits)
	return index / 8, 1 << (index % 8)
}

func (b *block) countBytes() int {
	return len(b.names) + len(b.foldedNames) + len(b.lastSortKey) + filterBytes
}

func (b *block) lacksTrigramOf(searched term) bool {
	for text := searched.text; len(text) >= 3; text = text[1:] {
		if offset, mask := hashTrigram(text); b.filter[offset]&mask == 0 {
			return true
		}
	}
	return false
}

// matcher selects the names that contain all of its terms. It needs at least one.
type matcher struct {
	terms  []term
	buffer []byte
}

// findIndexes returns the indexes of the matching names. It skips to the next occurrence of whichever term a name lacks.
func (m *matcher) findIndexes(searched *block) (indexes []int) {
	if slices.ContainsFunc(m.terms, searched.lacksTrigramOf) {
		return nil
	}
	m.buffer = decompressText(m.buffer, searched.foldedNames)
	text := m.buffer
	for index, missing := 0, 0; len(text) > 0; index++ {
		offset := bytes.Index(text, m.terms[missing].text)
		if offset < 0 {
			break
		}
		start := bytes.LastIndexByte(text[:offset], separator[0]) + 1
		index += bytes.Count(text[:start], []byte(separator))
		var name []byte
		name, text, _ = bytes.Cut(text[start:], []byte(separator))
		if missing = slices.IndexFunc(m.terms, func(required term) bool { return !required.matchesName(name) }); missing < 0 {
			indexes, missing = append(indexes, index), 0
		}
	}
	return indexes
}

func (b *block) decodeNames() []string {
	return strings.Split(string(decompressText(nil, b.names)), separator)
}

func decompressText(buffer, compressed []byte) []byte {
	text, err := s2.Decode(buffer, compressed)
	if err != nil {
		panic(err)
	}
	return text
}
