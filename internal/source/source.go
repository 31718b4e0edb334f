// Package source reads the archive: it lists titles and opens them as
// random-access plaintext, decrypting in memory.
package source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// Catalog is a set of titles, addressed by slash-separated relative paths. It is
// safe for concurrent use. Errors carry a problem.Code. Only listings may take time
// or memory that depends on the number of titles.
type Catalog interface {
	// List returns up to limit title names that follow cursor, which is empty
	// for the first page, and the next cursor, which is empty after the last.
	List(ctx context.Context, cursor string, limit int) (names []string, nextCursor string, err error)
	// ListDirectory yields, in any order, the paths of the titles and subdirectories directly
	// in directory. A directory's path ends with "/", except for the root's, which is empty.
	ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error]
	// GetRevision returns a token that changes whenever the title's content
	// does. It needs no decryption key.
	GetRevision(ctx context.Context, name string) (string, error)
	// Open opens exactly that revision, or fails with problem.VersionGone.
	Open(ctx context.Context, name, revision string) (File, error)
}

// Describer is a Catalog that computes manifests itself, so its titles are never probed.
type Describer interface {
	// Describe returns the read-only manifest of a title.
	Describe(name string) (*segment.Manifest, error)
}

// File is the plaintext of one revision of a title. It is safe for concurrent use.
type File interface {
	// ReadAt follows io.ReaderAt. It never returns bytes of another revision or
	// bytes that failed authentication. A read of no bytes only starts the read-ahead.
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	// NewSparseReader returns a reader for many scattered ranges of a few KiB, which bypasses
	// the cache, or nil. It does NOT authenticate an encrypted file: its bytes can only select what to read with ReadAt.
	NewSparseReader(ctx context.Context) *io.SectionReader
	// Size returns the plaintext length in bytes.
	Size() int64
	// IsEncrypted reports whether everything derived from the file must be sealed before it is stored.
	IsEncrypted() bool
	// ReadSidecars returns the subtitle files stored beside the title, sorted by name.
	ReadSidecars(ctx context.Context) ([]Sidecar, error)
	Close() error
}

// Sidecar is a subtitle file stored beside a title.
type Sidecar struct {
	// Name is the file name without its directory.
	Name string
	// Suffix holds the tags and the extension of Name, such as ".it.srt".
	Suffix string
	Data   []byte
	// Err is the permanent cause for which the file has no Data.
	Err error
}

// IsDenied reports whether Err is due to the keys or permissions of this process, which no revision of the file covers.
func (s Sidecar) IsDenied() bool {
	return problem.GetCode(s.Err) == problem.WrongKey || errors.Is(s.Err, fs.ErrPermission)
}
