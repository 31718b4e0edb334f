package load

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// discardTarget is the buffer of all reads whose bytes are not needed. net/http passes so large a buffer on to the connection.
var discardTarget = make([]byte, 4<<20)

// discardBody reads body to its end, and fails if that precedes its Content-Length.
func discardBody(body io.Reader) error {
	for {
		if _, err := body.Read(discardTarget); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// discardingDialer makes connections on which the kernel drops the bytes of discardBody, without a copy.
type discardingDialer struct{ *net.Dialer }

func (d discardingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.Dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return discardingConnection{connection.(*net.TCPConn)}, nil
}

type discardingConnection struct{ *net.TCPConn }

func (c discardingConnection) Read(buffer []byte) (count int, readErr error) {
	if len(buffer) == 0 || &buffer[0] != &discardTarget[0] {
		return c.TCPConn.Read(buffer)
	}
	socket, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = socket.Read(func(descriptor uintptr) bool {
		count, _, readErr = unix.Recvfrom(int(descriptor), buffer, unix.MSG_TRUNC)
		return !errors.Is(readErr, unix.EAGAIN)
	})
	if count <= 0 {
		return 0, cmp.Or(err, os.NewSyscallError("recvfrom", readErr), io.EOF)
	}
	return count, nil
}
