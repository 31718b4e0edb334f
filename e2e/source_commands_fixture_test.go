package e2e

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/filereplace"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
)

const (
	unprivilegedID       = 65534
	commandStepTimeout   = 2 * time.Minute
	commandPollInterval  = 5 * time.Millisecond
	onboardedChunkBytes  = 100_000
	onboardCommandPrefix = "onboard archive --chunks part-* -i key "
)

// commandFixture is a working directory with an archive, the key files "key" and "escrow", and the
// inputs "first" and "second". Its commands run without privileges, so that file modes apply.
type commandFixture struct {
	*testing.T
	directory string
	// publicKeys replaces KEY and ESCROW in a command line.
	publicKeys  *strings.Replacer
	inputByName map[string][]byte
	isRoot      bool
}

func newCommandFixture(t *testing.T) *commandFixture {
	f := &commandFixture{T: t, directory: t.TempDir(), publicKeys: strings.NewReplacer(), inputByName: map[string][]byte{}}
	require.NoError(t, os.Chmod(filepath.Dir(f.directory), 0o755))
	require.NoError(t, os.Link(playheadPath, filepath.Join(f.directory, "..", "playhead")))
	f.createDirectory("archive")
	for index, name := range []string{"first", "second"} {
		input := make([]byte, 2*onboardedChunkBytes+90_000)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(input[32:]) // Media files do not start with random bytes.
		f.inputByName[name] = input
		f.writeFile(name, input)
	}
	f.writeFile("aes", hex.AppendEncode(nil, bytes.Repeat([]byte{7}, 32)))
	f.writeFile("wrong-aes", hex.AppendEncode(nil, bytes.Repeat([]byte{8}, 32)))
	f.publicKeys = strings.NewReplacer("KEY", f.runCommand("keygen key"), "ESCROW", f.runCommand("keygen escrow"))
	return f
}

func (f *commandFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *commandFixture) createDirectory(name string) {
	require.NoError(f, os.MkdirAll(f.getPath(name), 0o755))
	for ; name != "."; name = filepath.Dir(name) {
		f.setOwner(name)
	}
	f.setOwner(".")
}

func (f *commandFixture) setOwner(name string) {
	if os.Geteuid() == 0 {
		require.NoError(f, os.Lchown(f.getPath(name), unprivilegedID, unprivilegedID))
	}
}

func (f *commandFixture) writeFile(name string, content []byte) {
	f.createDirectory(filepath.Dir(name))
	require.NoError(f, os.WriteFile(f.getPath(name), content, 0o600))
	f.setOwner(name)
}

func (f *commandFixture) readFile(name string) []byte {
	content, err := os.ReadFile(f.getPath(name))
	require.NoError(f, err)
	return content
}

func (f *commandFixture) renameFile(oldName, newName string) {
	require.NoError(f, os.Rename(f.getPath(oldName), f.getPath(newName)))
}

// denyAccess sets the mode of name, and returns a function that restores it.
func (f *commandFixture) denyAccess(name string, mode fs.FileMode) func() {
	require.NoError(f, os.Chmod(f.getPath(name), mode))
	return func() { require.NoError(f, os.Chmod(f.getPath(name), 0o700)) }
}

