package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/token"
)

// BenchmarkCachedSegmentWithToken measures the handler alone, with and without a token in the query.
func BenchmarkCachedSegmentWithToken(b *testing.B) {
	open, protected := newHarness(b), newHarness(b, requireTokens(b))
	for name, h := range map[string]*harness{"open": open, "token": protected} {
		url := formatTrackURL(film, "0.m4s?session=s")
		if h.publishSegment(0); h == protected {
			url += "&token=" + h.mintToken(token.Grant{TitleID: filmID})
		}
		request := httptest.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
		b.Run(name, func(b *testing.B) {
			response := httptest.NewRecorder()
			for response.Body = nil; b.Loop(); {
				h.mux.ServeHTTP(response, request)
			}
			require.Equal(b, http.StatusOK, response.Code)
		})
	}
}
