package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// destructiveCommandCases holds a case for each command that replaces or deletes files of the archive
// or keys, and each kind of input that is unreadable, interrupted or changed by another process.
var destructiveCommandCases = map[string]map[string]func(*commandFixture){
	"seal": {
		"unreadable/empty input":        forEachSealedFormat(sealEmptyInput),
		"unreadable/replaced manifest":  sealWithoutIdentity,
		"unreadable/other recipient":    forEachSealedFormat(sealOverEscrowRecipient),
		"unreadable/renamed title":      sealBesideRenamedTitle,
		"interrupted/signal and EOF":    forEachSealedFormat(interruptSeal),
		"concurrent/creation":           forEachSealedFormat(sealDuringCreation),
		"concurrent/replacement":        forEachSealedFormat(sealDuringReplacement),
		"concurrent/deletion":           forEachSealedFormat(sealDuringDeletion),
		"unreadable/for another owner":  forEachSealedFormat(sealAsRoot),
		"unreadable/linked manifest":    sealThroughLink,
		"unreadable/chunk of the input": sealTitleWithoutChunk,
		"unreadable/part of the output": sealPartOfOutput,
		"unreadable/sealed pipe":        forEachSealedFormat(sealCiphertextFromPipe),
	},
	"manifest": {
		"unreadable/last chunk":      describeUnreadableChunk,
		"unreadable/other recipient": replaceManifestWithEscrow("manifest --force -i key --aes-keys aes archive/film.playhead"),
		"interrupted/commit":         interruptManifestCommit("manifest --force -i key --aes-keys aes archive/film.playhead"),
		"concurrent/replacement":     replaceManifestDuringCommit("manifest --force -i key --aes-keys aes archive/film.playhead"),
	},
	"onboard": {
		"unreadable/paths":           reportUnreadablePaths(onboardCommandPrefix + "--aes-keys aes"),
		"unreadable/last chunk":      onboardUnreadableChunk,
		"unreadable/wrong key":       onboardWithWrongKey,
		"unreadable/other recipient": replaceManifestWithEscrow(onboardCommandPrefix + "--force --aes-keys aes"),
		"interrupted/copy":           onboardPartialChunk,
		"interrupted/commit":         interruptManifestCommit(onboardCommandPrefix + "--force --aes-keys aes"),
		"concurrent/creation":        onboardDuringCreation,
		"concurrent/replacement":     replaceManifestDuringCommit(onboardCommandPrefix + "--force --aes-keys aes"),
	},
	"rekey": {
		"unreadable/paths":             reportUnreadablePaths("rekey archive -i key"),
		"unreadable/unlisted titles":   rekeyUnlistedTitles,
		"unreadable/empty directory":   rekeyEmptiedDirectory,
		"unreadable/listed chunk":      rekeyListedChunk,
		"unreadable/moved manifest":    rekeyChunksWithoutManifest,
		"unreadable/nested manifests":  rekeyNestedManifests,
		"interrupted/rotation":         rekeyBeforePromotion,
		"concurrent/move":              rekeyDuringMove,
		"unreadable/age files":         rekeyAgeFilesByContent,
		"unreadable/other location":    rekeyOneOfTwoLocations,
		"unreadable/other recipient":   rekeyWithRepeatedKeys,
		"unreadable/for another owner": rotateKeyAsRoot,
		"interrupted/commit":           interruptRekey,
		"concurrent/replacement":       rekeyDuringReplacement,
	},
	"keygen": {
		"unreadable/encrypted file": addKeyToEncryptedFile,
		"interrupted/commit":        interruptKeygen,
		"concurrent/cluster":        addKeyInLockedDataDirectory,
		"concurrent/addition":       addKeysConcurrently,
	},
	"certs": {
		"interrupted/creation":    issueWithoutAuthorityCertificate,
		"interrupted/replacement": issueWithTwoAuthorities,
		"concurrent/creation":     issueConcurrently,
	},
}

func TestDestructiveCommandsLoseNoTitleOrKey(t *testing.T) {
	t.Parallel()
	for command, cases := range destructiveCommandCases {
		for name, runCase := range cases {
			t.Run(command+"/"+name, func(t *testing.T) { runCase(newCommandFixture(t)) })
		}
	}
}

func forEachSealedFormat(runCase func(f *commandFixture, name string)) func(*commandFixture) {
	return func(f *commandFixture) {
		runCase(f, "film.mp4.age")
		runCase(f, "film.playhead")
	}
}

