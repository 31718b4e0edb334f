package tuning_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/scheduler/tuning"
)

func TestValidateNamesTheInvalidField(t *testing.T) {
	require.NoError(t, tuning.NewDefault().Validate())
	for expected, modify := range map[string]func(*tuning.Tuning){
		"SlotsPerHedge is 0":    func(tuned *tuning.Tuning) { tuned.SlotsPerHedge = 0 },
		"OverdueMargin is -1ns": func(tuned *tuning.Tuning) { tuned.OverdueMargin = -1 },
		"ReserveRatio is NaN":   func(tuned *tuning.Tuning) { tuned.ReserveRatio = math.NaN() },
		"<= LeaseTicks":         func(tuned *tuning.Tuning) { tuned.LeaseTicks = 1 },
	} {
		tuned := tuning.NewDefault()
		modify(tuned)
		require.ErrorContains(t, tuned.Validate(), expected)
	}
}
