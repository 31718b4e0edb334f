package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// Protocol must be equal at both ends of a connection. It rises with each release that changes a message or its meaning.
// Releases up to c36299b send no number, and count as protocol 0.
const Protocol = 2

// After TLS and before HTTP/2, the client and then the server send a preamble: preambleMagic and a big-endian uint32.
const (
	preambleMagic = "PLHD"
	preambleBytes = len(preambleMagic) + 4
	// A peer of protocol 0 sends these bytes instead. The server's are the header of a SETTINGS frame, without its length.
	http2ClientPrefix, http2ServerSuffix = "PRI * HT", "\x04\x00\x00\x00\x00"
)

// mismatchLog limits the log of the process, because a refused client reconnects several times a second.
var mismatchLog = rate.Sometimes{Interval: 10 * time.Second}

// protocolError is the refusal of a connection. Both ends can show it, so it names them by their roles.
type protocolError struct{ client, server uint32 }

func (e protocolError) Error() string {
	return fmt.Sprintf("protocol mismatch: the client has protocol %d and the server has protocol %d; "+
		"all nodes and commands must be of one release", e.client, e.server)
}

// AuthType makes the error the credentials.AuthInfo of a connection whose calls are all refused.
func (protocolError) AuthType() string { return "refused" }

// protocolCredentials adds the exchange of preambles to a handshake.
type protocolCredentials struct {
	credentials.TransportCredentials
	protocol uint32
	// magic starts the preamble of this end.
	magic        string
	logger       *slog.Logger
	httpListener *dispatchListener
}

func (t Transport) newCredentials(protocol uint32) protocolCredentials {
	return protocolCredentials{
		TransportCredentials: t.getCredentials(), protocol: protocol, magic: preambleMagic, httpListener: t.httpListener,
		logger: cmp.Or(t.Logger, slog.New(slog.DiscardHandler)),
	}
}

func (c protocolCredentials) Clone() credentials.TransportCredentials {
	c.TransportCredentials = c.TransportCredentials.Clone()
	return c
}

func (c protocolCredentials) ClientHandshake(
	ctx context.Context, authority string, raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	writeErr := c.writePreamble(connection)
	preamble, err := readPreamble(connection) // Its error is the TLS alert, if the server rejects the certificate.
	switch err = cmp.Or(ctx.Err(), err, writeErr); {
	case err != nil && ctx.Err() == nil && c.Info().SecurityProtocol != "tls":
		err = fmt.Errorf("read the server's protocol number: %w; pass --tls-dir if the cluster uses mutual TLS", err)
	case err != nil:
		err = fmt.Errorf("read the server's protocol number: %w", err)
	case bytes.HasSuffix(preamble, []byte(http2ServerSuffix)):
		err = c.checkProtocols(raw, c.protocol, 0)
	default:
		var server uint32
		if server, err = parsePreamble(preamble); err == nil {
			err = c.checkProtocols(raw, c.protocol, server)
		}
	}
	return connection, info, err
}

func (c protocolCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	preamble, err := readPreamble(connection)
	if err != nil {
		return nil, nil, err
	}
	// A client of protocol 0 can show only the status of a call, so it gets a connection on which refuseMismatch answers.
	if string(preamble) == http2ClientPrefix {
		mismatch, _ := errors.AsType[protocolError](c.checkProtocols(raw, 0, c.protocol))
		return prefixedConnection{connection, io.MultiReader(bytes.NewReader(preamble), connection)}, mismatch, nil
	}
	isHTTP := c.httpListener != nil && bytes.HasPrefix(preamble, []byte(httpMagic))
	if isHTTP {
		copy(preamble, preambleMagic)
	}
	client, err := parsePreamble(preamble)
	if err = cmp.Or(c.writePreamble(connection), err); err != nil {
		return nil, nil, err
	}
	if err = c.checkProtocols(raw, client, c.protocol); err == nil && isHTTP {
		c.httpListener.dispatchConnection(connection)
		return nil, nil, credentials.ErrConnDispatched
	}
	return connection, info, err
}

// checkProtocols also logs a mismatch, because a call that waits for its connection reports no error.
func (c protocolCredentials) checkProtocols(connection net.Conn, client, server uint32) error {
	if client == server {
		return nil
	}
	err := protocolError{client: client, server: server}
	mismatchLog.Do(func() { c.logger.Warn("refused a peer", "address", connection.RemoteAddr().String(), "error", err) })
	return err
}

func (c protocolCredentials) writePreamble(connection net.Conn) error {
	_, err := connection.Write(binary.BigEndian.AppendUint32([]byte(c.magic), c.protocol))
	return err
}

func readPreamble(connection net.Conn) ([]byte, error) {
	preamble := make([]byte, preambleBytes)
	_, err := io.ReadFull(connection, preamble)
	return preamble, err
}

func parsePreamble(preamble []byte) (protocol uint32, _ error) {
	number, hasMagic := bytes.CutPrefix(preamble, []byte(preambleMagic))
	if !hasMagic {
		return 0, fmt.Errorf("the peer is not a playhead node: it sent %q instead of a protocol number", preamble)
	}
	return binary.BigEndian.Uint32(number), nil
}

// refuseMismatch is a tap.ServerInHandle, so it precedes the handler of every call.
func refuseMismatch(ctx context.Context, _ *tap.Info) (context.Context, error) {
	if client, hasPeer := peer.FromContext(ctx); hasPeer {
		if mismatch, isRefused := client.AuthInfo.(protocolError); isRefused {
			return ctx, status.Error(codes.Unavailable, mismatch.Error())
		}
	}
	return ctx, nil
}

// prefixedConnection reads from reader, which repeats bytes that were already read from Conn.
type prefixedConnection struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
