package e2e

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sealed"
)

func TestOnlyAnIndexedTitlePlaysAfterItsChunksGetOtherETags(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	directory, identityFile := t.TempDir(), filepath.Join(t.TempDir(), "source.key")
	runProgram(t, "ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=s=160x96:r=10:d=8 -c:v libx264 -g 20 "+
		filepath.Join(directory, "clear.mkv"))...)
	plaintext, err := os.ReadFile(filepath.Join(directory, "clear.mkv"))
	require.NoError(t, err)
	require.NoError(t, objectserver.WriteChunks(bytes.NewReader(plaintext), filepath.Join(directory, "film"), len(plaintext)))
	var isCopied atomic.Bool
	objects := objectserver.NewHandler(
		objectserver.Config{Directory: directory, RequestBytesPerSecond: 1e10, TotalBytesPerSecond: 1e10})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/part-00000") { // The ETag is a hash of the path.
			request.URL.Path = map[bool]string{false: "/archive/first", true: "/archive/copy"}[isCopied.Load()] + "/film/part-00000"
		}
		objects.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)

	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(identityFile, []byte(identity.String()), 0o600))
	store, err := objectstore.OpenExisting(directory)
	require.NoError(t, err)
	stored := sendRequest(t, http.MethodGet, server.URL+"/archive/1/film/part-00000", nil)
	writer := sealed.Writer{Store: store, Recipients: []age.Recipient{identity.Recipient()}}
	require.NoError(t, writer.WriteManifest(t.Context(), objectstore.Object{Name: "film.playhead"}, []*sealed.Chunk{{
		Name: "film/part-00000", Cipher: sealed.CipherGCM, Size: int64(len(plaintext)), StoredSize: int64(len(stored.Body)),
		Key: make([]byte, 32), ETag: strings.Trim(stored.Header.Get("ETag"), `"`),
	}}))

	arguments := []string{"s3://archive", "--identity", identityFile}
	cluster := startCluster(t, arguments...)
	runProgram(t, playheadPath, "index", "--data-dir", cluster.DataDirectory, "1/film.playhead")
	require.NoError(t, cluster.Stop())
	isCopied.Store(true)
	gateway := &client.Client{BaseURL: startClusterIn(t, cluster.DataDirectory, arguments...).Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), segment.EncodeTitleID("1/film.playhead"))
	require.NoError(t, err)
	for _, track := range []client.Track{title.Original.Track, title.Renditions[0]} {
		_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: track.FormatSegmentURL(2)})
		require.NoError(t, err)
	}
	runProgram(t, playheadPath, "index", "--force", "--data-dir", cluster.DataDirectory, "1/film.playhead")
	_, err = gateway.GetTitle(t.Context(), segment.EncodeTitleID("2/film.playhead"))
	requireProblemCode(t, "source_damaged", err)
	require.ErrorContains(t, err, "its ETag has changed")
}
