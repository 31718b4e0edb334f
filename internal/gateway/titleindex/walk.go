package titleindex

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A first scan lists its failed directories again every retryInterval, until none has returned for retryTimeout.
	retryInterval = time.Second
	retryTimeout  = 10 * time.Second
)

// directorySet holds paths that end with "/", and the empty one for the root.
type directorySet map[string]bool

// coversName reports whether name is below one of the directories.
func (s directorySet) coversName(name string) bool {
	for offset := range len(name) {
		if name[offset] == '/' && s[name[:offset+1]] {
			return true
		}
	}
	return s[""]
}

// findOverlap returns a directory that is above, at or below directory.
func (s directorySet) findOverlap(directory string) (_ string, exists bool) {
	for candidate := range s {
		if strings.HasPrefix(candidate, directory) || strings.HasPrefix(directory, candidate) {
			return candidate, true
		}
	}
	return "", false
}

// gaps names the directories that can have titles that a scan has not found.
type gaps struct {
	// unavailable holds those that have failed, or are known not to be mounted. Their names come from an earlier list.
	unavailable directorySet
	// empty holds those that can be the mount point of a disk that only other gateways have.
	empty directorySet
}

// walk lists trees of directories.
type walk struct {
	catalog Catalog
	addName func(string) error

	mutex sync.Mutex
	gaps
	// failures holds the errors of the listings that have failed since the last call of listTrees began.
	failures map[string]error
}

func newWalk(catalog Catalog, addName func(string) error) *walk {
	return &walk{catalog: catalog, addName: addName, gaps: gaps{unavailable: directorySet{}, empty: directorySet{}}}
}

// listTrees calls addName for the titles below roots. An unavailable directory is a gap, and no error.
func (w *walk) listTrees(ctx context.Context, roots directorySet) error {
	w.failures = map[string]error{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	var listTree func(directory string) error
	listTree = func(directory string) error {
		isEmpty := true
		err := scanDirectory(ctx, w.catalog, directory, func(name string) error {
			if isEmpty = false; !isDirectory(name) {
				return w.addName(name)
			} else if !group.TryGo(func() error { return listTree(name) }) {
				return listTree(name)
			}
			return nil
		})
		var checkErr error
		if err == nil && (isEmpty || directory == "") { // The check of the root covers the directory of separate manifests.
			checkErr = checkDirectory(ctx, w.catalog, directory)
		}
		return w.recordListing(directory, err, checkErr)
	}
	for root := range roots {
		group.Go(func() error { return listTree(root) })
	}
	return group.Wait()
}

func (w *walk) recordListing(directory string, err, checkErr error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch delete(w.unavailable, directory); {
	case problem.GetCode(err) == problem.SourceUnavailable:
		w.unavailable[directory], w.failures[directory] = true, err
	case err != nil:
		return err
	case errors.Is(checkErr, source.ErrEmptyDirectory), errors.Is(checkErr, fs.ErrPermission):
		w.empty[directory] = true
	case checkErr != nil:
		w.unavailable[directory] = true
	}
	return nil
}

// retryFailures lists the failed directories until none is left that can be expected to answer.
// While the root of a remote source fails too, the fault is not theirs, and retryTimeout does not apply.
func (w *walk) retryFailures(ctx context.Context) error {
	remote, isRemote := w.catalog.(source.RemoteCatalog)
	isRemote = isRemote && remote.IsRemote()
	for deadline := time.Now().Add(retryTimeout); ; {
		roots := w.listRetryableFailures()
		if len(roots) == 0 {
			return nil
		} else if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
		isLastAttempt := !time.Now().Before(deadline) && (!isRemote || w.isRootReadable(ctx))
		if err := w.listTrees(ctx, roots); err != nil {
			return err
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(roots)), func(root string) bool { return w.failures[root] == nil }) {
			deadline = time.Now().Add(retryTimeout)
		} else if isLastAttempt {
			return nil
		}
	}
}

func (w *walk) listRetryableFailures() directorySet {
	directories := directorySet{}
	for directory, err := range w.failures {
		if !errors.Is(err, fs.ErrPermission) {
			directories[directory] = true
		}
	}
	return directories
}

func (w *walk) isRootReadable(ctx context.Context) bool {
	for _, err := range w.catalog.ListDirectory(ctx, "") {
		return err == nil
	}
	return true
}

// findUnread returns the unavailable directories of which list has no name. It omits those whose permission is refused.
func (w *walk) findUnread(list nameList) directorySet {
	unread := directorySet{}
	for directory := range w.unavailable {
		if !errors.Is(w.failures[directory], fs.ErrPermission) && !list.containsNameBelow(directory) {
			unread[directory] = true
		}
	}
	return unread
}

// joinGaps returns all directories in g.
func (g gaps) joinGaps() directorySet {
	joined := directorySet{}
	maps.Copy(joined, g.unavailable)
	maps.Copy(joined, g.empty)
	return joined
}

func scanDirectory(ctx context.Context, catalog Catalog, directory string, addName func(string) error) error {
	for name, err := range catalog.ListDirectory(ctx, directory) {
		if err == nil {
			err = addName(name)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func checkDirectory(ctx context.Context, catalog Catalog, directory string) error {
	if inspector, isInspector := catalog.(source.DirectoryInspector); isInspector {
		return inspector.CheckDirectory(ctx, directory)
	}
	return nil
}
