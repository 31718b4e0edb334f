package jobs

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// RetryTimeout is the time for which a job retries a temporary failure of one title or directory.
	RetryTimeout = time.Minute
	// RetryInterval is the time between those attempts.
	RetryInterval = time.Second
	// lookAheadCount arguments, or entries of a directory, are read concurrently.
	lookAheadCount = 32
)

// listTitles writes the pages that the job lacks.
func (r *run) listTitles(ctx context.Context) error {
	last, index, err := r.records.pages.readLast(ctx, 0)
	if err != nil {
		return err
	}
	reportPage := func() {
		r.updateState(func() { r.state.Job.TitleCount, r.state.Job.IsListed = last.TitleCount, last.IsLast })
	}
	if reportPage(); last.IsLast {
		return nil
	}
	items, listing := make(chan Item, maxPageLength), newWalk(r.Source, &r.request)
	var resumed *Item
	if index > 0 {
		resumed = &last.Items[len(last.Items)-1]
	}
	go func() {
		defer close(items)
		listing.visitArguments(ctx, resumed, func(item Item) {
			if ctx.Err() == nil { // The item can be a failure that the cancellation has caused.
				select {
				case items <- item:
				case <-ctx.Done():
				}
			}
		})
	}()
	for ; !last.IsLast; index++ {
		if last = collectPage(items, last.TitleCount); ctx.Err() != nil {
			return ctx.Err()
		}
		if err := r.records.pages.writeRecord(ctx, index, last); err != nil {
			return err
		}
		reportPage()
	}
	return nil
}

// collectPage ends a page when it is full, or commitInterval after its first item.
func collectPage(items <-chan Item, previousCount int) page {
	collected := page{TitleCount: previousCount}
	var timeout <-chan time.Time
	for len(collected.Items) < maxPageLength {
		select {
		case item, isOpen := <-items:
			if collected.IsLast = !isOpen; collected.IsLast {
				return collected
			}
			if collected.Items, collected.TitleCount = append(collected.Items, item), collected.TitleCount+1; timeout == nil {
				timeout = time.After(commitInterval)
			}
		case <-timeout:
			return collected
		}
	}
	return collected
}

// walk visits each title of a request once, in an order that its items determine, so that another gateway can resume it.
type walk struct {
	source  Source
	request *client.JobRequest
	// isArgument holds the IDs in request.Titles. A directory leaves those of its entries to their own argument.
	isArgument map[string]bool
	// hasFailed means that an error has lasted RetryTimeout. Later ones are not retried, so that many do not take that time each.
	hasFailed atomic.Bool
}

// entry is an argument, or an entry of a directory. A directory's path ends with "/", except for the root's, which is empty.
type entry struct {
	path     string
	children iter.Seq[string]
	err      error
}

func newWalk(source Source, request *client.JobRequest) *walk {
	w := &walk{source: source, request: request, isArgument: map[string]bool{}}
	for _, id := range request.Titles {
		w.isArgument[id] = true
	}
	return w
}

func isDirectory(path string) bool { return path == "" || strings.HasSuffix(path, "/") }

// visitArguments visits the items that follow resumed, which is nil at the start. After the end of ctx it omits items.
func (w *walk) visitArguments(ctx context.Context, resumed *Item, visit func(Item)) {
	argument := 0
	if resumed != nil {
		if argument = resumed.Argument + 1; resumed.IsInDirectory {
			after, _ := segment.DecodeTitleID(resumed.ID)
			if resumed.Failure != "" {
				after += "/"
			}
			w.resumeDirectory(ctx, resumed.Argument, after, visit)
		}
	}
	for named := range w.readAhead(ctx, slices.Values(w.request.Titles[argument:]), w.readArgument) {
		item, isEmpty := Item{ID: w.request.Titles[argument], Argument: argument}, true
		if named.err != nil {
			item.Failure = describeListingFailure(named.err)
		} else if isDirectory(named.path) {
			for range named.children {
				isEmpty = false
				break
			}
		}
		if isEmpty && item.Failure == "" && isDirectory(named.path) {
			item.Failure = string(problem.TitleNotFound) + ": it is no title, and no directory that holds one"
		}
		if isEmpty {
			visit(item)
		} else {
			w.visitChildren(ctx, argument, named.children, visit)
		}
		argument++
	}
}

