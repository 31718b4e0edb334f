// Package sendbudget bounds the memory that responses hold while their clients read
// them. When the budget runs out, it closes the connections that have stalled longest.
package sendbudget

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// A transfer is stalled if its client has not acknowledged minProgressBytes for stallTimeout.
	// That is a sixth of the lowest rendition's bitrate.
	minProgressBytes = 16 << 10
	stallTimeout     = time.Second
	scanInterval     = 100 * time.Millisecond
	// One scan frees about 1/reclaimDivisor of the budget.
	reclaimDivisor = 4
)

// Budget counts each distinct body once, however many responses send it. It is safe for concurrent use.
type Budget struct {
	maxBytes    int64
	egress      egressMonitor
	congestedAt atomic.Pointer[time.Time]

	mutex     sync.Mutex
	usedBytes int64
	transfers map[*Transfer]struct{}
	// transferCounts is indexed by the address of a body.
	transferCounts map[*byte]int
	scannedAt      time.Time
}

// Transfer is one response that is being sent.
type Transfer struct {
	body []byte
	// connection is nil once it is closed, or if it is unknown.
	connection *net.TCPConn
	// ackedBytes is the connection's count at progressedAt. Only scans set them.
	ackedBytes   uint64
	progressedAt time.Time
}

// New returns a budget of maxBytes.
func New(maxBytes int64) *Budget {
	return &Budget{maxBytes: maxBytes, transfers: map[*Transfer]struct{}{}, transferCounts: map[*byte]int{}}
}

// StartTransfer returns nil if body does not fit. The caller must otherwise call EndTransfer.
func (b *Budget) StartTransfer(body []byte) *Transfer {
	transfer := &Transfer{body: body}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.transferCounts[unsafe.SliceData(body)] == 0 {
		if b.usedBytes+int64(len(body)) > b.maxBytes {
			return nil
		}
		b.usedBytes += int64(len(body))
	}
	b.transferCounts[unsafe.SliceData(body)]++
	b.transfers[transfer] = struct{}{}
	return transfer
}

// SetConnection names the connection that is closed if transfer stalls.
func (b *Budget) SetConnection(transfer *Transfer, connection *net.TCPConn, tracking Tracking) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	transfer.connection = connection
	b.egress.addResponseLocked(connection, len(transfer.body), tracking)
}

// EndTransfer releases a result of StartTransfer.
func (b *Budget) EndTransfer(transfer *Transfer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.transfers, transfer)
	address := unsafe.SliceData(transfer.body)
	if b.transferCounts[address]--; b.transferCounts[address] == 0 {
		delete(b.transferCounts, address)
		b.usedBytes -= int64(len(transfer.body))
	}
}

// CountBytes returns the size of the bodies that are being sent.
func (b *Budget) CountBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// WaitForCapacity closes stalled connections until byteCount bytes are free, or ctx is done.
func (b *Budget) WaitForCapacity(ctx context.Context, byteCount int64) error {
	for !b.reclaimCapacity(byteCount) {
		if err := wait.Sleep(ctx, scanInterval/2); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (b *Budget) reclaimCapacity(byteCount int64) (isFree bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isFree = b.usedBytes+byteCount <= b.maxBytes; isFree || time.Since(b.scannedAt) < scanInterval {
		return isFree
	}
	var stalled []*Transfer
	for transfer := range b.transfers {
		if transfer.connection != nil && transfer.measureStall() >= stallTimeout {
			stalled = append(stalled, transfer)
		}
	}
	slices.SortFunc(stalled, func(first, second *Transfer) int { return first.progressedAt.Compare(second.progressedAt) })
	for remainingBytes := max(b.maxBytes/reclaimDivisor, byteCount); remainingBytes > 0 && len(stalled) > 0; stalled = stalled[1:] {
		transfer := stalled[0]
		remainingBytes -= int64(len(transfer.body) / b.transferCounts[unsafe.SliceData(transfer.body)])
		// The handler's write fails, and the server then resets the connection, which frees the kernel's buffer too.
		_ = transfer.connection.SetLinger(0)
		_ = transfer.connection.SetWriteDeadline(time.Now())
		transfer.connection = nil
	}
	b.scannedAt = time.Now()
	return false
}

// measureStall returns the time since the transfer's last progress. It asks the kernel, so that writes need no accounting.
func (t *Transfer) measureStall() time.Duration {
	info := readTCPInfo(t.connection)
	if t.progressedAt.IsZero() || info.Bytes_acked >= t.ackedBytes+minProgressBytes {
		t.ackedBytes, t.progressedAt = info.Bytes_acked, time.Now().Add(-time.Duration(info.Last_data_sent)*time.Millisecond)
	}
	return time.Since(t.progressedAt)
}

// readTCPInfo returns the kernel's state of connection, or the zero value if it is closed.
func readTCPInfo(connection syscall.Conn) *unix.TCPInfo {
	info := &unix.TCPInfo{}
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
	}
	return info
}
