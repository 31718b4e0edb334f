package hedge

import (
	"context"
	"time"
)

// These limits spread the checks of FindResponsive, because all clients of a silent server send theirs at once.
const (
	checkInterval     = 50 * time.Millisecond
	maxOpenCheckCount = 6
)

// FindResponsive returns the first of candidates to pass check. It starts one check for each checkInterval, in the order
// of candidates. isFound is false if all have failed, or if ctx is done. A check must end once ctx is done.
func FindResponsive(
	ctx context.Context, candidates []int, check func(ctx context.Context, index int) error,
) (index int, isFound bool) {
	results, nextCheck := make(chan int, len(candidates)), time.After(0)
	for openCount := 0; ctx.Err() == nil && openCount+len(candidates) > 0; {
		dueCheck := nextCheck
		if len(candidates) == 0 || openCount == maxOpenCheckCount {
			dueCheck = nil
		}
		select {
		case <-dueCheck:
			checked := candidates[0]
			candidates, openCount, nextCheck = candidates[1:], openCount+1, time.After(checkInterval)
			go func() {
				if check(ctx, checked) != nil {
					checked = -1
				}
				results <- checked
			}()
		case index = <-results:
			if openCount--; index >= 0 {
				return index, true
			}
		case <-ctx.Done():
		}
	}
	return 0, false
}
