package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxBatchBytes bounds the time for which one batch delays a heartbeat.
	maxBatchBytes = 512 << 10
	// messageOverheadBytes estimates the encoded size of a message without its data.
	messageOverheadBytes = 128
)

// getBatchDelays returns the times for which request and its response may wait for
// others. Batched requests start together, and end within a few disk syncs of each other.
func getBatchDelays(request *storepb.Request) (requestDelay, responseDelay time.Duration) {
	if request.IsBatched {
		return 3 * time.Millisecond, 20 * time.Millisecond
	}
	return 0, 0
}

// sendQueue collects the messages that accumulate while the previous batch is
// sent, so batches grow with load and an idle stream adds no delay.
type sendQueue[Message interface{ GetData() []byte }] struct {
	nonEmpty wait.Signal
	pacer    Pacer
	// hasBacklog is set if the last batch left messages behind. Only popBatch uses it.
	hasBacklog bool

	mutex    sync.Mutex
	messages []Message
}

func newSendQueue[Message interface{ GetData() []byte }]() *sendQueue[Message] {
	return &sendQueue[Message]{nonEmpty: wait.NewSignal(), pacer: NewPacer()}
}

// push adds message to the next batch. If the queue was empty, that batch starts after delay.
func (q *sendQueue[Message]) push(message Message, delay time.Duration) {
	q.mutex.Lock()
	q.messages = append(q.messages, message)
	isFirst := len(q.messages) == 1
	q.mutex.Unlock()
	if delay == 0 {
		q.nonEmpty.Notify()
	} else if isFirst {
		time.AfterFunc(delay, q.nonEmpty.Notify)
	}
}

// popBatch removes the oldest messages, up to the first that passes maxBatchBytes.
func (q *sendQueue[Message]) popBatch() []Message {
	if !q.hasBacklog {
		q.pacer.WaitForBatch()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(q.messages) && byteCount < maxBatchBytes; count++ {
		byteCount += len(q.messages[count].GetData()) + messageOverheadBytes
	}
	batch := slices.Clone(q.messages[:count])
	q.messages = slices.Delete(q.messages, 0, count)
	if q.hasBacklog = len(q.messages) > 0; q.hasBacklog {
		q.nonEmpty.Notify()
	}
	return batch
}