func sealEmptyInput(f *commandFixture, name string) {
	f.runCommand("seal -i key first archive/" + name)
	f.runFailingCommand("seal --force -i key - archive/"+name, "INPUT is empty")
	f.requireTitle(name, "key", "first")
}

func sealPartOfOutput(f *commandFixture) {
	f.runCommand("seal -i key --chunk-size 64KiB first archive/film.playhead")
	f.writeFile("archive/film.playhead.bak", f.readFile("archive/film.playhead"))
	f.runFailingCommand("seal --force -i key archive/film.playhead.bak archive/film.playhead", "INPUT is a manifest")
	f.runFailingCommand("seal --force -i key archive/film/"+filepath.Base(f.listFiles("archive/film/*")[0])+" archive/film.playhead",
		"chunks of OUTPUT")
	f.requireTitle("film.playhead", "key", "first")
}

func sealCiphertextFromPipe(f *commandFixture, name string) {
	f.runCommand("seal -i key first archive/" + name)
	command := f.startCommand("seal --force -i key - archive/" + name)
	_, _ = command.input.Write(f.readFile("archive/" + name)) // The command may exit first.
	_ = command.input.Close()
	f.requireFailure(command)
	require.Contains(f, command.stderr.String(), "encrypted twice")
	f.requireTitle(name, "key", "first")
}

func sealWithoutIdentity(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	manifest := f.readFile("archive/film.playhead")
	command := f.startCommand("seal --force -r KEY second archive/film.playhead")
	f.requireSuccess(command)
	require.Contains(f, command.stderr.String(), `Kept 1 old chunks: "film/playhead-`)
	f.writeFile("archive/copy.playhead", manifest)
	f.requireTitle("copy.playhead", "key", "first")
}

func sealOverEscrowRecipient(f *commandFixture, name string) {
	f.runCommand("seal -r KEY,ESCROW first archive/" + name)
	f.runFailingCommand("seal --force -i key archive/"+name+" archive/"+name, "pass each with --recipient")
	f.runFailingCommand("seal --force -i key -r ESCROW archive/"+name+" archive/"+name, "also the key that --identity has")
	f.runCommand("seal --force -i key -r KEY,ESCROW archive/" + name + " archive/" + name)
	f.requireTitle(name, "escrow", "first")
}

func sealBesideRenamedTitle(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.renameFile("archive/film.playhead", "archive/renamed.playhead")
	f.runCommand("seal --force -i key second archive/film.playhead")
	f.runCommand("seal --force -i key second archive/film.playhead")
	f.requireTitle("renamed.playhead", "key", "first")
	require.Len(f, f.listFiles("archive/film/*"), 2, "one chunk of each title")
}

func sealTitleWithoutChunk(f *commandFixture) {
	f.runCommand("seal -i key --chunk-size 64KiB first archive/film.playhead")
	chunks := f.listFiles("archive/film/*")
	restoreAccess := f.denyAccess(strings.TrimPrefix(chunks[len(chunks)-1], f.directory), 0)
	f.runFailingCommand("seal --force -i key --chunk-size 64KiB archive/film.playhead archive/film.playhead", "permission denied")
	restoreAccess()
	f.requireTitle("film.playhead", "key", "first")
	require.Equal(f, chunks, f.listFiles("archive/film/*"))
}

// interruptSeal ends the input before the signal arrives, as Ctrl-C can do to a pipeline.
func interruptSeal(f *commandFixture, name string) {
	f.runCommand("seal -i key first archive/" + name)
	defer f.lockDirectory("archive")()
	command := f.startSealFromPipe("--force", "archive/"+name)
	require.NoError(f, command.input.Close())
	require.NoError(f, command.Process.Signal(syscall.SIGINT))
	f.requireFailure(command)
	f.requireTitle(name, "key", "first")
	require.Empty(f, f.listFiles("archive/.tmp*"))
}

func sealDuringCreation(f *commandFixture, name string) {
	command := f.startSealFromPipe("", "archive/"+name)
	f.runCommand("seal -i key first archive/" + name)
	f.requireFailure(command, "another process")
	f.requireTitle(name, "key", "first")
}

