package worker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestStoreOutageIsBusyAndNamesNoNode(t *testing.T) {
	err := convertStoreOutage(fmt.Errorf("load the manifest: %w: 10.0.0.1:7000 is electing", storeclient.ErrUnavailable))
	require.Equal(t, problem.Busy, problem.GetCode(err))
	require.NotContains(t, err.Error(), "10.0.0.1")
	require.NoError(t, convertStoreOutage(nil))
}
