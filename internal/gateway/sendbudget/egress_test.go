package sendbudget

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

func TestSlowClientsDoNotFillTheEgress(t *testing.T) {
	budget, meter := New(8*bodyBytes), &capacity.Meter{}
	go budget.MeasureEgress(t.Context(), meter)
	time.Sleep(capacity.TickInterval / 2)
	for readBytes := range int64(8) {
		startSending(t, budget, readBytes<<10)
	}
	time.Sleep(5 * capacity.TickInterval)
	require.Equal(t, capacity.Free, meter.GetState(0))
	require.Equal(t, capacity.Full, meter.GetState(0.99), "the responses count as load")
}

func TestEachResponseArrivesOnceAndASpareOneIsNoLoad(t *testing.T) {
	monitor, connection := egressMonitor{&capacity.Meter{}, map[*net.TCPConn]*openResponse{}}, &net.TCPConn{}
	var arrivedBytes []int
	tracking := Tracking{IsSpare: true, OnArrival: func(measuredBytes int) { arrivedBytes = append(arrivedBytes, measuredBytes) }}
	for _, byteCount := range []int{unitBytes - 1, 100 * unitBytes, 200 * unitBytes} {
		monitor.addResponseLocked(connection, byteCount, tracking)
	}
	require.Equal(t, capacity.Free, monitor.meter.GetState(1))
	for range 2 {
		monitor.endResponseLocked(connection)
	}
	require.Equal(t, []int{0, 100 * unitBytes, 200 * unitBytes}, arrivedBytes)
}

func TestSlowSpareClientsHideNoQueueOfTheOthers(t *testing.T) {
	spare, other := &net.TCPConn{}, &net.TCPConn{}
	open := map[*net.TCPConn]*openResponse{spare: {Tracking: Tracking{IsSpare: true}}, other: {}}
	for spareBytes, expected := range map[uint32]bool{0: false, 100: false, 1000: true} {
		queuedBytes := map[syscall.Conn]uint32{spare: spareBytes, other: 1000}
		require.Equal(t, expected, isQueueSpare(open, func(connection syscall.Conn) uint32 { return queuedBytes[connection] }))
	}
}
