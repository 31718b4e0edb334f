package sessions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/ramp"
)

func TestASurgeSuspendsNoStartedSession(t *testing.T) {
	const capacity, arrivalsPerSample = 1000, 400
	var maxSuspendedCount int
	synctest.Test(t, func(*testing.T) {
		table, delay := NewTable(demandSet{}), time.Duration(0)
		for sample := range uint64(100) {
			for number := sample * arrivalsPerSample; number < min((sample+1)*arrivalsPerSample, 3*capacity); number++ {
				table.starts.requestGrant(time.Since(table.createdAt), number, true)
			}
			startedCount := table.starts.grants.Len()
			delay = max(delay+ramp.UpdateInterval*time.Duration(startedCount-capacity)/capacity, 0)
			addSamples(table, ramp.UpdateInterval, delay, 0)
			maxSuspendedCount = max(maxSuspendedCount, startedCount-table.starts.grants.Len())
		}
	})
	knownbug.ExpectExcess(t, "the number of sessions that are suspended at once", maxSuspendedCount, 0, 160)
}
