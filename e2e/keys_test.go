package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/keyfile"
)

func TestKeysRotateAndWrongKeysStopTheNode(t *testing.T) {
	t.Parallel()
	archive, dataDirectory := writeSampleArchive(t), t.TempDir()
	playTitle := func(id string, arguments ...string) map[string][]byte {
		cluster := startClusterIn(t, dataDirectory, arguments...)
		bodies, err := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, id)
		require.NoError(t, err)
		require.NoError(t, cluster.Stop())
		return bodies
	}
	before := playTitle("sealed.mp4.age", archive.getUpArguments()...)

	wrongIdentityFile, wrongSegmentKeysFile := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "keys")
	runProgram(t, playheadPath, "keygen", wrongIdentityFile)
	runProgram(t, playheadPath, "keygen", "--kind", "segment", wrongSegmentKeysFile)
	requireStartFailure(t, "wrong key: --identity", dataDirectory, archive.directory, "--identity", wrongIdentityFile)
	requireStartFailure(t, "wrong key: --segment-keys", dataDirectory,
		append(archive.getUpArguments(), "--segment-keys", wrongSegmentKeysFile)...)

	archive.sealCopy(t, archive.identityFile, "old-key.playhead")
	for _, step := range []string{"--add", "--promote"} {
		runProgram(t, playheadPath, "keygen", step, archive.identityFile)
		runProgram(t, playheadPath, "keygen", step, "--kind", "segment", filepath.Join(dataDirectory, "segment.keys"))
	}
	archive.sealCopy(t, archive.identityFile, "new-key.mp4.age")
	gateway := &client.Client{BaseURL: startClusterIn(t, dataDirectory, archive.getUpArguments()...).Gateways[0]}
	after, err := fetchTitle(t, gateway, "sealed.mp4.age")
	require.NoError(t, err)
	require.True(t, reflect.DeepEqual(before, after), "segments sealed with the old key changed")
	requireListedTitlesPlay(t, gateway, "clear.mp4", "sealed.mp4.age", "old-key.playhead", "new-key.mp4.age")
}

func TestSegmentKeysRotateByRollingRestart(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	cluster := startCluster(t, append(archive.getUpArguments(), "--gateways=2", "--workers=2", "--restart=false")...)
	title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(t.Context(), "sealed.mp4.age")
	require.NoError(t, err)
	var paths []string
	for _, step := range []string{"--add", "--promote"} {
		runProgram(t, playheadPath, "keygen", step, "--kind", "segment", filepath.Join(cluster.DataDirectory, "segment.keys"))
		for _, name := range []string{"worker-0", "gateway-0", "worker-1", "gateway-1"} {
			require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGTERM))
			node, err := cluster.StartNode(name)
			require.NoError(t, err)
			waitUntilNodeIsReady(t, node)
			paths = append(paths, title.Renditions[0].FormatSegmentURL(len(paths)))
			for _, path := range paths {
				for _, gatewayURL := range cluster.Gateways {
					require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, gatewayURL+path, nil).Status, "%s %s", step, name)
				}
			}
		}
	}
}

func TestResealingLeavesNoChunkUnderTheOldKey(t *testing.T) {
	t.Parallel()
	directory, keys := t.TempDir(), t.TempDir()
	oldKey, newKey, input := filepath.Join(keys, "old"), filepath.Join(keys, "new"), filepath.Join(keys, "input")
	require.NoError(t, os.WriteFile(input, make([]byte, 2500), 0o600))
	runProgram(t, playheadPath, "keygen", oldKey)
	runProgram(t, playheadPath, "keygen", newKey)
	title, foreignChunk := filepath.Join(directory, "film.playhead"), filepath.Join(directory, "film", "segments-00000.age")
	runProgram(t, playheadPath, "seal", "-i", oldKey, "--chunk-size=1KiB", input, title)
	listChunks := func() []string {
		chunks, _ := filepath.Glob(filepath.Join(directory, "film", "playhead-*.age"))
		return chunks
	}
	keptChunks := listChunks()
	runProgram(t, playheadPath, "seal", "-i", oldKey, "--chunk-size=1KiB", "--force", "--keep-chunks", input, title)
	require.NoError(t, os.WriteFile(foreignChunk, nil, 0o600))
	require.Len(t, listChunks(), 6)

	reseal := exec.Command(playheadPath, "seal", "-i", newKey, "-i", oldKey, "--chunk-size=1KiB", "--force", title, title)
	output, err := reseal.CombinedOutput()
	require.NoError(t, err, "%s", output)
	keptPrefix := strings.TrimSuffix(filepath.Base(keptChunks[0]), "00000.age")
	require.Contains(t, string(output), `Kept 3 old chunks: "film/`+keptPrefix+`*"`)
	for _, path := range keptChunks {
		require.NoError(t, os.Remove(path))
	}
	require.Len(t, listChunks(), 3)
	require.FileExists(t, foreignChunk)
	for _, path := range append(listChunks(), title) {
		require.Contains(t, runFailingProgram(t, "seal", "-i", oldKey, path, input+".age"), "wrong key")
	}
	runProgram(t, playheadPath, "seal", "-i", newKey, title, input+".age")
}

