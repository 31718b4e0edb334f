package faultfs

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const pageBytes = 4096

// page is immutable once it is in a map, so snapshots share it.
type page [pageBytes]byte

// content is that of a directory if entries is not nil, and otherwise of a file. A missing page is a hole.
type content struct {
	entries map[string]*inode
	size    int64
	pages   map[int64]*page
}

type inode struct {
	number           uint64
	current, durable content
	dirtyPages       map[int64]bool
	writtenAt        time.Time
}

var lastInodeNumber atomic.Uint64

func newInode(durable content) *inode {
	return &inode{
		number: 1 + lastInodeNumber.Add(1), durable: durable, dirtyPages: map[int64]bool{},
		current: content{entries: maps.Clone(durable.entries), size: durable.size, pages: maps.Clone(durable.pages)},
	}
}

func newDirectory() *inode { return newInode(content{entries: map[string]*inode{}}) }

func newFile() *inode { return newInode(content{pages: map[int64]*page{}}) }

func (n *inode) isDirectory() bool { return n.current.entries != nil }

// cloneDurable keeps the inode numbers, as a block device does, unless isCopy.
func (n *inode) cloneDurable(isCopy bool) *inode {
	durable := content{entries: maps.Clone(n.durable.entries), size: n.durable.size, pages: maps.Clone(n.durable.pages)}
	for name, child := range durable.entries {
		durable.entries[name] = child.cloneDurable(isCopy)
	}
	cloned := newInode(durable)
	if !isCopy {
		cloned.number = n.number
	}
	return cloned
}

func (n *inode) visitFiles(visit func(*inode)) {
	if !n.isDirectory() {
		visit(n)
	}
	for _, name := range slices.Sorted(maps.Keys(n.current.entries)) {
		n.current.entries[name].visitFiles(visit)
	}
}

func (n *inode) sync() {
	n.durable.entries, n.durable.size = maps.Clone(n.current.entries), n.current.size
	for index := range n.dirtyPages {
		n.durable.setPage(index, n.current.pages[index])
	}
	clear(n.dirtyPages)
}

func (c *content) setPage(index int64, data *page) {
	if c.pages[index] = data; data == nil {
		delete(c.pages, index)
	}
}

func (n *inode) copyPage(index int64) (data page) {
	if stored := n.current.pages[index]; stored != nil {
		data = *stored
	}
	return data
}

func (n *inode) read(buffer []byte, offset int64) []byte {
	buffer = buffer[:min(int64(len(buffer)), max(n.current.size-offset, 0))]
	for remaining := buffer; len(remaining) > 0; {
		data := n.copyPage(offset / pageBytes)
		count := copy(remaining, data[offset%pageBytes:])
		remaining, offset = remaining[count:], offset+int64(count)
	}
	return buffer
}

func (n *inode) write(buffer []byte, offset int64) {
	for len(buffer) > 0 {
		index := offset / pageBytes
		data := n.copyPage(index)
		count := copy(data[offset%pageBytes:], buffer)
		n.current.pages[index], n.dirtyPages[index] = &data, true
		buffer, offset = buffer[count:], offset+int64(count)
	}
	n.current.size, n.writtenAt = max(n.current.size, offset), time.Now()
}

func (n *inode) punchHole(start, end int64) {
	for end = min(end, n.current.size); start < end; {
		index := start / pageBytes
		count := min(end, (index+1)*pageBytes) - start
		if count == pageBytes {
			delete(n.current.pages, index)
			n.dirtyPages[index] = true
		} else if n.current.pages[index] != nil {
			n.write(make([]byte, count), start)
		}
		start += count
	}
}

func (n *inode) truncate(size int64) {
	n.punchHole(size, n.current.size)
	n.current.size = size
}
