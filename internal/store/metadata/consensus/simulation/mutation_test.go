package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldPlantBugs = flag.Bool("plant-bugs", false, "recompile the production code with each planted bug and expect a violation")

// plantedBugs are source edits. Paths are relative to internal/store/metadata.
var plantedBugs = []struct{ name, path, original, replacement string }{
	{"last write wins", "index/apply.go",
		"if known.bitmap&bit != 0 {", "if false {"},
	{"one shard too few", "../model/entry.go",
		"len(p.Holders)-faultTolerance >=", "len(p.Holders)+1-faultTolerance >="},
	{"commit after abort", "../model/state.go",
		"max(member.Incarnation, s.AbortIndex)", "member.Incarnation"},
	{"receipt of an old incarnation", "../model/state.go",
		"max(member.Incarnation, s.AbortIndex)", "s.AbortIndex"},
	{"no tombstone", "index/apply.go",
		"tx.put(encodeTombstoneKey(c.Title), nil)", ""},
	{"acknowledgement before sync", "consensus/raftlog/update.go",
		"pebble.Sync", "pebble.NoSync"},
	{"compaction before index flush", "consensus/replica/checkpoint.go",
		"r.Storage.Index.Flush", "func() error { return nil }"},
	{"restart without recovery", "consensus/replica/recovery.go",
		"Contains(c.ID) && c.isPollComplete() && c.getNodesWithNewerLog() == 0", "Contains(c.ID)"},
	{"poll of a majority", "consensus/replica/poll.go",
		"c.getPolledNodes()&^c.getAgreedLostNodes()&^answered == 0", "2*answered.Len() >= c.getPolledNodes().Len()"},
	{"poll without copying the log", "consensus/replica/recovery.go",
		"c.isPollComplete() && c.getNodesWithNewerLog() == 0:", "c.isPollComplete():"},
	{"poll in a single round", "consensus/replica/poll.go",
		"c.round++", ""},
	{"poll reply before sync", "consensus/replica/responder.go",
		"r.writer.addCallback(func() { r.answerPoll(message) })", "r.answerPoll(message)"},
	{"one node declares another lost", "consensus/replica/poll.go",
		"lost &= model.NodeSet(reply.GetLostNodes())", "_ = reply"},
	{"barrier of an earlier start", "consensus/replica/recovery.go",
		"case c.incarnation > 0 &&", "case c.state.GetMemberSet().Contains(c.ID) &&"},
}

func TestPlantedBugsAreDetected(t *testing.T) {
	if !*shouldPlantBugs {
		t.Skip("takes minutes; enable with -plant-bugs")
	}
	violationPattern := regexp.MustCompile(`seed \d+, \d+ nodes, at .*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("..", "..", bug.path))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.original))
			mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), bug.original, bug.replacement, 1)), 0o600))
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutantPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-failfast",
				"-run", "RandomFaults|Scenario", ".", "-seed-count", fmt.Sprint(*seedCount)).CombinedOutput()
			require.Regexp(t, violationPattern, string(output))
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}
