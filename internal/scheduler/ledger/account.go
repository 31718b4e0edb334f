package ledger

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
)

// Holder is the session behind an Account.
type Holder interface {
	// HasVideo reports whether the session has received video, or is about to.
	HasVideo() bool
	// HandleStateChange follows each change of Account.GetState. It must not call the Ledger.
	HandleStateChange()
}

// Charge describes the sustained work that a session adds to that of all others.
type Charge struct {
	// Load is the expected rate. Reserve is a possible further rate, which counts only under overload.
	Load, Reserve Load
	// NeedsAdmission is false for a session that is served without an admission, even if it has a Load.
	NeedsAdmission bool
	// HasPreroll means that the cost rises when runs get shorter.
	HasPreroll bool
	// HasPlayed means that a wait would interrupt playback.
	HasPlayed bool
	// ExceedsAdmission means that the session has raised its rate or rendition, and that the increase has not fitted yet.
	ExceedsAdmission bool
	// Credit is added to the session's waiting time.
	Credit  time.Duration
	Gateway GatewayID
}

func (c *Charge) sumLoads() Load { return c.Load.Add(c.Reserve) }

func (c *Charge) getSums(state demand.SessionState) Sums {
	if state == demand.Waiting {
		return Sums{Waiting: c.Load, WaitingReserve: c.Reserve, WaitingCount: 1}
	}
	return Sums{Charged: c.Load, Reserved: c.Reserve}
}

// Account is the entry of one session.
type Account struct {
	holder     Holder
	clientHash uint64
	arrivedAt  time.Duration
	state      demand.SessionState
	charge     Charge
	// isDisplaced means that the session has lost its admission while it played, and queues like a newcomer.
	isDisplaced bool
	wasAdmitted bool
	// node is in a queue while the session waits, and in Ledger.provisional after an admission without a test.
	node timeheap.Node[*Account]
	// clientNode is in clientEntry.admitted.
	clientNode timeheap.Node[*Account]
}

// NewAccount returns a free account without a charge. clientHash is demand.Session.Client.
func NewAccount(holder Holder, clientHash uint64, arrivedAt time.Duration) *Account {
	created := &Account{holder: holder, clientHash: clientHash, arrivedAt: arrivedAt}
	created.node.Value, created.clientNode.Value = created, created
	return created
}

// GetState returns the ledger's decision about the session.
func (a *Account) GetState() demand.SessionState { return a.state }

// AdoptState applies the state that another scheduler has given to the session of an account that this one has never admitted.
func (l *Ledger) AdoptState(account *Account, state demand.SessionState) {
	switch {
	case account.wasAdmitted:
	case state == demand.Admitted:
		l.setState(account, demand.Admitted)
	case state == demand.Waiting && l.history.sampleCount < holdTicks && l.own.WaitingCount == 0:
		// The scheduler has started during an overload, and does not know all admitted sessions yet.
		l.overloadTicks, l.isLoadUnknown = holdTicks, true
	}
}

// SetCharge replaces the charge of account. A session that needs an admission gets it now, or waits.
func (l *Ledger) SetCharge(account *Account, charge Charge) {
	l.own.add(account.charge.getSums(account.state), -1)
	account.charge, l.hasPreroll = charge, l.hasPreroll || charge.HasPreroll
	l.own.add(account.charge.getSums(account.state), 1)
	switch {
	case account.state == demand.Admitted:
	case !charge.NeedsAdmission:
		l.setState(account, demand.Free)
	case account.state == demand.Waiting:
		l.enqueueAccount(account)
	case !l.admitOnArrival(account):
		if l.enqueueAccount(account); l.overloadTicks == holdTicks && l.ensureGateway(charge.Gateway).hasCredit() {
			l.displaceFor(account)
		}
	}
}

// CloseAccount removes account from the ledger.
func (l *Ledger) CloseAccount(account *Account) {
	l.setState(account, demand.Free)
	l.SetCharge(account, Charge{})
}

func (l *Ledger) setState(account *Account, state demand.SessionState) {
	if account.state == state {
		return
	}
	l.own.add(account.charge.getSums(account.state), -1)
	wasWaiting := account.state == demand.Waiting
	account.state, account.wasAdmitted = state, account.wasAdmitted || state == demand.Admitted
	l.own.add(account.charge.getSums(account.state), 1)
	account.node.Remove()
	l.updateClient(account, wasWaiting)
	account.holder.HandleStateChange()
}

func (a *Account) isInterrupted() bool { return a.charge.HasPlayed && !a.isDisplaced }

func (l *Ledger) enqueueAccount(account *Account) {
	l.setState(account, demand.Waiting)
	queue := &l.interrupted
	if !account.isInterrupted() {
		queue = &l.ensureGateway(account.charge.Gateway).waiting
	}
	queue.Set(&account.node, account.arrivedAt-account.charge.Credit+l.computeClientDelay(account))
}
