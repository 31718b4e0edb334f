package objectstore

import (
	"context"
	"io"
	"iter"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/dimora/playhead/internal/problem"
)

const (
	// maxSortedEntries is the size of the largest directory that is listed by
	// name. Sorting reads the whole directory for every page, so larger ones are
	// listed in file system order, resuming from a directory offset.
	maxSortedEntries = 10_000
	direntBatchBytes = 8 << 10
	// maxBatchEntries follows from the 24 bytes of the smallest directory entry.
	maxBatchEntries = direntBatchBytes / 24
)

// nameBatch is the result of one read of a directory at the offset position.
type nameBatch struct {
	position int64
	names    []string
}

func (s *directoryStore) ListDirectory(_ context.Context, directory string, after Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		root, err := s.openRoot()
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer root.Close()
		describeEntry := sourceRoot.describeEntry
		if s.IsStrict {
			describeEntry = s.describeEntryStrictly
		}
		for batch, err := range root.readNamesAfter(directory, after) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, name := range batch.names {
				entry, isListed := describeEntry(root, directory, name)
				if entry.Position = strconv.FormatInt(batch.position, 10); isListed && !yield(entry, nil) {
					return
				}
			}
		}
	}
}

func (r sourceRoot) describeEntry(directory, name string) (entry Entry, isListed bool) {
	// Lstat keeps the walk out of symbolic links to directories, which can form cycles.
	info, err := r.Lstat(path.Join(directory, name))
	if err == nil && info.IsDir() {
		return Entry{Name: name + "/"}, true
	} else if err == nil && !info.Mode().IsRegular() {
		info, err = r.Stat(path.Join(directory, name))
	}
	if err != nil || !info.Mode().IsRegular() {
		return Entry{}, false
	}
	return Entry{Name: name, Size: info.Size()}, true
}

func (s *directoryStore) FindSuffixes(_ context.Context, stem string, candidates []string) ([]string, error) {
	root, err := s.openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if err := s.checkMounted(root, stem); err != nil {
		return nil, err
	}
	directory, baseName := path.Split(stem)
	listing, err := s.loadListing(root, directory)
	if listing.isComplete {
		candidates = nil
		index, _ := slices.BinarySearch(listing.names, baseName+".")
		for ; index < len(listing.names) && strings.HasPrefix(listing.names[index], baseName+"."); index++ {
			candidates = append(candidates, listing.names[index][len(baseName):])
		}
	}
	isAbsent := func(suffix string) bool { return root.checkRegularFile(stem+suffix) != nil }
	return slices.DeleteFunc(slices.Clone(candidates), isAbsent), err
}

func (r sourceRoot) readNamesAfter(directory string, after Entry) iter.Seq2[nameBatch, error] {
	afterName := strings.TrimSuffix(after.Name, "/")
	position, _ := strconv.ParseInt(after.Position, 10, 64)
	return func(yield func(nameBatch, error) bool) {
		if position == 0 {
			if names, isComplete, err := r.readSortedNames(directory); isComplete || err != nil {
				yield(nameBatch{names: slices.DeleteFunc(names, func(name string) bool { return name <= afterName })}, err)
				return
			}
		}
		// A signal can shorten a read, so afterName can be in a later batch than the first time.
		var pending []nameBatch
		pendingCount, isResumed := 0, afterName == ""
		for batch, err := range r.readBatches(directory, position) {
			if err != nil {
				yield(batch, err)
				return
			}
			if index := slices.Index(batch.names, afterName); index >= 0 {
				batch.names, pending, isResumed = batch.names[index+1:], nil, true
			}
			pending, pendingCount = append(pending, batch), pendingCount+len(batch.names)
			if isResumed || pendingCount >= maxBatchEntries {
				if !yieldBatches(pending, yield) {
					return
				}
				pending = nil
			}
		}
		yieldBatches(pending, yield)
	}
}

func yieldBatches(batches []nameBatch, yield func(nameBatch, error) bool) (shouldContinue bool) {
	return !slices.ContainsFunc(batches, func(batch nameBatch) bool { return !yield(batch, nil) })
}

// readSortedNames returns all names in directory, unless it has more than maxSortedEntries.
func (r sourceRoot) readSortedNames(directory string) (names []string, isComplete bool, err error) {
	for batch, err := range r.readBatches(directory, 0) {
		if names = append(names, batch.names...); err != nil || len(names) > maxSortedEntries {
			return nil, false, err
		}
	}
	slices.Sort(names)
	return names, true, nil
}

// readBatches uses the system call because os.File buffers entries and so hides the offset.
// A directory that is missing or not permitted, such as lost+found, is empty unless r.isStrict.
func (r sourceRoot) readBatches(directory string, position int64) iter.Seq2[nameBatch, error] {
	readUntilStopped := func(yield func(nameBatch, error) bool) error {
		file, err := r.OpenFile(path.Clean(directory), os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		buffer := make([]byte, direntBatchBytes)
		offset, err := file.Seek(position, io.SeekStart)
		for ; err == nil; offset, err = file.Seek(0, io.SeekCurrent) {
			count, err := syscall.ReadDirent(int(file.Fd()), buffer)
			if count <= 0 {
				return err
			}
			if _, _, names := syscall.ParseDirent(buffer[:count], -1, nil); !yield(nameBatch{offset, names}, nil) {
				return nil
			}
		}
		return err
	}
	return func(yield func(nameBatch, error) bool) {
		cause := readUntilStopped(yield)
		err := convertFileError(Object{Name: directory}, cause)
		if r.isStrict && err != nil || problem.GetCode(err) == problem.SourceUnavailable && !os.IsPermission(cause) {
			yield(nameBatch{}, err)
		}
	}
}
