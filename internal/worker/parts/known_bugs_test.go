package parts_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/knownbug"
)

// An encode of the part precedes this wait, and another follows it.
func TestAJoinLeavesTimeToReplaceThePartOfAnUnreachableWorker(t *testing.T) {
	t.Parallel()
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	joiner, _, _ := startExchange(t, nil)
	startedAt := time.Now()
	_, err = joiner.CollectParts(t.Context(), []claim.PartLocation{{ID: 1, Address: silent.Addr().String()}})
	require.Error(t, err)
	var symptom error
	if elapsed := time.Since(startedAt); elapsed > demand.MustDeadline/3 {
		symptom = fmt.Errorf("the join waited %s for the part, expected at most %s", elapsed, demand.MustDeadline/3)
	}
	knownbug.Expect(t, symptom)
}