func sealDuringReplacement(f *commandFixture, name string) {
	flags := "--force"
	if strings.HasSuffix(name, ".playhead") {
		flags += " --chunk-size 64KiB"
	}
	f.runCommand("seal -i key second archive/" + name)
	command := f.startSealFromPipe(flags, "archive/"+name)
	f.runCommand("seal --force -i key first archive/" + name)
	f.requireFailure(command, "another process")
	f.requireTitle(name, "key", "first")
	require.LessOrEqual(f, len(f.listFiles("archive/film/*")), 1, "the failed run deletes its own chunks")
}

func sealDuringDeletion(f *commandFixture, name string) {
	f.runCommand("seal -i key first archive/" + name)
	command := f.startSealFromPipe("--force", "archive/"+name)
	f.renameFile("archive/"+name, "archive/renamed-"+name)
	f.requireFailure(command, "another process")
	f.requireTitle("renamed-"+name, "key", "first")
}

func sealAsRoot(f *commandFixture, name string) {
	f.isRoot = false
	f.runCommand("seal -i key first archive/" + name)
	f.isRoot = true
	f.runCommand("seal --force -i key second archive/" + name)
	requireUnprivilegedOwner(f, "archive/"+name)
}

func requireUnprivilegedOwner(f *commandFixture, names ...string) {
	expected, err := os.Stat(f.directory)
	require.NoError(f, err)
	for _, name := range names {
		actual, err := os.Stat(f.getPath(name))
		require.NoError(f, err)
		require.Equal(f, expected.Sys().(*syscall.Stat_t).Uid, actual.Sys().(*syscall.Stat_t).Uid, name)
		require.Equal(f, expected.Sys().(*syscall.Stat_t).Gid, actual.Sys().(*syscall.Stat_t).Gid, name)
	}
}

// writeTitleWithUnreadableEnd makes the last chunk a link to a disk that is not mounted.
func writeTitleWithUnreadableEnd(f *commandFixture) {
	f.writeGCMChunks("archive/film")
	require.NoError(f, os.Symlink("../.disk/part-3", f.getPath("archive/film/part-3")))
}

func describeUnreadableChunk(f *commandFixture) {
	writeTitleWithUnreadableEnd(f)
	f.runFailingCommand("manifest -i key --aes-keys aes archive/film.playhead", "part-3")
}

func onboardUnreadableChunk(f *commandFixture) {
	writeTitleWithUnreadableEnd(f)
	f.runFailingCommand(onboardCommandPrefix+"--aes-keys aes --assume-complete", "part-3")
	require.Empty(f, f.listFiles("archive/*.playhead"))
}

func replaceManifestWithEscrow(line string) func(*commandFixture) {
	return func(f *commandFixture) {
		f.writeGCMChunks("archive/film")
		f.runCommand(line + " -r KEY,ESCROW")
		f.runFailingCommand(line, "pass each with --recipient")
		f.requireTitle("film.playhead", "escrow", "first")
	}
}

// startManifestCommit returns a command that waits to replace the manifest of the input "second".
func startManifestCommit(f *commandFixture, line string) (_ *runningCommand, unlock func()) {
	f.runCommand("seal -i key second archive/film.playhead")
	f.writeGCMChunks("archive/film")
	if strings.HasPrefix(line, "manifest") {
		line += " archive/film/part-0 archive/film/part-1 archive/film/part-2"
	}
	unlock = f.lockDirectory("archive")
	command := f.startCommand(line)
	f.waitForFile("archive/.tmp*")
	return command, unlock
}

func interruptManifestCommit(line string) func(*commandFixture) {
	return func(f *commandFixture) {
		command, unlock := startManifestCommit(f, line)
		require.NoError(f, command.Process.Signal(syscall.SIGTERM))
		f.requireFailure(command)
		unlock()
		f.requireTitle("film.playhead", "key", "second")
	}
}

func replaceManifestDuringCommit(line string) func(*commandFixture) {
	return func(f *commandFixture) {
		f.runCommand("seal -i key second archive/newer.playhead")
		command, unlock := startManifestCommit(f, line)
		f.renameFile("archive/newer.playhead", "archive/film.playhead")
		unlock()
		f.requireFailure(command, "another process")
		f.requireTitle("film.playhead", "key", "second")
	}
}

