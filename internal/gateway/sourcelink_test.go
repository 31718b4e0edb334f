package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestAnUnreadableSourceIsolatesAGatewayOnlyBesideAHealthyOne(t *testing.T) {
	for _, isOtherHealthy := range []bool{false, true} {
		isReadable := false
		checkLink := newSourceLinkCheck(t.Context(), func() bool { return isReadable }, func(context.Context) (client.Status, error) {
			nodes := []client.Node{{Role: "worker", IsHealthy: true}, {Role: "gateway", IsHealthy: isOtherHealthy}}
			return client.Status{Nodes: nodes}, nil
		})
		for range maxSourceDisagreementCount {
			require.True(t, checkLink())
		}
		for range checksPerStatus {
			checkLink()
		}
		require.Equal(t, !isOtherHealthy, checkLink())
		isReadable = true
		require.True(t, checkLink())
	}
}

func TestGatewayWithAnotherFaultShowsThatTheSourceIsReadable(t *testing.T) {
	for detail, isIsolated := range map[string]bool{
		"--token-jwks has been unreadable": true, "answers with internal: failure": true,
		"cannot read the source: timeout": false, "answers with source_unavailable: timeout": false,
	} {
		checkLink := newSourceLinkCheck(t.Context(), func() bool { return false }, func(context.Context) (client.Status, error) {
			return client.Status{Nodes: []client.Node{{Role: "gateway"}, {Role: "gateway", IsRunning: true, Detail: detail}}}, nil
		})
		for range maxSourceDisagreementCount + checksPerStatus {
			checkLink()
		}
		require.Equal(t, !isIsolated, checkLink(), detail)
	}
}
