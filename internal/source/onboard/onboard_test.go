package onboard

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sealed"
)

const chunkBytes, lastChunkBytes = 64 << 10, 32 << 10

// fixture is an archive with separate manifests. The AES key of a title is the SHA-256 of its directory.
type fixture struct {
	testing.TB
	config        Config
	archive       *objectstore.CountingStore
	catalogConfig archive.Config
	plaintext     []byte
}

func newFixture(t testing.TB) *fixture { return newFixtureAt(t, t.TempDir()) }

func newFixtureAt(t testing.TB, location string) *fixture {
	f := &fixture{TB: t, plaintext: make([]byte, 3*chunkBytes+lastChunkBytes), catalogConfig: archive.Config{
		Location: location, ManifestLocation: t.TempDir(), IdentityFiles: []string{filepath.Join(t.TempDir(), "key")},
	}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.plaintext)
	clear(f.plaintext[:32]) // Media files do not start with random bytes.
	secretKey, _, err := sealed.GenerateIdentity(false)
	require.NoError(t, err)
	require.NoError(t, keyfile.Create(f.catalogConfig.IdentityFiles[0], secretKey))
	identity, _ := sealed.ParseIdentity(secretKey)
	chunks, _ := objectstore.OpenExisting(f.catalogConfig.Location)
	manifests, _ := objectstore.OpenExisting(f.catalogConfig.ManifestLocation)
	f.archive = &objectstore.CountingStore{Store: chunks}
	f.config = Config{
		Archive: f.archive, Writer: sealed.Writer{Store: manifests, Recipients: []age.Recipient{identity.Recipient}},
		ChunkPattern: "part-*", AssociatedData: "{path}#{index}", Parallelism: 4, ManifestIdentities: []sealed.Identity{identity},
		GetKeys: func(_ context.Context, directory string) (Keys, error) {
			key := sha256.Sum256([]byte(directory))
			return Keys{Identities: []sealed.Identity{identity}, AESKeys: [][]byte{key[:]}}, nil
		},
	}
	return f
}

func (f *fixture) writeGCMTitle(directory string) (objects [][]byte) {
	key := sha256.Sum256([]byte(directory))
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	for index, part := range slices.Collect(slices.Chunk(f.plaintext, chunkBytes)) {
		stored := aead.Seal(nil, nil, part, fmt.Appendf(nil, "%s#%d", directory, index))
		f.writeObject(fmt.Sprint(directory, "/part-", index), stored)
		objects = append(objects, stored)
	}
	return objects
}

func (f *fixture) writeObject(name string, data []byte) {
	require.NoError(f, f.archive.Put(f.Context(), name, bytes.NewReader(data), int64(len(data))))
}

func (f *fixture) runOnboarding() map[string]Outcome {
	var mutex sync.Mutex
	outcomes := map[string]Outcome{}
	f.config.OnTitle = func(directory string, outcome Outcome, _ error) {
		mutex.Lock()
		defer mutex.Unlock()
		outcomes[directory] = outcome
	}
	require.NoError(f, Run(f.Context(), f.config))
	return outcomes
}

// writeUncheckedManifest writes what earlier releases did for a title whose end they did not authenticate.
func (f *fixture) writeUncheckedManifest() {
	const directory = "film"
	traversal, err := objectstore.NewTraversal(f.archive, nil)
	require.NoError(f, err)
	listing, err := f.config.listDirectory(f.Context(), traversal, directory, false)
	require.NoError(f, err)
	chunks, err := f.config.outlineChunks(f.Context(), directory, listing.chunkByName, false)
	require.NoError(f, err)
	missing := objectstore.Object{Name: directory + sealed.ManifestExtension}
	require.NoError(f, f.config.Writer.WriteManifest(f.Context(), missing, chunks))
}

func (f *fixture) readTitle(name string) ([]byte, error) {
	catalog, err := archive.Open(f.catalogConfig)
	require.NoError(f, err)
	file, err := catalog.OpenObject(f.Context(), name)
	require.NoError(f, err)
	return io.ReadAll(source.NewReader(f.Context(), file))
}

