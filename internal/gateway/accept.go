package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/sessions"
)

const (
	// A client that has closed its side within minAbandonedAge may still read the response.
	minAbandonedAge = 250 * time.Millisecond
	// filterCount is above 1 because a goroutine gets the CPU share of one request. With too small
	// a share the kernel's queue outgrows the timeouts, also those of playing viewers who reconnect.
	filterCount    = 8
	filterInterval = 50 * time.Millisecond
	// The filters hold a quarter of the limit on open files, within these bounds, so that the kernel's queue stays short.
	minPassedCount, maxPassedCount = 256, 32 << 10
	maxPeekedBytes                 = 4 << 10
	// Accept yields to the requests in progress after acceptBatchSize connections. Clients answer a delay with
	// more connections, whose setup would otherwise take the CPU from those requests and raise the delay.
	acceptBatchSize = 64
)

// filteringListener keeps the new connections of waiting sessions away from the network poller and net/http,
// where a refusal costs more than a cached segment. journal/saturation.md has the measurements.
type filteringListener struct {
	*net.TCPListener
	table *sessions.Table
	// tokens is nil if every request is allowed.
	tokens *token.Verifier
	// passed is nil unless sessions wait. It then has the descriptors of the connections that need a handler.
	passed chan int
	// prioritized has those of started sessions instead, which would otherwise time out behind a surge.
	prioritized chan int
	acceptCount int
}

// Accept is not safe for concurrent use.
func (l *filteringListener) Accept() (net.Conn, error) {
	if l.acceptCount++; l.acceptCount%acceptBatchSize == 0 {
		runtime.Gosched()
	}
	if l.passed == nil && l.table.HasWaitingSessions() {
		socket, err := l.SyscallConn()
		if err != nil {
			return nil, err
		}
		var fileLimit syscall.Rlimit
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // It fails only for an invalid argument.
		l.passed = make(chan int, min(max(fileLimit.Cur/4, minPassedCount), maxPassedCount))
		l.prioritized = make(chan int, minPassedCount)
		go l.runFilters(socket, l.passed, l.prioritized)
	}
	if l.passed != nil {
		for descriptor, isOpen := l.receiveDescriptor(); isOpen; descriptor, isOpen = l.receiveDescriptor() {
			if connection := openConnection(descriptor); connection != nil {
				return connection, nil
			}
		}
		l.passed = nil
	}
	return l.TCPListener.Accept()
}

// receiveDescriptor returns the next of prioritized, or else of passed. isOpen is false after the last of both.
func (l *filteringListener) receiveDescriptor() (descriptor int, isOpen bool) {
	if len(l.prioritized) > 0 {
		return <-l.prioritized, true
	}
	select {
	case descriptor = <-l.prioritized:
		return descriptor, true
	case descriptor, isOpen = <-l.passed:
	}
	if !isOpen && len(l.prioritized) > 0 {
		return <-l.prioritized, true
	}
	return descriptor, isOpen
}

// runFilters closes passed when no session waits, or socket is closed.
func (l *filteringListener) runFilters(socket syscall.RawConn, passed, prioritized chan<- int) {
	defer close(passed)
	setAcceptDeferral(socket, readHeaderTimeout)
	defer setAcceptDeferral(socket, 0)
	var filters sync.WaitGroup
	defer filters.Wait()
	for range filterCount {
		filters.Go(func() {
			for buffer := make([]byte, maxPeekedBytes); l.table.HasWaitingSessions(); {
				var accepted int
				var err error
				if socket.Control(func(listening uintptr) {
					accepted, _, err = syscall.Accept4(int(listening), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
				}) != nil {
					return
				}
				if err != nil {
					time.Sleep(filterInterval)
					continue
				}
				byteCount, _, _ := unix.Recvfrom(accepted, buffer, unix.MSG_PEEK)
				switch request := buffer[:max(byteCount, 0)]; {
				case l.table.HasStartedSession(findSessionName(request)):
					prioritized <- accepted
				case l.deferStatement(accepted, request):
					_ = unix.Close(accepted)
				default:
					passed <- accepted
				}
			}
		})
	}
}

// setAcceptDeferral makes the kernel withhold a connection for up to timeout, until its first bytes have arrived.
// The filters would otherwise find no request in up to half of the connections.
func setAcceptDeferral(socket syscall.RawConn, timeout time.Duration) {
	_ = socket.Control(func(listening uintptr) { // It fails only for a closed socket.
		_ = unix.SetsockoptInt(int(listening), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, int(timeout.Seconds()))
	})
}

// openConnection takes ownership of descriptor. It returns nil if the client has timed out.
func openConnection(descriptor int) net.Conn {
	if isAbandoned(descriptor) {
		_ = unix.Close(descriptor)
		return nil
	}
	file := os.NewFile(uintptr(descriptor), "connection")
	defer file.Close()
	connection, _ := net.FileConn(file) // Without a free descriptor, the client sees a reset.
	return connection
}

func isAbandoned(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT &&
		time.Duration(info.Last_data_recv)*time.Millisecond >= minAbandonedAge
}

// deferStatement reports whether it has answered request, the first on descriptor. It overwrites request.
func (l *filteringListener) deferStatement(descriptor int, request []byte) bool {
	name := findStatingSession(request)
	if name == "" || !l.isAuthorized(request) {
		return false
	}
	retryDelay := l.table.ScheduleRetry(name)
	if retryDelay == 0 {
		return false
	}
	body, _ := json.Marshal(httpapi.NewDeferredResult(l.table, retryDelay))
	_, _ = unix.Read(descriptor, request) // Unread bytes would turn the close into a reset.
	// With MSG_MORE, the response and the close share one packet.
	_ = unix.Send(descriptor, fmt.Appendf(request[:0], "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n"+
		"Cache-Control: no-store\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body), unix.MSG_MORE)
	return true
}

func (l *filteringListener) isAuthorized(statement []byte) bool {
	if l.tokens == nil {
		return true
	}
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(statement), len(statement)))
	return err == nil && httpapi.IsStatementAuthorized(l.tokens, request)
}

var sessionNamePattern = regexp.MustCompile(`^[A-Z]+ (?:/v1/sessions/|\S*[?&]session=)([^/?& ]+)`)

// findSessionName returns the session in the request line of request, or "".
func findSessionName(request []byte) string {
	if match := sessionNamePattern.FindSubmatch(request); match != nil {
		return string(match[1])
	}
	return ""
}

// findStatingSession returns the session name if request is a complete demand statement. It returns ""
// for a request from a proxy, whose connection is shared, and for one that may need CORS headers.
func findStatingSession(request []byte) string {
	request, hasPrefix := bytes.CutPrefix(request, []byte("PUT /v1/sessions/"))
	name, rest, _ := bytes.Cut(request, []byte("/demand HTTP/1.1\r\n"))
	rest = bytes.ToLower(bytes.TrimSpace(rest))
	if !hasPrefix || !bytes.HasSuffix(rest, []byte("}")) || bytes.ContainsAny(name, "%/? ") ||
		bytes.Contains(rest, []byte("origin:")) || bytes.Contains(rest, []byte("playhead-proxy:")) {
		return ""
	}
	return string(name)
}
