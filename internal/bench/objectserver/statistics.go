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

// SumSentBytes returns the body bytes that the servers at baseURLs have sent since they started.
func SumSentBytes(ctx context.Context, baseURLs []string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, statisticsTimeout)
	defer cancel()
	var group errgroup.Group
	var sum atomic.Int64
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
			sum.Add(statistics.ByteCount)
			return nil
		})
	}
	err := group.Wait()
	return sum.Load(), err
}
