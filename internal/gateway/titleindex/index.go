// Package titleindex lists directories and searches title names, in natural order. It reads the
// source only once someone browses or searches, and playback never depends on it.
package titleindex

import (
	"context"
	"encoding/base64"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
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
	maxListingIDs        = 1000
	directoryIdleTimeout = 10 * time.Minute
	// maxProbedDirectories is the number of directories that a test for emptiness lists.
	maxProbedDirectories = 8
	// After emptinessTimeout, the remaining directories of a page count as not empty, so that a hung one fails no page.
	emptinessTimeout = 4 * time.Second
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
	// ListingID, unless empty, requests a complete page of Directory. It comes from a scan that
	// started after the first query with that ID, and has the directories that seem empty too.
	ListingID string
	// Limit is the positive maximum number of titles and directories together.
	Limit int
}

// Page holds paths within the source. NextCursor is empty on the last page.
type Page struct {
	Titles, Directories []string
	NextCursor          string
	// IsIncomplete marks a search that covers an unavailable directory, whose titles can be missing.
	IsIncomplete bool
}

// Index is safe for concurrent use.
type Index struct {
	// lifetime ends the scans.
	lifetime     context.Context
	catalog      Catalog
	allTitles    *snapshot
	startRefresh func()
	// requestList is nil if each gateway scans the source.
	requestList  ListRequester
	getDirectory func(directory string) *snapshot
	// listingStartTimes holds the time of the first query with each Query.ListingID.
	listingStartTimes *otter.Cache[string, time.Time]
}

// New returns an index whose scans end with ctx. maxBytes bounds its list of all titles. A rescan holds up to three such lists.
func New(ctx context.Context, catalog Catalog, maxBytes int64) *Index {
	index := &Index{
		lifetime: ctx, catalog: catalog, listingStartTimes: otter.Must(&otter.Options[string, time.Time]{MaximumSize: maxListingIDs}),
	}
	index.allTitles = &snapshot{maxBytes: maxBytes, maxRescanWait: maxSearchRescanWait, fillScan: index.refreshCatalog}
	index.startRefresh = sync.OnceFunc(func() { go index.refreshPeriodically(ctx) })
	directories := otter.Must(&otter.Options[string, *snapshot]{
		MaximumSize: maxCachedDirectories, ExpiryCalculator: otter.ExpiryAccessing[string, *snapshot](directoryIdleTimeout),
	})
	context.AfterFunc(ctx, func() { directories.StopAllGoroutines() })
	index.getDirectory = func(directory string) *snapshot {
		created := &snapshot{maxBytes: maxBytes, maxRescanWait: maxDirectoryRescanWait}
		created.fillScan = func(current, previous *scan) {
			current.err = scanDirectory(ctx, catalog, directory, func(name string) error { return created.addName(current, name) })
			if current.err == nil {
				current.list = current.builder.buildList()
			} else if problem.GetCode(current.err) == problem.SourceUnavailable {
				current.list = previous.list // Stored titles play while the source is unreachable.
			}
			current.setDuration(time.Since(current.startedAt), previous)
		}
		cached, _ := directories.SetIfAbsent(directory, created)
		return cached
	}
	return index
}

// FindPage fails with problem.Busy if ctx ends before a first scan does, and with problem.TitleNotFound for a malformed cursor.
// A search fails with problem.SourceUnavailable if it finds nothing, and covers a directory that no scan has read.
func (i *Index) FindPage(ctx context.Context, query Query) (page Page, _ error) {
	after, err := base64.RawURLEncoding.DecodeString(query.Cursor)
	if err != nil {
		return page, problem.Errorf(problem.TitleNotFound, "cursor %.80q is malformed", query.Cursor)
	}
	if query.ListingID == "" || query.Text != "" {
		i.startRefresh()
	}
	terms, directory := parseTerms(query.Text), strings.TrimPrefix(strings.Trim(query.Directory, "/")+"/", "/")
	loaded := &scan{}
	switch {
	case len(terms) > 0:
		loaded, err = i.allTitles.loadList(ctx)
	case query.ListingID == "":
		loaded, err = i.getDirectory(directory).loadList(ctx)
	default:
		startTime, _ := i.listingStartTimes.SetIfAbsent(strings.Clone(query.ListingID), time.Now())
		if loaded.list, err = i.loadCompleteList(ctx, directory, startTime); errors.Is(err, source.ErrEmptyDirectory) {
			err = nil
		}
	}
	var names []string
	for name := range loaded.list.iterateMatches(append(terms, term{text: []byte(foldText(directory))}), string(after)) {
		if !strings.HasPrefix(name, directory) {
			continue
		} else if len(names) == query.Limit {
			page.NextCursor = base64.RawURLEncoding.EncodeToString([]byte(names[len(names)-1]))
			break
		}
		names = append(names, strings.Clone(name))
	}
	if unread, exists := loaded.unread.findOverlap(directory); exists && err == nil && len(names) == 0 && query.Cursor == "" {
		return page, problem.Errorf(problem.SourceUnavailable, "no title matches, but the directory %q could not be searched", unread)
	}
	_, page.IsIncomplete = loaded.unavailable.findOverlap(directory)
	page.Directories = i.selectDirectories(ctx, names, query.ListingID != "")
	page.Titles = slices.DeleteFunc(names, isDirectory)
	return page, err
}

// ListEntries reads directory, and yields its entries that follow after. Paths are those of Catalog.ListDirectory.
// It fails for a directory that is unreadable, or may be the mount point of a disk that is not mounted.
func (i *Index) ListEntries(ctx context.Context, directory, after string) (iter.Seq[string], error) {
	list, err := i.loadCompleteList(ctx, directory, time.Now())
	return list.iterateMatches(nil, after), err
}

func (i *Index) loadCompleteList(ctx context.Context, directory string, startTime time.Time) (nameList, error) {
	list, err := i.getDirectory(directory).loadListSince(ctx, startTime)
	if err == nil {
		err = checkDirectory(ctx, i.catalog, directory)
	}
	return list, err
}

// IsListed reports whether the latest scan of the catalog has found the title name. It neither starts a scan nor waits for one.
func (i *Index) IsListed(name string) bool {
	i.allTitles.mutex.Lock()
	finished := i.allTitles.finished
	i.allTitles.mutex.Unlock()
	return finished != nil && finished.list.containsName(name)
}

// StartScans starts the periodic scans of the catalog, as the first query does.
func (i *Index) StartScans() { i.startRefresh() }

func (i *Index) refreshPeriodically(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, refreshInterval) {
		i.allTitles.startScanIf((*scan).needsScan)
	}
}

// selectDirectories returns the directories among names, without their final "/". Unless
// includesEmpty, it omits those that lead to no title.
func (i *Index) selectDirectories(ctx context.Context, names []string, includesEmpty bool) []string {
	ctx, cancel := context.WithTimeout(ctx, emptinessTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(listConcurrency)
	selected := make([]string, len(names))
	for offset := 0; offset < len(names) && isDirectory(names[offset]); offset++ {
		group.Go(func() error {
			if remainingCount := maxProbedDirectories; includesEmpty || i.mayContainTitle(ctx, names[offset], &remainingCount) {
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
