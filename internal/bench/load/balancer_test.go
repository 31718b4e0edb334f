package load

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBalancerSendsOneSessionInEachIntervalToAGatewayThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways, err := NewGateways([]string{"http://a.invalid", "http://b.invalid", "http://c.invalid"}, "")
		require.NoError(t, err)
		balancer, timeout := NewBalancer(gateways, true), &Exchange{Method: http.MethodPut, Err: context.DeadlineExceeded}
		require.Equal(t, 0, balancer.chooseFirst(7))
		balancer.recordExchange(0, timeout)
		balancer.recordExchange(1, timeout)
		require.Equal(t, 2, balancer.chooseFirst(7))
		time.Sleep(downInterval + time.Millisecond)
		require.Equal(t, []int{0, 2}, []int{balancer.chooseFirst(7), balancer.chooseFirst(7)})
		balancer.recordExchange(0, &Exchange{})
		require.Equal(t, 0, balancer.chooseFirst(7))
	})
}
