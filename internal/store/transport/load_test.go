package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingQueueSetsTheMaxIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter loadMeter
		measureMaxIngest := func(duration time.Duration, bytesPerSecond float64, queueDelay time.Duration) (maxIngest float32) {
			for range duration / StateInterval {
				time.Sleep(StateInterval)
				meter.ingestBytes.Add(int64(bytesPerSecond * StateInterval.Seconds()))
				maxIngest = meter.takeSample(queueDelay).MaxIngestBytesPerSecond
			}
			return maxIngest
		}
		require.Zero(t, measureMaxIngest(800*time.Millisecond, 1e6, time.Second))
		require.Zero(t, measureMaxIngest(time.Second, 50e6, 0))
		require.InEpsilon(t, 80e6, measureMaxIngest(3*time.Second, 80e6, time.Second), 0.01)
		require.InEpsilon(t, 80e6, measureMaxIngest(maxIngestLifetime, 70e6, 0), 0.01)
		require.InEpsilon(t, 98e6, measureMaxIngest(10*time.Second, 70e6, 0), 0.01)
		require.InEpsilon(t, 150e6, measureMaxIngest(3*time.Second, 150e6, 0), 0.05)
		require.Zero(t, measureMaxIngest(3*time.Second, 10e6, 0))
	})
}
