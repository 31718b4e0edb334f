package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestParsePosition(t *testing.T) {
	for text, expected := range map[string]float64{"0": 0, "612.5": 612.5, "10:12.5": 612.5, "1:00:01": 3601, "10m12s": 612} {
		seconds, err := parsePosition(text)
		require.NoError(t, err)
		require.Equal(t, expected, seconds, text)
	}
	for _, text := range []string{"", "-1", "-1s", "1:60", "1:2", "1:00:00:00", "NaN", "1e9", "1.5:00"} {
		_, err := parsePosition(text)
		require.ErrorContains(t, err, "is not a time", text)
	}
}

func TestTokenFileOverridesTheEnvironment(t *testing.T) {
	t.Setenv(tokenVariable, "from-environment")
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff\r\nfrom-file\r\n"), 0o600))
	for tokenFile, expected := range map[string]string{"": "from-environment", path: "from-file"} {
		gateway, err := (&gatewayClientOptions{gatewayURL: "http://127.0.0.1", tokenFile: tokenFile}).newClient()
		require.NoError(t, err)
		require.Equal(t, expected, gateway.Token)
	}
}

func TestStatusListsFaultsAndRemovesControlCharacters(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printDocument(&output, &client.Status{
		HotTitles: []client.HotTitle{{TitleSummary: client.TitleSummary{Name: "a\x1b[2J\nb"}, ViewerCount: 7}},
		Nodes:     []client.Node{{Name: "store-1", Role: "store", Detail: "unreachable"}},
		Faults:    []client.Fault{{Detail: "store-1: unreachable"}},
		Store:     client.StoreStatus{Members: []client.StoreMember{{State: "repairing", RepairProgress: 0.4}}},
	}, false, describeStatus))
	require.Regexp(t, `(?s)store-1: unreachable.*store +0 of 1.*repairing 40%.*7 +a \[2J b\n$`, output.String())
}