func TestOnboardingReadsLittleAndResumes(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("2019/gcm")
	f.writeGCMTitle("gap")
	require.NoError(t, f.archive.Delete(t.Context(), "gap/part-1"))
	require.NoError(t, f.archive.Put(t.Context(), "2019/gcm/poster-1.jpg", strings.NewReader("image"), -1))
	writer := sealed.Writer{Store: f.archive, Recipients: f.config.Writer.Recipients}
	for index, part := range slices.Collect(slices.Chunk(f.plaintext, chunkBytes)) {
		missing := objectstore.Object{Name: fmt.Sprint("age/part-", index)}
		require.NoError(t, writer.WriteAgeFile(t.Context(), missing, bytes.NewReader(part)))
		writer.Recipients = slices.Repeat(writer.Recipients[:1], 2) // The header then needs a second read.
	}
	require.Equal(t, map[string]Outcome{"2019/gcm": Written, "age": Written, "gap": Failed}, f.runOnboarding())
	require.Less(t, int(f.archive.ReadBytes.Load()), 2*(lastChunkBytes+len(f.plaintext)/100))
	f.writeGCMTitle("gap")
	require.Equal(t, map[string]Outcome{"2019/gcm": Skipped, "age": Skipped, "gap": Written}, f.runOnboarding())

	catalog, err := archive.Open(f.catalogConfig)
	require.NoError(t, err)
	var cursor string
	for _, expected := range []string{"2019/gcm.playhead", "age.playhead", "gap.playhead"} {
		var names []string
		names, cursor, err = catalog.List(t.Context(), cursor, 1)
		require.NoError(t, err)
		require.Equal(t, []string{expected}, names)
		plaintext, err := f.readTitle(expected)
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.plaintext, plaintext), expected)
	}
	require.Empty(t, cursor)
	require.Equal(t, map[string]error{"2019/": nil, "age.playhead": nil, "gap.playhead": nil},
		maps.Collect(catalog.ListDirectory(t.Context(), "")))
}

func TestWrongAssociatedDataNeverPlays(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("film")
	f.config.AssociatedData = "{path}#{index+1}"
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
	f.writeUncheckedManifest()
	_, err := f.readTitle("film.playhead")
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
}

func TestWrongTitleKeyIsNamedAndReplaced(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("intact")
	f.runOnboarding()
	f.writeGCMTitle("film")
	getRightKeys := f.config.GetKeys
	f.config.GetKeys = func(context.Context, string) (Keys, error) { return Keys{AESKeys: [][]byte{make([]byte, 32)}}, nil }
	require.Equal(t, map[string]Outcome{"film": Failed, "intact": Skipped}, f.runOnboarding())
	f.writeUncheckedManifest()
	_, err := f.readTitle("film.playhead")
	require.Equal(t, problem.WrongKey, problem.GetCode(err))

	f.config.ChecksAllKeys = true
	require.Equal(t, map[string]Outcome{"film": Failed, "intact": Skipped}, f.runOnboarding())
	f.config.GetKeys, f.config.ChunkPattern = getRightKeys, "mistyped-*"
	require.Equal(t, map[string]Outcome{"film": Failed, "intact": Skipped}, f.runOnboarding())
	f.config.ChunkPattern = "part-*"
	require.Equal(t, map[string]Outcome{"film": Written, "intact": Skipped}, f.runOnboarding())
	_, err = f.readTitle("film.playhead")
	require.NoError(t, err)
}

func TestManifestOfAPartialCopyIsReplaced(t *testing.T) {
	f := newFixture(t)
	last := f.writeGCMTitle("film")[3]
	f.writeObject("film/part-3", last[:1000])
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
	f.writeUncheckedManifest()
	f.writeObject("film/part-3", last)
	f.config.ChecksAllKeys = true
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	plaintext, err := f.readTitle("film.playhead")
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.plaintext, plaintext))
}

