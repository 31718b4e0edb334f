package hedge

import (
	"context"
	"math/rand/v2"
	"time"
)

// checkInterval spreads the checks of FindResponsive, because all clients of a silent server send theirs at once.
const checkInterval = 100 * time.Millisecond

// FindResponsive returns the first of count servers, other than excludedIndex, that passes check. It starts one check for
// each checkInterval, in random order. isFound is false if all have failed, which they must do once ctx is done.
func FindResponsive(
	ctx context.Context, count, excludedIndex int, check func(ctx context.Context, index int) error,
) (index int, isFound bool) {
	results, offsets := make(chan int, count), rand.Perm(count-1)
	for openCount, nextCheck := 0, time.After(0); ctx.Err() == nil && openCount+len(offsets) > 0; {
		select {
		case <-nextCheck:
			checked := (excludedIndex + 1 + offsets[0]) % count
			if offsets, openCount = offsets[1:], openCount+1; len(offsets) > 0 {
				nextCheck = time.After(checkInterval)
			}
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
		}
	}
	return 0, false
}
