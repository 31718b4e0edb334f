package chaos

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/launcher"
)

func planScenario(t *testing.T, name string, seed uint64) (Config, []round) {
	config := Config{Scenario: name, Seed: seed, Load: 0.8, Patches: patch.Names}
	require.NoError(t, config.applyDefaults())
	return config, config.getScenario().planRounds(config, rand.New(rand.NewPCG(seed, 0)))
}

func TestSchedulesAreRepeatableAndStayWithinTheFaultModel(t *testing.T) {
	for _, name := range ListScenarios() {
		for seed := range uint64(6) {
			config, rounds := planScenario(t, name, seed)
			_, repeated := planScenario(t, name, seed)
			require.Equal(t, rounds, repeated)
			for _, planned := range rounds {
				require.LessOrEqual(t, planned.countDamagedDisks(), config.countTolerated(launcher.RoleStore))
				requireDistinctTargets(t, planned, name == "soak")
			}
		}
	}
}

func requireDistinctTargets(t *testing.T, planned round, sparesFirstNode bool) {
	targets := map[string][]int{}
	for _, injected := range planned.faults {
		for _, ordinal := range injected.ordinals {
			require.NotContains(t, targets[injected.role], ordinal)
			require.False(t, sparesFirstNode && ordinal == 0 && faultKinds[injected.kind].endsProcess)
			targets[injected.role] = append(targets[injected.role], ordinal)
		}
	}
}

func TestSandboxRefusesToRunOutsideItsNamespaces(t *testing.T) {
	require.ErrorContains(t, ServeSandbox(t.Context(), nil), "only the chaos command")
}
