package httpapi

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateLinesAreRateLimitedAndCountTheOmittedOnes(t *testing.T) {
	var log strings.Builder
	runTest(t, func(h *harness) {
		requestMissingSegment := func(count int) {
			for range count {
				h.startRequest(h.Context(), http.MethodGet, formatTrackURL(film, "7.m4s"), "")
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
		h.publishSegment(0)
		h.sendGet(formatTrackURL(film, "0.m4s"))
		requestMissingSegment(lateLineBurst + 30)
		require.Equal(h, lateLineBurst, strings.Count(log.String(), "late segment"))
		log.Reset()
		requestMissingSegment(1)
		for _, expected := range []string{"status=503 duration_ms=8000", "omitted_line_count=30", "encode_wait:8000"} {
			require.Contains(h, log.String(), expected)
		}
	}, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
}
