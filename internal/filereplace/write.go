package filereplace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Create atomically and durably writes a new file. It fails with fs.ErrExist instead of replacing one.
func Create(path string, content []byte, mode fs.FileMode) error {
	return writeFile(path, content, mode, nil, os.Link)
}

// Write is Create, but replaces an existing file, or the target of a link, as CopyAccess does.
func Write(path string, content []byte, mode fs.FileMode) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeFile(path, content, mode, nil, os.Rename)
	} else if err != nil {
		return err
	}
	replaced, err := os.Open(target)
	if err != nil {
		return err
	}
	defer replaced.Close()
	return writeFile(target, content, mode, replaced, os.Rename)
}

func writeFile(
	path string, content []byte, mode fs.FileMode, replaced *os.File, install func(temporaryPath, path string) error,
) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if replaced != nil {
		if err := CopyAccess(file.File, replaced); err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err := install(file.Name(), path); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Unwrap(err))
	}
	return directory.Sync()
}
