package e2e

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/source/s3test"
)

// writeGCMChunks splits clear.mp4 into AES-256-GCM chunks in directory, and returns their key file.
func writeGCMChunks(t *testing.T, archive sampleArchive, directory string) string {
	return writeGCMChunksOfSize(t, archive, directory, 200_000)
}

func writeGCMChunksOfSize(t *testing.T, archive sampleArchive, directory string, chunkBytes int) string {
	plaintext, err := os.ReadFile(archive.getPath("clear.mp4"))
	require.NoError(t, err)
	key := slices.Repeat([]byte{7}, 32)
	block, err := aes.NewCipher(key)
	require.NoError(t, err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(archive.getPath(directory), 0o700))
	for index, part := range slices.Collect(slices.Chunk(plaintext, chunkBytes)) {
		path := archive.getPath(fmt.Sprintf("%s/part%d", directory, index))
		require.NoError(t, os.WriteFile(path, aead.Seal(nil, nil, part, nil), 0o600))
	}
	keyFile := filepath.Join(t.TempDir(), "aes.keys")
	require.NoError(t, os.WriteFile(keyFile, hex.AppendEncode(nil, key), 0o600))
	return keyFile
}

func requireListedTitlesPlay(t *testing.T, gateway *client.Client, expectedNames ...string) {
	list, err := gateway.ListTitles(t.Context(), client.ListOptions{})
	require.NoError(t, err)
	var names []string
	for _, title := range list.Titles {
		names = append(names, title.Name)
		bodies, err := fetchTitle(t, gateway, title.ID)
		require.NoError(t, err, title.Name)
		require.Len(t, bodies, 16)
	}
	require.ElementsMatch(t, expectedNames, names)
}

func TestTitlesPlayFromS3(t *testing.T) {
	requirePrograms(t, "weed")
	if delegateToProcess(t) {
		return
	}
	s3test.Start(t)
	archive := writeSampleArchive(t)
	sealArguments := []string{"seal", "--identity", archive.identityFile, archive.getPath("clear.mp4")}
	runProgram(t, playheadPath, append(sealArguments, s3test.Location+"/single.mp4.age")...)
	runProgram(t, playheadPath, append(sealArguments, s3test.Location+"/2019/chunked.playhead", "--chunk-size", "256KiB")...)
	arguments := []string{
		s3test.Location, "--identity", archive.identityFile, "--worker-slots", "2", "--cold-tier", s3test.Location + "-cold",
	}
	cluster := startCluster(t, arguments...)
	requireListedTitlesPlay(t, &client.Client{BaseURL: cluster.Gateways[0]}, "single.mp4.age", "2019/chunked.playhead")
	require.NoError(t, cluster.Stop())
	moveAllSegments(t, cluster.DataDirectory, arguments...)
	startClusterIn(t, cluster.DataDirectory, arguments...)
	requirePurgeEmptiesColdTier(t, cluster.DataDirectory, s3test.Location+"-cold", "single.mp4.age", "2019")
}

func TestChunkedTitlesPlayAndNameASwappedChunk(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunks(t, archive, "existing"), archive.getPath("existing.playhead"))
	gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}
	requireListedTitlesPlay(t, gateway, "clear.mp4", "sealed.mp4.age", "existing.playhead")

	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile, "--chunk-size", "256KiB",
		archive.getPath("existing.playhead"), archive.getPath("swapped.playhead"))
	chunks, err := filepath.Glob(archive.getPath("swapped/*"))
	require.NoError(t, err)
	middle := len(chunks) / 2
	require.NoError(t, os.Remove(chunks[middle]))
	require.NoError(t, os.Link(chunks[middle-1], chunks[middle]))
	_, err = fetchTitle(t, gateway, "swapped.playhead")
	requireProblemCode(t, "source_damaged", err)
	require.ErrorContains(t, err, filepath.Base(chunks[middle])+`") is swapped`)
}

