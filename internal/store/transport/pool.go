package transport

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/model"
)

// Config configures a Pool.
type Config struct {
	// Addresses lists some of the store nodes. The pool learns the others from them.
	Addresses []string
	Transport rpc.Transport
	Logger    *slog.Logger
	// Local is set on a store node. It receives the node's requests to itself.
	Local Handler
}

// Member is a store node with its connection.
type Member struct {
	ID                 model.NodeID
	IsLost, IsDraining bool
	*Connection
}

// Pool holds a connection to every member of the store.
type Pool struct {
	config                Config
	creationTime          time.Time
	heartbeatPhase        int
	ctx                   context.Context
	cancel                context.CancelFunc
	goroutines            sync.WaitGroup
	hasFrequentHeartbeats atomic.Bool
	members               atomic.Pointer[[]Member]
	newestState           atomic.Pointer[storepb.NodeState]
	lastStreamError       atomic.Pointer[error]
	view                  atomic.Pointer[View]
	epoch                 atomic.Pointer[poolEpoch]
	readHedging           *hedge.Policy
	packedHedging         *hedge.Policy

	mutex        sync.Mutex
	minRoundTrip time.Duration
	// connections is keyed by address. The local connection has localAddress.
	connections map[string]*Connection
	// pinnedClusterID is the one cluster that a client uses. It is 0 until a node can commit.
	pinnedClusterID uint64
	// configuredCount is the most configured addresses that the current deployment has had.
	configuredCount int
	isConnecting    bool
}

const (
	localAddress = "local"
	// A node without a queue lets each stream have an allowance of small writes in flight, which saves
	// them the messages of a grant. Store nodes are few, and each forwards the writes of many clients.
	clientAllowanceBytes = 2 * storepb.MaxUngrantedBytes
	nodeAllowanceBytes   = 1 << 20
)

// NewPool starts to connect in the background.
func NewPool(config Config) *Pool {
	pool := &Pool{
		config: config, creationTime: time.Now(), connections: map[string]*Connection{}, isConnecting: true,
		readHedging: NewHedgePolicy(), packedHedging: NewHedgePolicy(),
	}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.heartbeatPhase = rand.IntN(infrequentHeartbeatTicks)
	pool.members.Store(new([]Member))
	pool.epoch.Store(newPoolEpoch(0))
	pool.view.Store(&View{Outdated: make(chan struct{})})
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if config.Local != nil {
		pool.connections[localAddress] = &Connection{Address: localAddress, local: config.Local, calls: map[uint64]*Call{}}
	}
	for _, address := range config.Addresses {
		pool.connectLocked(address)
	}
	pool.goroutines.Go(pool.finishConnecting)
	return pool
}

// Close fails the calls in flight and closes the connections.
func (p *Pool) Close() {
	p.cancel()
	p.goroutines.Wait()
}

// EnableFrequentHeartbeats refreshes node states every 100 ms instead of every
// 5 s. Workers do without, because hundreds of them would load the nodes.
func (p *Pool) EnableFrequentHeartbeats() { p.hasFrequentHeartbeats.Store(true) }

// GetMembers returns the members in ID order, or none before any node has answered. The result is immutable.
func (p *Pool) GetMembers() []Member { return *p.members.Load() }

// GetNewestState returns the state from which GetMembers was derived, or nil.
func (p *Pool) GetNewestState() *storepb.NodeState { return p.newestState.Load() }

// GetMembership returns GetNewestState as a model.State that holds only the members and their states.
func (p *Pool) GetMembership() *model.State {
	state := &model.State{IsDrainSuspended: p.GetNewestState().GetIsDrainSuspended()}
	for _, member := range p.GetMembers() {
		state.Members = append(state.Members, model.Member{ID: member.ID})
		if member.IsLost {
			state.LostNodes |= model.NewNodeSet(member.ID)
		}
		if member.IsDraining {
			state.DrainingNodes |= model.NewNodeSet(member.ID)
		}
	}
	return state
}

// DescribeLastFailure returns why a stream last failed, for a pool that has reached no node.
func (p *Pool) DescribeLastFailure() string {
	err := p.lastStreamError.Load()
	if err == nil {
		return "no response"
	}
	return status.Convert(*err).Message()
}

// Dial opens a separate channel to address. The caller closes it.
func (p *Pool) Dial(address string) (*grpc.ClientConn, error) {
	return p.config.Transport.Dial(address)
}

// IsReachable reports whether the node at address, which is configured or a member, answers heartbeats.
func (p *Pool) IsReachable(address string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection := p.connections[address]
	return connection != nil && connection.GetReachableState() != nil
}

