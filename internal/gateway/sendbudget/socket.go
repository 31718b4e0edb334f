package sendbudget

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the copy that the kernel keeps for each connection. Without it, a client that reads
// slowly holds a whole send buffer of up to 4 MiB, which no Budget counts. It does not limit the bytes in flight.
const maxUnsentBytes = 1 << 20

// LimitUnsentBytes applies maxUnsentBytes to connection. It has no effect on a closed connection.
func LimitUnsentBytes(connection syscall.Conn) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
