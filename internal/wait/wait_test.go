package wait_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dimora/playhead/internal/wait"
)

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	backoff := wait.NewBackoff(time.Second, 8*time.Second)
	for _, expectedSeconds := range []float64{1, 2, 4, 8, 8, 8} {
		assert.InEpsilon(t, expectedSeconds, backoff.NextBackOff().Seconds(), 0.501)
	}
}

func TestRetryEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		assert.ErrorIs(t, wait.NewBackoff(time.Second, time.Hour).Retry(ctx, func() bool { return false }), context.DeadlineExceeded)
		assert.Equal(t, time.Minute, time.Since(startTime))
	})
}
