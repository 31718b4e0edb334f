package gateway

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/ramp"
)

// pollerProbe measures how long a request waits for the CPU, by sending a byte through the network
// poller as a request arrives. A timer would not show that wait: its goroutine skips the queue.
type pollerProbe struct {
	reader, writer *os.File
	// sentAt is nil unless a byte is in the pipe.
	sentAt      atomic.Pointer[time.Time]
	latestDelay atomic.Int64
}

func newPollerProbe() (*pollerProbe, error) {
	reader, writer, err := os.Pipe()
	return &pollerProbe{reader: reader, writer: writer}, err
}

func (p *pollerProbe) getDelay() time.Duration {
	delay := time.Duration(p.latestDelay.Load())
	if sentAt := p.sentAt.Load(); sentAt != nil {
		return max(delay, time.Since(*sentAt))
	}
	return delay
}

// sampleDelays calls addSample every ramp.UpdateInterval until ctx is done, and then closes the probe.
func (p *pollerProbe) sampleDelays(ctx context.Context, addSample func(delay time.Duration)) {
	defer p.writer.Close()
	go p.receiveBytes()
	for ticks := time.Tick(ramp.UpdateInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		addSample(p.getDelay())
		if p.sentAt.CompareAndSwap(nil, new(time.Now())) {
			_, _ = p.writer.Write([]byte{0}) // The pipe is empty, and its reader is open.
		}
	}
}

func (p *pollerProbe) receiveBytes() {
	defer p.reader.Close()
	for buffer := make([]byte, 1); ; {
		if _, err := p.reader.Read(buffer); err != nil {
			return
		}
		p.latestDelay.Store(int64(time.Since(*p.sentAt.Swap(nil))))
	}
}
