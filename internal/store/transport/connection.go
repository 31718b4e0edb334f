// Package transport carries requests to store nodes over one batched stream for
// each node, moves their bytes when the node grants them, and tracks which nodes are available.
// Clients and store nodes both use it.
package transport

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
)

const (
	// Reads avoid a node while it has an overdue call. If it had answered fewer than
	// minPromptCalls since its previous stall, it is then avoided for penaltyFactor
	// times that call's latency, up to maxPenalty. So a node that stays slow delays
	// only a small share of requests, and an isolated stall costs nothing more.
	minPromptCalls = 100
	penaltyFactor  = 4
	maxPenalty     = 2 * time.Second
)

// Connection is the link to one store node.
type Connection struct {
	// Address is the node's HOST:PORT.
	Address string

	creationTime time.Time
	// local is set if the node is this process.
	local Handler
	// state is nil while there is no stream.
	state atomic.Pointer[storepb.NodeState]
	// lastState outlasts the stream.
	lastState atomic.Pointer[storepb.NodeState]
	// streamEpoch is the first epoch of which the latest stream is a witness.
	streamEpoch atomic.Uint64
	// isSilent is set while a heartbeat is overdue.
	isSilent atomic.Bool
	// These three fields are those of the latest storepb.ResponseBatch.
	requiresGrants, hasQueuedReads atomic.Bool
	extraAllowanceBytes            atomic.Uint32
	// allowanceBytes plus extraAllowanceBytes limits ungrantedBytes.
	allowanceBytes int
	// roundTrip is that of the latest heartbeat.
	roundTrip atomic.Int64
	// stop ends the goroutine that maintains the stream.
	stop func()

	mutex sync.Mutex
	// requests is nil while there is no stream.
	requests     *sendQueue[*storepb.Request]
	calls        map[uint64]*Call
	lastID       uint64
	overdueCount int
	// ungrantedBytes is the data of the unanswered writes that were sent without a grant.
	ungrantedBytes int
	// promptCount counts the calls that were answered in time since the last stall.
	promptCount int
	penaltyEnd  time.Time
}

// GetState returns the node's last reported state, or nil if it is disconnected.
func (c *Connection) GetState() *storepb.NodeState {
	if c.local != nil {
		return c.local.GetState()
	}
	return c.state.Load()
}

// IsResponsive reports whether the node is connected and has recently answered as quickly as others.
func (c *Connection) IsResponsive() bool {
	if !c.canServeReads() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.penaltyEnd.IsZero() && time.Until(c.penaltyEnd) <= 0 {
		c.penaltyEnd = time.Time{}
	}
	return c.overdueCount == 0 && c.penaltyEnd.IsZero()
}

func (c *Connection) canServeReads() bool {
	state := c.GetReachableState()
	return state != nil && !state.HasStalledReads
}

// isStalled reports whether the node is unreachable, or has an overdue call or disk read.
func (c *Connection) isStalled() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.overdueCount > 0 || !c.canServeReads()
}

func (c *Connection) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}

func (c *Connection) hasCallBefore(cutoff time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pending := range c.calls {
		if pending.startTime.Before(cutoff) {
			return true
		}
	}
	return false
}

// CheckPublish returns the failure that a publish gets without being sent, or nil
// if the node answers heartbeats and its last state says that it can commit.
func (c *Connection) CheckPublish() *storepb.Response {
	state := c.GetReachableState()
	if state == nil {
		return c.newUnreachableFailure()
	}
	if state.WaitingFor != "" {
		return storepb.NewFailure(storepb.Code_UNAVAILABLE, "store node %d: %s", state.Id, state.WaitingFor)
	}
	return nil
}

// GetLastState returns the state that the node last reported on any stream, or nil.
func (c *Connection) GetLastState() *storepb.NodeState { return c.lastState.Load() }

// HasReconnectedSince reports whether the node's latest stream is no witness of epoch. If it is one, the
// process of an earlier GetLastState has the history of that epoch, so no restore has replaced its index.
func (c *Connection) HasReconnectedSince(epoch uint64) bool { return c.streamEpoch.Load() > epoch }

// GetReachableState is GetState, but also returns nil while a heartbeat is overdue.
func (c *Connection) GetReachableState() *storepb.NodeState {
	if c.isSilent.Load() {
		return nil
	}
	return c.GetState()
}

func (c *Connection) newUnreachableFailure() *storepb.Response {
	return storepb.NewFailure(storepb.Code_UNAVAILABLE, "store node at %s is unreachable", c.Address)
}

func (c *Connection) updateHealthLocked(completed *Call) {
	if !completed.isOverdue {
		if c.overdueCount == 0 {
			c.promptCount++
		}
		return
	}
	if c.overdueCount--; c.overdueCount > 0 {
		return
	}
	if c.promptCount < minPromptCalls {
		c.penaltyEnd = time.Now().Add(min(penaltyFactor*time.Since(completed.startTime), maxPenalty))
	}
	c.promptCount = 0
}

// markOverdue makes the node unresponsive until it has answered overdue.
func (c *Connection) markOverdue(overdue *Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, ok := c.calls[overdue.id]; ok && !overdue.isOverdue {
		overdue.isOverdue = true
		c.overdueCount++
	}
}

// setRequestQueue directs new calls to requests, and fails the calls of the previous stream.
func (c *Connection) setRequestQueue(requests *sendQueue[*storepb.Request]) {
	c.mutex.Lock()
	c.requests = requests
	ids := slices.Collect(maps.Keys(c.calls))
	c.mutex.Unlock()
	for _, id := range ids {
		c.completeCall(id, nil)
	}
}
