package scheduler

import (
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

// workerStream is the state of one claim stream. The server's mutex guards it.
type workerStream struct {
	outbox  *stream.Outbox[queuedAssignment]
	address string
	// isListed means that gateways and other workers are told to use address.
	isListed, isDraining, knowsOwnAddress, hasProvisionalAddress bool
	// peerChanges is the next schedulerpb.Assignment.PeerChanges.
	peerChanges map[string]bool
}

// queuedAssignment is a schedulerpb.Assignment, which is encoded outside the server's mutex.
type queuedAssignment struct {
	claim.Assignment
	peerChanges map[string]bool
	ownAddress  string
}

func (a queuedAssignment) encode() *schedulerpb.Assignment {
	message := schedulerpb.EncodeAssignment(a.Assignment)
	message.PeerChanges, message.OwnAddress = a.peerChanges, a.ownAddress
	return message
}

// StreamClaims implements schedulerpb.ClaimServiceServer.
func (s *server) StreamClaims(reports schedulerpb.ClaimService_StreamClaimsServer) error {
	outbox := stream.NewOutbox[queuedAssignment](reports.Context())
	sender := &workerStream{outbox: outbox}
	var id dispatch.WorkerID
	var name string
	s.update(func(time.Duration) {
		s.learnExternalHostLocked(reports.Context())
		s.connectionCount++
		id = dispatch.WorkerID(s.connectionCount)
		s.workers[id], sender.peerChanges = sender, s.listWorkerAddressesLocked()
	})
	defer s.update(func(now time.Duration) {
		s.dispatcher.RemoveWorker(now, id)
		delete(s.workers, id)
		s.setWorkerListedLocked(sender, false)
		s.workerNodes.removeStream(now, name)
	})
	send := func(assignment queuedAssignment) error { return reports.Send(assignment.encode()) }
	return outbox.Exchange(send, func() error {
		message, err := reports.Recv()
		if err != nil {
			return err
		}
		report, err := message.Decode()
		if err != nil {
			return err
		}
		if message.GetNode() != nil {
			s.update(func(time.Duration) {
				if report.Registration != nil && name == "" && !outbox.IsClosed() {
					name = report.Registration.Name
					s.workerNodes.addStream(name)
				}
				s.workerNodes.setState(name, message.GetNode())
				sender.isDraining = message.GetNode().GetIsDraining()
			})
		}
		s.enqueueInput(func(now time.Duration) {
			if !outbox.IsClosed() {
				if report.Registration != nil && sender.address == "" {
					sender.address, sender.hasProvisionalAddress = s.resolveAddressLocked(reports.Context(), report.Registration.Address)
					report.Registration.Address = sender.address
					s.setWorkerListedLocked(sender, true)
				}
				s.dispatcher.ApplyReport(now, id, report)
			}
		})
		return nil
	})
}

// SendAssignment implements dispatch.Effects.
func (s *server) SendAssignment(id dispatch.WorkerID, assignment claim.Assignment) {
	receiver := s.workers[id]
	if s.isAccepting {
		assignment.NameHash = segment.HashTitle(s.node.Name)
	}
	queued := queuedAssignment{Assignment: assignment, peerChanges: receiver.peerChanges}
	if !receiver.knowsOwnAddress {
		queued.ownAddress = receiver.address
	}
	receiver.peerChanges, receiver.knowsOwnAddress = nil, true
	receiver.outbox.Enqueue(queued)
}
