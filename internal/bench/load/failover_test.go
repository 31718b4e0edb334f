package load

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// replayFailover returns the time from the first exchange until the session of gateway "b" had an answer from "a", or zero.
// Statements get no answer from "b" for delay. If isSilent, that holds for all of its requests.
func replayFailover(t *testing.T, failover Failover, delay time.Duration, isSilent bool) (moveTime time.Duration) {
	cluster := testCluster{isAllReady: true, intercept: func(_ http.ResponseWriter, request *http.Request) (bool, error) {
		isStatement := request.Method == http.MethodPut
		if request.Host == "b" && (isStatement || isSilent && !strings.HasPrefix(request.URL.Path, "/v1/titles/")) {
			select {
			case <-time.After(delay):
			case <-request.Context().Done():
				return false, request.Context().Err()
			}
		}
		return false, nil
	}}
	var mutex sync.Mutex
	var start time.Time
	result := replayTrace(t, cluster, Config{Failover: failover, Observer: func(exchange Exchange) {
		mutex.Lock()
		defer mutex.Unlock()
		if start.IsZero() {
			start = exchange.Start
		}
		if strings.Contains(exchange.SessionID, "-2-") && exchange.GatewayURL == "http://a" && exchange.Err == nil && moveTime == 0 {
			moveTime = exchange.End.Sub(start)
		}
	}})
	require.Equal(t, failover.String(), result.Failover)
	require.Zero(t, result.ViolationCount)
	return moveTime
}

func TestTimeoutRuleLeavesASlowGatewayAndClientRuleStays(t *testing.T) {
	require.Equal(t, 600*time.Millisecond, replayFailover(t, FailoverTimeout, 1500*time.Millisecond, false))
	require.Zero(t, replayFailover(t, FailoverClient, 1500*time.Millisecond, false))
}

func TestBothRulesLeaveASilentGateway(t *testing.T) {
	require.Equal(t, 600*time.Millisecond, replayFailover(t, FailoverTimeout, time.Hour, true))
	require.Equal(t, 750*time.Millisecond, replayFailover(t, FailoverClient, time.Hour, true))
}
