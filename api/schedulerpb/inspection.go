package schedulerpb

import (
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/histogram"
)

// ShardStatus is the document that InspectionService.GetStatus returns.
type ShardStatus struct {
	// Status holds the shard's part of the cluster status. Its first node is the shard.
	Status client.Status `json:"status"`
	// MustWaits holds the recent cold must waits.
	MustWaits histogram.Histogram `json:"must_waits"`
}
