package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// Balance is what a scheduler tells the others. Schedulers have no connections to each other, so gateways relay it.
type Balance struct {
	// SchedulerID is unique for each start of a scheduler, and Sequence rises with each of its balances.
	SchedulerID, Sequence uint64
	Sums
	Totals    Totals
	IsLagging bool
	// Ticket and ClientDelay rank the session that the scheduler would admit next. Ticket is zero if there is none.
	Ticket      uint64
	ClientDelay time.Duration
}

// Sums adds up the current charges of accounts.
type Sums struct {
	// Charged and Reserved cover the sessions that get work, and Waiting and WaitingReserve the others.
	Charged, Reserved, Waiting, WaitingReserve Load
	WaitingCount                               int64
}

func (s *Sums) add(other Sums, sign float64) {
	s.Charged, s.Reserved = s.Charged.Add(other.Charged.Scale(sign)), s.Reserved.Add(other.Reserved.Scale(sign))
	s.WaitingReserve = s.WaitingReserve.Add(other.WaitingReserve.Scale(sign))
	s.Waiting, s.WaitingCount = s.Waiting.Add(other.Waiting.Scale(sign)), s.WaitingCount+int64(sign)*other.WaitingCount
}

// Totals holds counters, of which only differences have a meaning.
type Totals struct {
	// MustWork is the work that has entered must windows, and SeekWork what plays and seeks cost beyond the charges.
	MustWork, SeekWork Load
	// UncalibratedWork is in slot seconds, and not part of MustWork.
	UncalibratedWork float64
	// Admitted adds up the charges that sessions had at their admission.
	Admitted Load
}

func (t *Totals) add(other Totals, sign float64) {
	t.MustWork, t.SeekWork = t.MustWork.Add(other.MustWork.Scale(sign)), t.SeekWork.Add(other.SeekWork.Scale(sign))
	t.UncalibratedWork += sign * other.UncalibratedWork
	t.Admitted = t.Admitted.Add(other.Admitted.Scale(sign))
}

// Encode returns the wire format of b.
func (b Balance) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, b) // Every field has a fixed size.
	return encoded
}

// DecodeBalance reverses Balance.Encode.
func DecodeBalance(encoded []byte) (decoded Balance, err error) {
	if size, err := binary.Decode(encoded, binary.LittleEndian, &decoded); err != nil || size != len(encoded) {
		return decoded, fmt.Errorf("a scheduler's balance has %d bytes, expected %d", len(encoded), binary.Size(decoded))
	}
	return decoded, nil
}

// BuildBalance returns the scheduler's current balance.
func (l *Ledger) BuildBalance() Balance {
	l.own.Sequence++
	return l.own
}

// updatePeers applies the balances that are newer than the known ones. A scheduler counts until no
// gateway reaches it, however old its balance is: by then its sessions have moved to other schedulers.
func (l *Ledger) updatePeers(balances []Balance) {
	for _, balance := range balances {
		index := slices.IndexFunc(l.peers, balance.isSameScheduler)
		if index < 0 && !balance.isSameScheduler(l.own) {
			l.peers = append(l.peers, balance)
		} else if index >= 0 && balance.Sequence > l.peers[index].Sequence {
			l.totals.add(balance.Totals, 1)
			l.totals.add(l.peers[index].Totals, -1)
			l.peers[index] = balance
		}
	}
	l.peers = slices.DeleteFunc(l.peers, func(peer Balance) bool {
		return !slices.ContainsFunc(l.gateways,
			func(relay *gateway) bool { return slices.ContainsFunc(relay.Balances, peer.isSameScheduler) })
	})
}

func (b Balance) isSameScheduler(other Balance) bool { return b.SchedulerID == other.SchedulerID }

func (l *Ledger) isAnySchedulerLagging() bool {
	return l.own.IsLagging || slices.ContainsFunc(l.peers, func(peer Balance) bool { return peer.IsLagging })
}

// sumSchedulers returns the sums of all schedulers.
func (l *Ledger) sumSchedulers() Sums {
	sums := l.own.Sums
	for index := range l.peers {
		sums.add(l.peers[index].Sums, 1)
	}
	return sums
}

func (l *Ledger) addToTotals(added Totals) {
	l.own.Totals.add(added, 1)
	l.totals.add(added, 1)
}

// HasLoadedPeers reports whether the other schedulers have charged so much that an uncharged session could cause an overload.
func (l *Ledger) HasLoadedPeers() bool {
	const minLoad = 0.15
	return l.sumSchedulers().Charged[Workers]-l.own.Charged[Workers] > minLoad*l.capacity[Workers]
}
