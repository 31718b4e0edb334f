package consensus_test

import (
	"io"
	"net"
	"slices"
	"time"
)

// delayingListener adds a propagation delay to the bytes that accepted connections receive.
type delayingListener struct {
	net.Listener
	delay time.Duration
}

type delayedConnection struct {
	net.Conn
	reader *io.PipeReader
}

type delayedData struct {
	data    []byte
	dueTime time.Time
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.delay == 0 {
		return connection, err
	}
	reader, writer := io.Pipe()
	queue := make(chan delayedData, 4096)
	go func() {
		defer close(queue)
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := connection.Read(buffer)
			if err != nil {
				return
			}
			queue <- delayedData{data: slices.Clone(buffer[:byteCount]), dueTime: time.Now().Add(l.delay)}
		}
	}()
	go func() {
		defer writer.Close()
		for received := range queue {
			time.Sleep(time.Until(received.dueTime))
			_, _ = writer.Write(received.data)
		}
	}()
	return delayedConnection{Conn: connection, reader: reader}, nil
}

func (c delayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c delayedConnection) Close() error {
	c.reader.Close()
	return c.Conn.Close()
}
