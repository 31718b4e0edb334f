package client

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

// GetRetryDelay returns RetryAfterSeconds as a duration, or zero if w is nil.
func (w *Waiting) GetRetryDelay() time.Duration {
	if w == nil {
		return 0
	}
	return time.Duration(w.RetryAfterSeconds * float64(time.Second))
}

// WaitForAdmission restates demand as often as the gateway asks, until the session may request segments.
// Call it after a Problem with IsWaiting.
func (c *Client) WaitForAdmission(ctx context.Context, sessionID string, demand Demand) (*DemandResult, error) {
	for {
		result, err := c.PutDemand(ctx, sessionID, demand)
		if err != nil || result.Waiting.GetRetryDelay() == 0 {
			return result, err
		}
		if err := wait.Sleep(ctx, result.Waiting.GetRetryDelay()); err != nil {
			return nil, err
		}
	}
}
