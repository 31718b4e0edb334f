package gateway

import (
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/gateway/sendbudget"
)

const (
	// acceptBatchSize connections are accepted for each turn of the requests that wait for the CPU.
	acceptBatchSize = 32
	// A client that has closed its side within minAbandonedAge may still read the response.
	minAbandonedAge = 250 * time.Millisecond
)

// yieldingListener leaves a surge of connections in the kernel's queue, where they cost
// nothing, until the established ones are served. journal/saturation.md has the measurements.
type yieldingListener struct {
	net.Listener
	acceptedCount int
}

// Accept skips the connections whose clients timed out in that queue.
func (l *yieldingListener) Accept() (net.Conn, error) {
	if l.acceptedCount++; l.acceptedCount%acceptBatchSize == 0 {
		runtime.Gosched()
	}
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		info := sendbudget.ReadTCPInfo(accepted.(syscall.Conn))
		if info.State != unix.BPF_TCP_CLOSE_WAIT || time.Duration(info.Last_data_recv)*time.Millisecond < minAbandonedAge {
			return accepted, nil
		}
		_ = accepted.Close()
	}
}
