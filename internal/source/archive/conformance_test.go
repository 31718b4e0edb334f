package archive

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/sealed"
)

var nameOfEachFormat = []string{"film.mp4", "film.mp4.age", "film.playhead"}

// conformanceTests must pass on every kind of store.
var conformanceTests = map[string]func(*testing.T, *fixture){
	"RandomRanges": testRandomRanges, "BoundarySizes": testBoundarySizes, "ReadsOnlyNeededBytes": testReadsOnlyNeededBytes,
	"Replacement": testReplacement, "DamagedAgeFile": testDamagedAgeFile, "ChunkDefects": testChunkDefects,
	"ExistingChunks": testExistingChunks, "IdentityRotation": testIdentityRotation, "Listing": testListing,
	"Sidecars": testSidecars, "Rekey": testRekey, "SharedChunkReads": testSharedChunkReads,
	"ChangeAfterAuthentication": testChangeAfterAuthentication, "SharedManifest": testSharedManifest,
	"SidecarRevision": testSidecarRevision, "IsEncrypted": testIsEncrypted, "UncachedCiphertext": testUncachedCiphertext,
	"ConditionalReplacement": testConditionalReplacement, "Pass": testPass, "PassOverDamage": testPassOverDamage,
	"StoredDigests": testStoredDigests, "IntactBlocksBesideDamage": testIntactBlocksBesideDamage,
}

func TestDirectoryConformance(t *testing.T) {
	for name, run := range conformanceTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, newFixture(t, t.TempDir()))
		})
	}
}

func testRandomRanges(t *testing.T, f *fixture) {
	plaintext := generateBytes(1, 2_200_000)
	f.config.CacheBytes = 4 * localBlockBytes
	if f.writer.Store.IsRemote() {
		f.config.CacheBytes = 16 * remoteBlockBytes
	}
	for _, name := range nameOfEachFormat {
		f.writeTitle(name, plaintext)
		opened, err := f.openTitle(name)
		require.NoError(t, err)
		require.Equal(t, name != "film.mp4", opened.IsEncrypted())
		rapid.Check(t, func(t *rapid.T) {
			offset := rapid.Int64Range(0, opened.Size()+10).Draw(t, "offset")
			length := rapid.IntRange(1, 400_000).Draw(t, "length")
			expected, actual := make([]byte, length), make([]byte, length)
			expectedCount, expectedErr := bytes.NewReader(plaintext).ReadAt(expected, offset)
			count, err := opened.ReadAt(t.Context(), actual, offset)
			require.Equal(t, expectedErr, err)
			require.True(t, bytes.Equal(expected[:expectedCount], actual[:count]))
			clear(actual)
			count, err = opened.NewSparseReader(t.Context()).ReadAt(actual, offset)
			require.Equal(t, expectedErr, err)
			require.True(t, bytes.Equal(expected[:expectedCount], actual[:count]))
			require.LessOrEqual(t, getCatalog(opened).blocks.GetUsedBytes(), f.config.CacheBytes)
		})
	}
}

func testBoundarySizes(_ *testing.T, f *fixture) {
	for _, boundary := range []int{1, sealed.AgeUnitBytes, localBlockBytes, testChunkBytes} {
		for size := boundary - 1; size <= boundary+1; size++ {
			for _, name := range nameOfEachFormat {
				if size > 0 || !sealed.IsManifestName(name) {
					f.writeTitle(name, generateBytes(2, size))
					f.requireContent(name, generateBytes(2, size))
				}
			}
		}
	}
}

func testReadsOnlyNeededBytes(t *testing.T, f *fixture) {
	for _, name := range nameOfEachFormat {
		f.writeTitle(name, generateBytes(3, 12<<20))
		opened, err := f.openTitle(name)
		require.NoError(t, err)
		for range 20 {
			_, err = opened.ReadAt(t.Context(), make([]byte, 100), 5_000_000)
			require.NoError(t, err)
		}
		maxBytes := 2 * localBlockBytes
		if f.writer.Store.IsRemote() {
			maxBytes = 2*remoteBlockBytes + remoteReadAheadBytes/2
		}
		require.Positive(t, getReadBytes(opened))
		require.Less(t, getReadBytes(opened), maxBytes, name)
	}
}

