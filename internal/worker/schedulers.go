package worker

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rpc/stream"
)

const reconnectDelay = 50 * time.Millisecond

// maintainStream keeps a stream to scheduler open for the worker's lifetime.
func (w *worker) maintainStream(scheduler int, connection *grpc.ClientConn) {
	defer connection.Close()
	for {
		err := w.runStream(scheduler, connection)
		if w.lifetime.Err() != nil {
			return
		}
		w.node.Logger.Warn("claim stream ended", "address", connection.Target(), "error", err)
		time.Sleep(reconnectDelay)
	}
}

func (w *worker) runStream(scheduler int, connection *grpc.ClientConn) error {
	ctx, cancel := context.WithCancel(w.lifetime)
	defer cancel()
	assignments, err := schedulerpb.NewClaimServiceClient(connection).StreamClaims(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	outbox := stream.NewOutbox[claim.Report](ctx)
	w.update(func(now time.Duration) {
		w.outboxes[scheduler] = outbox
		w.manager.Connect(now, scheduler)
	})
	defer w.update(func(now time.Duration) { w.manager.Disconnect(now, scheduler) })
	defer w.peers.removeScheduler(scheduler)
	send := func(report claim.Report) error {
		message := schedulerpb.EncodeReport(report)
		if isDraining := w.isDraining.Load(); isDraining || report.Registration != nil {
			message.Node = &schedulerpb.NodeState{Version: buildinfo.GetVersion(), IsDraining: isDraining}
		}
		return assignments.Send(message)
	}
	return outbox.Exchange(send, func() error {
		message, err := assignments.Recv()
		if err != nil {
			return err
		}
		w.peers.applyChanges(scheduler, message)
		assignment, err := message.Decode()
		w.update(func(now time.Duration) {
			if err == nil && !outbox.IsClosed() {
				w.manager.ApplyAssignment(now, scheduler, assignment)
			}
			for _, result := range assignment.ScanResults {
				w.applyScanResultLocked(result)
			}
		})
		return err
	})
}

// SendReport implements slots.Effects.
func (w *worker) SendReport(scheduler int, report claim.Report) {
	if report.Registration != nil {
		report.Registration.Address = w.address
	}
	if w.stalls != nil {
		report.SourceStall = w.stalls.DescribeStall()
	}
	report.RemuxShare = w.remuxShare
	report.RemuxFault, w.remuxFaults[scheduler] = w.remuxFaults[scheduler], ""
	w.outboxes[scheduler].Enqueue(report)
}
