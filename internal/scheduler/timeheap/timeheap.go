// Package timeheap provides a priority queue that is keyed by time.
package timeheap

import (
	"container/heap"
	"time"
)

// Node is the membership of value in at most one Heap.
type Node[Value any] struct {
	Value Value
	// Key and Owner are read-only. Owner is nil while the node is in no heap.
	Key   time.Duration
	Owner *Heap[Value]
	index int
}

// Heap is a priority queue whose nodes can be rekeyed and removed. The zero value is empty.
type Heap[Value any] []*Node[Value]

// Set inserts node under key, or moves it there.
func (h *Heap[Value]) Set(node *Node[Value], key time.Duration) {
	switch {
	case node.Owner != h:
		node.Remove()
		node.Key, node.Owner = key, h
		heap.Push(h, node)
	case node.Key != key:
		node.Key = key
		heap.Fix(h, node.index)
	}
}

// PopDue removes and returns the value with the lowest key, if that key is at most now.
func (h *Heap[Value]) PopDue(now time.Duration) (value Value, isDue bool) {
	if len(*h) == 0 || (*h)[0].Key > now {
		return value, false
	}
	node := (*h)[0]
	node.Remove()
	return node.Value, true
}

// Remove takes the node out of its heap, if it is in one.
func (n *Node[Value]) Remove() {
	if n.Owner != nil {
		heap.Remove(n.Owner, n.index)
		n.Owner = nil
	}
}

// Len implements heap.Interface.
func (h *Heap[Value]) Len() int { return len(*h) }

// Less implements heap.Interface.
func (h *Heap[Value]) Less(left, right int) bool { return (*h)[left].Key < (*h)[right].Key }

// Swap implements heap.Interface.
func (h *Heap[Value]) Swap(left, right int) {
	nodes := *h
	nodes[left], nodes[right] = nodes[right], nodes[left]
	nodes[left].index, nodes[right].index = left, right
}

// Push implements heap.Interface.
func (h *Heap[Value]) Push(value any) {
	node := value.(*Node[Value])
	node.index = len(*h)
	*h = append(*h, node)
}

// Pop implements heap.Interface.
func (h *Heap[Value]) Pop() any {
	last := len(*h) - 1
	node := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return node
}