// resumeDirectory visits what follows the path after in each directory from its own up to that of the argument.
func (w *walk) resumeDirectory(ctx context.Context, argument int, after string, visit func(Item)) {
	top, _ := segment.DecodeTitleID(w.request.Titles[argument]) // It is empty for the root.
	for strings.TrimSuffix(after, "/") != top && ctx.Err() == nil {
		parent := after[:strings.LastIndexByte(strings.TrimSuffix(after, "/"), '/')+1]
		rest := w.readDirectory(ctx, parent, after)
		if rest.err != nil && parent == "" {
			visit(Item{ID: client.RootDirectory, Argument: argument, Failure: describeListingFailure(rest.err)})
		} else {
			w.visitEntry(ctx, argument, rest, visit)
		}
		after = parent
	}
}

func (w *walk) visitChildren(ctx context.Context, argument int, children iter.Seq[string], visit func(Item)) {
	selected := func(yield func(string) bool) {
		for path := range children {
			name := strings.TrimSuffix(path, "/")
			if !w.isArgument[segment.EncodeTitleID(name)] && !objectstore.IsExcluded(w.request.Exclude, name) && !yield(path) {
				return
			}
		}
	}
	for child := range w.readAhead(ctx, selected, func(ctx context.Context, path string) entry {
		if !isDirectory(path) {
			return entry{path: path}
		}
		return w.readDirectory(ctx, path, "")
	}) {
		w.visitEntry(ctx, argument, child, visit)
	}
}

func (w *walk) visitEntry(ctx context.Context, argument int, visited entry, visit func(Item)) {
	item := Item{ID: segment.EncodeTitleID(strings.TrimSuffix(visited.path, "/")), Argument: argument, IsInDirectory: true}
	if visited.err != nil {
		item.Failure = describeListingFailure(visited.err)
	} else if isDirectory(visited.path) {
		w.visitChildren(ctx, argument, visited.children, visit)
		return
	}
	visit(item)
}

func describeListingFailure(err error) string {
	if errors.Is(err, source.ErrEmptyDirectory) {
		return err.Error() + ": mount it, or omit it with --exclude"
	}
	return "its titles were not listed: " + err.Error()
}

// readAhead yields the result of read for each of texts, in order.
func (w *walk) readAhead(ctx context.Context, texts iter.Seq[string], read func(context.Context, string) entry) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var batch []string
		flushBatch := func() bool {
			entries := make([]entry, len(batch))
			var reads errgroup.Group
			for offset, text := range batch {
				reads.Go(func() error { entries[offset] = read(ctx, text); return nil })
			}
			_ = reads.Wait()
			batch = batch[:0]
			return ctx.Err() == nil && !slices.ContainsFunc(entries, func(read entry) bool { return !yield(read) })
		}
		for text := range texts {
			if batch = append(batch, text); len(batch) == lookAheadCount && !flushBatch() {
				return
			}
		}
		if len(batch) > 0 {
			flushBatch()
		}
	}
}

func (w *walk) readArgument(ctx context.Context, id string) entry {
	if id == client.RootDirectory {
		return w.readDirectory(ctx, "", "")
	}
	name, _ := segment.DecodeTitleID(id) // ValidateRequest has checked it.
	if isTitle, err := retryRead(ctx, w, func() (bool, error) { return w.source.IsTitle(ctx, name) }); isTitle {
		return entry{path: name}
	} else if err != nil {
		return entry{path: name, err: err}
	}
	return w.readDirectory(ctx, name+"/", "")
}

func (w *walk) readDirectory(ctx context.Context, directory, after string) entry {
	children, err := retryRead(ctx, w, func() (iter.Seq[string], error) { return w.source.ListDirectory(ctx, directory, after) })
	return entry{path: directory, children: children, err: err}
}

func retryRead[Result any](ctx context.Context, w *walk, read func() (Result, error)) (Result, error) {
	for startedAt := time.Now(); ; {
		result, err := read()
		if err == nil || errors.Is(err, source.ErrEmptyDirectory) || problem.GetCode(err).IsPermanent() {
			return result, err
		} else if time.Since(startedAt) > RetryTimeout {
			w.hasFailed.Store(true)
		}
		if w.hasFailed.Load() || wait.Sleep(ctx, RetryInterval) != nil {
			return result, err
		}
	}
}
