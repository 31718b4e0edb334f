package cold

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

func TestRepeatedReadFailuresAreReportedUntilTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads failedReads
		stalled := model.PackName{ID: 1}
		for _, endFault := range []func(){func() { time.Sleep(2 * readFailureLifetime) }, func() { reads.recordSuccess(stalled) }} {
			reads.recordFailure(stalled, context.DeadlineExceeded)
			require.NoError(t, reads.getError())
			reads.recordFailure(stalled, context.DeadlineExceeded)
			reads.recordSuccess(model.PackName{ID: 2})
			require.ErrorIs(t, reads.getError(), context.DeadlineExceeded)
			endFault()
			require.NoError(t, reads.getError())
		}
	})
}
