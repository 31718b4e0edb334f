// Package web serves the player and the cluster page from files embedded in the binary.
package web

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy confines the pages to their own origin. Media Source
// Extensions need blob: URLs.
const contentSecurityPolicy = "default-src 'self'; media-src 'self' blob: data:; base-uri 'none'; frame-ancestors 'self'"

// files holds assets/vendor/hls.js only if `make build` installed it before the
// compilation. Without it the player uses the browser's native HLS.
//
//go:embed assets
var files embed.FS

// NewHandler returns the handler of "/", "/cluster" and "/assets/". The files
// hold no data of the cluster, so they need no token.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", newPageHandler("assets/player.html"))
	mux.Handle("GET /cluster", newPageHandler("assets/cluster.html"))
	mux.Handle("GET /assets/", http.FileServerFS(files))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(writer, request)
	})
}

func newPageHandler(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, files, name)
	}
}
