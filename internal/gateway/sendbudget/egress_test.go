package sendbudget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

func TestSlowClientsDoNotFillTheEgress(t *testing.T) {
	budget, meter := New(8*bodyBytes), &capacity.Meter{}
	go budget.MeasureEgress(t.Context(), meter)
	time.Sleep(capacity.TickInterval / 2)
	for readBytes := range int64(8) {
		startSending(t, budget, readBytes<<10)
	}
	time.Sleep(5 * capacity.TickInterval)
	require.Equal(t, capacity.Free, meter.GetState(0))
	require.Equal(t, capacity.Full, meter.GetState(0.99), "the responses count as load")
}
