package objectstore

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"unsafe"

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

// An Entry.Position also records the order, which a listing keeps even if its directory crosses maxSortedEntries.
const sortedPosition, offsetsPositionFormat = "name", "%d,%d"

// dirent is a name in a directory. position is an Entry.Position.
type dirent struct{ name, position string }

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
		for listed, err := range root.readNamesAfter(directory, after) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			entry, isListed := describeEntry(root, directory, listed.name)
			if entry.Position = listed.position; isListed && !yield(entry, nil) {
				return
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

func (r sourceRoot) readNamesAfter(directory string, after Entry) iter.Seq2[dirent, error] {
	afterName := strings.TrimSuffix(after.Name, "/")
	var batchOffset, nextOffset int64
	if _, err := fmt.Sscanf(after.Position, offsetsPositionFormat, &batchOffset, &nextOffset); err == nil {
		return r.resumeDirents(directory, afterName, batchOffset, nextOffset)
	}
	return func(yield func(dirent, error) bool) {
		var names []string
		var isComplete bool
		var err error
		if afterName == "" {
			if names, isComplete, err = r.readSortedNames(directory); !isComplete && err == nil {
				r.readDirents(directory, 0)(yield)
				return
			}
		}
		for ; err == nil; names, isComplete, err = r.readNextNames(directory, afterName) {
			for _, afterName = range names {
				if !yield(dirent{afterName, sortedPosition}, nil) {
					return
				}
			}
			if isComplete {
				return
			}
		}
		yield(dirent{}, err)
	}
}

// resumeDirents yields what follows afterName, which a read at batchOffset has returned. It searches for the name,
// because some file systems number their entries anew after a change. If it is gone, the rest starts at nextOffset.
func (r sourceRoot) resumeDirents(directory, afterName string, batchOffset, nextOffset int64) iter.Seq2[dirent, error] {
	return func(yield func(dirent, error) bool) {
		skippedCount, isResumed := 0, false
		for listed, err := range r.readDirents(directory, batchOffset) {
			if isResumed || err != nil {
				if !yield(listed, err) || err != nil {
					return
				}
			} else if isResumed, skippedCount = listed.name == afterName, skippedCount+1; !isResumed && skippedCount > maxBatchEntries {
				break
			}
		}
		if !isResumed {
			r.readDirents(directory, nextOffset)(yield)
		}
	}
}

// readNextNames returns the first names after afterName, sorted. isComplete means that no more follow.
func (r sourceRoot) readNextNames(directory, afterName string) (names []string, isComplete bool, _ error) {
	var firstOmitted string
	for listed, err := range r.readDirents(directory, 0) {
		if err != nil {
			return nil, false, err
		}
		if listed.name > afterName && (firstOmitted == "" || listed.name < firstOmitted) {
			names = append(names, listed.name)
		}
		if len(names) == 2*maxSortedEntries {
			slices.Sort(names)
			names, firstOmitted = names[:maxSortedEntries], names[maxSortedEntries]
		}
	}
	slices.Sort(names)
	return names, firstOmitted == "", nil
}

// readSortedNames returns all names in directory, unless it has more than maxSortedEntries.
func (r sourceRoot) readSortedNames(directory string) (names []string, isComplete bool, err error) {
	for listed, err := range r.readDirents(directory, 0) {
		if names = append(names, listed.name); err != nil || len(names) > maxSortedEntries {
			return nil, false, err
		}
	}
	slices.Sort(names)
	return names, true, nil
}

// readDirents uses the system call because os.File buffers entries and so hides the offset.
// A directory that is missing or not permitted, such as lost+found, is empty unless r.isStrict.
func (r sourceRoot) readDirents(directory string, position int64) iter.Seq2[dirent, error] {
	readUntilStopped := func(yield func(dirent, error) bool) error {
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
			for records := buffer[:count]; len(records) > 0; {
				nextOffset := int64(binary.NativeEndian.Uint64(records[unsafe.Offsetof(syscall.Dirent{}.Off):]))
				length := binary.NativeEndian.Uint16(records[unsafe.Offsetof(syscall.Dirent{}.Reclen):])
				_, _, names := syscall.ParseDirent(records[:length], 1, nil)
				if len(names) > 0 && !yield(dirent{names[0], fmt.Sprintf(offsetsPositionFormat, offset, nextOffset)}, nil) {
					return nil
				}
				records = records[length:]
			}
		}
		return err
	}
	return func(yield func(dirent, error) bool) {
		cause := readUntilStopped(yield)
		err := convertFileError(Object{Name: directory}, cause)
		if r.isStrict && err != nil || problem.GetCode(err) == problem.SourceUnavailable && !os.IsPermission(cause) {
			yield(dirent{}, err)
		}
	}
}
