// Package s3test runs SeaweedFS, a real S3 server, on loopback for tests.
package s3test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/s3test/seaweed"
)

// Location is a prefix within the bucket that Start creates.
const Location = "s3://" + seaweed.Bucket + "/titles"

// Start runs a server until the test ends, points the AWS environment variables
// at it, and returns its URL. It skips the test if "weed" is not on PATH.
// A new server delays one of the first writes by about 15 s, so tests share one.
func Start(t testing.TB) string {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed is not on PATH: install seaweedfs from conda-forge")
	}
	directory := t.TempDir()
	server, err := seaweed.Start(t.Context(), directory, "127.0.0.1")
	require.NotNil(t, server, err)
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() {
			log, _ := os.ReadFile(filepath.Join(directory, seaweed.LogName))
			t.Logf("%s", log[max(len(log)-2000, 0):])
		}
	})
	require.NoError(t, err)
	SetEnvironment(t, server.URL)
	return server.URL
}

// SetEnvironment hides the machine's AWS configuration, and points S3 and STS at endpointURL, until the test ends.
func SetEnvironment(t testing.TB, endpointURL string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
			require.NoError(t, os.Unsetenv(name))
		}
	}
	for name, value := range seaweed.BuildEnvironment(endpointURL) {
		t.Setenv(name, value)
	}
}
