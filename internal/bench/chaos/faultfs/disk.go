// Package faultfs is an in-memory FUSE file system that fails as disks do.
//
// It promises no more than POSIX: a write is durable once its file is synced, and
// a name once its directory is synced.
package faultfs

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	flipsPerFile = 3
	maxTornBytes = 2 * pageBytes
	// tailAge is the time after its last write during which a file counts as being appended to.
	tailAge = time.Second
)

// Disk is the storage of one node. Its faults are safe for concurrent use with file operations.
type Disk struct {
	syncDelay       atomic.Int64
	syncGeneration  atomic.Int64
	isFull          atomic.Bool
	areReadsStalled atomic.Bool

	// mutex guards root and every inode below it.
	mutex sync.Mutex
	root  *inode
}

// Snapshot is the synced content of a disk. The zero value is an empty disk.
type Snapshot struct{ root *inode }

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{root: newDirectory()} }

// Mount serves the disk at the directory path. It needs CAP_SYS_ADMIN in the mount namespace.
func (d *Disk) Mount(path string) error {
	// The library's own mount omits O_CLOEXEC. A child that inherited the descriptor would
	// keep the connection open after this process exits, and then wait for a reply for ever.
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/fuse: %w", err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, unix.Geteuid(), unix.Getegid())
	if err := unix.Mount("faultfs", path, "fuse", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return errors.Join(fmt.Errorf("mount a FUSE file system at %s: %w", path, err), unix.Close(device))
	}
	// Names change only through the mount, or while the disk is not mounted.
	_, err = fs.Mount(fmt.Sprint("/dev/fd/", device), &node{disk: d, inode: d.root}, &fs.Options{
		EntryTimeout: new(time.Hour), AttrTimeout: new(time.Duration(0)),
		MountOptions: fuse.MountOptions{DisableXAttrs: true, MaxWrite: 1 << 20},
	})
	return err
}

// SetSyncDelay sets the duration of each sync, including those in progress.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.syncDelay.Store(int64(delay)) }

// SetReadsStalled selects whether reads wait, including those in progress.
func (d *Disk) SetReadsStalled(areStalled bool) { d.areReadsStalled.Store(areStalled) }

// AbortSyncs fails the syncs in progress, without making anything durable. A killed process cannot exit until they end.
func (d *Disk) AbortSyncs() { d.syncGeneration.Add(1) }

// SetFull selects whether operations that need space fail with ENOSPC.
func (d *Disk) SetFull(isFull bool) { d.isFull.Store(isFull) }

// TakeSnapshot returns what a power loss would leave.
func (d *Disk) TakeSnapshot() Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Snapshot{root: d.root.cloneDurable(false)}
}

// CopyFiles returns the files of the snapshot in new inodes, as cp writes them.
func (s Snapshot) CopyFiles() Snapshot { return Snapshot{root: s.root.cloneDurable(true)} }

// RestoreSnapshot replaces the content of an unmounted disk.
func (d *Disk) RestoreSnapshot(snapshot Snapshot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.root = newDirectory(); snapshot.root != nil {
		d.root = snapshot.root.cloneDurable(false)
	}
}

// CutPower drops the unsynced changes of an unmounted disk. In half of the
// files, a random half of the unsynced pages reach the disk after all.
func (d *Disk) CutPower(random *rand.Rand) {
	d.visitFiles(func(file *inode) {
		if random.IntN(2) == 0 {
			for _, index := range slices.Sorted(maps.Keys(file.dirtyPages)) {
				if random.IntN(2) == 0 {
					delete(file.dirtyPages, index)
				}
			}
			file.sync()
		}
	})
	d.RestoreSnapshot(d.TakeSnapshot())
}

// TearTails cuts synced bytes from the end of each file that was being appended to.
func (d *Disk) TearTails(random *rand.Rand) {
	d.visitFiles(func(file *inode) {
		if time.Since(file.writtenAt) < tailAge {
			file.truncate(max(file.current.size-1-random.Int64N(maxTornBytes), 0))
			file.sync()
		}
	})
}

// FlipBits inverts a few bits in each of a random half of the files.
func (d *Disk) FlipBits(random *rand.Rand) {
	d.visitFiles(func(file *inode) {
		if file.current.size == 0 || random.IntN(2) == 0 {
			return
		}
		for range flipsPerFile {
			offset, data := random.Int64N(file.current.size), []byte{0}
			file.read(data, offset)
			data[0] ^= 1 << random.IntN(8)
			file.write(data, offset)
		}
		file.sync()
	})
}

func (d *Disk) visitFiles(visit func(*inode)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitFiles(visit)
}
