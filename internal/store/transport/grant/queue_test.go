package grant

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/api/storepb"
)

func addTransfer(peer *Peer, byteCount int, priority storepb.Priority, age time.Duration) *Transfer {
	transfer := &Transfer{ByteCount: byteCount, Priority: priority, DueTime: time.Now().Add(-age), OnGranted: func() {}}
	peer.AddTransfer(transfer)
	return transfer
}

func TestGrantsFollowPriorityAndThenAge(t *testing.T) {
	q := NewQueue(200 * time.Nanosecond)
	add := func(priority storepb.Priority, age time.Duration) *Transfer {
		return addTransfer(q.NewPeer(), minLimitBytes, priority, age)
	}
	first := add(storepb.Priority_URGENT, 0)
	repair, deferrable := add(storepb.Priority_REPAIR, time.Hour), add(storepb.Priority_DEFERRABLE, time.Minute)
	newer, older := add(storepb.Priority_URGENT, 0), add(storepb.Priority_URGENT, time.Minute)
	for _, expected := range []*Transfer{first, older, newer, deferrable, repair} {
		require.Equal(t, inTransit, expected.state)
		require.Len(t, q.transfersInTransit, 1)
		expected.Finish(false)
	}
}

func TestSilentPeersDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, startTime := NewQueue(200*time.Nanosecond), time.Now()
		for range 800 {
			addTransfer(q.NewPeer(), 120_000, storepb.Priority_URGENT, time.Second)
		}
		livePeer := q.NewPeer()
		for transfer := addTransfer(livePeer, 120_000, storepb.Priority_URGENT, 0); transfer.state == waiting; q.Tick(targetDelay) {
			time.Sleep(40 * time.Millisecond)
			livePeer.RecordContact(0)
		}
		require.Less(t, time.Since(startTime), maxPeerSilence+time.Second)
		require.Zero(t, q.Tick(targetDelay).Delay)
	})
}

func TestSlowPeerNeitherBlocksOthersNorCountsAsDelay(t *testing.T) {
	q := NewQueue(200 * time.Nanosecond)
	slowPeer := q.NewPeer()
	for range 256 {
		addTransfer(slowPeer, 120_000, storepb.Priority_URGENT, time.Second)
	}
	require.Equal(t, inTransit, addTransfer(q.NewPeer(), 120_000, storepb.Priority_URGENT, 0).state)
	require.Zero(t, q.Tick(targetDelay).Delay)
}

func TestHeldBytesStopAllButStartedTransfers(t *testing.T) {
	q := NewQueue(200 * time.Nanosecond)
	q.AddHeldBytes(maxHeldBytes)
	urgent := addTransfer(q.NewPeer(), 1, storepb.Priority_URGENT, 0)
	require.Equal(t, inTransit, addTransfer(q.NewPeer(), 1, storepb.Priority_STARTED, 0).state)
	require.Equal(t, waiting, urgent.state)
	q.AddHeldBytes(-maxHeldBytes)
	require.Equal(t, inTransit, urgent.state)
}

func TestDrainLowersTheLimitOfAQueueingLinkForItsDuration(t *testing.T) {
	const limitBytes = 30 * minLimitBytes
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(200 * time.Nanosecond)
		q.limitBytes = limitBytes
		q.Tick(0)
		q.DrainLink(time.Second)
		require.Equal(t, limitBytes, q.Tick(targetDelay).LimitBytes)
		q.ReserveBytes(limitBytes)
		q.DrainLink(time.Second)
		q.DrainLink(time.Second)
		q.ReserveBytes(limitBytes)
		var transfers [3]*Transfer
		for index := range transfers {
			transfers[index] = addTransfer(q.NewPeer(), limitBytes, storepb.Priority_URGENT, 0)
		}
		transfers[0].Finish(true)
		require.InDelta(t, drainedShare*limitBytes, q.limitBytes, 1)
		time.Sleep(time.Second + time.Millisecond)
		transfers[1].Finish(true)
		require.Greater(t, q.limitBytes, drainedShare*limitBytes+1)
	})
}

func TestEveryTransferIsGrantedAndNothingLeaks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := NewQueue(200 * time.Nanosecond)
		peers := []*Peer{q.localPeer, q.NewPeer(), q.NewPeer(), q.NewPeer()}
		transfers := []*Transfer{addTransfer(peers[1], 1, storepb.Priority_URGENT, 0)}
		drawTransfer := func(t *rapid.T) *Transfer { return transfers[rapid.IntRange(0, len(transfers)-1).Draw(t, "transfer")] }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				peer, priority := peers[rapid.IntRange(0, 3).Draw(t, "peer")], storepb.Priority_REPAIR
				if peer != q.localPeer {
					priority = storepb.Priority(rapid.IntRange(0, 3).Draw(t, "priority"))
				}
				age := time.Duration(rapid.IntRange(0, 3).Draw(t, "age")) * time.Second
				transfers = append(transfers, addTransfer(peer, 100_000*rapid.IntRange(1, 30).Draw(t, "size"), priority, age))
			},
			"finish":   func(t *rapid.T) { drawTransfer(t).Finish(rapid.Bool().Draw(t, "isDelivered")) },
			"withdraw": func(t *rapid.T) { drawTransfer(t).Withdraw() },
		})
		for _, peer := range peers {
			peer.RecordContact(0)
		}
		for len(q.transfersInTransit) > 0 {
			for transfer := range q.transfersInTransit {
				transfer.Finish(true)
			}
		}
		for _, transfer := range transfers {
			require.Equal(t, finished, transfer.state)
		}
		require.Zero(t, [...]int{
			q.transitBytes, q.repairTransitBytes, q.waitingCount, q.activePeerCount, len(q.waitingPeers), len(q.eligiblePeers),
			len(q.repairPeers),
		})
	})
}

func TestRepairsOfEachPeerGetAShareOfASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount, roundCount = 100_000, 900
		q := NewQueue(200 * time.Nanosecond)
		repairingPeers := []*Peer{q.localPeer, q.NewPeer(), q.NewPeer()}
		for range roundCount {
			addTransfer(q.NewPeer(), byteCount, storepb.Priority_URGENT, 0)
			addTransfer(repairingPeers[1], byteCount, storepb.Priority_URGENT, 0)
			for _, peer := range repairingPeers {
				addTransfer(peer, byteCount, storepb.Priority_REPAIR, 0)
			}
		}
		repairCounts := map[*Peer]int{}
		for range roundCount {
			oldest := slices.MinFunc(slices.Collect(maps.Keys(q.transfersInTransit)), func(left, right *Transfer) int {
				return left.grantTime.Compare(right.grantTime)
			})
			if oldest.Priority == storepb.Priority_REPAIR {
				repairCounts[oldest.peer]++
			}
			time.Sleep(time.Millisecond)
			oldest.Finish(false)
		}
		for _, peer := range repairingPeers {
			require.InDelta(t, roundCount/(repairCreditDivisor+1)/len(repairingPeers), repairCounts[peer], 3)
		}
	})
}