func reportUnreadablePaths(line string) func(*commandFixture) {
	return func(f *commandFixture) {
		f.writeGCMChunks("archive/film")
		f.runCommand(onboardCommandPrefix + "--aes-keys aes")
		f.writeFile("archive/unlistable/notes", nil)
		f.writeFile("archive/unsearchable/notes", nil)
		f.createDirectory("archive/unmounted")
		f.createDirectory("archive/lost+found")
		require.NoError(f, os.Symlink(".disk/films", f.getPath("archive/dangling")))
		defer f.denyAccess("archive/unlistable", 0)()
		defer f.denyAccess("archive/unsearchable", 0o400)()
		defer f.denyAccess("archive/lost+found", 0)()
		f.runFailingCommand(line, `"unlistable"`, `"unsearchable`, `"unmounted"`, `"dangling"`)
		f.runCommand(line + " --exclude un* --exclude dangling/")
	}
}

func onboardWithWrongKey(f *commandFixture) {
	f.writeGCMChunks("archive/film")
	f.runFailingCommand(onboardCommandPrefix+"--aes-keys wrong-aes", `"film"`)
	f.runCommand(onboardCommandPrefix + "--aes-keys aes")
	f.runFailingCommand(onboardCommandPrefix+"--aes-keys wrong-aes --force", `"film"`)
	f.requireTitle("film.playhead", "key", "first")
}

func onboardPartialChunk(f *commandFixture) {
	f.writeGCMChunks("archive/gcm")
	f.writeAgeChunks("archive/age")
	chunkByName := map[string][]byte{}
	for _, name := range []string{"archive/gcm/part-2", "archive/age/part-2"} {
		chunkByName[name] = f.readFile(name)
		f.writeFile(name, chunkByName[name][:80_000])
	}
	f.runFailingCommand(onboardCommandPrefix+"--aes-keys aes", `"gcm/part-2" is truncated`, `"age/part-2" is truncated`)
	for name, chunk := range chunkByName {
		f.writeFile(name, chunk)
	}
	f.runCommand(onboardCommandPrefix + "--aes-keys aes")
	f.requireTitle("gcm.playhead", "key", "first")
	f.requireTitle("age.playhead", "key", "first")
}

func onboardDuringCreation(f *commandFixture) {
	f.writeGCMChunks("archive/film")
	command := f.startCommand(onboardCommandPrefix + "--key-command touch_started;until_test_-e_resumed;do_sleep_0.01;done;cat_aes")
	f.waitForFile("started")
	f.runCommand("seal -i key second archive/film.playhead")
	f.writeFile("resumed", nil)
	require.Contains(f, f.requireSuccess(command), "0 written, 1 skipped")
	f.requireTitle("film.playhead", "key", "second")
}

func rekeyUnlistedTitles(f *commandFixture) {
	f.createDirectory("archive/.volumes/v1")
	targetByLink := map[string]string{"films": ".volumes/v1", ".volumes/v1/loop": ".", "alias.playhead": "physics.playhead"}
	for link, target := range targetByLink {
		require.NoError(f, os.Symlink(target, f.getPath("archive/"+link)))
	}
	names := []string{"physics.playhead", "physics/lecture.playhead", "films/film.playhead"}
	for _, name := range names {
		f.runCommand("seal -i key first archive/" + name)
	}
	f.writeAgeChunks("archive/parts")
	f.runCommand("manifest -i key archive/outlying.playhead archive/parts/part-0 archive/parts/part-1 archive/parts/part-2")
	f.rotateKey()
	f.runCommand("rekey archive -i key")
	for _, name := range append(names, "alias.playhead", "outlying.playhead") {
		f.requireTitle(name, "new-key", "first")
	}
	_, err := os.Readlink(f.getPath("archive/alias.playhead"))
	require.NoError(f, err)
}

func rekeyAgeFilesByContent(f *commandFixture) {
	for _, name := range []string{"film.playhead", "film/trailer.mp4", "lecture", "lecture.srt"} {
		f.runCommand("seal -i key first archive/" + name)
	}
	f.writeFile("archive/plain.mp4", f.inputByName["first"])
	f.rotateKey()
	f.runFailingCommand("rekey archive -i key", `"film/trailer.mp4": it is not`, `"lecture": it is not`, `"lecture.srt": it is not`,
		"3 files failed")
}