// writeGCMChunks stores the input "first" under the key in the file "aes".
func (f *commandFixture) writeGCMChunks(directory string) {
	block, err := aes.NewCipher(bytes.Repeat([]byte{7}, 32))
	require.NoError(f, err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	require.NoError(f, err)
	for index, part := range slices.Collect(slices.Chunk(f.inputByName["first"], onboardedChunkBytes)) {
		f.writeFile(fmt.Sprint(directory, "/part-", index), aead.Seal(nil, nil, part, nil))
	}
}

// writeAgeChunks stores the input "first" under "key".
func (f *commandFixture) writeAgeChunks(directory string) {
	f.createDirectory(directory)
	for index, part := range slices.Collect(slices.Chunk(f.inputByName["first"], onboardedChunkBytes)) {
		f.writeFile("part", part)
		f.runCommand(fmt.Sprint("seal -i key part ", directory, "/part-", index))
	}
}

// rotateKey leaves both keys in "key", and the new one alone in "new-key".
func (f *commandFixture) rotateKey() {
	f.runCommand("keygen --add key")
	f.runCommand("keygen --promote key")
	f.writeFile("new-key", bytes.Join(bytes.Split(f.readFile("key"), []byte("\n"))[:2], []byte("\n")))
}

// runningCommand is a playhead process.
type runningCommand struct {
	*exec.Cmd
	input          io.WriteCloser
	stdout, stderr strings.Builder
}

// startCommand splits line at spaces, and then converts each "_" to a space.
func (f *commandFixture) startCommand(line string) *runningCommand {
	arguments := strings.Fields(f.publicKeys.Replace(line))
	for index := range arguments {
		arguments[index] = strings.ReplaceAll(arguments[index], "_", " ")
	}
	command := &runningCommand{Cmd: exec.CommandContext(f.Context(), "../playhead", arguments...)}
	command.Dir, command.Stdout, command.Stderr = f.directory, &command.stdout, &command.stderr
	if os.Geteuid() == 0 && !f.isRoot {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	var err error
	command.input, err = command.StdinPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	return command
}

// requireSuccess ends the input of command, and returns its standard output.
func (f *commandFixture) requireSuccess(command *runningCommand) string {
	f.Helper()
	_ = command.input.Close()
	require.NoError(f, command.Wait(), "%v: %s", command.Args, &command.stderr)
	return strings.TrimSpace(command.stdout.String())
}

func (f *commandFixture) requireFailure(command *runningCommand, expectedTexts ...string) {
	f.Helper()
	_ = command.input.Close()
	require.Error(f, command.Wait(), "%v: %s", command.Args, &command.stdout)
	require.Equal(f, 1, command.ProcessState.ExitCode(), "%s", &command.stderr)
	for _, text := range expectedTexts {
		require.Contains(f, command.stderr.String(), text)
	}
}

func (f *commandFixture) runCommand(line string) string {
	f.Helper()
	return f.requireSuccess(f.startCommand(line))
}

func (f *commandFixture) runFailingCommand(line string, expectedTexts ...string) {
	f.Helper()
	f.requireFailure(f.startCommand(line), expectedTexts...)
}

// startSealFromPipe returns once seal has read most of the input "second", which exceeds a pipe's buffer.
func (f *commandFixture) startSealFromPipe(flags, output string) *runningCommand {
	command := f.startCommand("seal -i key " + flags + " - " + output)
	_, err := command.input.Write(f.inputByName["second"])
	require.NoError(f, err)
	return command
}

// lockDirectory stops each command just before it replaces a file in name, until unlock is called.
func (f *commandFixture) lockDirectory(name string) (unlock func()) {
	directory, err := os.OpenRoot(f.getPath(name))
	require.NoError(f, err)
	f.Cleanup(func() { _ = directory.Close() })
	unlock, err = filereplace.LockDirectory(f.Context(), directory)
	require.NoError(f, err)
	return unlock
}

func (f *commandFixture) listFiles(pattern string) []string {
	paths, err := filepath.Glob(f.getPath(pattern))
	require.NoError(f, err)
	return paths
}

func (f *commandFixture) waitForFile(pattern string) {
	require.Eventually(f, func() bool { return len(f.listFiles(pattern)) > 0 }, commandStepTimeout, commandPollInterval, pattern)
}

// requireTitle checks that keyFile alone decrypts the title to an input.
func (f *commandFixture) requireTitle(name, keyFile, inputName string) {
	f.Helper()
	config := archive.Config{Location: f.getPath("archive"), IdentityFiles: []string{f.getPath(keyFile)}}
	if len(f.listFiles("manifests/*")) > 0 {
		config.ManifestLocation = f.getPath("manifests")
	}
	catalog, err := archive.Open(config)
	require.NoError(f, err)
	file, err := catalog.OpenObject(f.Context(), name)
	require.NoError(f, err)
	content, err := io.ReadAll(source.NewReader(f.Context(), file))
	require.NoError(f, err)
	require.True(f, bytes.Equal(f.inputByName[inputName], content), "%s does not hold the input %q", name, inputName)
}
