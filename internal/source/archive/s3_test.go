package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/s3test"
)

// interceptor handles a request to the S3 server, and may pass it on to server.
type interceptor func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// startProxy routes the requests of catalogs opened afterwards through intercept.
func startProxy(t testing.TB, serverURL string, intercept interceptor) {
	target, err := url.Parse(serverURL)
	require.NoError(t, err)
	server := httputil.NewSingleHostReverseProxy(target)
	server.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(writer, request, server)
	}))
	t.Cleanup(proxy.Close)
	s3test.SetEnvironment(t, proxy.URL)
}

// truncatingWriter aborts the response within its first write.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) Write(data []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(data[:len(data)/2])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

var transientFaults = map[string]interceptor{
	"Throttled": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	},
	"Stalled": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() },
	"TruncatedBody": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(truncatingWriter{writer}, request)
	},
}

func TestS3(t *testing.T) {
	serverURL := s3test.Start(t)
	for name, run := range conformanceTests {
		t.Run(name, func(t *testing.T) { run(t, newFixture(t, s3test.Location+"/"+name)) })
	}
	for name, run := range map[string]func(*testing.T, *fixture, string){
		"TransientFaults": testTransientFaults, "PersistentFaults": testPersistentFaults, "IgnoredHeaders": testIgnoredHeaders,
		"CancelledReader": testCancelledReader, "SeveralListPages": testSeveralListPages,
	} {
		t.Run(name, func(t *testing.T) { run(t, newFixture(t, s3test.Location+"/"+name), serverURL) })
	}
}

func testTransientFaults(t *testing.T, f *fixture, serverURL string) {
	plaintext := generateBytes(1, 3<<20)
	f.writeTitle("film.age", plaintext)
	for name, fault := range transientFaults {
		var requestCount atomic.Int32
		const faultyRequest = 5
		startProxy(t, serverURL, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if requestCount.Add(1) == faultyRequest {
				fault(writer, request, server)
			} else {
				server.ServeHTTP(writer, request)
			}
		})
		f.requireContent("film.age", plaintext)
		require.Greater(t, int(requestCount.Load()), faultyRequest, name)
	}
}

func testPersistentFaults(t *testing.T, f *fixture, serverURL string) {
	f.writeTitle("film.mp4", []byte("video"))
	catalog, err := Open(Config{Location: "s3://absent-bucket"})
	require.NoError(t, err)
	_, _, err = catalog.List(t.Context(), "", 1)
	requireProblem(t, err, problem.SourceUnavailable, "NoSuchBucket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	f.requireReadError("film.mp4", problem.SourceUnavailable, "AccessDenied")
	startProxy(t, serverURL, transientFaults["Throttled"])
	f.requireReadError("film.mp4", problem.SourceUnavailable, "503")
}

func testIgnoredHeaders(t *testing.T, f *fixture, serverURL string) {
	for header, expected := range map[string]problem.Code{"If-Match": problem.VersionGone, "Range": problem.SourceUnavailable} {
		var revision atomic.Int32
		startProxy(t, serverURL, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			request.Header.Del(header)
			writer.Header().Set("ETag", fmt.Sprintf(`"%d"`, revision.Load()))
			http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(make([]byte, 2*remoteBlockBytes)))
		})
		opened, err := f.openTitle("film.mp4")
		require.NoError(t, err)
		if header == "If-Match" {
			revision.Add(1)
		}
		_, err = opened.ReadAt(t.Context(), make([]byte, 1), remoteBlockBytes)
		requireProblem(t, err, expected, "film.mp4")
	}
}

func testCancelledReader(t *testing.T, f *fixture, serverURL string) {
	f.writeTitle("film.mp4", []byte("video"))
	var isBlocking atomic.Bool
	released := make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	startProxy(t, serverURL, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if isBlocking.Load() {
			cancel()
			<-released
		}
		server.ServeHTTP(writer, request)
	})
	opened, err := f.openTitle("film.mp4")
	require.NoError(t, err)
	isBlocking.Store(true)
	buffer, bytesBefore := make([]byte, 5), getReadBytes(opened)
	_, err = opened.ReadAt(ctx, buffer, 0)
	close(released)
	require.ErrorIs(t, err, context.Canceled)
	_, err = opened.ReadAt(t.Context(), buffer, 0)
	require.NoError(t, err)
	require.Equal(t, "video", string(buffer))
	require.Equal(t, len(buffer), getReadBytes(opened)-bytesBefore, "the second reader shares the first one's load")
}

func testSeveralListPages(t *testing.T, f *fixture, _ string) {
	var expected []string
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for index := range 1150 {
		// The first 120 titles are in separate directories, more than one page visits.
		name := fmt.Sprintf("%04d.mp4", index)
		if index < 120 {
			name = fmt.Sprintf("%04d/film.mp4", index)
		}
		expected = append(expected, name)
		uploads.Go(func() error { return f.writer.Store.Put(t.Context(), name, http.NoBody, 0) })
	}
	require.NoError(t, uploads.Wait())
	require.Equal(t, expected, f.listTitles(2000))
}
