// Package keyfile reads and writes text files that hold one secret per line.
package keyfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dimora/playhead/internal/filereplace"
)

const (
	maxFileBytes = 1 << 20
	fileMode     = 0o600
	// promotionMark follows the keys that were in the file at the latest promotion.
	promotionMark = "# The first key is newer than the others above this line."
	// PendingMark follows a key that was added for a rotation, until the next promotion.
	PendingMark = "# The key above is not yet promoted."
)

// ErrAlreadyPromoted means that no key was added since the latest promotion.
var ErrAlreadyPromoted = errors.New("the newest key is already the first")

var (
	lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)
	// encryptedFilePattern matches the files of age, Ansible Vault and OpenSSL, and armored ones.
	encryptedFilePattern = regexp.MustCompile(`^\s*(age-encryption\.org/|\$ANSIBLE_VAULT;|Salted__|U2FsdGVkX1|-----BEGIN )`)
)

// File holds the lines of a key file, for a caller that needs more than Parse. A pipe can be read only once.
type File struct {
	path  string
	lines []string
}

// Read reads the key file at path.
func Read(path string) (File, error) {
	lines, err := readLines(path)
	return File{path, lines}, err
}

// IterateLines yields the number and the text of each line that is not blank or a "#" comment.
func (f File) IterateLines(yield func(int, string) bool) {
	for index, line := range f.lines {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' && !yield(index+1, line) {
			return
		}
	}
}

// IterateComments yields each line that is a "#" comment.
func (f File) IterateComments(yield func(string) bool) {
	for _, line := range f.lines {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") && !yield(line) {
			return
		}
	}
}

// Parse returns the result of parseLine for each line of the file that is not
// blank or a "#" comment, and fails if there is none. The errors of parseLine
// must not quote the line.
func Parse[Key any](path string, parseLine func(line string) (Key, error)) ([]Key, error) {
	file, err := Read(path)
	if err != nil {
		return nil, err
	}
	return ParseFile(file, parseLine)
}

// ParseFile is Parse for a result of Read.
func ParseFile[Key any](file File, parseLine func(line string) (Key, error)) ([]Key, error) {
	var keys []Key
	for number, line := range file.IterateLines {
		key, err := parseLine(line)
		if err != nil {
			return nil, fmt.Errorf("key file %s, line %d: %w", file.path, number, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("key file %s holds no key", file.path)
	}
	return keys, nil
}

func readLines(path string) ([]string, error) {
	if err := CheckPath(path); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded := transform.NewReader(file, unicode.BOMOverride(transform.Nop))
	text, err := io.ReadAll(io.LimitReader(decoded, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("key file %s is larger than %d bytes", path, maxFileBytes)
	}
	if encryptedFilePattern.Match(text) {
		return nil, fmt.Errorf("key file %s is encrypted or in PEM format, expected one key on each line", path)
	}
	return lineBreakPattern.Split(strings.TrimRight(string(text), "\r\n"), -1), nil
}

// Create atomically and durably writes lines to a file that only its owner can
// read. It fails with fs.ErrExist instead of replacing a file.
func Create(path string, lines ...string) error {
	return filereplace.Create(path, joinLines(lines), fileMode)
}

// Append atomically adds lines to the end of an existing file.
func Append(ctx context.Context, path string, lines ...string) error {
	return updateLines(ctx, path, func(existing []string) ([]string, error) { return append(existing, lines...), nil })
}

// PromoteLast atomically moves the last line that starts with keyPrefix, and the
// comments directly above it, to the top of the file. A repetition fails with ErrAlreadyPromoted.
func PromoteLast(ctx context.Context, path, keyPrefix string) error {
	return updateLines(ctx, path, func(lines []string) ([]string, error) { return promoteLastKey(lines, path, keyPrefix) })
}

func promoteLastKey(lines []string, path, keyPrefix string) ([]string, error) {
	lines = slices.DeleteFunc(lines, isPendingMark)
	isKey := func(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), keyPrefix) }
	for keyIndex, line := range slices.Backward(lines) {
		if isPromotionMark(line) && slices.ContainsFunc(lines, isKey) {
			return nil, ErrAlreadyPromoted
		} else if !isKey(line) {
			continue
		}
		start := keyIndex
		for start > 0 && strings.HasPrefix(lines[start-1], "#") && !isPromotionMark(lines[start-1]) {
			start--
		}
		lines = slices.Concat(lines[start:keyIndex+1], lines[:start], lines[keyIndex+1:])
		return append(slices.DeleteFunc(lines, isPromotionMark), promotionMark), nil
	}
	return nil, fmt.Errorf("key file %s has no line that starts with %s", path, keyPrefix)
}

// CheckPromoted fails if the newest key of a rotation is not yet the first one.
func (f File) CheckPromoted() error {
	if index := slices.IndexFunc(f.lines, isPendingMark); index >= 0 {
		return fmt.Errorf("the first key of %s is still the old one: run keygen --promote, or delete line %d if it is not",
			f.path, index+1)
	}
	return nil
}

// CheckOrderRecorded fails if the file has several keys, and no promotion followed the last one.
// Earlier releases wrote no PendingMark, so that key can be newer than the first.
func (f File) CheckOrderRecorded() error {
	keyCount, isRecorded := 0, false
	for _, line := range f.lines {
		if line = strings.TrimSpace(line); isPromotionMark(line) {
			isRecorded = true
		} else if line != "" && line[0] != '#' {
			keyCount, isRecorded = keyCount+1, false
		}
	}
	if keyCount > 1 && !isRecorded {
		return fmt.Errorf("%s does not record which key is the new one: if it is the last, run keygen --promote, "+
			"and if it is the first, append the line %q", f.path, promotionMark)
	}
	return nil
}

func isPendingMark(line string) bool { return strings.TrimSpace(line) == PendingMark }

func isPromotionMark(line string) bool { return strings.TrimSpace(line) == promotionMark }

// updateLines holds a lock from the read to the replacement, so that concurrent updates lose no key.
func updateLines(ctx context.Context, path string, update func(lines []string) ([]string, error)) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	directory, err := os.OpenRoot(filepath.Dir(target))
	if err != nil {
		return err
	}
	defer directory.Close()
	unlock, err := filereplace.LockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	lines, err := readLines(target)
	if err != nil {
		return err
	}
	if lines, err = update(lines); err != nil {
		return err
	}
	return filereplace.Write(target, joinLines(lines), fileMode)
}

func joinLines(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }
