package faultfs

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	capacityPages = 1 << 28
	// minSyncTime is about that of an SSD.
	minSyncTime = time.Millisecond
)

// node implements the FUSE operations of one inode. Files bypass the kernel's page
// cache, so that a running process sees flipped bits.
type node struct {
	fs.Inode
	disk  *Disk
	inode *inode
}

func (n *node) lockDisk() (unlock func()) {
	n.disk.mutex.Lock()
	return n.disk.mutex.Unlock
}

func describeInode(described *inode) fuse.Attr {
	attributes := fuse.Attr{
		Ino: described.number, Mode: syscall.S_IFREG | 0o600, Nlink: 1, Blksize: pageBytes,
		Size: uint64(described.current.size), Blocks: uint64(len(described.current.pages)) * pageBytes / unix.S_BLKSIZE,
	}
	if described.isDirectory() {
		attributes.Mode = syscall.S_IFDIR | 0o700
	}
	return attributes
}

func (n *node) newChild(ctx context.Context, child *inode, out *fuse.EntryOut) *fs.Inode {
	out.Attr = describeInode(child)
	return n.NewInode(ctx, &node{disk: n.disk, inode: child}, fs.StableAttr{Mode: out.Mode & syscall.S_IFMT, Ino: child.number})
}

func (n *node) addEntry(ctx context.Context, name string, child *inode, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.lockDisk()()
	if n.disk.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	n.inode.current.entries[name] = child
	return n.newChild(ctx, child, out), fs.OK
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.lockDisk()()
	child := n.inode.current.entries[name]
	if child == nil {
		return nil, syscall.ENOENT
	}
	return n.newChild(ctx, child, out), fs.OK
}

func (n *node) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	defer n.lockDisk()()
	var entries []fuse.DirEntry
	for name, child := range n.inode.current.entries {
		entries = append(entries, fuse.DirEntry{Name: name, Ino: child.number, Mode: describeInode(child).Mode})
	}
	return fs.NewListDirStream(entries), fs.OK
}

func (n *node) Mkdir(ctx context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, newDirectory(), out)
}

func (n *node) Create(
	ctx context.Context, name string, _, _ uint32, out *fuse.EntryOut,
) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, errno := n.addEntry(ctx, name, newFile(), out)
	return child, nil, fuse.FOPEN_DIRECT_IO, errno
}

func (n *node) Link(ctx context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, target.(*node).inode, out)
}

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	defer n.lockDisk()()
	if child := n.inode.current.entries[name]; child != nil && len(child.current.entries) > 0 {
		return syscall.ENOTEMPTY
	}
	delete(n.inode.current.entries, name)
	return fs.OK
}

func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *node) Rename(_ context.Context, name string, newParent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	defer n.lockDisk()()
	if flags != 0 {
		return syscall.EINVAL
	}
	newEntries := newParent.(*node).inode.current.entries
	if replaced := newEntries[newName]; replaced != nil && len(replaced.current.entries) > 0 {
		return syscall.ENOTEMPTY
	}
	newEntries[newName] = n.inode.current.entries[name]
	delete(n.inode.current.entries, name)
	return fs.OK
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.lockDisk()()
	out.Attr = describeInode(n.inode)
	return fs.OK
}

func (n *node) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	defer n.lockDisk()()
	if size, hasSize := in.GetSize(); hasSize {
		n.inode.truncate(int64(size))
	}
	out.Attr = describeInode(n.inode)
	return fs.OK
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	*out = fuse.StatfsOut{Blocks: capacityPages, Bsize: pageBytes, Frsize: pageBytes, NameLen: unix.NAME_MAX}
	if !n.disk.isFull.Load() {
		out.Bfree, out.Bavail = capacityPages, capacityPages
	}
	return fs.OK
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (n *node) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	for n.disk.areReadsStalled.Load() {
		time.Sleep(minSyncTime)
	}
	defer n.lockDisk()()
	return fuse.ReadResultData(n.inode.read(buffer, offset)), fs.OK
}

func (n *node) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	defer n.lockDisk()()
	if n.disk.isFull.Load() {
		// As on a real disk, the part that fits in allocated pages is written.
		if data = data[:min(int64(len(data)), n.findBoundary(offset, true)-offset)]; len(data) == 0 {
			return 0, syscall.ENOSPC
		}
	}
	n.inode.write(data, offset)
	return uint32(len(data)), fs.OK
}

// findBoundary returns the first offset from offset on that is in a hole if isHole, and otherwise in data or past the end.
func (n *node) findBoundary(offset int64, isHole bool) int64 {
	for (n.inode.current.pages[offset/pageBytes] == nil) != isHole && (isHole || offset < n.inode.current.size) {
		offset += pageBytes - offset%pageBytes
	}
	return offset
}

func (n *node) Lseek(_ context.Context, _ fs.FileHandle, offset uint64, whence uint32) (uint64, syscall.Errno) {
	defer n.lockDisk()()
	size, found := n.inode.current.size, n.findBoundary(int64(offset), whence == unix.SEEK_HOLE)
	if int64(offset) >= size || whence == unix.SEEK_DATA && found >= size {
		return 0, syscall.ENXIO
	}
	return uint64(min(found, size)), fs.OK
}

func (n *node) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	defer n.lockDisk()()
	switch end := int64(offset + size); {
	case mode&unix.FALLOC_FL_PUNCH_HOLE != 0:
		n.inode.punchHole(int64(offset), end)
	case n.disk.isFull.Load():
		return syscall.ENOSPC
	case mode&unix.FALLOC_FL_KEEP_SIZE == 0:
		n.inode.current.size = max(n.inode.current.size, end)
	}
	return fs.OK
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	generation := n.disk.syncGeneration.Load()
	for start := time.Now(); time.Since(start) < max(time.Duration(n.disk.syncDelay.Load()), minSyncTime); {
		if time.Sleep(minSyncTime); n.disk.syncGeneration.Load() != generation {
			return syscall.EIO
		}
	}
	defer n.lockDisk()()
	n.inode.sync()
	return fs.OK
}
