package objectstore

import (
	"context"
	"io"
	"iter"
	"math"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/mounts"
)

// guardedEntryCount is the number of entries of a listing that one guarded call reads.
const guardedEntryCount = 32

// guardedStore is a directory whose calls end even if its file system, or one below it, hangs.
// Only commands use Replace, so it blocks. FindSuffixes guards its own calls.
type guardedStore struct {
	Store
	guard *callGuard
}

func newGuardedStore(store *directoryStore) guardedStore {
	mounts.LoadTable() // mounts.WasUnmounted needs the table from before an unmount.
	guard := newCallGuard()
	guard.resolvePath = func(name string, visit func(mounts.Position) error) (mounts.Resolution, error) {
		return mounts.LoadTable().ResolveName(store.absoluteLocation, name, visit)
	}
	guard.probeDirectory = func(absolutePath string) { _ = unix.Statfs(absolutePath, new(unix.Statfs_t)) }
	store.guard = guard
	return guardedStore{store, guard}
}

func computeReadTimeoutTicks(byteCount int64) int {
	return readTimeoutTicks + int(byteCount/readBytesPerTick)
}

func (s guardedStore) Stat(ctx context.Context, name string) (Object, error) {
	return runGuarded(ctx, s.guard, name, readTimeoutTicks, func() (Object, error) { return s.Store.Stat(ctx, name) })
}

func (s guardedStore) ReadHead(ctx context.Context, name string, maxBytes int64) (Object, []byte, error) {
	result, err := runGuarded(ctx, s.guard, name, computeReadTimeoutTicks(maxBytes), func() (result objectHead, err error) {
		result.object, result.head, err = s.Store.ReadHead(ctx, name, maxBytes)
		return result, err
	})
	return result.object, result.head, err
}

// ReadRange reads into its own buffer, which a blocked call may fill after the caller has reused buffer.
func (s guardedStore) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	length := int64(len(buffer))
	data, err := runGuarded(ctx, s.guard, object.Name, computeReadTimeoutTicks(length), func() ([]byte, error) {
		data := bufferpool.Get(int(length))
		return data, s.Store.ReadRange(ctx, object, data, offset)
	})
	if err == nil {
		copy(buffer, data)
	}
	bufferpool.Put(data)
	return err
}

func (s guardedStore) ScanRange(ctx context.Context, object Object, within source.Range, scan ScanFunc) ([]byte, error) {
	return runGuarded(ctx, s.guard, object.Name, computeReadTimeoutTicks(within.Length()), func() ([]byte, error) {
		return s.Store.ScanRange(ctx, object, within, scan)
	})
}

// Put cancels an abandoned write, which then starts no further read of content and no rename.
func (s guardedStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.runWrite(ctx, name, func() error { return s.Store.Put(ctx, name, cancellableReader{ctx, content}, size) })
}

func (s guardedStore) Delete(ctx context.Context, name string) error {
	return s.runWrite(ctx, name, func() error { return s.Store.Delete(ctx, name) })
}

// runWrite has no timeout of its own, because a sync can be slow on a healthy disk.
func (s guardedStore) runWrite(ctx context.Context, name string, write func() error) error {
	_, err := runGuarded(ctx, s.guard, name, math.MaxInt, func() (struct{}, error) { return struct{}{}, write() })
	return err
}

type cancellableReader struct {
	ctx     context.Context
	content io.Reader
}

func (r cancellableReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.content.Read(buffer)
}

func (s guardedStore) ListDirectory(ctx context.Context, directory string, after Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var mutex sync.Mutex // It orders stop after a blocked next.
		next, stop := iter.Pull2(s.Store.ListDirectory(ctx, directory, after))
		defer func() {
			go func() {
				mutex.Lock()
				defer mutex.Unlock()
				stop()
			}()
		}()
		readEntries := func() (entries []Entry, _ error) {
			mutex.Lock()
			defer mutex.Unlock()
			for len(entries) < guardedEntryCount {
				entry, err, isValid := next()
				if err != nil || !isValid {
					return entries, err
				}
				entries = append(entries, entry)
			}
			return entries, nil
		}
		for {
			entries, err := runGuarded(ctx, s.guard, directory, listTimeoutTicks, readEntries)
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if err != nil {
				yield(Entry{}, err)
			}
			if err != nil || len(entries) < guardedEntryCount {
				return
			}
		}
	}
}
