package transport

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/store/model"
)

// GetPublishCapacity combines the loads that the nodes last reported. It does not block.
// Every available node takes a shard of each segment, so the busiest one sets the limit.
func (p *Pool) GetPublishCapacity() (capacity model.PublishCapacity) {
	available := p.GetView().GetAvailable()
	dataShardCount := float32(available.Len() - GetFaultTolerance(p.GetMembers()))
	for _, member := range p.GetMembers() {
		load := member.GetReachableState().GetLoad()
		if load == nil || !available.Contains(member.ID) {
			continue
		}
		capacity.UsedBytesPerSecond = max(capacity.UsedBytesPerSecond, float64(load.CommittedBytesPerSecond))
		capacity.QueueDelay = max(capacity.QueueDelay, time.Duration(float64(load.QueueSeconds)*float64(time.Second)))
		if load.MaxIngestBytesPerSecond > 0 && load.IngestBytesPerSecond > 0 {
			// Copies keep this below k. It leaves the range only while commits lag behind their shards or catch up.
			objectBytesPerByte := max(min(load.CommittedBytesPerSecond/load.IngestBytesPerSecond, dataShardCount), 1)
			limit := float64(objectBytesPerByte * load.MaxIngestBytesPerSecond)
			capacity.BytesPerSecond = min(cmp.Or(capacity.BytesPerSecond, limit), limit)
		}
	}
	return capacity
}
