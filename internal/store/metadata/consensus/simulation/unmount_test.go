package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
)

func TestScenarioUnmountedHalfCommitsNothing(t *testing.T) {
	for variant := range uint64(4) {
		hasLostNode, isRemounted := variant&1 != 0, variant&2 != 0
		_, violation := simulate(variant, 4, discardLogger, func(sim *cluster) {
			i, nodes := sim.newSettledInjector()
			mounted, unmounted := nodes[0], nodes[1:3]
			if hasLostNode {
				i.toggleLost(nodes[3])
				sim.requireProgress("a loss", func() bool { return mounted.process.storage.Index.GetState().LostNodes != 0 })
				sim.runFor(time.Second)
			}
			series := mounted.process.storage.Index.GetState().Series
			var images []diskImage
			for _, n := range unmounted {
				images = append(images, n.saveImage())
				n.loadImage(newEmptyImage())
				n.start()
			}
			sim.runFor(3 * time.Second)
			for offset, n := range unmounted {
				checkProperty(n.getStatus().Blocker == replica.MajorityLost, "node %d continues on an empty disk", n.id)
				if isRemounted {
					n.loadImage(images[offset])
				}
			}
			if !isRemounted {
				unmounted[0].process.replica.AcceptLoss()
			}
			i.healAndCheck()
			checkProperty(mounted.process.storage.Index.GetState().Series.Latest == series.Latest, "the series has ended")
		})
		require.NoError(t, violation)
	}
}
