// Package objectstore reads and writes the stored bytes of an archive, in a
// directory or an S3 bucket.
package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/mounts"
)

// Store is a tree of objects with slash-separated names. It is safe for
// concurrent use. Read errors carry a problem.Code and no absolute path, and
// transient failures have already been retried.
type Store interface {
	RangeReader
	// Stat returns the current revision of an object, or problem.TitleNotFound.
	Stat(ctx context.Context, name string) (Object, error)
	// ReadHead is Stat, and also returns the first maxBytes of that revision, in one round trip.
	ReadHead(ctx context.Context, name string, maxBytes int64) (Object, []byte, error)
	// ScanRange is ReadRange without a buffer, in one request. It returns the result of scan.
	ScanRange(ctx context.Context, object Object, within source.Range, scan ScanFunc) ([]byte, error)
	// ListDirectory yields the entries of directory ("" for the root) that follow
	// after, which is zero or an entry yielded earlier. Its cost follows the
	// number of entries consumed. A missing directory is empty, or problem.TitleNotFound with Config.IsStrict.
	ListDirectory(ctx context.Context, directory string, after Entry) iter.Seq2[Entry, error]
	// FindSuffixes returns the suffixes that complete stem to the name of an
	// object in the same directory and start with ".". Where that would take a
	// scan of a large directory, it tests only candidates.
	FindSuffixes(ctx context.Context, stem string, candidates []string) ([]string, error)
	// Put atomically and durably creates or replaces an object. size is -1 if unknown.
	Put(ctx context.Context, name string, content io.Reader, size int64) error
	// Replace is Put for the object replaced.Name. It fails with ErrChanged unless that object still has
	// replaced.Revision, or is still missing if that is empty. After a lost response, the change can be its own.
	Replace(ctx context.Context, replaced Object, content io.Reader) error
	// Delete removes an object. It succeeds if the object is missing.
	Delete(ctx context.Context, name string) error
	// IsRemote reports whether each call costs a network round trip.
	IsRemote() bool
}

// ScanFunc reads a whole range and returns a summary of it. A retry or hedge calls it again, possibly
// concurrently. On a hung file system, it can continue after ScanRange has failed.
type ScanFunc func(io.Reader) ([]byte, error)

// RangeReader is the part of a Store that reads known objects.
type RangeReader interface {
	// ReadRange fills buffer with the bytes at offset. If object.Revision is set, it fails as StatRevision does.
	ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error
}

// HeadReader is a RangeReader of one object, whose first bytes are in memory.
type HeadReader struct {
	Head []byte
	// Rest is needed only for reads beyond Head.
	Rest RangeReader
}

// ReadRange implements RangeReader.
func (r HeadReader) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	if offset+int64(len(buffer)) > int64(len(r.Head)) {
		return r.Rest.ReadRange(ctx, object, buffer, offset)
	}
	copy(buffer, r.Head[offset:])
	return nil
}

// Object identifies one revision of an object.
type Object struct {
	Name     string
	Size     int64
	Revision string
	// Stamp is zero if Revision changes with every edit.
	Stamp source.Stamp
}

// objectHead holds the results of Store.ReadHead.
type objectHead struct {
	object Object
	head   []byte
}

// HasStamp reports whether Stamp is set.
func (o Object) HasStamp() bool { return o.Stamp != source.Stamp{} }

// Entry is an object or a subdirectory.
type Entry struct {
	// Name is relative to the listed directory. A subdirectory's ends with "/".
	Name string
	// Size is the length of an object.
	Size int64
	// Revision is that of Stat, if the listing states it.
	Revision string
	// Position lets the store read again the batch of entries that holds this one.
	Position string
	// LinkTarget is the name without links of a linked directory, and Err is why the
	// entry cannot be inspected. Only a store with Config.IsStrict yields such entries.
	LinkTarget string
	Err        error
}

// IsDirectory reports whether the entry is a subdirectory.
func (e Entry) IsDirectory() bool { return strings.HasSuffix(e.Name, "/") }

// IsHidden reports whether the entry is neither a title nor a part of one.
func (e Entry) IsHidden() bool {
	return strings.HasPrefix(e.Name, ".") || strings.Trim(e.Name, "/") == ""
}

// BelongsTo reports whether the entry is the object baseName, or what an interrupted Put of it has left.
func (e Entry) BelongsTo(baseName string) bool {
	return e.Name == baseName || strings.HasPrefix(e.Name, formatTemporaryPrefix(baseName))
}

