// Package sourceproxy gives ffmpeg random access to the plaintext of one source
// and to nothing else.
//
// The source is served by a loopback HTTP proxy that forwards no request. Its
// password reaches ffmpeg in the http_proxy variable, which, unlike a URL in
// the arguments, other local users cannot read.
package sourceproxy

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/problem"
)

const (
	// sourceURL has a reserved host name that never resolves.
	sourceURL = "http://source.invalid:80/"
	// formatAllowlist holds the demuxers that read a single file. It leaves out
	// those that open what a file names, such as hls, dash, concat and image2.
	// The mov demuxer ignores external data references by default.
	formatAllowlist = "mov,matroska,mpegts,mpeg,avi,flv,live_flv,asf,ogg,mxf,nut,dv,rm,wtv,gxf,nuv,ivf,yuv4mpegpipe," +
		"mpegvideo,mp3,aac,ac3,eac3,dts,flac,wav,w64,aiff,caf,au,amr,ape,wv,tta"
	// socketBufferBytes limits how far the proxy reads ahead of ffmpeg, whose ranges are open-ended.
	socketBufferBytes = 128 << 10
)

// ListInputArguments returns the options that open the source, ending with -i.
func ListInputArguments() []string {
	return []string{
		"-protocol_whitelist", "http,tcp", "-format_whitelist", formatAllowlist,
		// Without these, ffmpeg takes a broken connection for the end of the source, and logs nothing.
		"-reconnect", "1", "-reconnect_on_network_error", "1",
		"-recv_buffer_size", fmt.Sprint(socketBufferBytes), "-i", sourceURL,
	}
}

// Proxy is the socket of one process.
type Proxy struct {
	listener    net.Listener
	credentials string
}

// Listen returns a proxy with a new password. The caller must Close it.
func Listen() (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("listen for ffmpeg's source reads: %w", err)
	}
	return &Proxy{listener: listener, credentials: "ffmpeg:" + rand.Text()}, nil
}

// FormatVariable returns the environment variable that lets a process use the proxy.
func (p *Proxy) FormatVariable() string {
	return "http_proxy=http://" + p.credentials + "@" + p.listener.Addr().String()
}

// Close releases the socket.
func (p *Proxy) Close() { p.listener.Close() }

// Serve serves source during the call of run, which gives its context to the
// process. A failed read cancels that context, with the read error as the cause,
// before the process can see the response end. Damage only ends the response, because the proxy reads ahead of
// the process. run must fail if the process reaches such an end, and the damage is then the result.
func (p *Proxy) Serve(ctx context.Context, source *io.SectionReader, run func(ctx context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	served := &handler{
		source: source, cancel: cancel,
		authorization: []byte("Basic " + base64.StdEncoding.EncodeToString([]byte(p.credentials))),
	}
	server := &http.Server{
		Handler: served,
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateNew {
				_ = connection.(*net.TCPConn).SetWriteBuffer(socketBufferBytes) // A failure only costs read-ahead.
			}
		},
	}
	go func() { cancel(server.Serve(p.listener)) }()
	defer server.Close()
	err := run(ctx)
	if damage := served.damage.Load(); err != nil && damage != nil {
		return *damage
	}
	return err
}

type handler struct {
	source        *io.SectionReader
	authorization []byte
	cancel        context.CancelCauseFunc
	// damage is the latest error that has ended a response without a cancellation.
	damage atomic.Pointer[error]
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case subtle.ConstantTimeCompare([]byte(request.Header.Get("Proxy-Authorization")), h.authorization) != 1:
		writer.Header().Set("Proxy-Authenticate", `Basic realm="source"`)
		writer.WriteHeader(http.StatusProxyAuthRequired)
	case request.RequestURI != sourceURL:
		writer.WriteHeader(http.StatusForbidden)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(&response{handler: h}, 0, h.source.Size()))
	}
}

// response reads the body of one response.
type response struct {
	*handler
	hasBytes bool
}

func (r *response) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if count < len(buffer) && r.hasBytes && problem.GetCode(err) == problem.SourceDamaged {
		r.damage.Store(&err)
	} else if count < len(buffer) {
		r.cancel(err)
	}
	r.hasBytes = true
	return count, err
}
