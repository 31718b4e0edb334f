package scheduler

import (
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

// StreamClaims implements schedulerpb.ClaimServiceServer.
func (s *server) StreamClaims(reports schedulerpb.ClaimService_StreamClaimsServer) error {
	outbox := stream.NewOutbox[claim.Assignment](reports.Context())
	var id dispatch.WorkerID
	var name, address string
	s.update(func(time.Duration) {
		s.connectionCount++
		id = dispatch.WorkerID(s.connectionCount)
		s.workers[id] = outbox
	})
	defer s.update(func(now time.Duration) {
		s.dispatcher.RemoveWorker(now, id)
		delete(s.workers, id)
		s.removeWorkerAddressLocked(address, id)
		s.workerRoster.removeStream(now, name)
	})
	send := func(assignment claim.Assignment) error { return reports.Send(schedulerpb.EncodeAssignment(assignment)) }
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
					s.workerRoster.addStream(name)
				}
				s.workerRoster.setState(name, message.GetNode())
			})
		}
		s.enqueueInput(func(now time.Duration) {
			if !outbox.IsClosed() {
				if report.Registration != nil {
					address = resolveWorkerAddress(reports.Context(), report.Registration.Address)
					s.addWorkerAddressLocked(address, id)
				}
				s.dispatcher.ApplyReport(now, id, report)
			}
		})
		return nil
	})
}

// SendAssignment implements dispatch.Effects.
func (s *server) SendAssignment(id dispatch.WorkerID, assignment claim.Assignment) {
	s.workers[id].Enqueue(assignment)
}
