package sealed

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// gcmManifest describes gcmObject, which has no header and was encrypted with Node.js.
const (
	gcmManifest = `{"version": 1, "chunks": [{"name": "film/0", "cipher": "aes-256-gcm", "size": 5, "stored_size": 21,
		"key": "BwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwc=", "nonce": "AAAAAAAAAAAAAAAA",
		"associated_data": "ZmlsbQ==", "tag": "MJyDOaFHhGyO3p7kbjgteQ=="}]}`
	gcmObject = "\x17\xb1\xc0\xd7\x94\x30\x9c\x83\x39\xa1\x47\x84\x6c\x8e\xde\x9e\xe4\x6e\x38\x2d\x79"
)

func createStore(t testing.TB) objectstore.Store {
	store, err := objectstore.Open(objectstore.Config{Location: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "film/0", strings.NewReader(gcmObject), -1))
	return store
}

func decryptFirstBlock(t *testing.T, store objectstore.Store, text []byte) ([]byte, error) {
	parsed, err := parseManifest(text)
	if err != nil {
		return nil, err
	}
	chunk := parsed.Chunks[0]
	block := source.Range{End: min(chunk.Size, AgeUnitBytes)}
	if chunk.Cipher == CipherAge {
		return chunk.readAgeUnits(t.Context(), store, chunk.getObject(), block)
	}
	title := &ChunkedTitle{chunks: parsed.Chunks, endOffsets: []int64{chunk.Size}}
	return NewGCMReader(NewSliceHolder(store, nil, nil, 1<<20), 0).readBlocks(t.Context(), title, 0, chunk, block)
}

func TestManifestWrittenByAnotherProgram(t *testing.T) {
	text := bytes.ReplaceAll([]byte("\ufeff"+gcmManifest+"\n\n"), []byte("\n"), []byte("\r\n"))
	plaintext, err := decryptFirstBlock(t, createStore(t), text)
	require.NoError(t, err)
	require.Equal(t, "video", string(plaintext))
}

func TestInvalidManifestNamesTheMember(t *testing.T) {
	for _, test := range []struct{ from, to, expected string }{
		{`"version": 1`, `"version": 3`, "version is 3"}, {`"chunks"`, `"parts"`, "0 chunks"}, {"[{", "[null, {", "null"},
		{"film/0", "../0", "name"}, {"film/0", "/0", "name"}, {"aes-256-gcm", "des", "cipher"},
		{`"size": 5`, `"size": -5`, "size is -5"}, {`"size": 5`, `"size": 67108865`, "size is"},
		{`"stored_size": 21`, `"stored_size": 20`, "stored_size"},
		{`1, "chunks": [{`, `2, "chunks": [{"etag": "a", `, "etag needs"},
		{`"key"`, `"k"`, "key has 0"}, {`"nonce"`, `"n"`, "nonce has 0"}, {`"tag"`, `"t"`, "tag has 0"},
	} {
		_, err := parseManifest([]byte(strings.Replace(gcmManifest, test.from, test.to, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzManifest(f *testing.F) {
	store := createStore(f)
	f.Add([]byte(gcmManifest))
	f.Fuzz(func(t *testing.T, text []byte) {
		if plaintext, err := decryptFirstBlock(t, store, text); err == nil {
			require.Equal(t, "video", string(plaintext))
		}
	})
}

// BenchmarkParseManifest parses the manifest of a 40 GB title in chunks of 16 MiB.
func BenchmarkParseManifest(b *testing.B) {
	parsed, err := parseManifest([]byte(gcmManifest))
	require.NoError(b, err)
	parsed.Chunks = slices.Repeat(parsed.Chunks, 2385)
	text, err := json.Marshal(parsed)
	require.NoError(b, err)
	for b.Loop() {
		_, _ = parseManifest(text)
	}
	b.ReportMetric(float64(len(text)), "manifest-bytes")
}
