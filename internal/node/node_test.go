package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACanceledRoleIsACleanShutdownOnlyIfTheNodeWasStopped(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	config := Config{MetricsListen: "127.0.0.1:0", LogLevel: "error"}
	require.ErrorIs(t, Run(ctx, "test", config, func(context.Context, *Node) error { return context.Canceled }), context.Canceled)
	require.NoError(t, Run(ctx, "test", config, func(context.Context, *Node) error {
		cancel()
		return context.Canceled
	}))
}
