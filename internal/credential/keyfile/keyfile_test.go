package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseKeyLine(line string) (string, error) {
	if !strings.HasPrefix(line, "K") {
		return "", errors.New("expected a key")
	}
	return line, nil
}

func parseText(t *testing.T, text string) ([]string, error) {
	path := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Parse(path, parseKeyLine)
}

func TestParseAcceptsEditorVariants(t *testing.T) {
	for _, text := range []string{
		"K1\nK2", "\ufeffK1\r\n\r\n  # comment\r\n\tK2  \r\n\r\n", "\xff\xfeK\x001\x00\r\x00\n\x00K\x002\x00",
	} {
		keys, err := parseText(t, text)
		require.NoError(t, err)
		require.Equal(t, []string{"K1", "K2"}, keys)
	}
}

func TestParseErrors(t *testing.T) {
	for expected, text := range map[string]string{
		"line 3: expected a key": "K1\n\nsecret", "holds no key": "# comment", "larger than": strings.Repeat("K\n", maxFileBytes),
	} {
		_, err := parseText(t, text)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestCreateAppendAndPromote(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "keys")
	require.NoError(t, Create(path, "# first", "K1"))
	require.ErrorIs(t, Create(path, "K9"), fs.ErrExist)
	require.NoError(t, Append(t.Context(), path, "# second", "K2", "other"))
	require.NoError(t, PromoteLast(t.Context(), path, "K"))
	require.ErrorIs(t, PromoteLast(t.Context(), path, "K"), ErrAlreadyPromoted)
	require.NoError(t, Append(t.Context(), path, "K3"))
	require.NoError(t, PromoteLast(t.Context(), path, "K"))
	require.ErrorIs(t, PromoteLast(t.Context(), path, "K"), ErrAlreadyPromoted)
	require.ErrorContains(t, PromoteLast(t.Context(), path, "X"), "no line")

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "K3\n# second\nK2\n# first\nK1\nother\n"+promotionMark+"\n", string(text))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "no temporary copy remains")
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}
