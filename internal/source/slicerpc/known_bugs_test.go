package slicerpc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

func TestHedgeDelayRecoversAfterAnArchiveOutage(t *testing.T) {
	const ownerCount, normalLoadTime, outageDuration, maxSeekLatency = 8, 30 * time.Millisecond, 8 * time.Second, 3 * time.Second
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		client := &Client{SilenceTimeout: 200 * time.Millisecond}
		recordLoads := func(elapsed time.Duration) {
			time.Sleep(elapsed)
			for index := range ownerCount {
				client.recordLoadTime(fmt.Sprint("worker-", index), elapsed)
			}
		}
		recordLoads(normalLoadTime)
		require.Less(t, client.computeHedgeDelay(t.Context()), maxSeekLatency)
		recordLoads(outageDuration)
		time.Sleep(15 * time.Second)
		recordLoads(normalLoadTime)
		if delay := client.computeHedgeDelay(t.Context()); delay >= maxSeekLatency {
			symptom = fmt.Errorf("the hedge delay after the outage is %v, expected less than %v", delay, maxSeekLatency)
		}
	})
	knownbug.Expect(t, symptom)
}
