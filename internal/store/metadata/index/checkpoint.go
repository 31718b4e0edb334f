package index

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// File describes a file of a Checkpoint. Files never change, so two equal descriptions from one node mean equal bytes.
type File struct {
	Name string
	Size int64
	// ModificationTime is in Unix nanoseconds. An old disk or a replaced index uses a Name a second time.
	ModificationTime int64
}

// Checkpoint is an immutable copy of the index, whose tables are hard links. It does not outlast the process.
// A SnapshotWriter turns its files into an index again. Its methods are safe for concurrent use.
type Checkpoint struct {
	// MinAppliedIndex is at most the applied index in the files.
	MinAppliedIndex uint64
	// Files is sorted by name.
	Files  []File
	config database.Config
}

// OpenCheckpoint returns a copy of everything applied so far, in a time that follows the number of tables.
// Until the caller closes it, compactions free no space of its tables.
func (x *Index) OpenCheckpoint() (*Checkpoint, error) {
	c := &Checkpoint{config: x.config.Join(outgoingDirectory).Join(fmt.Sprint(x.checkpointCount.Add(1)))}
	err := x.useDatabase(func(db *pebble.DB) error {
		c.MinAppliedIndex = x.GetState().AppliedIndex
		if err := x.flushDatabase(db); err != nil {
			return err
		}
		return c.reportDamage(db.Checkpoint(c.config.Directory))
	})
	if err == nil {
		err = c.listFiles()
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Checkpoint) listFiles() error {
	names, err := c.config.FS.List(c.config.Directory)
	slices.Sort(names)
	for _, name := range names {
		info, err := c.config.FS.Stat(c.config.Join(name).Directory)
		if err != nil {
			return err
		}
		c.Files = append(c.Files, File{Name: name, Size: info.Size(), ModificationTime: info.ModTime().UnixNano()})
	}
	return err
}

// reportDamage has the index rebuilt if err shows that one of its files is corrupt or missing.
func (c *Checkpoint) reportDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || database.IsCorruption(err) {
		err = c.config.DescribeDamage(err)
		c.config.OnDamage(err)
	}
	return err
}

// OpenFile opens an element of Files. It does not verify the bytes.
func (c *Checkpoint) OpenFile(name string) (vfs.File, error) {
	_, isFound := slices.BinarySearchFunc(c.Files, name, func(file File, name string) int { return cmp.Compare(file.Name, name) })
	if !isFound {
		return nil, fmt.Errorf("the checkpoint has no file %q", name)
	}
	return c.config.FS.Open(c.config.Join(name).Directory)
}

// CheckFile verifies the checksums of an element of Files. After a mismatch the node rebuilds its index.
func (c *Checkpoint) CheckFile(name string) error {
	file, err := c.OpenFile(name)
	if err != nil {
		return err
	}
	return c.reportDamage(checkFile(name, file))
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// checkFile closes file. Pebble verifies the files other than tables when it creates a checkpoint, and when it opens one.
func checkFile(name string, file vfs.File) error {
	if !isTable(name) {
		return file.Close()
	}
	return database.CheckTable(file, titleComparer)
}

// Close deletes the checkpoint. Files that are open stay readable.
func (c *Checkpoint) Close() error { return c.config.FS.RemoveAll(c.config.Directory) }

// HasCheckpoint reports whether this node may hold tables that are no longer part of its index: those of an
// open Checkpoint, or of a snapshot that it has not installed.
func (x *Index) HasCheckpoint() bool {
	return slices.ContainsFunc([]string{outgoingDirectory, incomingDirectory}, func(directory string) bool {
		names, err := x.config.FS.List(x.config.Join(directory).Directory)
		return len(names) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist))
	})
}