func TestLostSegmentKeyIsReportedAndPurged(t *testing.T) {
	t.Parallel()
	archive, dataDirectory, keys := writeSampleArchive(t), t.TempDir(), t.TempDir()
	oldFile, newFile := filepath.Join(keys, "old"), filepath.Join(keys, "new")
	lostID := strings.TrimSpace(runProgram(t, playheadPath, "keygen", "--kind", "segment", oldFile))
	runProgram(t, playheadPath, "keygen", "--kind", "segment", newFile)
	require.NoError(t, keyfile.Append(t.Context(), newFile, "lost "+lostID))
	archive.sealCopy(t, archive.identityFile, "later.age")
	cluster := startClusterIn(t, dataDirectory, append(archive.getUpArguments(), "--segment-keys", oldFile)...)
	getStatus := func(id string) int {
		return sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles/"+id, nil).Status
	}
	require.Equal(t, http.StatusOK, getStatus("sealed.mp4.age"))
	require.NoError(t, cluster.Stop())

	cluster = startClusterIn(t, dataDirectory, append(archive.getUpArguments(), "--segment-keys", newFile)...)
	waitForFault(t, cluster, "purge --segment-key "+lostID, true)
	require.Equal(t, http.StatusOK, getStatus("later.age"))
	require.Equal(t, http.StatusUnprocessableEntity, getStatus("sealed.mp4.age"))
	require.Contains(t, runFailingProgram(t, "verify", "--data-dir", dataDirectory), "--segment-key "+lostID+"`:\nsealed.mp4.age")
	purged := runProgram(t, playheadPath, "purge", "--data-dir", dataDirectory, "--segment-key", lostID)
	require.Contains(t, purged, "sealed.mp4.age")
	require.NotContains(t, purged, "later.age")
	runProgram(t, playheadPath, "verify", "--data-dir", dataDirectory)
	require.Equal(t, http.StatusOK, getStatus("sealed.mp4.age"))
	waitForFault(t, cluster, lostID, false)
}

func TestRekeyKeepsOtherRecipientsAndTheFileMode(t *testing.T) {
	t.Parallel()
	directory, keys := t.TempDir(), t.TempDir()
	title := filepath.Join(directory, "film.playhead")
	oldKey, newKey, escrowKey := filepath.Join(keys, "old"), filepath.Join(keys, "new"), filepath.Join(keys, "escrow")
	generateKey := func(path string) string { return strings.TrimSpace(runProgram(t, playheadPath, "keygen", path)) }
	generateKey(newKey)
	escrow := generateKey(escrowKey)
	runProgram(t, playheadPath, "seal", "-r", generateKey(oldKey), "-r", escrow, oldKey, title)
	require.NoError(t, os.Chmod(title, 0o640))
	require.Contains(t, runFailingProgram(t, "rekey", directory, "-i", newKey, "-i", oldKey), "pass each with --recipient")
	runProgram(t, playheadPath, "rekey", directory, "-i", newKey, "-i", oldKey, "-r", escrow)
	runProgram(t, playheadPath, "seal", "-i", escrowKey, title, filepath.Join(keys, "copy.age"))
	info, err := os.Stat(title)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), info.Mode())
}

