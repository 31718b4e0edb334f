package sendbudget

import (
	"context"
	"maps"
	"net"

	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/wait"
)

// minMeteredBytes keeps the system calls of MeasureEgress away from the responses that cannot fill a link.
const minMeteredBytes = 32 << 10

// egressMonitor is guarded by Budget.mutex.
type egressMonitor struct {
	// meter is nil until MeasureEgress runs.
	meter *capacity.Meter
	// open holds the latest response of each connection that may not have arrived yet.
	open map[*net.TCPConn]capacity.Operation
}

func (m *egressMonitor) addResponseLocked(connection *net.TCPConn, byteCount int) {
	if m.meter != nil && connection != nil && byteCount >= minMeteredBytes {
		if previous, isOpen := m.open[connection]; isOpen {
			m.meter.EndOperation(previous, true)
		}
		m.open[connection] = m.meter.StartOperation()
	}
}

// MeasureEgress counts each response as an operation of meter, until ctx is done. A write ends when the kernel has the bytes,
// so the operation lasts until the connection has no unacknowledged packet. A client that reads slowly has none.
func (b *Budget) MeasureEgress(ctx context.Context, meter *capacity.Meter) {
	b.mutex.Lock()
	b.egress = egressMonitor{meter, map[*net.TCPConn]capacity.Operation{}}
	b.mutex.Unlock()
	for wait.Sleep(ctx, capacity.TickInterval) == nil {
		b.mutex.Lock()
		arrived := maps.Clone(b.egress.open)
		b.mutex.Unlock()
		maps.DeleteFunc(arrived, func(connection *net.TCPConn, _ capacity.Operation) bool { return readTCPInfo(connection).Unacked > 0 })
		b.mutex.Lock()
		for connection, operation := range arrived {
			if b.egress.open[connection] == operation {
				meter.EndOperation(operation, true)
				delete(b.egress.open, connection)
			}
		}
		b.mutex.Unlock()
	}
}