func rekeyOneOfTwoLocations(f *commandFixture) {
	f.writeGCMChunks("archive/gcm")
	f.writeAgeChunks("archive/age")
	f.createDirectory("manifests")
	f.runCommand(onboardCommandPrefix + "--aes-keys aes --manifests manifests")
	f.runCommand("seal -i key first archive/sealed.playhead")
	f.rotateKey()
	f.runFailingCommand("rekey archive -i key", `"gcm/": it seems to hold chunks`)
	f.runFailingCommand("rekey manifests -i key", "pass the cluster's source")
	f.runCommand("rekey archive --manifests manifests -i key")
	for _, name := range []string{"gcm.playhead", "age.playhead", "sealed.playhead"} {
		f.requireTitle(name, "new-key", "first")
	}
}

func rekeyWithRepeatedKeys(f *commandFixture) {
	f.runCommand("seal -r KEY,ESCROW first archive/film.playhead")
	newRecipient := f.runCommand("keygen new-key")
	for _, flags := range []string{"-i key", "-r " + newRecipient, "-r KEY"} {
		f.runFailingCommand("rekey archive -i new-key -i key "+flags, "pass each with --recipient")
	}
	f.runCommand("rekey archive -i new-key -i key -r ESCROW")
	f.requireTitle("film.playhead", "escrow", "first")
}

func rotateKeyAsRoot(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.runCommand("certs tls")
	f.isRoot = true
	f.rotateKey()
	f.runCommand("rekey archive -i key")
	f.runCommand("certs tls")
	requireUnprivilegedOwner(f, "key", "archive/film.playhead", "tls/node/node.key")
}

// startRekeyCommit returns a command that waits to replace the manifest of the input "first".
func startRekeyCommit(f *commandFixture) (_ *runningCommand, unlock func()) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.rotateKey()
	unlock = f.lockDirectory("archive")
	command := f.startCommand("rekey archive -i key")
	f.waitForFile("archive/.tmp*")
	return command, unlock
}

func interruptRekey(f *commandFixture) {
	command, unlock := startRekeyCommit(f)
	require.NoError(f, command.Process.Signal(syscall.SIGINT))
	f.requireFailure(command, "keep the old keys")
	unlock()
	f.runCommand("rekey archive -i key")
	f.requireTitle("film.playhead", "new-key", "first")
}

func rekeyDuringReplacement(f *commandFixture) {
	f.runCommand("seal -i key second archive/.newer.playhead")
	command, unlock := startRekeyCommit(f)
	f.renameFile("archive/.newer.playhead", "archive/film.playhead")
	unlock()
	f.requireSuccess(command)
	f.requireTitle("film.playhead", "new-key", "second")
}

func rekeyEmptiedDirectory(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.createDirectory("archive/disk")
	require.NoError(f, os.Chtimes(f.getPath("archive/disk"), time.Time{}, time.Unix(1e9, 0)))
	f.runFailingCommand("rekey archive -i key", `"disk/": the directory is empty`)
}

func rekeyListedChunk(f *commandFixture) {
	f.runCommand("seal -i key first archive/morning.ts.age")
	f.runCommand("manifest -i key archive/day.playhead archive/morning.ts.age")
	f.rotateKey()
	f.runFailingCommand("rekey archive -i key", `"morning.ts.age": only an old key opens it as a title`)
}

func rekeyChunksWithoutManifest(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.renameFile("archive/film.playhead", "archive/renamed.playhead")
	f.runCommand("rekey archive -i key")
	f.runCommand("seal -i key first archive/talk.playhead")
	f.renameFile("archive/talk.playhead", "talk.playhead")
	f.runFailingCommand("rekey archive -i key", `"talk/": it seems to hold chunks`)
}

func rekeyNestedManifests(f *commandFixture) {
	f.writeGCMChunks("archive/film")
	f.createDirectory("archive/[manifests")
	f.runCommand(onboardCommandPrefix + "--aes-keys aes --manifests archive/[manifests")
	f.rotateKey()
	require.Contains(f, f.runCommand("rekey archive -i key --manifests ./archive/[manifests/"), "1 rekeyed")
}

func rekeyBeforePromotion(f *commandFixture) {
	f.runCommand("seal -i key first archive/film.playhead")
	f.runCommand("keygen --add key")
	f.runFailingCommand("rekey archive -i key", "keygen --promote")
}

// rekeyDuringMove adds a title to the root, which rekey has already listed.
func rekeyDuringMove(f *commandFixture) {
	f.runCommand("seal -i key second moved.playhead")
	command, unlock := startRekeyCommit(f)
	f.renameFile("moved", "archive/moved")
	f.renameFile("moved.playhead", "archive/moved.playhead")
	unlock()
	f.requireSuccess(command)
	f.requireTitle("moved.playhead", "new-key", "second")
}

