package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalKeepsOnlyAuthoritiesAddedToTheNode(t *testing.T) {
	// renewNode returns the node's ca.crt.
	renewNode := func(directory string) []byte {
		require.NoError(t, Issue(t.Context(), directory, "node", time.Hour))
		_, _, err := LoadTLSConfig(filepath.Join(directory, "node"))
		require.NoError(t, err)
		text, err := os.ReadFile(filepath.Join(directory, "node", authorityCertificateFile))
		require.NoError(t, err)
		return text
	}
	directory := t.TempDir()
	own, other := renewNode(directory), renewNode(t.TempDir())
	writeAuthorities := func(subdirectory string, certificates ...[]byte) {
		path := filepath.Join(directory, subdirectory, authorityCertificateFile)
		require.NoError(t, os.WriteFile(path, slices.Concat(certificates...), 0o600))
	}
	writeAuthorities(".", own, other)
	require.Contains(t, string(renewNode(directory)), string(other))
	writeAuthorities(".", own)
	require.Equal(t, string(own), string(renewNode(directory)))

	writeAuthorities("node", other, own)
	for range 2 {
		require.Equal(t, string(own)+string(other), string(renewNode(directory)))
	}

	for _, name := range []string{authorityCertificateFile, authorityKeyFile} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	replaced := string(renewNode(directory))
	require.NotContains(t, replaced, string(own))
	require.NotContains(t, replaced, string(other))
}
