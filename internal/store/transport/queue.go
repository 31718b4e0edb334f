package transport

import (
	"runtime"
	"slices"
	"sync"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxBatchBytes bounds the time for which one batch delays a heartbeat.
	maxBatchBytes = 512 << 10
	// Messages without data do not share a batch with one of minUnbatchedBytes, since a batch is decoded only as a whole.
	minUnbatchedBytes = 32 << 10
	// messageOverheadBytes estimates the encoded size of a message without its data.
	messageOverheadBytes = 128
)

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

func (q *sendQueue[Message]) push(message Message) {
	q.mutex.Lock()
	q.messages = append(q.messages, message)
	q.mutex.Unlock()
	q.nonEmpty.Notify()
}

// popBatch removes the oldest messages, up to the first that passes maxBatchBytes.
func (q *sendQueue[Message]) popBatch() []Message {
	if !q.hasBacklog {
		q.pacer.WaitForBatch()
		// On one core, the sender would otherwise run after each of the goroutines that woke together.
		runtime.Gosched()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(q.messages) && byteCount < maxBatchBytes; count++ {
		size := len(q.messages[count].GetData())
		if size >= minUnbatchedBytes && count > 0 && len(q.messages[count-1].GetData()) == 0 {
			break
		}
		byteCount += size + messageOverheadBytes
	}
	batch := slices.Clone(q.messages[:count])
	q.messages = slices.Delete(q.messages, 0, count)
	if q.hasBacklog = len(q.messages) > 0; q.hasBacklog {
		q.nonEmpty.Notify()
	}
	return batch
}
