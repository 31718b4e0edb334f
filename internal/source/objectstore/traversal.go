package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/dimora/playhead/internal/source"
)

// Traversal lists a store of OpenStrict for one Walk that must miss no object that a node can open.
type Traversal struct {
	// RefusesEmptyDirectories fails each empty directory, which could be a mount point or a faulty response.
	RefusesEmptyDirectories bool

	store            Store
	excludedPatterns []string
	// linkTargets holds the hidden directories that a link has already led to.
	linkTargets sync.Map
}

// NewTraversal returns a Traversal that omits the paths that match one of excludedPatterns, as in path.Match.
func NewTraversal(store Store, excludedPatterns []string) (*Traversal, error) {
	patterns, err := CleanPatterns(excludedPatterns)
	return &Traversal{store: store, excludedPatterns: patterns}, err
}

// CleanPatterns validates patterns, and returns them in the form that IsExcluded takes.
func CleanPatterns(patterns []string) (cleaned []string, _ error) {
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil {
			return nil, fmt.Errorf("excluded pattern %q: %w", pattern, err)
		}
		cleaned = append(cleaned, path.Clean(pattern))
	}
	return cleaned, nil
}

// ListDirectory yields the visible entries of directory. It includes a link to a directory
// if the Walk cannot reach that directory otherwise. It fails for an empty root.
func (t *Traversal) ListDirectory(ctx context.Context, directory string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		isEmpty := true
		for entry, err := range t.store.ListDirectory(ctx, directory, Entry{}) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			if isEmpty = isEmpty && entry.IsHidden() && !t.store.IsRemote(); t.selectEntry(directory, entry) && !yield(entry, nil) {
				return
			}
		}
		if isEmpty && directory == "" {
			yield(Entry{}, errors.New("the location is empty, so it counts as mistyped or not mounted"))
		} else if isEmpty && t.RefusesEmptyDirectories && path.Base(directory) != lostAndFoundName {
			yield(Entry{}, source.ErrEmptyDirectory)
		}
	}
}

func (t *Traversal) selectEntry(directory string, entry Entry) (isSelected bool) {
	if entry.IsHidden() || IsExcluded(t.excludedPatterns, path.Join(directory, entry.Name)) {
		return false
	} else if entry.LinkTarget == "" {
		return true
	}
	if entry.LinkTarget == "." || !strings.Contains("/"+entry.LinkTarget, "/.") {
		return false
	}
	_, isVisited := t.linkTargets.LoadOrStore(entry.LinkTarget, nil)
	return !isVisited
}

// IsExcluded reports whether name equals or matches one of patterns.
func IsExcluded(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name)
		return isMatch || pattern == name
	})
}
