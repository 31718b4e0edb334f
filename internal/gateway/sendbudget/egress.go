package sendbudget

import (
	"context"
	"maps"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A response weighs one unit for each unitBytes. A smaller one cannot fill a link, and costs no system call.
	unitBytes = 128 << 10
	// The link is busy if the machine's own queues hold packets of minQueuedConnections.
	minQueuedConnections = 3
)

// egressMonitor is guarded by Budget.mutex.
type egressMonitor struct {
	// meter is nil until MeasureEgress runs.
	meter *capacity.Meter
	// open holds the latest response of each connection that may not have arrived yet.
	open map[*net.TCPConn]capacity.Operation
}

func (m *egressMonitor) addResponseLocked(connection *net.TCPConn, byteCount int) {
	if m.meter != nil && connection != nil && byteCount >= unitBytes {
		if previous, isOpen := m.open[connection]; isOpen {
			m.meter.EndOperation(previous, true)
		}
		m.open[connection] = m.meter.StartWeightedOperation(byteCount / unitBytes)
	}
}

// MeasureEgress counts each response as an operation of meter, until ctx is done. A write ends when the kernel has the bytes, so
// an operation lasts until they are acknowledged, but only while the gateway's own link is busy: a slow client is no saturation.
func (b *Budget) MeasureEgress(ctx context.Context, meter *capacity.Meter) {
	b.mutex.Lock()
	b.egress = egressMonitor{meter, map[*net.TCPConn]capacity.Operation{}}
	b.mutex.Unlock()
	for wait.Sleep(ctx, capacity.TickInterval) == nil {
		b.mutex.Lock()
		ended := maps.Clone(b.egress.open)
		b.mutex.Unlock()
		if isLinkBusy(ended) {
			maps.DeleteFunc(ended, func(connection *net.TCPConn, _ capacity.Operation) bool { return readTCPInfo(connection).Unacked > 0 })
		}
		b.mutex.Lock()
		for connection, operation := range ended {
			if b.egress.open[connection] == operation {
				meter.EndOperation(operation, true)
				delete(b.egress.open, connection)
			}
		}
		b.mutex.Unlock()
	}
}

func isLinkBusy(open map[*net.TCPConn]capacity.Operation) bool {
	queuedCount := 0
	for connection := range open {
		if countQueuedBytes(connection) > 0 {
			if queuedCount++; queuedCount == minQueuedConnections {
				return true
			}
		}
	}
	return false
}

// countQueuedBytes returns what connection has in the queueing discipline and the network device, or zero if it is closed.
func countQueuedBytes(connection syscall.Conn) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			size := uint32(unsafe.Sizeof(info))
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
				uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return info[unix.SK_MEMINFO_WMEM_ALLOC]
}
