package grant

import (
	"slices"

	"github.com/dimora/playhead/api/storepb"
)

// Under strict priority a saturated link would repair nothing, and the store would stay short of its redundancy for as
// long as the load lasts. So each repairCreditDivisor bytes of other grants earn the repairs one byte.
const repairCreditDivisor = 8

func (p *Peer) hasWaitingRepairLocked() bool {
	return len(p.waiting) > 0 && p.waiting[len(p.waiting)-1].Priority == storepb.Priority_REPAIR
}

// grantReservedRepairsLocked adds the credit for grantedBytes, and spends it on the peers in turn. The credit bounds these
// grants, so they wait for no room. A transfer that exceeds the largest credit leaves a debt.
func (q *Queue) grantReservedRepairsLocked(grantedBytes int) {
	q.repairCreditBytes += grantedBytes / repairCreditDivisor
	for {
		index := slices.IndexFunc(q.repairPeers, func(peer *Peer) bool { return !peer.isSilent() })
		if index < 0 {
			break
		}
		peer := q.repairPeers[index]
		first, _ := slices.BinarySearchFunc(peer.waiting, &Transfer{Priority: storepb.Priority_REPAIR}, compareTransfers)
		transfer := peer.waiting[first]
		if q.repairCreditBytes < min(transfer.ByteCount, minLimitBytes) {
			break
		}
		q.repairCreditBytes -= transfer.ByteCount
		q.repairPeers = append(slices.Delete(q.repairPeers, index, index+1), peer)
		peer.clearEligibilityLocked()
		q.grantTransferLocked(transfer)
	}
	q.repairCreditBytes = min(q.repairCreditBytes, minLimitBytes)
}
