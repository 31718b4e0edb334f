package archive

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	testChunkBytes = 300_001
	// These are the usual sizes of one read of a directory and of S3.
	localBlockBytes, remoteBlockBytes = 256 << 10, 1 << 20
)

// fixture is an archive with one identity.
type fixture struct {
	testing.TB
	config Config
	writer sealed.Writer
}

func newFixture(t testing.TB, location string) *fixture {
	store, err := objectstore.Open(objectstore.Config{Location: location, MayBeEmpty: true})
	require.NoError(t, err)
	identityFile, recipient := createIdentity(t, false)
	return &fixture{
		TB: t, config: Config{Location: location, IdentityFiles: []string{identityFile}},
		writer: sealed.Writer{Store: store, Recipients: []age.Recipient{recipient}},
	}
}

func createIdentity(t testing.TB, isPostQuantum bool) (string, age.Recipient) {
	secretKey, publicKey, err := sealed.GenerateIdentity(isPostQuantum)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "identity")
	require.NoError(t, keyfile.Create(path, secretKey))
	recipient, err := sealed.ParseRecipient(publicKey)
	require.NoError(t, err)
	return path, recipient
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (f *fixture) writeObject(name string, data []byte) {
	require.NoError(f, f.writer.Store.Put(f.Context(), name, bytes.NewReader(data), int64(len(data))))
}

func (f *fixture) readObject(name string) []byte {
	object, err := f.writer.Store.Stat(f.Context(), name)
	require.NoError(f, err)
	data, err := objectstore.ReadBytes(f.Context(), f.writer.Store, object, 0, object.Size)
	require.NoError(f, err)
	return data
}

func (f *fixture) statReplaced(name string) objectstore.Object {
	replaced, err := objectstore.StatReplaced(f.Context(), f.writer.Store, name)
	require.NoError(f, err)
	return replaced
}

// writeTitle stores plaintext in the format that the extension of name selects.
func (f *fixture) writeTitle(name string, plaintext []byte) {
	switch filepath.Ext(name) {
	case sealed.ManifestExtension:
		require.NoError(f, f.writer.WriteChunkedTitle(f.Context(), f.statReplaced(name), bytes.NewReader(plaintext), testChunkBytes))
	case sealed.AgeExtension:
		require.NoError(f, f.writer.WriteAgeFile(f.Context(), f.statReplaced(name), bytes.NewReader(plaintext)))
	default:
		f.writeObject(name, plaintext)
	}
}

func (f *fixture) listChunkNames(manifestName string) []string {
	names, err := sealed.ListChunkNames(f.Context(), f.writer.Store, manifestName)
	require.NoError(f, err)
	return names
}

// openCatalog returns a catalog with empty caches.
func (f *fixture) openCatalog() *Catalog {
	catalog, err := Open(f.config)
	require.NoError(f, err)
	return catalog
}

func (f *fixture) openTitle(name string) (source.File, error) {
	catalog := f.openCatalog()
	revision, err := catalog.GetRevision(f.Context(), name)
	if err != nil {
		return nil, err
	}
	return catalog.Open(f.Context(), name, revision)
}

func (f *fixture) readTitle(name string) ([]byte, error) {
	opened, err := f.openTitle(name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(source.NewReader(f.Context(), opened))
}

func (f *fixture) requireContent(name string, expected []byte) {
	f.Helper()
	actual, err := f.readTitle(name)
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, actual), "content of %s differs", name)
}

func (f *fixture) requireReadError(name string, code problem.Code, text string) {
	f.Helper()
	_, err := f.readTitle(name)
	requireProblem(f, err, code, text)
}

func (f *fixture) listTitles(limit int) (titles []string) {
	for cursor := ""; ; {
		// Each page comes from a new catalog, as from another gateway.
		names, nextCursor, err := f.openCatalog().List(f.Context(), cursor, limit)
		require.NoError(f, err)
		require.LessOrEqual(f, len(names), limit)
		if titles, cursor = append(titles, names...), nextCursor; cursor == "" {
			return titles
		}
	}
}

func (f *fixture) listTree(directory string) (titles []string) {
	for name, err := range f.openCatalog().ListDirectory(f.Context(), directory) {
		require.NoError(f, err)
		if name[len(name)-1] == '/' {
			titles = append(titles, f.listTree(name)...)
		} else {
			titles = append(titles, name)
		}
	}
	return titles
}

func requireProblem(t testing.TB, err error, code problem.Code, text string) {
	t.Helper()
	require.ErrorContains(t, err, text)
	require.Equal(t, code, problem.GetCode(err), err)
}

func getCatalog(opened source.File) *Catalog {
	if stamped, isStamped := opened.(stampedFile); isStamped {
		return stamped.catalog
	}
	return opened.(*file).catalog
}

func getReadBytes(opened source.File) int {
	return int(getCatalog(opened).store.(*objectstore.CountingStore).ReadBytes.Load())
}