func TestManifestWithoutTheLaterChunksIsReplaced(t *testing.T) {
	f := newFixture(t)
	objects := f.writeGCMTitle("film")
	require.NoError(t, f.config.Archive.Delete(t.Context(), "film/part-3"))
	f.config.AssumesComplete, f.config.ChecksAllKeys = true, true
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	f.writeObject("film/part-3", objects[3])
	for _, expected := range []Outcome{Written, Skipped} {
		require.Equal(t, map[string]Outcome{"film": expected}, f.runOnboarding())
		f.writeObject("film/part-4", objects[3]) // A file after the remainder is not a chunk of the title.
	}
	plaintext, err := f.readTitle("film.playhead")
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.plaintext, plaintext))
}

func TestPartialFirstOfTwoChunksIsRefused(t *testing.T) {
	f := newFixture(t)
	f.plaintext = f.plaintext[:chunkBytes+lastChunkBytes]
	f.writeObject("film/part-0", f.writeGCMTitle("film")[0][:chunkBytes-1000])
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
}

func TestPartialMiddleChunkIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeObject("film/part-1", f.writeGCMTitle("film")[1][:1000])
	f.config.AssumesComplete = true
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
}

// writeTitleWithChunkKeys stores the title "film" with one key for each chunk.
func (f *fixture) writeTitleWithChunkKeys() (keys [][]byte) {
	for index, part := range slices.Collect(slices.Chunk(f.plaintext, chunkBytes)) {
		keys = append(keys, bytes.Repeat([]byte{byte(index)}, 32))
		block, _ := aes.NewCipher(keys[index])
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		f.writeObject(fmt.Sprint("film/part-", index), aead.Seal(nil, nil, part, fmt.Appendf(nil, "film#%d", index)))
	}
	return keys
}

func (f *fixture) requireOutcome(expected Outcome, aesKeys ...[]byte) {
	f.Helper()
	f.config.GetKeys = func(context.Context, string) (Keys, error) { return Keys{AESKeys: aesKeys}, nil }
	require.Equal(f, map[string]Outcome{"film": expected}, f.runOnboarding())
}

func TestOneKeyNeverReplacesTheRightKeysOfChunks(t *testing.T) {
	f := newFixture(t)
	keys := f.writeTitleWithChunkKeys()
	f.requireOutcome(Written, keys[3])
	f.config.ChecksAllKeys = true
	f.requireOutcome(Written, keys...)
	f.requireOutcome(Skipped, keys[3])
	f.config.ShouldReplace = true
	f.requireOutcome(Failed, keys[3])
	_, err := f.readTitle("film.playhead")
	require.NoError(t, err)
}

func TestKeysOfChunksInAnotherOrderAreRefusedAndRepaired(t *testing.T) {
	f := newFixture(t)
	keys, requireOutcome := f.writeTitleWithChunkKeys(), f.requireOutcome
	requireOutcome(Failed, keys[0], keys[2], keys[1], keys[3])
	f.writeUncheckedManifest()
	f.config.ChecksAllKeys = true
	requireOutcome(Written, keys...)
	requireOutcome(Skipped, keys[2], keys[1], keys[0], keys[3])
	f.config.ShouldReplace = true
	requireOutcome(Failed, keys[2], keys[1], keys[0], keys[3])
	_, err := f.readTitle("film.playhead")
	require.NoError(t, err)
}

func TestTitlesBelowASealedTitleAreOnboarded(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("physics/lecture")
	require.NoError(t, f.config.Writer.Store.Put(t.Context(), "physics.playhead", strings.NewReader("trailer"), -1))
	require.Equal(t, map[string]Outcome{"physics": Skipped, "physics/lecture": Written}, f.runOnboarding())
}

// etagStore is a directory that lists the results of getETag, and cannot read archivedName.
type etagStore struct {
	objectstore.Store
	getETag      func(name string) string
	archivedName string
}

