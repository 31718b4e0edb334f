package transport

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/store/model"
)

// GetPublishCapacity combines the loads that the nodes last reported. It does not block.
// Every available node takes a shard of each segment, so the busiest one sets the limit.
func (p *Pool) GetPublishCapacity() (capacity model.PublishCapacity) {
	for _, member := range p.GetMembers() {
		load := member.GetReachableState().GetLoad()
		if load == nil || !p.GetView().GetAvailable().Contains(member.ID) {
			continue
		}
		capacity.UsedBytesPerSecond = max(capacity.UsedBytesPerSecond, float64(load.CommittedBytesPerSecond))
		capacity.QueueDelay = max(capacity.QueueDelay, time.Duration(float64(load.QueueSeconds)*float64(time.Second)))
		if load.MaxIngestBytesPerSecond > 0 && load.IngestBytesPerSecond > 0 {
			limit := float64(load.CommittedBytesPerSecond * load.MaxIngestBytesPerSecond / load.IngestBytesPerSecond)
			capacity.BytesPerSecond = min(cmp.Or(capacity.BytesPerSecond, limit), limit)
		}
	}
	return capacity
}
