package schedulerpb

import (
	"time"

	"github.com/dimora/playhead/client"
)

// ShardStatus is the document that InspectionService.GetStatus returns.
type ShardStatus struct {
	// Status holds the shard's part of the cluster status. Its first node is the shard.
	Status client.Status `json:"status"`
	// MustWaitCounts is the histogram of recent cold must waits.
	MustWaitCounts map[time.Duration]int64 `json:"must_wait_counts"`
}
