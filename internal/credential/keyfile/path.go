package keyfile

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// ErrSecretAsPath never quotes the value.
var ErrSecretAsPath = errors.New("expected the path of a file, but the value looks like a secret key or a token")

var (
	// secretPattern matches the keys of keygen, PEM keys and JSON Web Tokens.
	secretPattern = regexp.MustCompile(`(?i:AGE-SECRET-KEY-(PQ-)?|PLAYHEAD-(SEGMENT|TOKEN)-KEY-)1-?[0-9A-Za-z]{32}|` +
		`PRIVATE KEY-----|eyJ[\w-]{10,}\.eyJ[\w-]{10,}\.`)
	base64Pattern        = regexp.MustCompile(`^[A-Za-z0-9+/]{43,}={0,2}$`)
	fileExtensionPattern = regexp.MustCompile(`\.[a-z]{2,7}$`)
)

// minSecretBytes is the length of the shortest token key.
const minSecretBytes = 32

// HasSecret reports whether text holds a secret in a format that identifies it.
func HasSecret(text string) bool { return secretPattern.MatchString(text) }

// CheckPath fails with ErrSecretAsPath if the path of a file of secrets may be a secret itself, which the error of
// an attempt to open it would print. Token keys can be any text, so a long missing name without an extension counts.
func CheckPath(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	isBareName := len(filepath.Base(path)) >= minSecretBytes && !fileExtensionPattern.MatchString(path)
	_, parentErr := os.Lstat(filepath.Dir(path))
	isEncoded := base64Pattern.MatchString(strings.TrimSpace(path)) && parentErr != nil
	if HasSecret(path) || strings.Contains(path, "\n") || isBareName || isEncoded {
		return ErrSecretAsPath
	}
	return nil
}
