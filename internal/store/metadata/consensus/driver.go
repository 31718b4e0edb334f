package consensus

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	eventQueueLength = 1024
	chunkBytes       = 1 << 20
	// drainTimeout bounds the transfer of leadership at shutdown.
	drainTimeout = time.Second
	// waitLogInterval is the time between warnings while the node cannot commit.
	waitLogInterval = 3 * time.Second
)

// driver owns one replica and is its replica.Environment.
type driver struct {
	node    *Node
	replica *replica.Replica
	// events holds functions that call the replica.
	events chan func()
	jobs   sync.WaitGroup
	jobErr error
	// exited is closed when run returns. stopped is closed after that, once the node
	// has either installed another driver or shut down.
	exited, stopped chan struct{}
	waitTicks       int
}

func newDriver(node *Node) *driver {
	d := &driver{node: node, events: make(chan func(), eventQueueLength), exited: make(chan struct{}), stopped: make(chan struct{})}
	d.replica = replica.New(replica.Config{
		ID: node.config.ID, Peers: node.config.Peers, Storage: node.storage, Environment: d, Logger: node.config.Logger,
		Random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		OnChanges: node.publishChanges, CheckpointBytes: node.config.CheckpointBytes,
		ChunkBytes: failpoint.ChooseValue(failpoint.SmallBuffers, chunkBytes, 2<<10),
	})
	return d
}

// run returns nil after ctx is done and leadership has been handed over.
func (d *driver) run(ctx context.Context) (err error) {
	defer close(d.exited)
	defer func() {
		// Raft panics when it cannot read its log.
		if damage := d.node.storage.CheckDamage(); damage != nil && recover() != nil {
			err = damage
		}
	}()
	if err := d.processEvents(ctx, func() bool { return false }); err != nil {
		return err
	}
	self := d.node.config.ID
	if d.replica.GetStatus().Leader != self || len(d.node.GetIndex().GetState().Members) == 1 {
		return nil
	}
	d.replica.Drain()
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	return d.processEvents(drainContext, func() bool { return cmp.Or(d.node.GetStatus().Leader, self) != self })
}

func (d *driver) processEvents(ctx context.Context, isFinished func() bool) error {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	for !isFinished() {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			d.replica.Tick()
			d.publishStatus()
		case event := <-d.events:
			event()
			for range len(d.events) {
				(<-d.events)()
			}
		}
		if d.replica.NeedsEpoch() != d.node.GetStatus().NeedsEpoch {
			d.node.status.Store(new(d.replica.GetStatus())) // Reads must stop before Flush applies another entry.
		}
		d.replica.Flush()
		d.node.transport.Flush()
		if err := cmp.Or(d.node.storage.CheckDamage(), d.jobErr, d.replica.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) publishStatus() {
	status := d.replica.GetStatus()
	d.node.status.Store(&status)
	if d.waitTicks++; status.Reason == "" {
		d.waitTicks = 0
	} else if d.waitTicks%int(waitLogInterval/replica.TickInterval) == 0 {
		d.node.config.Logger.Warn("store node cannot commit", "reason", status.Reason)
	}
}

func (d *driver) close() error {
	d.jobs.Wait()
	return d.replica.Close()
}

// postEvent queues event for the replica's goroutine. A queued event is dropped if the driver exits.
func (d *driver) postEvent(ctx context.Context, event func()) {
	select {
	case d.events <- event:
	case <-d.exited:
	case <-ctx.Done():
	}
}

func (d *driver) Send(address string, message *consensuspb.Message) {
	d.node.transport.Send(address, message)
}

func (d *driver) GetDownNodes() model.NodeSet { return model.NodeSet(d.node.downNodes.Load()) }

func (d *driver) StartJob(work func() error, onDone func()) {
	d.jobs.Go(func() {
		if err := work(); err != nil {
			onDone = func() { d.jobErr = err }
		}
		d.postEvent(context.Background(), onDone)
	})
}
