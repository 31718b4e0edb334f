package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

// The takeover loses nothing, because the copy counts as the member's old disk.
func TestCopyOfAStoppedMemberDoesNotTakeItsID(t *testing.T) {
	var symptom error
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		member := nodes[2]
		sim.scheduleRepeatedly(30*time.Millisecond, sim.now+5*time.Second, sim.runOperation)
		copied, address := member.saveImage(), member.getAddress()
		sim.runFor(time.Second)
		original := member.saveImage()
		member.loadImage(copied)
		member.peers[member.id], member.copyCount = address+"-copy", 1
		member.start()
		if sim.runUntil(5*time.Second, func() bool { return member.getStatus().CanWrite }) {
			symptom = errors.New("an outdated copy at another address has become the member")
		}
		sim.runFor(time.Second)
		member.loadImage(original)
		member.peers[member.id], member.copyCount = address, 0
		member.start()
		sim.runFor(5 * time.Second)
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
	knownbug.Expect(t, symptom)
}

func TestUndeclaredRestoreBesideAQuorumOfAddedNodesLeavesOneStore(t *testing.T) {
	var symptom error
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		restored, added := sim.restoreBesideAddedNodes(4, false)
		isLeader := func(n *node) bool { return n.process != nil && n.process.replica.GetStatus().Leader == n.id }
		if countNodes(restored, isLeader) > 0 && countNodes(added, isLeader) > 0 {
			symptom = errors.New("both histories have a leader 5 s after the partition has ended")
		}
	})
	require.NoError(t, violation)
	knownbug.Expect(t, symptom)
}

func TestBackupOfRemovedNodesCommitsNothingWhileTheStoreIsCutOff(t *testing.T) {
	var symptom error
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		i := sim.replaceMembersAfterBackup(3, 3)
		former, latest := sim.nodes[:3], sim.nodes[3:]
		sim.isolateNodes(newNodeSet(latest...))
		sim.runFor(time.Second)
		for _, n := range latest {
			n.process.predatesRestore, n.hasAbandonedDisk = true, true
		}
		sim.checker = i.backup.checker
		i.startFromBackup(former, false)
		if sim.runUntil(5*time.Second, func() bool { return former[0].getStatus().CanWrite }) {
			symptom = errors.New("the backup commits beside the store")
		}
	})
	require.NoError(t, violation)
	knownbug.Expect(t, symptom)
}
