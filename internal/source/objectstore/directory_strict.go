package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"syscall"
)

// lostAndFoundName is the directory at the top of a file system that only root may read.
const lostAndFoundName = "lost+found"

// describeEntryStrictly is describeEntry for Config.IsStrict.
func (s *directoryStore) describeEntryStrictly(root sourceRoot, directory, name string) (entry Entry, isListed bool) {
	fullName := path.Join(directory, name)
	info, err := root.Lstat(fullName)
	isLink := err == nil && info.Mode()&os.ModeSymlink != 0
	if isLink {
		info, err = root.Stat(fullName)
	}
	switch {
	case err != nil && isLink:
		return Entry{Name: name, Err: fmt.Errorf("follow the link: %w", trimPath(err))}, true
	case err != nil:
		return Entry{Name: name, Err: fmt.Errorf("read the file's status: %w", trimPath(err))}, true
	case !info.IsDir():
		return Entry{Name: name, Size: info.Size()}, info.Mode().IsRegular()
	}
	entry = Entry{Name: name + "/"}
	if isLink {
		entry.LinkTarget, entry.Err = s.resolveLinks(fullName)
	}
	entry.Err = cmp.Or(entry.Err, root.checkListable(fullName))
	return entry, entry.Err == nil || name != lostAndFoundName
}

func (r sourceRoot) checkListable(name string) error {
	directory, err := r.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return fmt.Errorf("list the directory: %w", trimPath(err))
	}
	defer directory.Close()
	if isUnmodifiedSinceCreation(directory) && isEmptyDirectory(directory) {
		return errors.New("the directory has never held a file, so it counts as not mounted")
	}
	return nil
}

// resolveLinks returns the name without symbolic links of an existing file.
func (s *directoryStore) resolveLinks(name string) (string, error) {
	root, rootErr := filepath.EvalSymlinks(s.Location)
	target, err := filepath.EvalSymlinks(filepath.Join(root, name))
	if err := cmp.Or(rootErr, err); err != nil {
		return "", trimPath(err)
	}
	return filepath.Rel(root, target)
}
