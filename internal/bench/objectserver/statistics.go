package objectserver

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const statisticsTimeout = 20 * time.Second

// SumStatistics returns what the servers at baseURLs have sent since they started.
func SumStatistics(ctx context.Context, baseURLs []string) (Statistics, error) {
	ctx, cancel := context.WithTimeout(ctx, statisticsTimeout)
	defer cancel()
	var group errgroup.Group
	var requestCount, byteCount atomic.Int64
	for _, baseURL := range baseURLs {
		group.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/statistics", nil)
			if err != nil {
				return err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			var statistics Statistics
			if err := json.NewDecoder(response.Body).Decode(&statistics); err != nil {
				return fmt.Errorf("%s has status %d and no statistics: %w", request.URL, response.StatusCode, err)
			}
			requestCount.Add(statistics.RequestCount)
			byteCount.Add(statistics.ByteCount)
			return nil
		})
	}
	err := group.Wait()
	return Statistics{RequestCount: requestCount.Load(), ByteCount: byteCount.Load()}, err
}