func sealThroughLink(f *commandFixture) {
	f.createDirectory("archive/.manifests")
	for name, target := range map[string]string{"film.playhead": ".manifests/film.playhead", "talk.playhead": "talk.v1"} {
		f.runCommand("seal -i key first archive/" + name)
		f.renameFile("archive/"+name, "archive/"+target)
		require.NoError(f, os.Symlink(target, f.getPath("archive/"+name)))
		f.runFailingCommand("seal --force -i key second archive/"+name, "is a link")
		f.requireTitle(name, "key", "first")
	}
}

func addKeyToEncryptedFile(f *commandFixture) {
	f.runCommand("seal -r ESCROW key encrypted")
	f.writeFile("binary", f.inputByName["first"][:100])
	f.writeFile("armored", []byte("-----BEGIN AGE ENCRYPTED FILE-----\n"+strings.Repeat("A", 64)+
		"\n-----END AGE ENCRYPTED FILE-----\n"))
	for _, name := range []string{"encrypted", "binary", "armored"} {
		before := f.readFile(name)
		for _, kind := range []string{"source", "segment", "token"} {
			f.runFailingCommand("keygen --add --kind "+kind+" "+name, "key file "+name)
		}
		require.Equal(f, before, f.readFile(name))
	}
}

func interruptKeygen(f *commandFixture) {
	before := f.readFile("key")
	defer f.lockDirectory(".")()
	command := f.startCommand("keygen --add key")
	require.NoError(f, command.Process.Signal(syscall.SIGINT))
	require.Error(f, command.Wait())
	require.Empty(f, command.stdout.String())
	require.Equal(f, before, f.readFile("key"))
}

// addKeyInLockedDataDirectory holds the lock that "playhead up" holds on its data directory.
func addKeyInLockedDataDirectory(f *commandFixture) {
	directory, err := os.Open(f.directory)
	require.NoError(f, err)
	defer directory.Close()
	require.NoError(f, syscall.Flock(int(directory.Fd()), syscall.LOCK_EX))
	command := f.startCommand("keygen --add key")
	defer time.AfterFunc(commandStepTimeout, func() { _ = command.Process.Kill() }).Stop()
	f.requireSuccess(command)
}

// runConcurrently starts all command lines at once, and returns the outputs.
func runConcurrently(f *commandFixture, lines ...string) (outputs []string) {
	var commands []*runningCommand
	for _, line := range lines {
		commands = append(commands, f.startCommand(line))
	}
	for _, command := range commands {
		outputs = append(outputs, f.requireSuccess(command))
	}
	return outputs
}

func addKeysConcurrently(f *commandFixture) {
	require.NoError(f, os.Symlink("../key", f.getPath("archive/link")))
	lines := []string{"keygen --add key", "keygen --add archive/link", "keygen --promote key"}
	for _, publicKey := range runConcurrently(f, slices.Repeat(lines, 8)...) {
		require.Contains(f, string(f.readFile("key")), publicKey)
	}
}

func issueWithoutAuthorityCertificate(f *commandFixture) {
	f.runCommand("certs tls")
	key := f.readFile("tls/ca.key")
	f.renameFile("tls/ca.crt", "tls/ca.pem")
	f.runFailingCommand("certs tls", "ca.crt is missing")
	require.Equal(f, key, f.readFile("tls/ca.key"))
}

func issueWithTwoAuthorities(f *commandFixture) {
	f.runCommand("certs tls")
	f.runCommand("certs other")
	f.writeFile("tls/ca.crt", append(f.readFile("tls/ca.crt"), f.readFile("other/ca.crt")...))
	f.runCommand("certs tls")
	certificates := strings.ReplaceAll(string(f.readFile("tls/node/ca.crt")), "# Copied from ../ca.crt\n", "")
	require.Equal(f, string(f.readFile("tls/ca.crt")), certificates)
}

func issueConcurrently(f *commandFixture) {
	var lines []string
	for index := range 32 {
		lines = append(lines, fmt.Sprint("certs tls", index/4, " node", index))
	}
	runConcurrently(f, lines...)
	for index := range lines {
		authority := fmt.Sprint("tls", index/4)
		require.Equal(f, f.readFile(authority+"/ca.crt"), f.readFile(fmt.Sprint(authority, "/node", index, "/ca.crt")))
	}
}

