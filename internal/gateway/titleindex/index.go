// Package titleindex lists directories and searches title names, in natural order. It reads the
// source only once someone browses or searches, and playback never depends on it.
package titleindex

import (
	"context"
	"encoding/base64"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

const (
	listConcurrency = 16
	// A listing is expected to show a new file at once, and a search to follow each keystroke.
	maxDirectoryRescanWait, maxSearchRescanWait = 2 * time.Second, 100 * time.Millisecond
	// refreshInterval is the least time between scans of the catalog that no search has started.
	refreshInterval = time.Minute
	// Directories are disjoint, so their cached lists together are about as large as the catalog's at most.
	maxCachedDirectories = 1000
	directoryIdleTimeout = 10 * time.Minute
	// maxProbedDirectories is the number of directories that a test for emptiness lists.
	maxProbedDirectories = 8
)

// Catalog is the part of source.Catalog that an Index reads.
type Catalog interface {
	ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error]
}

// Query selects a page.
type Query struct {
	// Directory is empty for the root. Without words, the page has what is directly in it, and with words, titles at any depth.
	Directory string
	// Text holds the words and quoted phrases that a title's path must contain.
	Text   string
	Cursor string
	// Limit is the positive maximum number of titles and directories together.
	Limit int
}

// Page holds paths within the source. NextCursor is empty on the last page.
type Page struct {
	Titles, Directories []string
	NextCursor          string
}

// Index is safe for concurrent use.
type Index struct {
	catalog      Catalog
	allTitles    *snapshot
	startRefresh func()
	getDirectory func(directory string) *snapshot
}

// New returns an index whose scans end with ctx. maxBytes bounds its list of all titles. A rescan holds up to three such lists.
func New(ctx context.Context, catalog Catalog, maxBytes int64) *Index {
	index := &Index{catalog: catalog}
	index.allTitles = &snapshot{
		maxBytes: maxBytes, maxRescanWait: maxSearchRescanWait,
		scanNames: func(addName func(string) error) error { return index.scanCatalog(ctx, addName) },
	}
	index.startRefresh = sync.OnceFunc(func() { go index.refreshPeriodically(ctx) })
	directories := otter.Must(&otter.Options[string, *snapshot]{
		MaximumSize: maxCachedDirectories, ExpiryCalculator: otter.ExpiryAccessing[string, *snapshot](directoryIdleTimeout),
	})
	context.AfterFunc(ctx, func() { directories.StopAllGoroutines() })
	index.getDirectory = func(directory string) *snapshot {
		cached, _ := directories.SetIfAbsent(directory, &snapshot{
			maxBytes: maxBytes, maxRescanWait: maxDirectoryRescanWait,
			scanNames: func(addName func(string) error) error { return index.scanDirectory(ctx, directory, addName) },
		})
		return cached
	}
	return index
}

// FindPage fails with problem.Busy if ctx ends before a first scan does, and with problem.TitleNotFound for a malformed cursor.
func (i *Index) FindPage(ctx context.Context, query Query) (page Page, _ error) {
	after, err := base64.RawURLEncoding.DecodeString(query.Cursor)
	if err != nil {
		return page, problem.Errorf(problem.TitleNotFound, "cursor %.80q is malformed", query.Cursor)
	}
	i.startRefresh()
	terms, directory := parseTerms(query.Text), strings.TrimPrefix(strings.Trim(query.Directory, "/")+"/", "/")
	scope := i.allTitles
	if len(terms) == 0 {
		scope = i.getDirectory(directory)
	}
	list, err := scope.loadList(ctx)
	var names []string
	for name := range list.iterateMatches(append(terms, term{text: []byte(foldText(directory))}), string(after)) {
		if !strings.HasPrefix(name, directory) {
			continue
		} else if len(names) == query.Limit {
			page.NextCursor = base64.RawURLEncoding.EncodeToString([]byte(names[len(names)-1]))
			break
		}
		names = append(names, strings.Clone(name))
	}
	page.Directories = i.selectNonEmptyDirectories(ctx, names)
	page.Titles = slices.DeleteFunc(names, isDirectory)
	return page, err
}

func (i *Index) refreshPeriodically(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, refreshInterval) {
		i.allTitles.startScanIfOutdated()
	}
}

func (i *Index) scanDirectory(ctx context.Context, directory string, addName func(string) error) error {
	for name, err := range i.catalog.ListDirectory(ctx, directory) {
		if err == nil {
			err = addName(name)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (i *Index) scanCatalog(ctx context.Context, addName func(string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	var visitName func(name string) error
	visitName = func(name string) error {
		if !isDirectory(name) {
			return addName(name)
		}
		if scanSubtree := func() error { return i.scanDirectory(ctx, name, visitName) }; !group.TryGo(scanSubtree) {
			return scanSubtree()
		}
		return nil
	}
	group.Go(func() error { return i.scanDirectory(ctx, "", visitName) })
	return group.Wait()
}

// selectNonEmptyDirectories returns the directories among names that may lead to a title, without their final "/".
func (i *Index) selectNonEmptyDirectories(ctx context.Context, names []string) []string {
	var group errgroup.Group
	group.SetLimit(listConcurrency)
	selected := make([]string, len(names))
	for offset := 0; offset < len(names) && isDirectory(names[offset]); offset++ {
		group.Go(func() error {
			if remainingCount := maxProbedDirectories; i.mayContainTitle(ctx, names[offset], &remainingCount) {
				selected[offset] = strings.TrimSuffix(names[offset], "/")
			}
			return nil
		})
	}
	_ = group.Wait()
	return slices.DeleteFunc(selected, func(directory string) bool { return directory == "" })
}

func (i *Index) mayContainTitle(ctx context.Context, directory string, remainingCount *int) bool {
	*remainingCount--
	for name, err := range i.catalog.ListDirectory(ctx, directory) {
		if err != nil || !isDirectory(name) || *remainingCount == 0 || i.mayContainTitle(ctx, name, remainingCount) {
			return true
		}
	}
	return false
}
