package sealed

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dimora/playhead/internal/source/objectstore"
)

var digitsPattern, punctuationPattern = regexp.MustCompile(`\d+`), regexp.MustCompile(`[[:punct:] ]`)

// ListChunkNames returns the visible files in the chunk directory of a manifest,
// relative to the manifest and in natural order: "part-2" precedes "part-10".
func ListChunkNames(ctx context.Context, store objectstore.Store, manifestName string) ([]string, error) {
	directory := getChunkDirectory(manifestName)
	var names []string
	for entry, err := range store.ListDirectory(ctx, directory, objectstore.Entry{}) {
		if err != nil {
			return nil, err
		}
		if !entry.IsDirectory() && !strings.HasPrefix(entry.Name, ".") {
			if entry.Err != nil {
				return nil, fmt.Errorf("chunk %q: %w", entry.Name, entry.Err)
			}
			names = append(names, path.Join(path.Base(directory), entry.Name))
		}
		if len(names) > MaxChunkCount {
			return nil, fmt.Errorf("directory %q has more than %d chunks", directory, MaxChunkCount)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("directory %q has no chunks", directory)
	}
	if err := SortChunkNames(names); err != nil {
		return nil, fmt.Errorf("%w: if none is missing, pass them in order as CHUNK arguments", err)
	}
	return names, nil
}

// SortChunkNames sorts names in natural order, and fails unless they count up from
// 0 or 1. A manifest over a gap or a stray file would play wrong video.
func SortChunkNames(names []string) error {
	sortNaturally(names)
	for index := 1; index < len(names); index++ {
		previousNumber, number := findChunkNumbers(names[index-1], names[index])
		if number != previousNumber+1 || (number != index && number != index+1) {
			return fmt.Errorf("chunks are not numbered consecutively from 0 or 1 at %q and %q", names[index-1], names[index])
		}
	}
	return nil
}

func sortNaturally(names []string) {
	sortKeys := map[string]string{}
	for _, name := range names {
		sortKeys[name] = digitsPattern.ReplaceAllStringFunc(name, func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
}

// CheckGivenOrder fails if names have the order of a shell's pattern, in which "part-10" precedes "part-2".
func CheckGivenOrder(names []string) error {
	// Most locales ignore punctuation.
	compareInLocale := func(a, b string) int {
		return cmp.Compare(punctuationPattern.ReplaceAllString(a, ""), punctuationPattern.ReplaceAllString(b, ""))
	}
	if !slices.IsSorted(names) && !slices.IsSortedFunc(names, compareInLocale) {
		return nil
	}
	natural := slices.Clone(names)
	sortNaturally(natural)
	for index, name := range names {
		if name != natural[index] {
			return fmt.Errorf("chunk %q precedes %q, as in the expansion of a pattern: list the chunks in their order, or omit them",
				name, natural[index])
		}
	}
	return nil
}

// findChunkNumbers returns the first numbers in which two names differ.
func findChunkNumbers(previousName, name string) (previousNumber, number int) {
	previous, current := digitsPattern.FindAllString(previousName, -1), digitsPattern.FindAllString(name, -1)
	for field := 0; field < min(len(previous), len(current)) && previousNumber == number; field++ {
		previousNumber, _ = strconv.Atoi(previous[field])
		number, _ = strconv.Atoi(current[field])
	}
	return previousNumber, number
}

// CheckChunkEnds fails if the chunks that ListChunkNames found may lack a first or
// a last one, which leaves no gap. It accepts a split at a fixed size that is
// numbered from 0 and ends with a remainder.
func CheckChunkEnds(chunks []*Chunk) error {
	last := len(chunks) - 1
	if slices.IndexFunc(chunks, func(chunk *Chunk) bool { return chunk.Size != chunks[0].Size }) != last {
		return fmt.Errorf("the chunk sizes do not show that %q is the last chunk", chunks[last].Name)
	}
	if firstNumber, _ := findChunkNumbers(chunks[0].Name, chunks[1].Name); firstNumber != 0 {
		return fmt.Errorf("the chunks start at %q, so a chunk 0 may be missing", chunks[0].Name)
	}
	return nil
}