func (s etagStore) Stat(ctx context.Context, name string) (objectstore.Object, error) {
	object, err := s.Store.Stat(ctx, name)
	object.Revision = s.getETag(filepath.Base(name))
	return object, err
}

func (s etagStore) ListDirectory(
	ctx context.Context, directory string, after objectstore.Entry,
) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		for entry, err := range s.Store.ListDirectory(ctx, directory, after) {
			if entry.Revision = s.getETag(entry.Name); !yield(entry, err) {
				return
			}
		}
	}
}

func (s etagStore) ReadRange(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	if object.Name == s.archivedName {
		return problem.Errorf(problem.SourceArchived, "the chunk is archived")
	}
	return s.Store.ReadRange(ctx, objectstore.Object{Name: object.Name}, buffer, offset)
}

func TestUnreadableChunkWithAnETagFailsOnlyItsTitle(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("archived")
	f.writeGCMTitle("intact")
	f.config.Archive, f.config.ChecksAllKeys = etagStore{f.archive, strings.ToUpper, "archived/part-3"}, true
	require.Equal(t, map[string]Outcome{"archived": Failed, "intact": Written}, f.runOnboarding())
}

func TestChunksWithEqualETagsAreBoundByTheirTags(t *testing.T) {
	f := newFixture(t)
	objects := f.writeGCMTitle("film")
	f.config.Archive = etagStore{Store: f.archive, getETag: func(string) string { return "constant" }}
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	f.writeObject("film/part-2", objects[1])
	_, err := f.readTitle("film.playhead")
	require.ErrorContains(t, err, "is swapped: it holds chunk 1")
}

func TestDamageToEveryChunkIsNotAWrongKey(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("film")
	f.runOnboarding()
	paths, _ := filepath.Glob(filepath.Join(f.catalogConfig.Location, "film", "*"))
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		stored[20] ^= 1
		require.NoError(t, os.WriteFile(path, stored, 0o600))
	}
	_, err := f.readTitle("film.playhead")
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	f.config.ChecksAllKeys = true
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
}

func TestChunksInS3AreOnboardedFromTheListing(t *testing.T) {
	s3test.Start(t)
	f := newFixtureAt(t, s3test.Location)
	objects := f.writeGCMTitle("film")
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	require.EqualValues(t, 256+16+len(objects[3]), f.archive.ReadBytes.Load(), "both ends of the first chunk, and the last chunk")
	requireIntact := func() {
		plaintext, err := f.readTitle("film.playhead")
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.plaintext, plaintext))
	}
	flipped := slices.Clone(objects[2])
	flipped[1000] ^= 1
	for defect, stored := range map[string][]byte{
		"is swapped: it holds chunk 0": objects[0], "is swapped: it holds chunk 1": objects[1],
		"is truncated": objects[2][:1000], "is damaged": flipped,
	} {
		f.writeObject("film/part-2", stored)
		_, err := f.readTitle("film.playhead")
		require.ErrorContains(t, err, defect)
		require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	}
	require.NoError(t, f.archive.Delete(t.Context(), "film/part-2"))
	_, err := f.readTitle("film.playhead")
	require.ErrorContains(t, err, "is missing")
	f.writeObject("film/part-2", objects[2])
	requireIntact()
	f.config.ChecksAllKeys = true
	require.Equal(t, map[string]Outcome{"film": Skipped}, f.runOnboarding())

	f.config.IsPortable, f.config.ShouldReplace = true, true
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	copied := newFixture(t)
	for index, stored := range objects {
		copied.writeObject(fmt.Sprint("film/part-", index), stored)
	}
	f.catalogConfig.Location = copied.catalogConfig.Location
	requireIntact()
}

