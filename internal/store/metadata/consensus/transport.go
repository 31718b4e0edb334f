package consensus

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// maxQueuedBytes bounds the unsent messages for one peer. Further ones are dropped.
const maxQueuedBytes = 8 << 20

// fullBatchBytes ends a batch, so that it holds one chunk at most. The peer receives nothing until all of it has arrived.
const fullBatchBytes = chunkBytes / 8

// transport keeps one outgoing stream per address. Only the driver's goroutine uses it.
type transport struct {
	config  Config
	senders map[string]*sender
	running sync.WaitGroup
}

func newTransport(config Config) *transport {
	return &transport{config: config, senders: map[string]*sender{}}
}

// Send queues message for the next Flush.
func (t *transport) Send(address string, message *consensuspb.Message) {
	peer := t.senders[address]
	if peer == nil {
		connection, err := t.config.Transport.Dial(address)
		if err != nil {
			t.config.Logger.Warn("dropping a message to a store node", "error", err)
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		peer = &sender{connection: connection, cancel: cancel, wakeup: wait.NewSignal()}
		t.senders[address] = peer
		t.running.Go(func() { peer.run(ctx) })
	}
	peer.enqueue(message)
	peer.hasNewMessages = true
}

// Flush sends the queued messages, in batches for each address. It does not block.
func (t *transport) Flush() {
	for _, peer := range t.senders {
		if peer.hasNewMessages {
			peer.hasNewMessages = false
			peer.wakeup.Notify()
		}
	}
}

// Close closes all streams.
func (t *transport) Close() {
	for _, peer := range t.senders {
		peer.cancel()
	}
	t.running.Wait()
}

// sender has its own connection, so that shard traffic cannot delay heartbeats.
type sender struct {
	connection *grpc.ClientConn
	cancel     context.CancelFunc
	wakeup     wait.Signal
	// hasNewMessages belongs to the driver's goroutine.
	hasNewMessages bool

	mutex       sync.Mutex
	queue       []*consensuspb.Message
	queuedBytes int
}

func (s *sender) enqueue(message *consensuspb.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes < maxQueuedBytes {
		s.queue = append(s.queue, message)
		s.queuedBytes += proto.Size(message)
	}
}

func (s *sender) dequeueBatch() *consensuspb.MessageBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, byteCount := len(s.queue), s.queuedBytes
	if byteCount > fullBatchBytes {
		for count, byteCount = 0, 0; byteCount < fullBatchBytes; count++ {
			byteCount += proto.Size(s.queue[count])
		}
	}
	batch := &consensuspb.MessageBatch{Messages: s.queue[:count]}
	s.queue, s.queuedBytes = append([]*consensuspb.Message(nil), s.queue[count:]...), s.queuedBytes-byteCount
	if len(s.queue) > 0 {
		s.wakeup.Notify()
	}
	return batch
}

// run drops the messages that it cannot send on the current stream or on a new one.
func (s *sender) run(ctx context.Context) {
	defer s.connection.Close()
	client := consensuspb.NewConsensusServiceClient(s.connection)
	var stream consensuspb.ConsensusService_StreamMessagesClient
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeup:
		}
		batch := s.dequeueBatch()
		if len(batch.GetMessages()) == 0 || (stream != nil && stream.Send(batch) == nil) {
			continue
		}
		if stream != nil {
			_, _ = stream.CloseAndRecv() // Releases the broken stream.
		}
		var err error
		if stream, err = client.StreamMessages(ctx); err == nil {
			_ = stream.Send(batch) // The next Send fails too.
		}
	}
}

// Register adds the service that receives messages from peers to server.
func (n *Node) Register(server grpc.ServiceRegistrar) {
	consensuspb.RegisterConsensusServiceServer(server, receiver{node: n})
}

type receiver struct {
	consensuspb.UnimplementedConsensusServiceServer
	node *Node
}

func (r receiver) StreamMessages(stream consensuspb.ConsensusService_StreamMessagesServer) error {
	var from model.NodeID
	for {
		batch, err := stream.Recv()
		current := r.node.driver.Load()
		if err != nil {
			current.postEvent(context.Background(), func() { current.replica.ReportDisconnect(from) })
			return err
		}
		if onReceive := r.node.config.OnReceive; onReceive != nil {
			onReceive(proto.Size(batch))
		}
		for _, message := range batch.GetMessages() {
			from = model.NodeID(message.GetFrom())
		}
		current.postEvent(stream.Context(), func() {
			for _, message := range batch.GetMessages() {
				current.replica.Step(message)
			}
		})
	}
}
