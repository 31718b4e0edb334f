package chaos

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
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

func TestRoundsAreFittedToTheRemainingMembers(t *testing.T) {
	// Of five members, one is lost, so one more may be damaged.
	r := &run{cluster: &cluster{lostNodes: []*node{{id: 5}}, spareTolerance: 1}}
	for range 4 {
		r.nodes = append(r.nodes, &node{Node: launcher.Node{Role: launcher.RoleStore}})
	}
	actions := map[string]bool{}
	_, rounds := planScenario(t, "random-operator", 1)
	for _, planned := range rounds {
		fitted := r.fitRound(planned)
		require.LessOrEqual(t, fitted.countDamagedDisks(), 1)
		if fitted.needsOperator() {
			actions[fitted.faults[0].kind] = true
		}
	}
	require.ElementsMatch(t, []string{"declare-lost", "return", "purge", "backup", "unmounted-disks", "destroyed-majority"},
		slices.Collect(maps.Keys(actions)))
}

func TestOperatorRunsOnlyAdviceWhoseConditionHolds(t *testing.T) {
	operator := &injection{run: &run{cluster: &cluster{lostNodes: []*node{{id: 5}}}}}
	for command, expected := range map[string]bool{
		"store declare-lost 5": true, "store declare-lost 4": false, "store init": false, "purge --unreadable": false,
	} {
		require.Equal(t, expected, operator.agreesWith(command, client.StoreStatus{}), command)
	}
}

func TestOperatorIgnoresStartAdviceThatNamesARunningNode(t *testing.T) {
	c := &cluster{nodes: []*node{{id: 2, Node: launcher.Node{Role: launcher.RoleStore}}}, lostNodes: []*node{{id: 5}, {id: 6}}}
	require.Equal(t, c.lostNodes[:1], c.listNodesToStart("waiting for store nodes [5]; start them, with an empty data directory"))
	require.Empty(t, c.listNodesToStart("waiting for store nodes [2 5]; start them, with an empty data directory"))
	require.Empty(t, c.listNodesToStart("writable"))
}

func TestLossOfWorkersIsAnOutageOnlyAboveThePromisedLoad(t *testing.T) {
	for lostCount, expected := range map[int][]string{2: {}, 5: {}, 6: {launcher.RoleWorker}} {
		// At 50% load on 10 workers, 6 have 83% and 5 have 100%.
		planned := newRound("kill", launcher.RoleWorker, 0, listOrdinals(0, lostCount)...)
		require.Equal(t, expected, planned.listOutageRoles(Config{WorkerCount: 11, Load: 0.5}, 1), "%d workers lost", lostCount)
	}
}
