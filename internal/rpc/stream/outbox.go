// Package stream connects a deterministic core, which must never block, to gRPC streams and a ticker.
package stream

import (
	"context"
	"fmt"
	"sync"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/wait"
)

// maxQueuedMessages is the backlog at which the outbox closes.
const maxQueuedMessages = 1 << 16

// Outbox queues the messages to one peer. It is safe for concurrent use.
type Outbox[Message any] struct {
	lifetime    context.Context
	cancel      context.CancelCauseFunc
	hasMessages wait.Signal

	mutex    sync.Mutex
	messages []Message
}

// NewOutbox returns an outbox that closes when ctx is done.
func NewOutbox[Message any](ctx context.Context) *Outbox[Message] {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Outbox[Message]{lifetime: ctx, cancel: cancel, hasMessages: wait.NewSignal()}
}

// Enqueue queues message without blocking. If the queue is full, it closes the
// outbox, and the peer restates its state on a new stream.
func (o *Outbox[Message]) Enqueue(message Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.messages) == maxQueuedMessages {
		o.Close(fmt.Errorf("the peer has not read %d messages", maxQueuedMessages))
		return
	}
	o.messages = append(o.messages, message)
	if len(o.messages) == 1 {
		o.hasMessages.Notify()
	}
}

// Close makes Exchange return cause.
func (o *Outbox[Message]) Close(cause error) { o.cancel(cause) }

// Exchange calls send for each queued message, in order, and calls receive in a loop,
// until either fails or the outbox closes. It returns the cause without waiting for
// a call in progress, which the caller ends by ending the stream.
func (o *Outbox[Message]) Exchange(send func(Message) error, receive func() error) error {
	go func() { o.Close(o.sendMessages(send)) }()
	go func() {
		for !o.IsClosed() {
			if err := receive(); err != nil {
				o.Close(err)
			}
		}
	}()
	<-o.lifetime.Done()
	return context.Cause(o.lifetime)
}

// IsClosed reports whether Exchange has returned or is about to.
func (o *Outbox[Message]) IsClosed() bool { return o.lifetime.Err() != nil }

func (o *Outbox[Message]) sendMessages(send func(Message) error) error {
	var batch []Message
	for {
		select {
		case <-o.hasMessages:
		case <-o.lifetime.Done():
			return nil
		}
		o.mutex.Lock()
		batch, o.messages = o.messages, batch[:0]
		o.mutex.Unlock()
		for _, message := range batch {
			if err := send(message); err != nil {
				return err
			}
		}
	}
}

// RunTicker calls tick every claim.TickInterval until ctx is done.
func RunTicker(ctx context.Context, tick func()) {
	for wait.Sleep(ctx, wait.ComputeTickDelay(claim.TickInterval)) == nil {
		tick()
	}
}
