package gateway

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/gateway/sendbudget"
)

// A client that has closed its side within minAbandonedAge may still read the response.
const minAbandonedAge = 250 * time.Millisecond

// filteringListener skips the connections whose clients timed out in the kernel's queue.
type filteringListener struct{ net.Listener }

func (l *filteringListener) Accept() (net.Conn, error) {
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
