package ledger

import (
	"math"
	"slices"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
)

// GatewayID identifies one connection from a gateway.
type GatewayID uint64

// GatewayState is what a gateway reports with each heartbeat.
type GatewayState struct {
	// AdmissionRate is the number of sessions per second that this scheduler may admit through the gateway, or +Inf.
	AdmissionRate float64
	// Balances has an element for each other scheduler that the gateway reaches.
	Balances []Balance
}

type gateway struct {
	GatewayState
	id GatewayID
	// isConnected is false for an entry that only a Charge has created, as when its gateway has been removed.
	isConnected bool
	// credit is the number of admissions that AdmissionRate allows now.
	credit float64
	// waiting is separate for each gateway, so that a saturated one delays only its own newcomers.
	waiting timeheap.Heap[*Account]
}

func (g *gateway) hasCredit() bool { return g.credit >= 1 }

func (g *gateway) accrueCredit(maxRate float64) {
	if rate := min(g.AdmissionRate, maxRate); rate == 0 {
		g.credit = 0
	} else {
		g.credit = min(g.credit, 1) + rate*claim.TickInterval.Seconds()
	}
}

func (l *Ledger) tickGateways() {
	l.gateways = slices.DeleteFunc(l.gateways,
		func(listed *gateway) bool { return !listed.isConnected && len(listed.waiting) == 0 })
	for _, listed := range l.gateways {
		listed.accrueCredit(l.computeGatewayRate())
	}
}

func (l *Ledger) ensureGateway(id GatewayID) *gateway {
	for _, candidate := range l.gateways {
		if candidate.id == id {
			return candidate
		}
	}
	added := &gateway{id: id, GatewayState: GatewayState{AdmissionRate: math.Inf(1)}}
	l.gateways = append(l.gateways, added)
	added.accrueCredit(l.computeGatewayRate())
	return added
}

// SetGatewayState replaces the state of a gateway. The ledger keeps state.Balances.
func (l *Ledger) SetGatewayState(id GatewayID, state GatewayState) {
	reporter := l.ensureGateway(id)
	reporter.GatewayState, reporter.isConnected = state, true
	reporter.credit = min(reporter.credit, math.Ceil(state.AdmissionRate))
	l.updatePeers(state.Balances)
}

// RemoveGateway requires that no waiting account has id as its Charge.Gateway.
func (l *Ledger) RemoveGateway(id GatewayID) {
	l.gateways = slices.DeleteFunc(l.gateways, func(candidate *gateway) bool { return candidate.id == id })
}
