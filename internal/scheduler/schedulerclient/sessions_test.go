package schedulerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
)

func TestOnlyAnAdmissionOutlastsTheDemandOfASession(t *testing.T) {
	states := SessionStates{}
	for sessionID, state := range []demand.SessionState{demand.Waiting, demand.Admitted, demand.Admitted} {
		states.SetState(demand.ID(sessionID), state)
	}
	states.RemoveUnused()
	require.Len(t, states, 2)
	states.AddDemands(2, 1)
	states.RemoveUnused()
	require.Len(t, states, 1)
	require.Equal(t, demand.Admitted, states.GetState(2))
}
