package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/history"
)

func TestOnlyVersionsFromBeforeTheNewSeriesAreConcurrentWithALoss(t *testing.T) {
	newIssue := func(titleID, version string, start, end float64) issuedVersion {
		return issuedVersion{titleID: titleID, version: version, request: history.Interval{Start: start, End: end}}
	}
	issued := []issuedVersion{
		newIssue("late gateway", "outdated", 12.1, 12.2), newIssue("first of the series", "current", 10.9, 11),
		newIssue("held", "held", 9, 10.8), newIssue("other gateway", "settling", 11.5, 11.6),
		newIssue("second of the series", "current", 11.4, 11.5),
	}
	// An acceptanceEnd of 0 means that no command has accepted the loss.
	for acceptanceEnd, expected := range map[float64][]string{20: {"held", "settling"}, 10: {"held"}, 0: nil} {
		concurrent, err := listConcurrentVersions(issued, acceptanceEnd, func(string) (string, error) { return "current", nil })
		require.NoError(t, err)
		require.Equal(t, expected, concurrent, "acceptanceEnd is %v", acceptanceEnd)
	}
}