func TestRekeyAddsARecipientToAManifestOfTheCurrentKey(t *testing.T) {
	t.Parallel()
	directory, keys := t.TempDir(), t.TempDir()
	title, key, escrowKey := filepath.Join(directory, "film.playhead"), filepath.Join(keys, "key"), filepath.Join(keys, "escrow")
	runProgram(t, playheadPath, "keygen", key)
	escrow := strings.TrimSpace(runProgram(t, playheadPath, "keygen", escrowKey))
	runProgram(t, playheadPath, "seal", "-i", key, key, title)
	for _, expected := range []string{"1 rekeyed", "0 rekeyed"} {
		require.Contains(t, runProgram(t, playheadPath, "rekey", directory, "-i", key, "-r", escrow, "-r", escrow), expected)
	}
	arguments := []string{"rekey", directory, "-i", key}
	for _, name := range []string{"second", "third"} {
		arguments = append(arguments, "-r", strings.TrimSpace(runProgram(t, playheadPath, "keygen", filepath.Join(keys, name))))
	}
	runProgram(t, playheadPath, arguments...)
	for _, name := range []string{"key", "escrow", "second", "third"} {
		runProgram(t, playheadPath, "seal", "-i", filepath.Join(keys, name), title, filepath.Join(keys, name+".age"))
	}
}

func TestRekeySucceedsOnlyIfTheAddedRecipientOpensTheManifest(t *testing.T) {
	t.Parallel()
	directory, keys := t.TempDir(), t.TempDir()
	title, key := filepath.Join(directory, "film.playhead"), filepath.Join(keys, "key")
	generateKey := func(name string) string {
		return strings.TrimSpace(runProgram(t, playheadPath, "keygen", filepath.Join(keys, name)))
	}
	escrow, added := generateKey("escrow"), generateKey("added")
	runProgram(t, playheadPath, "seal", "-r", generateKey("key"), "-r", escrow, key, title)
	runProgram(t, playheadPath, "rekey", directory, "-i", key, "-r", added)
	for _, name := range []string{"key", "escrow", "added"} {
		runProgram(t, playheadPath, "seal", "-i", filepath.Join(keys, name), title, filepath.Join(keys, name+".age"))
	}
	generateKey("new")
	arguments := []string{"rekey", directory, "-i", filepath.Join(keys, "new"), "-i", key, "-r", added}
	require.Contains(t, runFailingProgram(t, arguments...), "2 keys that --identity lacks")
	require.Contains(t, runFailingProgram(t, append(arguments, "-r", generateKey("other"))...), "2 keys that --identity lacks")
	runProgram(t, playheadPath, append(arguments, "-r", escrow)...)
	for _, expected := range []string{"1 rekeyed", "0 rekeyed"} {
		require.Contains(t, runProgram(t, playheadPath, append(arguments, "--drop-other-recipients")...), expected)
	}
	runFailingProgram(t, "seal", "-i", filepath.Join(keys, "escrow"), title, filepath.Join(keys, "copy.age"))
	runProgram(t, playheadPath, "seal", "-i", filepath.Join(keys, "added"), title, filepath.Join(keys, "copy.age"))
}

func TestRekeyFailsBeforeThePromotionOfAnUnmarkedKey(t *testing.T) {
	t.Parallel()
	directory, keys := t.TempDir(), t.TempDir()
	key, addedKey := filepath.Join(keys, "key"), filepath.Join(keys, "added")
	runProgram(t, playheadPath, "keygen", key)
	runProgram(t, playheadPath, "keygen", addedKey)
	runProgram(t, playheadPath, "seal", "-i", key, key, filepath.Join(directory, "film.playhead"))
	addedLines, err := os.ReadFile(addedKey)
	require.NoError(t, err)
	require.NoError(t, keyfile.Append(t.Context(), key, string(addedLines)))
	require.Contains(t, runFailingProgram(t, "rekey", directory, "-i", key), "keygen --promote")
	runProgram(t, "bash", "-c", `! "$0" rekey "$1" -i <(cat "$2")`, playheadPath, directory, key)
	runProgram(t, playheadPath, "seal", "-i", addedKey, key, filepath.Join(directory, "new.playhead"))
	require.Contains(t, runFailingProgram(t, "rekey", directory, "-i", key), "keygen --promote")
	newDirectory := t.TempDir()
	newTitle := filepath.Join(newDirectory, "new.playhead")
	runProgram(t, playheadPath, "seal", "-i", addedKey, key, newTitle)
	require.Contains(t, runFailingProgram(t, "rekey", newDirectory, "-i", key), "keygen --promote")
	runProgram(t, playheadPath, "seal", "-i", addedKey, newTitle, filepath.Join(keys, "copy.age"))
	runProgram(t, playheadPath, "keygen", "--promote", key)
	for _, expected := range []string{"1 rekeyed, 1 skipped", "0 rekeyed"} {
		require.Contains(t, runProgram(t, playheadPath, "rekey", directory, "-i", key), expected)
	}
}
