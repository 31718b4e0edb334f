package source

import (
	"context"
	"errors"
)

// ErrEmptyDirectory is the cause for a directory that cannot be told from the mount point of a disk that was never mounted.
var ErrEmptyDirectory = errors.New("the directory is empty, so it counts as not mounted")

// ErrThrottled is the cause of a request that the source has refused because it gets too many.
var ErrThrottled = errors.New("the source asks for fewer requests")

// ArchivedSidecarsSeparator follows, in a sidecar revision, the revision that the sidecars have while none is archived.
const ArchivedSidecarsSeparator = "+"

// Inspector is a Catalog whose titles can change in ways that their revision does
// not show. Its methods need no decryption key.
type Inspector interface {
	// IsEncrypted reports whether File.IsEncrypted would be true for the title.
	IsEncrypted(ctx context.Context, name string) (bool, error)
	// GetSidecarRevision returns a token that changes whenever a sidecar of the
	// title is added, changed, removed, archived or restored. It is empty if the title has none.
	GetSidecarRevision(ctx context.Context, name string) (string, error)
	// OpenStamped is Catalog.Open, but returns nil unless the result would be a StampedFile.
	OpenStamped(ctx context.Context, name, revision string) (StampedFile, error)
}

// RemoteCatalog is a Catalog that can be behind a network.
type RemoteCatalog interface {
	// IsRemote reports whether each call costs a request.
	IsRemote() bool
}

// ThrottledCatalog is a Catalog whose calls can fail with ErrThrottled.
type ThrottledCatalog interface {
	// HasHeadroom reports whether the source has refused few requests recently.
	HasHeadroom() bool
}

// OverlayCatalog is a Catalog that can have chunk manifests in a second location.
type OverlayCatalog interface {
	// HasSeparateManifests reports whether it has such a location.
	HasSeparateManifests() bool
}

// ChunkInspector is a Catalog with titles that consist of several objects.
type ChunkInspector interface {
	// FindEndChunks returns the object names of the first and the last chunk of a title, or none if it is one object.
	FindEndChunks(ctx context.Context, name, revision string) ([]string, error)
	// CheckChunksExist fails with problem.TitleNotFound if all the chunks of FindEndChunks are missing. It needs no key.
	CheckChunksExist(ctx context.Context, chunkNames []string) error
}

// MountInspector is a Catalog whose titles can be missing because a disk is not mounted.
type MountInspector interface {
	// GetMountScope returns a token for the directories of the catalog, which is empty if it has none.
	GetMountScope() string
	// FindMounts returns the mounts, other than "/", on the paths of a title and of chunkNames. It fails if one is missing.
	FindMounts(ctx context.Context, name string, chunkNames []string) ([]Mount, error)
	// CheckMounts fails with problem.SourceUnavailable unless all the mounts of title name are mounted.
	CheckMounts(ctx context.Context, name string, mounts []Mount) error
}

// DirectoryInspector is a Catalog that lists some inaccessible directories as empty.
type DirectoryInspector interface {
	// CheckDirectory fails with problem.SourceUnavailable if directory is one of them, or with ErrEmptyDirectory.
	CheckDirectory(ctx context.Context, directory string) error
}

// StallReporter is a Catalog that notes the reads that its source does not answer.
type StallReporter interface {
	// DescribeStall names an object whose read is stalled, or has recently failed after that, or returns "". It does not block.
	DescribeStall() string
}

// Mount describes a mounted file system by what a reboot does not change. Its paths are percent-encoded.
type Mount struct {
	Point string `json:"point"`
	Type  string `json:"type"`
	// Root is the directory of the file system that appears at Point.
	Root string `json:"root"`
	// FileSystemID is empty if the file system stores none.
	FileSystemID string `json:"file_system_id,omitempty"`
}

// Stamp identifies one state of one copy of a file. Every write changes it, but so do chmod and ln.
type Stamp struct {
	Inode uint64 `json:"inode"`
	// ChangeTime is the ctime in Unix nanoseconds.
	ChangeTime int64 `json:"ctime_ns"`
}

// StampedFile is a File whose revision misses some edits. Its reads are pinned to a Stamp.
type StampedFile interface {
	File
	GetStamp() Stamp
	// ReadUncached is ReadAt, but reads only the given range, caches nothing and reports no io.EOF.
	ReadUncached(ctx context.Context, buffer []byte, offset int64) (int, error)
	// CheckStamp fails unless the stored file still has that stamp.
	CheckStamp(ctx context.Context) error
}
