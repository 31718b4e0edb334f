// Package web serves the player, its embeddable form and the cluster page from files embedded in the binary.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

// contentSecurityPolicy confines the pages to their own origin. Its parameters are the further sources of scripts and the
// further frame ancestors. Media Source Extensions and previews need blob: URLs, and media-chrome has inline styles.
const contentSecurityPolicy = "default-src 'self'; script-src 'self' %s; style-src 'self' 'unsafe-inline'; " +
	"img-src 'self' blob:; media-src 'self' blob: data:; base-uri 'self'; frame-ancestors 'self' %s"

// files holds the libraries in assets/vendor only if `make build` installed them before the compilation.
//
//go:embed assets pages
var files embed.FS

// resource is a response that is compressed once.
type resource struct {
	contentType, policy, version string
	content, compressed          []byte
}

func newResource(name string, content []byte) *resource {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content) // A bytes.Buffer returns no error.
	_ = writer.Close()
	return &resource{
		contentType: mime.TypeByExtension(path.Ext(name)), policy: fmt.Sprintf(contentSecurityPolicy, "", ""),
		version: fmt.Sprintf("%.8x", sha256.Sum256(content)), content: content, compressed: compressed.Bytes(),
	}
}

// ServeHTTP lets caches keep the response for good if the query names its version, and otherwise until it changes.
func (r *resource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header, content, tag := writer.Header(), r.content, r.version
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		content, tag = r.compressed, tag+"-gzip"
	}
	header.Set("Cache-Control", "no-cache")
	if request.URL.RawQuery == "v="+r.version {
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
	}
	header.Add("Vary", "Accept-Encoding")
	header.Set("ETag", `"`+tag+`"`)
	header.Set("Content-Type", r.contentType)
	header.Set("Content-Security-Policy", r.policy)
	header.Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
}

// NewHandler returns the handler of "/", "/embed/{id}", "/cluster" and "/assets/". Pages of embedOrigins may frame and control
// "/embed/{id}". The files hold no data of the cluster, so they need no token.
func NewHandler(embedOrigins []string) (http.Handler, error) {
	mux, assets := http.NewServeMux(), map[string]*resource{}
	err := fs.WalkDir(files, "assets", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := files.ReadFile(name)
		assets[name] = newResource(name, content)
		mux.Handle("GET /"+name, assets[name])
		return err
	})
	player, playerErr := renderPage("player", assets, nil)
	embedded, embedErr := renderPage("embed", assets, embedOrigins)
	mux.Handle("GET /{$}", player)
	mux.Handle("GET /embed/{id}", embedded)
	mux.Handle("GET /cluster", assets["assets/cluster.html"])
	return mux, errors.Join(err, playerErr, embedErr)
}