func TestForceKeepsTheVersionOfAnUnchangedTitle(t *testing.T) {
	s3test.Start(t)
	for _, test := range []struct {
		location   string
		isPortable bool
	}{{t.TempDir(), false}, {s3test.Location, false}, {s3test.Location, true}} {
		f := newFixtureAt(t, test.location)
		statManifest := func(name string) objectstore.Object {
			object, err := sealed.StatTitle(t.Context(), f.config.Writer.Store, name+sealed.ManifestExtension)
			require.NoError(t, err)
			return object
		}
		f.writeGCMTitle("untouched")
		firstChunks, secondChunks := f.writeGCMTitle("repaired"), f.writeGCMTitle("repaired")
		f.config.IsPortable = test.isPortable
		f.runOnboarding()
		untouched, repaired := statManifest("untouched"), statManifest("repaired")

		require.NotEqual(t, firstChunks[1], secondChunks[1])
		f.writeObject("repaired/part-1", firstChunks[1])
		f.config.IsPortable, f.config.ShouldReplace = false, true
		require.Equal(t, map[string]Outcome{"untouched": Skipped, "repaired": Written}, f.runOnboarding())
		require.Equal(t, untouched, statManifest("untouched"))
		require.NotEqual(t, repaired.Revision, statManifest("repaired").Revision)
		plaintext, err := f.readTitle("repaired.playhead")
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.plaintext, plaintext))

		escrowKey, _, err := sealed.GenerateIdentity(false)
		require.NoError(t, err)
		escrow, _ := sealed.ParseIdentity(escrowKey)
		f.config.Writer.Recipients, f.config.AreRecipientsExplicit = append(f.config.Writer.Recipients, escrow.Recipient), true
		require.Equal(t, Written, f.runOnboarding()["untouched"])
		require.Equal(t, Skipped, f.runOnboarding()["untouched"])
		f.catalogConfig.IdentityFiles, f.catalogConfig.Identities = nil, []sealed.Identity{escrow}
		_, err = f.readTitle("untouched.playhead")
		require.NoError(t, err)
		f.config.Writer.Recipients = f.config.Writer.Recipients[:1]
		require.Equal(t, Written, f.runOnboarding()["untouched"])
		manifest, err := sealed.ReadManifestFile(t.Context(), f.config.Writer.Store, untouched.Name)
		require.NoError(t, err)
		_, err = manifest.OpenTitle(t.Context(), f.archive, []sealed.Identity{escrow}, nil)
		require.Equal(t, problem.WrongKey, problem.GetCode(err))
		require.Equal(t, untouched.Revision, statManifest("untouched").Revision)
	}
}

func TestPartitionsCoverEachTitleOnce(t *testing.T) {
	f, expected := newFixture(t), []string{"a", "b", "c/1", "c/2", "c/3", "d/1", "d/2/x", "d/2/y", "e/1/x"}
	for _, directory := range expected {
		f.writeGCMTitle(directory)
	}
	f.config.ShouldReplace = true
	for depth := 1; depth <= 4; depth++ {
		var actual []string
		for index := range 3 {
			f.config.Partition = Partition{Index: index, Count: 3, Depth: depth}
			outcomes := f.runOnboarding()
			require.Less(t, len(outcomes), len(expected))
			actual = slices.AppendSeq(actual, maps.Keys(outcomes))
		}
		require.ElementsMatch(t, expected, actual)
	}
}

func TestMissingLastChunkIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeGCMTitle("film")
	require.NoError(t, f.archive.Delete(t.Context(), "film/part-3"))
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
}

var testKey = strings.Repeat("07", 32)

func TestKeySources(t *testing.T) {
	const directory = "caf\u00e9, $(false)"
	table, err := ReadKeyTable(strings.NewReader("\ufefftitle,key\r\n\"./cafe\u0301, $(false)/\", " + testKey + " ,\r\n\r\n"))
	require.NoError(t, err)
	command := KeyCommand(`test "$1" = '` + directory + `' && echo ` + testKey)
	for _, getKeys := range []func(context.Context, string) (Keys, error){table.GetKeys, command.GetKeys} {
		keys, err := getKeys(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, [][]byte{bytes.Repeat([]byte{7}, 32)}, keys.AESKeys)
		_, err = getKeys(t.Context(), "other")
		require.Error(t, err)
	}
	_, err = ReadKeyTable(strings.NewReader("a," + testKey + "\nb,secret"))
	require.ErrorContains(t, err, "line 2")
	require.NotContains(t, err.Error(), "secret")
}

