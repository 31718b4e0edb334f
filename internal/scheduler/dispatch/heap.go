package dispatch

import (
	"container/heap"
	"time"
)

// heapNode is the membership of value in at most one minHeap.
type heapNode[Value any] struct {
	value Value
	key   time.Duration
	owner *minHeap[Value]
	index int
}

// minHeap is a priority queue whose nodes can be rekeyed and removed. The zero value is empty.
type minHeap[Value any] []*heapNode[Value]

// set inserts node under key, or moves it there.
func (h *minHeap[Value]) set(node *heapNode[Value], key time.Duration) {
	switch {
	case node.owner != h:
		node.remove()
		node.key, node.owner = key, h
		heap.Push(h, node)
	case node.key != key:
		node.key = key
		heap.Fix(h, node.index)
	}
}

// popDue removes and returns the value with the lowest key, if that key is at most now.
func (h *minHeap[Value]) popDue(now time.Duration) (value Value, isDue bool) {
	if len(*h) == 0 || (*h)[0].key > now {
		return value, false
	}
	node := (*h)[0]
	node.remove()
	return node.value, true
}

func (n *heapNode[Value]) remove() {
	if n.owner != nil {
		heap.Remove(n.owner, n.index)
		n.owner = nil
	}
}

func (h *minHeap[Value]) Len() int { return len(*h) }

func (h *minHeap[Value]) Less(left, right int) bool { return (*h)[left].key < (*h)[right].key }

func (h *minHeap[Value]) Swap(left, right int) {
	nodes := *h
	nodes[left], nodes[right] = nodes[right], nodes[left]
	nodes[left].index, nodes[right].index = left, right
}

func (h *minHeap[Value]) Push(value any) {
	node := value.(*heapNode[Value])
	node.index = len(*h)
	*h = append(*h, node)
}

func (h *minHeap[Value]) Pop() any {
	last := len(*h) - 1
	node := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return node
}
