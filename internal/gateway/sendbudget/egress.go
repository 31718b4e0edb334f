package sendbudget

import (
	"context"
	"maps"
	"net"
	"syscall"
	"time"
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
	// Spare responses explain a queue if they have over 1/spareQueueDivisor of its bytes.
	spareQueueDivisor = 3
	// The link counts as congested for congestionLifetime after it was busy.
	congestionLifetime = 30 * time.Second
)

// egressMonitor is guarded by Budget.mutex.
type egressMonitor struct {
	// meter is nil until MeasureEgress runs.
	meter *capacity.Meter
	// open holds the latest response of each connection that may not have arrived yet.
	open map[*net.TCPConn]*openResponse
}

type openResponse struct {
	Tracking
	byteCount int
	// operation is unset for a spare response.
	operation capacity.Operation
}

// Tracking selects how a response counts for the outbound link.
type Tracking struct {
	// IsSpare keeps the response out of the meter.
	IsSpare bool
	// OnArrival, if set, is called once, when the response no longer waits for the link.
	// measuredBytes is zero if its time says nothing about the link. OnArrival must not call the Budget.
	OnArrival func(measuredBytes int)
}

func (m *egressMonitor) addResponseLocked(connection *net.TCPConn, byteCount int, tracking Tracking) {
	if m.meter == nil || connection == nil || byteCount < unitBytes {
		if tracking.OnArrival != nil {
			tracking.OnArrival(0)
		}
		return
	}
	m.endResponseLocked(connection)
	response := &openResponse{Tracking: tracking, byteCount: byteCount}
	if m.open[connection] = response; !tracking.IsSpare {
		response.operation = m.meter.StartWeightedOperation(byteCount / unitBytes)
	}
}

func (m *egressMonitor) endResponseLocked(connection *net.TCPConn) {
	response := m.open[connection]
	if delete(m.open, connection); response != nil && !response.IsSpare {
		m.meter.EndOperation(response.operation, true)
	}
	if response != nil && response.OnArrival != nil {
		response.OnArrival(response.byteCount)
	}
}

// IsLinkCongested reports whether responses have recently queued for the gateway's own link.
func (b *Budget) IsLinkCongested() bool {
	congestedAt := b.congestedAt.Load()
	return congestedAt != nil && time.Since(*congestedAt) < congestionLifetime
}

// MeasureEgress counts each response as an operation of meter, until ctx is done. A write ends when the kernel has the bytes, so
// an operation lasts until they are acknowledged, but only while the gateway's own link is busy: a slow client is no saturation.
func (b *Budget) MeasureEgress(ctx context.Context, meter *capacity.Meter) {
	b.mutex.Lock()
	b.egress = egressMonitor{meter, map[*net.TCPConn]*openResponse{}}
	b.mutex.Unlock()
	for wait.Sleep(ctx, capacity.TickInterval) == nil {
		b.mutex.Lock()
		ended := maps.Clone(b.egress.open)
		b.mutex.Unlock()
		if isLinkBusy(ended) {
			isSpareQueue := isQueueSpare(ended, countQueuedBytes)
			maps.DeleteFunc(ended, func(connection *net.TCPConn, response *openResponse) bool {
				return (response.IsSpare || !isSpareQueue) && readTCPInfo(connection).Unacked > 0
			})
			b.congestedAt.Store(new(time.Now()))
		}
		b.mutex.Lock()
		for connection, response := range ended {
			if b.egress.open[connection] == response {
				b.egress.endResponseLocked(connection)
			}
		}
		b.mutex.Unlock()
	}
}

// isQueueSpare reports whether spare responses fill much of the link's queue. The wait of the others then says nothing about
// their limit, and would make the meter take their rate for the capacity.
func isQueueSpare(open map[*net.TCPConn]*openResponse, countBytes func(syscall.Conn) uint32) bool {
	var spareBytes, totalBytes int64
	for connection, response := range open {
		queuedBytes := int64(countBytes(connection))
		if totalBytes += queuedBytes; response.IsSpare {
			spareBytes += queuedBytes
		}
	}
	return spareBytes*spareQueueDivisor > totalBytes
}

func isLinkBusy(open map[*net.TCPConn]*openResponse) bool {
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