func TestKeyTableDelimiters(t *testing.T) {
	for delimiter, directory := range map[string]string{",": "a;b", ";": "Smith, 2019", "\t": "a, b; c"} {
		text := "Export, May\ntitle|key\n" + directory + "|" + testKey + "|\"" + testKey + "\"|\n"
		table, err := ReadKeyTable(strings.NewReader(strings.ReplaceAll(text, "|", delimiter)))
		require.NoError(t, err)
		require.Len(t, table[directory].AESKeys, 2, "delimiter %q", delimiter)
	}
	_, err := ReadKeyTable(strings.NewReader("film " + testKey))
	require.ErrorContains(t, err, "separated by a comma")
}

func TestKeyTableLineEnds(t *testing.T) {
	for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
		table, err := ReadKeyTable(strings.NewReader("a," + testKey + lineEnd + " b ," + strings.Repeat("08", 32) + lineEnd))
		require.NoError(t, err)
		require.Equal(t, [][]byte{bytes.Repeat([]byte{7}, 32)}, table["a"].AESKeys)
		require.Equal(t, [][]byte{bytes.Repeat([]byte{8}, 32)}, table["b"].AESKeys)
		_, err = ReadKeyTable(strings.NewReader("title,key" + lineEnd + "a,mistyped," + testKey))
		require.ErrorContains(t, err, "line 2")
	}
}

func FuzzReadKeyTable(f *testing.F) {
	f.Add("film," + testKey)
	f.Fuzz(func(t *testing.T, text string) {
		table, _ := ReadKeyTable(strings.NewReader(text))
		for _, keys := range table {
			for _, key := range keys.AESKeys {
				require.Len(t, key, 32)
			}
		}
	})
}

// BenchmarkOnboarding reports the share of the bytes of 10,000 titles that onboarding reads.
func BenchmarkOnboarding(b *testing.B) {
	const titleCount = 10_000
	f := newFixture(b)
	for index := range titleCount {
		f.writeGCMTitle(fmt.Sprint(index/100, "/", index))
	}
	for b.Loop() {
		f.config.Writer.Store, _ = objectstore.OpenExisting(b.TempDir())
		outcomes := f.runOnboarding()
		require.Len(b, outcomes, titleCount)
		for _, outcome := range outcomes {
			require.Equal(b, Written, outcome)
		}
	}
	b.ReportMetric(100*float64(f.archive.ReadBytes.Load())/float64(b.N*titleCount*len(f.plaintext)), "%read")
}

func TestManifestInTheArchiveTakesPrecedence(t *testing.T) {
	f := newFixture(t)
	f.config.HasSeparateManifests = true
	f.writeGCMTitle("film")
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())

	separate := f.config
	f.plaintext[100]++
	f.writeGCMTitle("film")
	f.config.Writer.Store, f.config.HasSeparateManifests = f.archive, false
	require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
	plaintext, err := f.readTitle("film.playhead")
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.plaintext, plaintext))

	f.config, f.config.ShouldReplace = separate, true
	require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
}

func TestPreallocatedChunkIsRefusedAndItsManifestRepaired(t *testing.T) {
	for _, unwrittenHalf := range []int{0, 1} {
		f := newFixture(t)
		complete := f.writeGCMTitle("film")[1]
		partial := slices.Clone(complete)
		clear(partial[unwrittenHalf*len(partial)/2:][:len(partial)/2])
		f.writeObject("film/part-1", partial)
		require.Equal(t, map[string]Outcome{"film": Failed}, f.runOnboarding())
		f.writeUncheckedManifest()
		f.writeObject("film/part-1", complete)
		f.config.ChecksAllKeys = true
		require.Equal(t, map[string]Outcome{"film": Written}, f.runOnboarding())
		_, err := f.readTitle("film.playhead")
		require.NoError(t, err)
	}
}
