package store_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyStoreNodesDependOnPebble(t *testing.T) {
	listDependencies := func(pattern string) string {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern).Output()
		require.NoError(t, err)
		return string(output)
	}
	const pebble = "github.com/cockroachdb/pebble"
	require.Contains(t, listDependencies("."), pebble)
	for _, pattern := range []string{"../gateway/...", "../worker/...", "../scheduler/...", "./admin", "./placement"} {
		assert.NotContains(t, listDependencies(pattern), pebble, pattern)
	}
}
