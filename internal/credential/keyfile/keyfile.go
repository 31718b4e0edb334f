// Package keyfile reads and writes text files that hold one secret per line.
package keyfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes = 1 << 20
	fileMode     = 0o600
	// promotionMark follows the keys that were in the file at the latest promotion.
	promotionMark = "# The first key is newer than the others above this line."
)

// ErrAlreadyPromoted means that no key was added since the latest promotion.
var ErrAlreadyPromoted = errors.New("the newest key is already the first")

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// Parse returns the result of parseLine for each line of the file that is not
// blank or a "#" comment, and fails if there is none. The errors of parseLine
// must not quote the line.
func Parse[Key any](path string, parseLine func(line string) (Key, error)) ([]Key, error) {
	lines, err := readLines(path)
	if err != nil {
		return nil, err
	}
	var keys []Key
	for index, line := range lines {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		key, err := parseLine(line)
		if err != nil {
			return nil, fmt.Errorf("key file %s, line %d: %w", path, index+1, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("key file %s holds no key", path)
	}
	return keys, nil
}

func readLines(path string) ([]string, error) {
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
	return lineBreakPattern.Split(strings.TrimRight(string(text), "\r\n"), -1), nil
}

// Create atomically and durably writes lines to a file that only its owner can
// read. It fails with fs.ErrExist instead of replacing a file.
func Create(path string, lines ...string) error { return writeLines(path, lines, os.Link) }

// Append atomically adds lines to the end of an existing file.
func Append(path string, lines ...string) error {
	existing, err := readLines(path)
	if err != nil {
		return err
	}
	return writeLines(path, append(existing, lines...), os.Rename)
}

// PromoteLast atomically moves the last line that starts with keyPrefix, and the
// comments directly above it, to the top of the file. A repetition fails with ErrAlreadyPromoted.
func PromoteLast(path, keyPrefix string) error {
	lines, err := readLines(path)
	if err != nil {
		return err
	}
	isKey := func(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), keyPrefix) }
	for keyIndex, line := range slices.Backward(lines) {
		if isPromotionMark(line) && slices.ContainsFunc(lines, isKey) {
			return ErrAlreadyPromoted
		} else if !isKey(line) {
			continue
		}
		start := keyIndex
		for start > 0 && strings.HasPrefix(lines[start-1], "#") && !isPromotionMark(lines[start-1]) {
			start--
		}
		lines = slices.Concat(lines[start:keyIndex+1], lines[:start], lines[keyIndex+1:])
		return writeLines(path, append(slices.DeleteFunc(lines, isPromotionMark), promotionMark), os.Rename)
	}
	return fmt.Errorf("key file %s has no line that starts with %s", path, keyPrefix)
}

func isPromotionMark(line string) bool { return strings.TrimSpace(line) == promotionMark }

func writeLines(path string, lines []string, install func(temporaryPath, path string) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path,
		renameio.WithTempDir(directory.Name()), renameio.WithPermissions(fileMode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	_, err = file.WriteString(strings.Join(lines, "\n") + "\n")
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err := install(file.Name(), path); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Unwrap(err))
	}
	return directory.Sync()
}
