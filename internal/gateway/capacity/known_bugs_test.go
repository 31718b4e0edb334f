package capacity

import (
	"testing"
	"time"

	"github.com/dimora/playhead/internal/knownbug"
)

func TestASlowSourceRefusesNobodyBelowItsCapacity(t *testing.T) {
	slow := model{
		viewerCapacity: 1000, gatewayCount: 1, viewerCount: 300, arrivalPeriod: time.Minute, latency: 1850 * time.Millisecond,
	}
	knownbug.ExpectExcess(t, "the number of viewers who wait over a second", slow.run(t).refusedCount, 0, 2)
}

func TestASourceThatBecomesASecondSlowerDefersFewNewcomers(t *testing.T) {
	result := makeDelayedModel(30*time.Second, func(now time.Duration) time.Duration {
		return min(max(now-55*time.Second, 0), 1200*time.Millisecond)
	}).run(t)
	knownbug.ExpectExcess(t, "the number of viewers who wait over 3 s", result.lateCount, 200, 700)
}

func TestASurgeAdmitsNoMoreThanASmallCapacity(t *testing.T) {
	surge := model{
		viewerCapacity: 38, gatewayCount: 2, viewerCount: 110, arrivalPeriod: 3 * time.Second, latency: 100 * time.Millisecond,
	}
	knownbug.ExpectExcess(t, "the number of playing viewers", surge.run(t).playingCount, surge.viewerCapacity, 63)
}
