// Package objectserver holds the reference archive as the customer does: as sealed chunks, behind the delays of object storage.
package objectserver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/wait"
)

// burstBytes is the unit in which a body is sent.
const burstBytes = 1 << 20

// Config configures a read-only S3 server. Every bucket has each file of Directory
// under any first path element, with a distinct ETag. Listings are empty.
type Config struct {
	Directory string
	// Latency precedes each response.
	Latency time.Duration
	// RequestBytesPerSecond limits each response, and TotalBytesPerSecond all of them together.
	RequestBytesPerSecond, TotalBytesPerSecond float64
	// FaultRatio is the share of requests that fail or that take FaultDelay longer, half of them each.
	FaultRatio float64
	FaultDelay time.Duration
	// IsUnlimited, if set and true, turns off the latency and the limits, to prepare a run.
	IsUnlimited *atomic.Bool
}

// Statistics is the document at /statistics.
type Statistics struct {
	RequestCount int64 `json:"request_count"`
	ByteCount    int64 `json:"byte_count"`
}

type server struct {
	Config
	totalLimiter            *rate.Limiter
	requestCount, byteCount atomic.Int64
}

// NewHandler returns the handler of a server.
func NewHandler(config Config) http.Handler {
	s := &server{Config: config, totalLimiter: rate.NewLimiter(rate.Limit(config.TotalBytesPerSecond), burstBytes)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /statistics", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(Statistics{RequestCount: s.requestCount.Load(), ByteCount: s.byteCount.Load()})
	})
	mux.HandleFunc("GET /{bucket}/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult/>")
	})
	mux.HandleFunc("GET /{bucket}/{key...}", s.serveObject)
	return mux
}

func (s *server) serveObject(writer http.ResponseWriter, request *http.Request) {
	s.requestCount.Add(1)
	body := writer
	if s.IsUnlimited == nil || !s.IsUnlimited.Load() {
		_ = wait.Sleep(request.Context(), s.Latency)
		body = limitedWriter{writer, request.Context(), s}
	}
	if draw := rand.Float64(); draw < s.FaultRatio/2 {
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
		return
	} else if draw < s.FaultRatio {
		_ = wait.Sleep(request.Context(), s.FaultDelay)
	}
	_, name, _ := strings.Cut(request.PathValue("key"), "/")
	file, err := os.OpenInRoot(s.Directory, name)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // A 404 would tell the cluster that the title is deleted.
		writeError(writer, http.StatusInternalServerError, "InternalError")
		return
	} else if err != nil {
		writeError(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	defer file.Close()
	writer.Header().Set("ETag", fmt.Sprintf(`"%.16x"`, sha256.Sum256([]byte(request.URL.Path))))
	writer.Header().Set("Content-Type", "binary/octet-stream")
	modificationTime := time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	http.ServeContent(body, request, "", modificationTime, file)
}

func writeError(writer http.ResponseWriter, status int, code string) {
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
}

// limitedWriter applies both bandwidth limits to one response.
type limitedWriter struct {
	http.ResponseWriter
	ctx    context.Context
	server *server
}

// ReadFrom passes the file itself on, because sendfile leaves the core to a worker on the same machine.
func (w limitedWriter) ReadFrom(reader io.Reader) (int64, error) {
	body := reader.(*io.LimitedReader)
	requestLimiter := rate.NewLimiter(rate.Limit(w.server.RequestBytesPerSecond), burstBytes)
	requestLimiter.AllowN(time.Now(), burstBytes)
	for offset := int64(0); offset < body.N; offset += burstBytes {
		size := min(burstBytes, body.N-offset)
		for _, limiter := range []*rate.Limiter{w.server.totalLimiter, requestLimiter} {
			if err := limiter.WaitN(w.ctx, int(size)); err != nil {
				return offset, err
			}
		}
		w.server.byteCount.Add(size)
		if sentBytes, err := io.CopyN(w.ResponseWriter, body.R, size); err != nil {
			return offset + sentBytes, err
		}
	}
	return body.N, nil
}
