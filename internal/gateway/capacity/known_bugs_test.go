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
