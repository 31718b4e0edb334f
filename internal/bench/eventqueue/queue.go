// Package eventqueue orders events by time for replays and simulations.
package eventqueue

import (
	"math"
	"time"
)

// Never is later than every event.
const Never = time.Duration(math.MaxInt64)

// Queue is a min-heap by time. Values with equal times leave in insertion order,
// which keeps a simulation deterministic. Unlike container/heap it does not
// allocate for each value. The zero value is empty.
type Queue[T any] struct {
	entries   []entry[T]
	pushCount uint64
}

type entry[T any] struct {
	at       time.Duration
	sequence uint64
	value    T
}

func (e *entry[T]) isBefore(other *entry[T]) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// PeekTime returns the time of the earliest value, or Never if the queue is empty.
func (q *Queue[T]) PeekTime() time.Duration {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].at
}

// Push inserts value at the given time.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.pushCount++
	added := entry[T]{at, q.pushCount, value}
	index := len(q.entries)
	q.entries = append(q.entries, added)
	for ; index > 0 && added.isBefore(&q.entries[(index-1)/2]); index = (index - 1) / 2 {
		q.entries[index] = q.entries[(index-1)/2]
	}
	q.entries[index] = added
}

// Pop removes and returns the earliest value. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	value, count := q.entries[0].value, len(q.entries)-1
	last, index := q.entries[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && q.entries[child+1].isBefore(&q.entries[child]) {
			child++
		}
		if !q.entries[child].isBefore(&last) {
			break
		}
		q.entries[index] = q.entries[child]
	}
	q.entries[index] = last
	clear(q.entries[count:])
	q.entries = q.entries[:count]
	return value
}
