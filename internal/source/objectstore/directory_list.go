package objectstore

import (
	"context"
	"encoding/binary"
	"errors"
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
type dirent struct {
	name, position string
	// isDirectory is false if the file system reports no types.
	isDirectory bool
}

func compareNames(a, b dirent) int { return strings.Compare(a.name, b.name) }

func (s *directoryStore) ListDirectory(ctx context.Context, directory string, after Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		root, err := s.openRoot()
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer root.Close()
		for listed, err := range root.readNamesAfter(directory, after) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			entry, isListed := s.describeEntry(ctx, root, directory, listed)
			if entry.Position = listed.position; isListed && !yield(entry, nil) {
				return
			}
		}
	}
}

// describeEntry does not block on a hung mount that the entry leads to. It lists an entry whose status cannot be read as a file.
func (s *directoryStore) describeEntry(
	ctx context.Context, root sourceRoot, directory string, listed dirent,
) (entry Entry, isListed bool) {
	if s.IsStrict {
		return s.describeEntryStrictly(root, directory, listed.name)
	} else if listed.isDirectory {
		return Entry{Name: listed.name + "/"}, true
	}
	// Lstat keeps the walk out of symbolic links to directories, which can form cycles.
	name := path.Join(directory, listed.name)
	info, err := root.Lstat(name)
	if err == nil && info.IsDir() {
		return Entry{Name: listed.name + "/"}, true
	} else if err == nil && info.Mode()&os.ModeSymlink != 0 {
		info, err = runGuarded(context.WithoutCancel(ctx), s.guard, name, linkTimeoutTicks, func() (os.FileInfo, error) {
			return root.Stat(name)
		})
	}
	if err != nil {
		isUnreadable := errors.Is(err, errHung) || problem.GetCode(convertFileError(Object{}, err)) == problem.SourceUnavailable
		return Entry{Name: listed.name}, isUnreadable
	}
	return Entry{Name: listed.name, Size: info.Size()}, info.Mode().IsRegular()
}

// FindSuffixes guards each file apart from the directory, because a link can lead to another mount.
func (s *directoryStore) FindSuffixes(ctx context.Context, stem string, candidates []string) (suffixes []string, _ error) {
	listed, err := runGuarded(ctx, s.guard, stem, readTimeoutTicks, func() ([]string, error) {
		return s.listSuffixes(stem, candidates)
	})
	if err != nil {
		return nil, err
	}
	for _, suffix := range listed {
		isPresent, err := runGuarded(ctx, s.guard, stem+suffix, readTimeoutTicks, func() (bool, error) {
			root, err := s.openRoot()
			if err != nil {
				return false, err
			}
			defer root.Close()
			return root.checkRegularFile(stem+suffix) == nil, nil
		})
		if err != nil {
			return nil, err
		} else if isPresent {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes, nil
}

// listSuffixes returns the suffixes of stem among the names of its directory, or among candidates if that is too large.
func (s *directoryStore) listSuffixes(stem string, candidates []string) ([]string, error) {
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
		index, _ := slices.BinarySearchFunc(listing.names, dirent{name: baseName + "."}, compareNames)
		for ; index < len(listing.names) && strings.HasPrefix(listing.names[index].name, baseName+"."); index++ {
			candidates = append(candidates, listing.names[index].name[len(baseName):])
		}
	}
	isAbsent := func(suffix string) bool {
		_, err := root.Lstat(stem + suffix)
		return err != nil
	}
	return slices.DeleteFunc(slices.Clone(candidates), isAbsent), err
}

func (r sourceRoot) readNamesAfter(directory string, after Entry) iter.Seq2[dirent, error] {
	afterName := strings.TrimSuffix(after.Name, "/")
	var batchOffset, nextOffset int64
	if _, err := fmt.Sscanf(after.Position, offsetsPositionFormat, &batchOffset, &nextOffset); err == nil {
		return r.resumeDirents(directory, afterName, batchOffset, nextOffset)
	}
	return func(yield func(dirent, error) bool) {
		var names []dirent
		var isComplete bool
		var err error
		if afterName == "" {
			if names, isComplete, err = r.readSortedNames(directory); !isComplete && err == nil {
				r.readDirents(directory, 0)(yield)
				return
			}
		}
		for ; err == nil; names, isComplete, err = r.readNextNames(directory, afterName) {
			for _, listed := range names {
				if afterName, listed.position = listed.name, sortedPosition; !yield(listed, nil) {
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
func (r sourceRoot) readNextNames(directory, afterName string) (names []dirent, isComplete bool, _ error) {
	var firstOmitted string
	for listed, err := range r.readDirents(directory, 0) {
		if err != nil {
			return nil, false, err
		}
		if listed.name > afterName && (firstOmitted == "" || listed.name < firstOmitted) {
			names = append(names, listed)
		}
		if len(names) == 2*maxSortedEntries {
			slices.SortFunc(names, compareNames)
			names, firstOmitted = names[:maxSortedEntries], names[maxSortedEntries].name
		}
	}
	slices.SortFunc(names, compareNames)
	return names, firstOmitted == "", nil
}

// readSortedNames returns all names in directory, unless it has more than maxSortedEntries.
func (r sourceRoot) readSortedNames(directory string) (names []dirent, isComplete bool, err error) {
	for listed, err := range r.readDirents(directory, 0) {
		listed.position = sortedPosition
		if names = append(names, listed); err != nil || len(names) > maxSortedEntries {
			return nil, false, err
		}
	}
	slices.SortFunc(names, compareNames)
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
				isDirectory := records[unsafe.Offsetof(syscall.Dirent{}.Type)] == syscall.DT_DIR
				if len(names) > 0 && !yield(dirent{names[0], fmt.Sprintf(offsetsPositionFormat, offset, nextOffset), isDirectory}, nil) {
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
