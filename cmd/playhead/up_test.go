package main

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/profile"
)

func TestDefaultWorkerCountDependsOnEncoder(t *testing.T) {
	for arguments, expectedCount := range map[string]int{"": 1, "--encoder=fake": 2, "--workers=3": 3} {
		options := upOptions{gateways: 1, schedulers: 1, stores: 1}
		flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
		flags.String("encoder", profile.NameFFmpeg, "")
		flags.IntVar(&options.workers, "workers", 0, "")
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		counts, err := options.buildNodeCounts(flags)
		require.NoError(t, err)
		require.Equal(t, expectedCount, counts[launcher.RoleWorker], arguments)
	}
}