func TestSecretGivenAsPathIsNotPrinted(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	f.runCommand("keygen --kind segment segment")
	f.runCommand("keygen --kind token token")
	secrets := []string{
		string(f.readFile("aes")), "q83vEjRWeJCrze8SNFZ4kKvN7xI0/niQq83vEjRWeJA=",
		f.runCommand("token --operator --token-keys token"),
	}
	for _, name := range []string{"key", "segment", "token"} {
		words := strings.Fields(string(f.readFile(name)))
		secrets = append(secrets, words[len(words)-1])
	}
	for index, secret := range secrets {
		lines := []string{
			"up archive --data-dir data --identity", "up archive --data-dir data --segment-keys",
			"up archive --data-dir data --token-keys",
			"rekey archive -i", onboardCommandPrefix + "--aes-keys", onboardCommandPrefix + "--title-keys", "status --token-file",
		}
		if index >= 2 { // Its format identifies it anywhere.
			lines = append(lines, "keygen --add", "up archive --data-dir data --tls-dir", "status --config")
		}
		for _, line := range lines {
			output := runFailingProgram(t, append(strings.Fields(line), secret)...)
			require.Contains(t, output, "looks like a secret")
			require.NotContains(t, output, secret)
		}
	}
}

func TestManifestRefusesChunksInTheOrderOfAPattern(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	formatCommand := func(numbers ...int) string {
		line := "manifest -i key archive/film.playhead"
		for _, number := range numbers {
			line += fmt.Sprint(" archive/part-", number, ".age")
		}
		return line
	}
	for _, number := range []int{1, 2, 10} {
		f.runCommand(fmt.Sprint("seal -i key first archive/part-", number, ".age"))
	}
	f.runFailingCommand(formatCommand(1, 10, 2), `"part-10.age" precedes "part-2.age"`)
	f.runFailingCommand(formatCommand(10, 1, 2), `"part-10.age" precedes "part-1.age"`)
	f.runCommand(formatCommand(1, 2, 10))
	f.runCommand(formatCommand(2, 1) + " --force")
}

func TestOnboardAcceptsAnotherSpellingOfTheArchiveAsManifests(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	f.writeGCMChunks("archive/film")
	f.runCommand(onboardCommandPrefix + "--aes-keys aes")
	f.runCommand(onboardCommandPrefix + "--aes-keys aes --force --manifests ./archive/")
	f.requireTitle("film.playhead", "key", "first")
}

func TestNewChunksGetTheModeOfTheReplacedManifest(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	f.createDirectory("archive")
	f.runCommand("seal -i key first archive/draft.playhead")
	f.renameFile("archive/draft.playhead", "archive/talk.playhead")
	require.NoError(t, os.Chmod(f.getPath("archive/talk.playhead"), 0o604))
	f.runCommand("seal -i key --force second archive/talk.playhead")
	paths, err := filepath.Glob(f.getPath("archive/talk/*.age"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	directory, err := os.Stat(f.getPath("archive/talk"))
	require.NoError(t, err)
	require.EqualValues(t, 0o705, directory.Mode().Perm())
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o604, info.Mode().Perm(), path)
	}
}

func TestSealReadsAKeyFromAPipe(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	for _, input := range []string{"- <first", "archive/talk.playhead"} {
		runProgram(t, "bash", "-c", `cd "$0" && mkdir -p archive && "$1" seal --force -i <(cat key) `+input+" archive/talk.playhead",
			f.directory, playheadPath)
	}
	require.Len(t, f.listFiles("archive/talk/*"), 1)
}

func TestNewChunkDirectoryStaysWritableForTheGroup(t *testing.T) {
	t.Parallel()
	f := newCommandFixture(t)
	f.createDirectory("archive")
	require.NoError(t, os.Chmod(f.getPath("archive"), os.ModeSetgid|0o775))
	f.runCommand("seal -i key first archive/draft.playhead")
	f.renameFile("archive/draft.playhead", "archive/talk.playhead")
	require.NoError(t, os.Chmod(f.getPath("archive/talk.playhead"), 0o664))
	f.runCommand("seal -i key --force second archive/talk.playhead")
	directory, err := os.Stat(f.getPath("archive/talk"))
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|os.ModeSetgid|0o775, directory.Mode())
}
