package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

func testRekey(t *testing.T, f *fixture) {
	const name = "2019/film.playhead"
	plaintext := generateBytes(1, 2*testChunkBytes)
	f.writeTitle(name, plaintext)
	f.writeTitle("single.mp4.age", plaintext)
	getRevision := func() string {
		revision, err := f.openCatalog().GetRevision(t.Context(), name)
		require.NoError(t, err)
		return revision
	}
	revision, chunkName := getRevision(), "2019/"+f.listChunkNames(name)[0]
	chunk, identityFiles := f.readObject(chunkName), f.config.IdentityFiles
	for _, isPostQuantum := range []bool{true, false} {
		identityFile, recipient := createIdentity(t, isPostQuantum)
		identityFiles, f.writer.Recipients = append([]string{identityFile}, identityFiles...), []age.Recipient{recipient}
		identities, err := sealed.LoadIdentities(identityFiles)
		require.NoError(t, err)
		ownerConfig, readerConfig := f.config, f.config
		ownerConfig.IdentityFiles, readerConfig.IdentityFiles = identityFiles, identityFiles[:1]
		owner, reader := startWorker(t, ownerConfig), startWorker(t, readerConfig)
		reader.client.SetPeers(reader.address, []string{owner.address})
		_, err = owner.Open(t.Context(), name, revision)
		require.NoError(t, err)
		for _, expectsRewrite := range []bool{true, false} {
			results := make(chan string, 10)
			require.NoError(t, sealed.Rekeyer{
				Source: f.writer.Store, Recipients: f.writer.Recipients, Current: identities[0], OtherIdentities: identities[1:],
				Parallelism: 2,
				OnFile:      func(name string, isRewritten bool, err error) { results <- fmt.Sprint(name, isRewritten, err) },
			}.Run(t.Context()))
			require.Len(t, results, 2)
			require.ElementsMatch(t, []string{<-results, <-results},
				[]string{fmt.Sprint(name, expectsRewrite, nil), fmt.Sprint("single.mp4.age", false, sealed.ErrNeedsReseal)})
		}
		_, err = reader.Open(t.Context(), name, revision)
		require.NoError(t, err, "the owner has cached the manifest under the old key")
		f.requireReadError(name, problem.WrongKey, name)
		f.config.IdentityFiles = []string{identityFile}
		f.requireContent(name, plaintext)
		require.Equal(t, revision, getRevision())
		require.True(t, bytes.Equal(chunk, f.readObject(chunkName)))
	}
	f.writeTitle(name, plaintext[1:])
	require.NotEqual(t, revision, getRevision())
}

func testConditionalReplacement(t *testing.T, f *fixture) {
	const name = "film.mp4.age"
	for _, size := range []int{100, 33 << 20} { // The larger takes two parts in S3.
		replaced, plaintext := f.statReplaced(name), generateBytes(1, size)
		require.NoError(t, f.writer.WriteAgeFile(t.Context(), replaced, bytes.NewReader(plaintext)))
		require.ErrorIs(t, f.writer.WriteAgeFile(t.Context(), replaced, bytes.NewReader(plaintext[1:])), objectstore.ErrChanged)
		f.requireContent(name, plaintext)
	}
}

// lossyStore is a remote store that repeats each replacement, as after a lost response.
type lossyStore struct{ objectstore.Store }

func (lossyStore) IsRemote() bool { return true }

func (s lossyStore) Replace(ctx context.Context, replaced objectstore.Object, content io.Reader) error {
	return cmp.Or(s.Store.Replace(ctx, replaced, content), objectstore.ErrChanged)
}

func TestOwnWriteIsNoConflict(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.writer.Store = lossyStore{f.writer.Store}
	for _, name := range nameOfEachFormat {
		f.writeTitle(name, generateBytes(1, 10_000))
	}
}

func TestRekeyWithoutManifestsReportsThatAnAgeFileMayBeAChunk(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.writeTitle("film/part-00.age", []byte("chunk"))
	identityFile, recipient := createIdentity(t, false)
	identities, err := sealed.LoadIdentities(append([]string{identityFile}, f.config.IdentityFiles...))
	require.NoError(t, err)
	var fileErr error
	require.NoError(t, sealed.Rekeyer{
		Source: f.writer.Store, Recipients: []age.Recipient{recipient}, Current: identities[0], OtherIdentities: identities[1:],
		SuspectsOtherManifests: true, Parallelism: 1, OnFile: func(_ string, _ bool, err error) { fileErr = err },
	}.Run(t.Context()))
	require.ErrorContains(t, fileErr, "--manifests")
}
