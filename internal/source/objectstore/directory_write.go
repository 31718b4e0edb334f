package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/dimora/playhead/internal/filereplace"
)

func (s *directoryStore) Delete(_ context.Context, name string) error {
	root, err := s.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	if err := cmp.Or(root.Remove(name), root.syncParent(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func formatTemporaryPrefix(baseName string) string {
	return fmt.Sprintf(".tmp-%.8x-", sha256.Sum256([]byte(baseName)))
}

// PutPart is Store.Put for a part of the object wholeName. In a directory of
// OpenStrict, the part gets the owner, mode and ACL of that object, if it exists.
func PutPart(ctx context.Context, store Store, name, wholeName string, content []byte) error {
	if directory, isDirectory := store.(*directoryStore); isDirectory {
		return directory.putFile(ctx, name, wholeName, bytes.NewReader(content))
	}
	return store.Put(ctx, name, bytes.NewReader(content), int64(len(content)))
}

func (s *directoryStore) Put(ctx context.Context, name string, content io.Reader, _ int64) error {
	return s.putFile(ctx, name, name, content)
}

func (s *directoryStore) putFile(ctx context.Context, name, accessName string, content io.Reader) error {
	return s.writeFile(name, accessName, content, func(root sourceRoot, temporaryName string) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return root.Rename(temporaryName, name)
	})
}

// Replace writes to the target of a link, so that both names keep showing the same object.
func (s *directoryStore) Replace(ctx context.Context, replaced Object, content io.Reader) error {
	name := replaced.Name
	if target, err := s.resolveLinks(name); err == nil {
		name = target
	}
	return s.writeFile(name, name, content, func(root sourceRoot, temporaryName string) error {
		directory, err := root.OpenRoot(path.Dir(name))
		if err != nil {
			return err
		}
		defer directory.Close()
		unlock, err := filereplace.LockDirectory(ctx, directory)
		if err != nil {
			return err
		}
		defer unlock()
		if err := cmp.Or(CheckReplaceable(ctx, s, replaced), ctx.Err()); err != nil {
			return err
		}
		return root.Rename(temporaryName, name)
	})
}

// writeFile stores content in a temporary file, which install renames to name. It copies the access rights of accessName.
func (s *directoryStore) writeFile(
	name, accessName string, content io.Reader, install func(root sourceRoot, temporaryName string) error,
) error {
	root, err := s.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.createDirectory(path.Dir(name), accessName); err != nil {
		return err
	}
	// The temporary file is hidden, so it is never listed as a title.
	temporaryName := path.Join(path.Dir(name), formatTemporaryPrefix(path.Base(name))+rand.Text())
	file, err := root.Create(temporaryName)
	if err != nil {
		return err
	}
	defer func() {
		if root.Remove(temporaryName) == nil {
			_ = root.syncParent(temporaryName) // Otherwise a power loss could restore the file of a failed Put.
		}
	}()
	if replaced, openErr := root.openRegularFile(accessName); openErr == nil {
		err = errors.Join(filereplace.CopyAccess(file, replaced), replaced.Close())
	}
	if err == nil {
		_, err = io.Copy(file, content)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := install(root, temporaryName); err != nil {
		return err
	}
	// Any directory on the path may be new.
	for ; name != "." && err == nil; name = path.Dir(name) {
		err = root.syncParent(name)
	}
	return err
}

// createDirectory makes a missing directory searchable for those who can read the file accessName, if that exists.
func (r sourceRoot) createDirectory(name, accessName string) error {
	_, statErr := r.Stat(name)
	if err := r.MkdirAll(name, 0o777); err != nil || statErr == nil {
		return err
	}
	model, err := r.openRegularFile(accessName)
	if err != nil {
		return nil //nolint:nilerr // A new object has no access rights to keep.
	}
	defer model.Close()
	directory, err := r.Open(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	return filereplace.CopyAccessToDirectory(directory, model)
}

func (r sourceRoot) syncParent(name string) error {
	directory, err := r.Open(path.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
