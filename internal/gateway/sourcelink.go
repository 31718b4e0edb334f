package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/health"
)

const (
	checksPerStatus = int(time.Second / connectivityCheckInterval)
	// maxSourceDisagreementCount checks cover the interval of another gateway's test of the source, and its report.
	maxSourceDisagreementCount = 8 * checksPerStatus
)

// newSourceLinkCheck returns an isReachable that is false if this gateway cannot read the source, while another can.
// Without that evidence the source may be down for all.
func newSourceLinkCheck(
	ctx context.Context, isReadable func() bool, getStatus func(context.Context) (client.Status, error),
) func() bool {
	checkCount, disagreementCount, hasHealthyGateway := 0, 0, false
	return func() bool {
		if checkCount++; isReadable() {
			hasHealthyGateway = false
		} else if checkCount%checksPerStatus == 0 {
			status, _ := getStatus(ctx) // Without a scheduler it lists no gateway.
			hasHealthyGateway = slices.ContainsFunc(status.Nodes, func(node client.Node) bool {
				return node.Role == "gateway" && (node.IsHealthy || node.IsRunning && !health.IsSourceFault(node.Detail))
			})
		}
		if disagreementCount++; !hasHealthyGateway {
			disagreementCount = 0
		}
		return disagreementCount <= maxSourceDisagreementCount
	}
}
