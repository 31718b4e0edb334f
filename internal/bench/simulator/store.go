package simulator

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// ComputeSegmentSize returns the bytes of a video segment.
func ComputeSegmentSize(track segment.Track) int {
	return segment.Renditions[track.Ordinal()].BitsPerSecond / 8 * int(segment.Duration/time.Second)
}

// GetPublishCapacity returns what the store reports to schedulers, on any loop.
func (s *Simulation) GetPublishCapacity() model.PublishCapacity {
	return model.PublishCapacity{BytesPerSecond: s.StoreBytesPerSecond, QueueDelay: max(s.storeIdleAt-s.now, 0)}
}

// transferSegment calls onTransferred on the machine once the store has received the segment. Transfers are served in order.
func (m *Machine) transferSegment(id trace.SegmentID, onTransferred func()) {
	s := m.simulation
	if s.StoreBytesPerSecond == 0 {
		onTransferred()
		return
	}
	m.SendMessage(s.Loop, func() {
		s.storeIdleAt = max(s.storeIdleAt, s.now) + trace.ConvertSeconds(float64(ComputeSegmentSize(id.Track))/s.StoreBytesPerSecond)
		s.RunAfter(s.storeIdleAt-s.now, func() { s.SendMessage(m.Loop, onTransferred) })
	})
}

// Publish commits a segment, and then calls onPublished.
func (m *Machine) Publish(id trace.SegmentID, onPublished func()) {
	s := m.simulation
	m.transferSegment(id, func() {
		m.RunAfter(s.PublishDelay+time.Duration(m.random.ExpFloat64()*float64(s.PublishJitter)), func() {
			m.Execute(func() {
				m.SendMessage(s.Loop, func() { s.commitSegment(id) })
				onPublished()
			})
		})
	})
}

// GetReadyIndexes returns the ready segments of stream, on any loop. The result is valid until the next event.
func (s *Simulation) GetReadyIndexes(stream trace.Stream) segment.IndexSet {
	return s.ready[stream.TitleIndex][stream.Track.Ordinal()]
}

func (s *Simulation) commitSegment(id trace.SegmentID) {
	if ready := &s.ready[id.TitleIndex][id.Track.Ordinal()]; !ready.Contains(id.Index) {
		ready.Add(id.Index)
		s.policy.HandleReady(id)
		for _, receiver := range s.gateways {
			s.SendMessage(receiver.Loop, func() { receiver.serveHeldRequests(id) })
		}
	}
}