func TestManifestRefusesChunksWithoutTheFirstOrLast(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	arguments := []string{"manifest", "--force", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunks(t, archive, "film"), archive.getPath("film.playhead")}
	chunks, err := os.ReadDir(archive.getPath("film"))
	require.NoError(t, err)
	for index, expected := range map[int]string{0: "chunk 0 may be missing", len(chunks) - 1: "is the last chunk"} {
		path := archive.getPath(fmt.Sprint("film/part", index))
		require.NoError(t, os.Rename(path, archive.getPath("removed")))
		require.Contains(t, runFailingProgram(t, arguments...), expected)
		require.Contains(t, runFailingProgram(t, append(arguments, fmt.Sprint("--chunk-count=", len(chunks)))...), "but found")
		runProgram(t, playheadPath, append(arguments, fmt.Sprint("--chunk-count=", len(chunks)-1))...)
		require.NoError(t, os.Rename(archive.getPath("removed"), path))
	}
}

func TestOnboardedTitlePlaysWithSeparateManifests(t *testing.T) {
	t.Parallel()
	archive, manifests := writeSampleArchive(t), t.TempDir()
	arguments := []string{"onboard", archive.directory, "--chunks", "part*", "--manifests", manifests,
		"--identity", archive.identityFile, "--key-command", "cat " + writeGCMChunks(t, archive, "film")}
	require.Contains(t, runProgram(t, playheadPath, arguments...), "1 written, 0 skipped")
	require.Contains(t, runProgram(t, playheadPath, arguments...), "0 written, 1 skipped")
	require.NoFileExists(t, archive.getPath("film.playhead"))
	cluster := startCluster(t, append(archive.getUpArguments(), "--manifests", manifests)...)
	requireListedTitlesPlay(t, &client.Client{BaseURL: cluster.Gateways[0]}, "clear.mp4", "sealed.mp4.age", "film.playhead")
}

func TestOnboardedTitleSurvivesKeyRotationAndEndsWithItsChunks(t *testing.T) {
	t.Parallel()
	archive, manifests, dataDirectory := writeSampleArchive(t), t.TempDir(), t.TempDir()
	runProgram(t, playheadPath, "onboard", archive.directory, "--chunks", "part*", "--manifests", manifests,
		"--identity", archive.identityFile, "--aes-keys", writeGCMChunks(t, archive, "film"))
	cluster := startClusterIn(t, dataDirectory, archive.directory, "--manifests", manifests, "--identity", archive.identityFile)
	before, err := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, "film.playhead")
	require.NoError(t, err)

	newKey := filepath.Join(t.TempDir(), "key")
	runProgram(t, playheadPath, "keygen", newKey)
	require.Contains(t, runProgram(t, playheadPath, "rekey", archive.directory, "--manifests", manifests,
		"--exclude", "sealed.mp4.age", "-i", newKey, "-i", archive.identityFile), "1 rekeyed")
	restartCluster := func() {
		require.NoError(t, cluster.Stop())
		cluster = startClusterIn(t, dataDirectory, archive.directory, "--manifests", manifests, "--identity", newKey)
	}
	paths := append(slices.Collect(maps.Keys(before)), "/v1/titles/film.playhead")
	waitForStatus := func(expected int, paths ...string) {
		t.Helper()
		for _, path := range paths {
			hasStatus := func() bool { return sendRequest(t, http.MethodGet, cluster.Gateways[0]+path, nil).Status == expected }
			require.Eventually(t, hasStatus, changeTimeout, serverPollInterval, path)
		}
	}
	chunks, removed := archive.getPath("film"), archive.getPath(".removed")
	restartCluster()
	require.NoError(t, os.Rename(chunks, removed))
	waitForStatus(http.StatusNotFound, paths...)
	require.NoError(t, os.Rename(removed, chunks))
	waitForStatus(http.StatusOK, paths...)

	runProgram(t, playheadPath, "purge", "--data-dir", dataDirectory, "film.playhead")
	_, err = fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, "film.playhead")
	require.NoError(t, err, "the new key alone opens the title")
	require.NoError(t, os.Rename(chunks, removed))
	runProgram(t, playheadPath, "purge", "--data-dir", dataDirectory, "film.playhead")
	require.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles/film.playhead", nil).Status)
}

func TestResealingKeepsTheChunksOfTheArchive(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	title := archive.getPath("film.playhead")
	runProgram(t, playheadPath, "manifest", "-i", archive.identityFile, "--aes-keys", writeGCMChunks(t, archive, "film"), title)
	before, _ := filepath.Glob(archive.getPath("film/part*"))
	runProgram(t, playheadPath, "seal", "--force", "-i", archive.identityFile, title, title)
	after, _ := filepath.Glob(archive.getPath("film/part*"))
	require.NotEmpty(t, after)
	require.Equal(t, before, after)
}