// Config selects a store.
type Config struct {
	// Location is a directory or s3://BUCKET[/PREFIX].
	Location string
	// ShouldUseChangeTime gives a plain file a new revision even after an edit that
	// restores its modification time. It is off because chmod, a link or a restore would
	// then orphan the file's segments, and copies on several machines would disagree.
	// Turn it on if a tool edits files that way. See journal/source-range-reads.md.
	ShouldUseChangeTime bool
	// MayBeEmpty keeps an empty directory from counting as not mounted.
	MayBeEmpty bool
	// IsStrict makes a listing omit nothing that could hold a title. See Entry.Err.
	IsStrict bool
	// HasNoTimeouts makes the calls of a directory wait for a slow or hung file system, whatever their context.
	HasNoTimeouts bool
	// StreamsUploads makes Put omit the checksum for which S3 needs the whole object in memory. The caller reads the object back.
	StreamsUploads bool
}

// Open returns the store that config selects. The location need not be reachable yet.
func Open(config Config) (Store, error) {
	if bucketPath, isS3 := strings.CutPrefix(config.Location, s3Scheme); isS3 {
		return openS3(bucketPath, config.StreamsUploads)
	}
	store := &directoryStore{
		Config: config, absoluteLocation: mounts.MakeAbsolute(config.Location),
		listings: newListingCache(), mountByDirectory: newMountCache(),
	}
	if config.HasNoTimeouts {
		return store, nil
	}
	return inspectedStore{newGuardedStore(store), store}, nil
}

// CheckLocation fails unless location is an s3:// URL or an existing directory.
func CheckLocation(location string) error {
	if strings.HasPrefix(location, s3Scheme) {
		return nil
	}
	root, err := os.OpenRoot(location)
	if err != nil {
		return fmt.Errorf("expected a directory or an s3:// URL: %w", err)
	}
	return root.Close()
}

// OpenParent returns the store that holds the object at location, and the object's name in it.
func OpenParent(location string) (Store, string, error) {
	if target, err := filepath.EvalSymlinks(location); err == nil {
		location = target // A store follows no link out of its root.
	}
	parent, name := path.Split(location)
	if info, err := os.Stat(location); name == "" || name == "-" || (err == nil && !info.Mode().IsRegular()) {
		return nil, "", fmt.Errorf("%q does not name a regular file", location)
	}
	store, err := OpenStrict(cmp.Or(parent, "."))
	return store, name, err
}

// OpenExisting is Open for a command: a directory must exist, and may be empty.
func OpenExisting(location string) (Store, error) {
	store, err := Open(Config{Location: location, MayBeEmpty: true})
	return store, cmp.Or(err, CheckLocation(location))
}

// OpenStrict is OpenExisting with Config.IsStrict and Config.HasNoTimeouts.
func OpenStrict(location string) (Store, error) {
	store, err := Open(Config{Location: location, MayBeEmpty: true, IsStrict: true, HasNoTimeouts: true})
	return store, cmp.Or(err, CheckLocation(location))
}

// ReadBytes returns length bytes of object at offset.
func ReadBytes(ctx context.Context, store RangeReader, object Object, offset, length int64) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	buffer := bufferpool.Get(int(length))
	if err := store.ReadRange(ctx, object, buffer, offset); err != nil {
		return nil, err
	}
	return buffer, nil
}

// StatRevision is Store.Stat for one revision. It fails as CheckRevision does.
func StatRevision(ctx context.Context, store Store, expected Object) (Object, error) {
	current, err := store.Stat(ctx, expected.Name)
	return current, CheckRevision(expected, current, err)
}

// CheckRevision takes the results of Store.Stat. It fails with problem.VersionGone if current has another revision
// than expected, and with problem.SourceUnavailable if it is missing or lacks the expected stamp.
func CheckRevision(expected, current Object, statErr error) error {
	if problem.GetCode(statErr) == problem.TitleNotFound {
		return newMissingError(expected)
	}
	return cmp.Or(statErr, checkUnchanged(expected, current))
}

func checkUnchanged(expected, current Object) error {
	switch {
	case current.Revision != expected.Revision:
		return newGoneError(expected.Name)
	case expected.HasStamp() && current.Stamp != expected.Stamp:
		return problem.Errorf(problem.SourceUnavailable, "the inode or change time of %q changed while it was read", expected.Name)
	}
	return nil
}

func newGoneError(name string) error {
	return problem.Errorf(problem.VersionGone, "%q was replaced or modified", name)
}

// newMissingError is temporary for an object with a revision: some node has found
// that object, so the fault may be in this node's copy of the source.
func newMissingError(object Object) error {
	if object.Revision != "" {
		return problem.Errorf(problem.SourceUnavailable, "%q is missing from this node's source", object.Name)
	}
	return problem.Errorf(problem.TitleNotFound, "%q does not exist in the source", object.Name)
}
