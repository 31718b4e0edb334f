package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/rs/cors"
	"golang.org/x/net/idna"
)

const preflightCacheSeconds = 7200

// normalizeOrigins replaces each element of origins with its ASCII form, which browsers send. Chromium would ignore a
// frame-ancestors directive with any other character, and so let every site frame the player.
func normalizeOrigins(flagName string, origins []string) error {
	profile := idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))
	for index, origin := range origins {
		if origin == "*" {
			continue
		}
		parsed, err := url.Parse(origin)
		if err == nil && parsed.Host != "" && origin == parsed.Scheme+"://"+parsed.Host {
			host, err := profile.ToASCII(parsed.Hostname())
			origins[index] = parsed.Scheme + "://" + strings.Replace(parsed.Host, parsed.Hostname(), host, 1)
			if err == nil && !strings.ContainsAny(host, ";, ") {
				continue
			}
		}
		return fmt.Errorf("%s has %q, expected * or SCHEME://HOST[:PORT] without a path", flagName, origin)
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