// HasQueuedReads reports whether reads of this pool wait for the grants of a reachable member.
func (p *Pool) HasQueuedReads() bool {
	return slices.ContainsFunc(p.GetMembers(), func(member Member) bool {
		return member.hasQueuedReads.Load() && member.GetReachableState() != nil
	})
}

// GetLinkDelay returns the least queueing delay toward any reachable node, which bounds that of this process's own link.
// The baseline is shared, because a stream that opens while that link is full never sees an idle round trip.
func (p *Pool) GetLinkDelay() time.Duration {
	const unknown = time.Duration(math.MaxInt64)
	roundTrip := unknown
	for _, member := range p.GetMembers() {
		if latest := time.Duration(member.roundTrip.Load()); latest > 0 && member.GetReachableState() != nil {
			roundTrip = min(roundTrip, latest)
		}
	}
	if roundTrip == unknown {
		return unknown
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minRoundTrip = min(cmp.Or(p.minRoundTrip, roundTrip), roundTrip)
	return roundTrip - p.minRoundTrip
}

// FindMember returns the member with the given id.
func (p *Pool) FindMember(id model.NodeID) (Member, bool) {
	members := p.GetMembers()
	if offset := slices.IndexFunc(members, func(member Member) bool { return member.ID == id }); offset >= 0 {
		return members[offset], true
	}
	return Member{}, false
}

// GetFaultTolerance returns f, the size of the largest minority of members.
func GetFaultTolerance(members []Member) int { return (len(members) - 1) / 2 }

// UpdateMembers adopts the membership of the reachable node with the highest applied index, and updates the View.
func (p *Pool) UpdateMembers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer func() { p.updateViewLocked(p.GetMembers()) }()
	var newest *storepb.NodeState
	connectionByID := map[uint32]*Connection{}
	states := p.collectStatesLocked()
	for connection, state := range states {
		if other := connectionByID[state.Id]; other == nil || p.isPreferred(connection, other) {
			connectionByID[state.Id] = connection
		}
		if newest == nil || state.AppliedIndex > newest.AppliedIndex {
			newest = state
		}
	}
	if newest == nil {
		return
	}
	members, used := make([]Member, len(newest.Members)), []*Connection{}
	for offset, member := range newest.Members {
		connection := connectionByID[member.Id]
		if connection == nil || (connection.local == nil && connection.GetState().GetIncarnation() < member.Incarnation) {
			// A process without an incarnation may be the member after a restart. One with an older incarnation was replaced.
			advertised := p.connectLocked(member.Address)
			if used = append(used, advertised); connection == nil || connection.GetState().GetIncarnation() > 0 {
				connection = advertised
			}
		}
		used = append(used, connection)
		state := connection.GetState()
		isOtherDeployment := state != nil && states[connection] == nil &&
			(!isSameDeployment(state, newest) || haveDiverged(state, newest))
		if last := cmp.Or(state, connection.GetLastState()); isOtherDeployment || (last != nil && last.Id != member.Id) {
			connection = &Connection{Address: connection.Address, calls: map[uint64]*Call{}} // The member is unreachable.
		}
		members[offset] = Member{
			ID: model.NodeID(member.Id), IsLost: member.IsLost, IsDraining: member.IsDraining, Connection: connection,
		}
	}
	if newest.AppliedIndex > 0 {
		p.configuredCount = max(p.configuredCount, p.countConfiguredAddressesLocked(newest))
	}
	p.newestState.Store(newest)
	p.members.Store(&members)
	p.closeUnusedLocked(used)
}

func (p *Pool) isConfigured(connection *Connection) bool {
	return connection.local != nil || slices.Contains(p.config.Addresses, connection.Address)
}

// isPreferred compares two connections whose processes report one node ID.
func (p *Pool) isPreferred(connection, other *Connection) bool {
	if connection.local != nil || other.local != nil {
		return connection.local != nil
	}
	order := cmp.Compare(connection.GetState().GetIncarnation(), other.GetState().GetIncarnation())
	return order > 0 || (order == 0 && p.isConfigured(connection))
}

func (p *Pool) closeUnusedLocked(used []*Connection) {
	for address, connection := range p.connections {
		if !slices.Contains(used, connection) && !p.isConfigured(connection) {
			connection.stop()
			delete(p.connections, address)
		}
	}
}

func (p *Pool) connectLocked(address string) *Connection {
	if connection, ok := p.connections[address]; ok {
		return connection
	}
	ctx, cancel := context.WithCancel(p.ctx)
	connection := &Connection{
		Address: address, creationTime: time.Now(), stop: cancel, calls: map[uint64]*Call{}, allowanceBytes: clientAllowanceBytes,
	}
	if p.config.Local != nil {
		connection.allowanceBytes = nodeAllowanceBytes
	}
	p.connections[address] = connection
	p.goroutines.Go(func() { p.maintainStream(ctx, connection) })
	return connection
}
