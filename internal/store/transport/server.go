package transport

import (
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport/grant"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A worker divides the link of a small machine among all store nodes. Gateways are larger.
	senderTimePerByte   = 300 * time.Nanosecond
	receiverTimePerByte = 100 * time.Nanosecond
	// Grants wait in the queue that reads build, which would close the limit of the writes. Both have the same round
	// trip, so writeBytesPerReadByte in transit assure the writes of that multiple of the reads' rate.
	writeBytesPerReadByte = 1.5
	// congestionDelay is the wait for a grant from which small writes need grants too.
	congestionDelay = 50 * time.Millisecond
	// The streams share an extra allowance of what the node currently stores in extraAllowanceSeconds.
	extraAllowanceSeconds = 0.1
)

// Handler is the serving side of a store node.
type Handler interface {
	// HandleRequest must not block. It calls respond exactly once, from any goroutine.
	HandleRequest(request *storepb.Request, respond func(*storepb.Response))
	// GetState must not block. The result is immutable.
	GetState() *storepb.NodeState
}

// Server serves the Exchange streams of one node, and grants the bytes that they move in each direction.
type Server struct {
	handler             Handler
	inbound, outbound   *grant.Queue
	meter               loadMeter
	requiresGrants      atomic.Bool
	streamCount         atomic.Int32
	extraAllowanceBytes atomic.Uint32
	statistics          atomic.Pointer[LinkStatistics]
	stateChanges        wait.Broadcast
	stateRefreshes      wait.Broadcast
	// lastSummary belongs to the caller of AnnounceState.
	lastSummary stateSummary
}

// LinkStatistics describes the grants of both directions.
type LinkStatistics struct{ Inbound, Outbound grant.Statistics }

// NewServer returns a Server. One goroutine calls MeasureLoad and AnnounceState in each StateInterval.
func NewServer(handler Handler) *Server {
	return &Server{handler: handler, inbound: grant.NewQueue(senderTimePerByte), outbound: grant.NewQueue(receiverTimePerByte)}
}

// GetQueues returns the queues of the two directions of the node's link.
func (s *Server) GetQueues() (inbound, outbound *grant.Queue) { return s.inbound, s.outbound }

// RecordCommit adds an object that the index has committed to the load.
func (s *Server) RecordCommit(byteCount int) { s.meter.committedBytes.Add(int64(byteCount)) }

// RecordConsensusBytes adds received consensus messages to the load.
func (s *Server) RecordConsensusBytes(byteCount int) { s.meter.consensusBytes.Add(int64(byteCount)) }

// MeasureLoad expires overdue grants, and returns the current load.
// linkDelay is Pool.GetLinkDelay of the node's connections to the other nodes.
func (s *Server) MeasureLoad(linkDelay time.Duration) *storepb.NodeLoad {
	statistics := &LinkStatistics{Inbound: s.inbound.Tick(linkDelay), Outbound: s.outbound.Tick(linkDelay)}
	s.statistics.Store(statistics)
	s.inbound.ReserveBytes(writeBytesPerReadByte * float64(statistics.Outbound.TransitBytes))
	s.requiresGrants.Store(statistics.Inbound.Delay > congestionDelay)
	load := s.meter.takeSample(statistics.Inbound.Delay)
	s.extraAllowanceBytes.Store(uint32(extraAllowanceSeconds * load.IngestBytesPerSecond / float32(max(s.streamCount.Load(), 1))))
	return load
}

// GetStreamCount returns the number of open streams, each of which has its own connection.
func (s *Server) GetStreamCount() int { return int(s.streamCount.Load()) }

// GetStatistics returns the statistics as of the latest MeasureLoad.
func (s *Server) GetStatistics() *LinkStatistics { return s.statistics.Load() }

// AnnounceState sends the handler's state on all streams if it has changed in a way that redirects
// publishes. So clients need not poll a store that is in trouble. The other store nodes get every load.
func (s *Server) AnnounceState() {
	s.stateRefreshes.Notify()
	state := s.handler.GetState()
	summary := summarizeState(state)
	// The queue of a slow node makes it silent several times a second. That redirects nothing while enough others are available.
	if vote := &summary.availability; 2*vote.GetAvailable().Len() > len(state.GetMembers()) {
		vote.Live |= vote.Slow
	}
	if summary != s.lastSummary {
		s.lastSummary = summary
		s.stateChanges.Notify()
	}
}
