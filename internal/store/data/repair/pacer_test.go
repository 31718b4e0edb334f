package repair

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport/transporttest"
)

func TestOnlyRecodesThatCanWaitYieldToSlowCommits(t *testing.T) {
	for name, test := range map[string]struct {
		found          defect
		configure      func(*pass)
		configuredRate int
		expectedRate   float64
	}{
		"wasted space":    {found: wastedSpace, expectedRate: minRecodeBytesPerSecond},
		"too few holders": {found: tooFewHolders, expectedRate: MinRepairBytesPerSecond},
		"missing shard":   {found: missingShard, expectedRate: MinRepairBytesPerSecond},
		"configured rate": {found: wastedSpace, configuredRate: 20e6, expectedRate: 20e6},
		"nearly full":     {wastedSpace, func(p *pass) { p.policy.NearlyFull = model.NewNodeSet(1) }, 0, MinRepairBytesPerSecond},
		"waiting repair":  {wastedSpace, func(p *pass) { p.reportSuspect(segment.Key{}) }, 0, MinRepairBytesPerSecond},
		"audit":           {wastedSpace, func(p *pass) { p.membership.incarnation++ }, 0, MinRepairBytesPerSecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			const objectBytes, objectCount = 1 << 20, 200
			pool := transporttest.NewPool(t, &storepb.NodeState{Id: 1, Load: &storepb.NodeLoad{ProposalSeconds: 0.1}})
			p := &pass{Repairer: &Repairer{pacer: newPacer(pool, test.configuredRate, MinRepairBytesPerSecond)}}
			if p.recodePacer = newRecodePacer(p.pacer); test.configure != nil {
				test.configure(p)
			}
			startTime := time.Now()
			for range objectCount {
				require.NoError(t, p.selectPacer(test.found).waitForBytes(t.Context(), objectBytes, math.Inf(1)))
			}
			require.InEpsilon(t, test.expectedRate, objectCount*objectBytes/time.Since(startTime).Seconds(), 0.1, name)
		})
	}
}
