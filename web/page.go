package web

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"path"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// renderPage returns pages/NAME.html with assets/NAME.js and assets/NAME.css inlined, so that its first request of the API
// follows one round trip: see journal/player-start.md.
func renderPage(name string, assets map[string]*resource, embedOrigins []string) (*resource, error) {
	script, scriptErr := bundleAsset(name+".js", assets)
	style, styleErr := bundleAsset(name+".css", assets)
	parsed, err := template.ParseFS(files, "pages/"+name+".html", "pages/screen.html")
	if err := errors.Join(scriptErr, styleErr, err); err != nil {
		return nil, err
	}
	var content bytes.Buffer
	origins := strings.Join(embedOrigins, " ")
	err = parsed.Execute(&content, map[string]any{
		"Script": template.JS(script), "Style": template.CSS(style), //nolint:gosec // Both are embedded files.
		"EmbedOrigins": origins, "HlsURL": formatAssetURL("assets/vendor/hls.js", assets),
		"IconURL": formatAssetURL("assets/icon.svg", assets),
	})
	page, digest := newResource(name+".html", content.Bytes()), sha256.Sum256([]byte(script))
	page.policy = fmt.Sprintf(contentSecurityPolicy, "'sha256-"+base64.StdEncoding.EncodeToString(digest[:])+"'", origins)
	return page, err
}

// formatAssetURL returns a relative URL that names the version of the asset, if the binary has it.
func formatAssetURL(name string, assets map[string]*resource) string {
	if asset := assets[name]; asset != nil {
		return "./" + name + "?v=" + asset.version
	}
	return "./" + name
}

// bundleAsset returns the minified text of entryName and all that it imports. Libraries and images stay separate.
func bundleAsset(entryName string, assets map[string]*resource) (string, error) {
	readAssets := func(build esbuild.PluginBuild) {
		build.OnResolve(esbuild.OnResolveOptions{Filter: "."}, func(target esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
			name := path.Join("assets", target.Path)
			if path.Dir(name) == "assets/vendor" || path.Ext(name) == ".svg" {
				return esbuild.OnResolveResult{Path: formatAssetURL(name, assets), External: true}, nil
			}
			return esbuild.OnResolveResult{Path: name, Namespace: "embedded"}, nil
		})
		build.OnLoad(esbuild.OnLoadOptions{Filter: "."}, func(target esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
			content, err := files.ReadFile(target.Path)
			return esbuild.OnLoadResult{Contents: new(string(content)), Loader: esbuild.LoaderDefault}, err
		})
	}
	result := esbuild.Build(esbuild.BuildOptions{
		EntryPoints: []string{entryName}, Plugins: []esbuild.Plugin{{Name: "assets", Setup: readAssets}}, AbsWorkingDir: "/",
		Bundle: true, Format: esbuild.FormatESModule, MinifyWhitespace: true, MinifySyntax: true, MinifyIdentifiers: true,
		// In an inline module, import.meta.url would be the URL of the page.
		Define: map[string]string{"import.meta.url": "assetsUrl"},
		Banner: map[string]string{"js": `const assetsUrl = new URL("assets/", document.baseURI);`},
	})
	if len(result.Errors) > 0 {
		return "", fmt.Errorf("bundle %s: %s", entryName, esbuild.FormatMessages(result.Errors, esbuild.FormatMessagesOptions{}))
	}
	return string(result.OutputFiles[0].Contents), nil
}