func testReplacement(t *testing.T, f *fixture) {
	for _, name := range []string{"film.mp4", "film.mp4.age"} {
		f.writeTitle(name, generateBytes(4, 1<<20))
		catalog := f.openCatalog()
		revision, err := catalog.GetRevision(t.Context(), name)
		require.NoError(t, err)
		opened, err := catalog.Open(t.Context(), name, revision)
		require.NoError(t, err)

		f.writeTitle(name, generateBytes(5, 1<<20))
		_, err = opened.ReadAt(t.Context(), make([]byte, 10), 500_000)
		requireProblem(t, err, problem.VersionGone, name)
		_, err = catalog.Open(t.Context(), name, revision)
		requireProblem(t, err, problem.VersionGone, name)
		f.requireContent(name, generateBytes(5, 1<<20))
	}
	_, err := f.openCatalog().Open(t.Context(), "deleted.mp4", "revision")
	requireProblem(t, err, problem.SourceUnavailable, "deleted.mp4")
	f.requireReadError("absent.mp4", problem.TitleNotFound, "absent.mp4")
}

func flipBit(data []byte, offset int) []byte {
	flipped := slices.Clone(data)
	flipped[offset] ^= 1
	return flipped
}

func testDamagedAgeFile(_ *testing.T, f *fixture) {
	f.writeTitle("film.age", generateBytes(6, 5*sealed.AgeUnitBytes))
	stored := f.readObject("film.age")
	const storedUnitBytes = sealed.AgeUnitBytes + 16
	for _, removedBytes := range []int{1, storedUnitBytes - 16, storedUnitBytes - 3, storedUnitBytes, 5 * storedUnitBytes} {
		f.writeObject("film.age", stored[:len(stored)-removedBytes])
		f.requireReadError("film.age", problem.SourceDamaged, "truncated")
	}
	f.writeObject("film.age", flipBit(stored, 100_000))
	f.requireReadError("film.age", problem.SourceDamaged, "damaged chunk")
	f.writeObject("film.age", flipBit(stored, 0))
	f.requireReadError("film.age", problem.SourceDamaged, "no valid age header")
	f.writeObject("film.age", []byte("-----BEGIN AGE ENCRYPTED FILE-----\n"))
	f.requireReadError("film.age", problem.UnsupportedMedia, "--armor")
	f.writeObject("without-extension", stored)
	f.requireContent("without-extension", generateBytes(6, 5*sealed.AgeUnitBytes))
}

func testIdentityRotation(t *testing.T, f *fixture) {
	plaintext := generateBytes(13, 1000)
	f.writeTitle("old.playhead", plaintext)
	newIdentityFile, newRecipient := createIdentity(t, true)
	f.writer.Recipients = []age.Recipient{newRecipient}
	for _, name := range []string{"new.age", "new.playhead"} {
		f.writeTitle(name, plaintext)
		f.requireReadError(name, problem.WrongKey, name)
	}
	f.config.IdentityFiles = append(f.config.IdentityFiles, newIdentityFile)
	for _, name := range []string{"old.playhead", "new.age", "new.playhead"} {
		f.requireContent(name, plaintext)
	}
}

func testListing(t *testing.T, f *fixture) {
	require.Empty(t, f.listTitles(10))
	titles := []string{
		"a b+ü%.mp4", "a.mp4", "a/1.mkv", "a/deep/2.ts.age", "a/z.mp4", "a0.mp4", "b.playhead", "c/d.playhead", "c:d.mp4", "e/f.mp4",
	}
	unlisted := []string{"a/n.PDF", "a.json", "README", "e/x.pdf.age", "e/chunk-7.age", "e/0001.age", "e/f.mp4.002.age", "e/1.bin"}
	titles = append(titles, "e/Lecture 7.age", "e/talk.MP3")
	others := []string{".hidden.mp4", ".trash/x.mp4", "a.en.srt", "a/1.VTT", "b.srt.age"}
	for _, name := range slices.Concat(titles, others, unlisted) {
		f.writeTitle(name, []byte(name))
	}
	for _, limit := range []int{1, 2, 3, len(titles), 100} {
		require.ElementsMatch(t, titles, f.listTitles(limit), "limit %d", limit)
	}
	require.ElementsMatch(t, titles, f.listTree(""))
	require.Empty(t, slices.Concat(f.listTree("../"), f.listTree(".trash/"), f.listTree("a.mp4/"), f.listTree("missing/")))
	for _, name := range titles {
		f.requireContent(name, []byte(name))
	}
	for _, name := range append(others, "a", "a/", "", "/a.mp4", "a/../a.mp4", "../outside-prefix") {
		f.requireReadError(name, problem.TitleNotFound, name)
	}
	_, cursor, err := f.openCatalog().List(t.Context(), "", len(titles))
	require.NoError(t, err)
	require.Empty(t, cursor)
	_, _, err = f.openCatalog().List(t.Context(), "not a cursor", 1)
	require.ErrorContains(t, err, "malformed")
}
