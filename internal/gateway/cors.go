package gateway

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/rs/cors"
)

const preflightCacheSeconds = 7200

func validateOrigins(origins []string) error {
	for _, origin := range origins {
		parsed, err := url.Parse(origin)
		if origin != "*" && (err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host) {
			return fmt.Errorf("--cors-origins has %q, expected * or SCHEME://HOST[:PORT] without a path", origin)
		}
	}
	return nil
}

// allowOrigins lets pages from origins call handler. Tokens are never cookies, so credentials stay disallowed.
func allowOrigins(handler http.Handler, origins []string) http.Handler {
	if len(origins) == 0 {
		// The library reads an empty list as every origin.
		return handler
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins, MaxAge: preflightCacheSeconds, AllowedHeaders: []string{"*"},
		AllowedMethods: []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodDelete},
		ExposedHeaders: []string{"CMSD-Dynamic", "Content-Range", "ETag", "Repr-Digest", "Retry-After", "Server-Timing"},
	}).Handler(handler)
}
