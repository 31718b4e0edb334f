package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
	"github.com/dimora/playhead/internal/worker/executor"
)

// unreadableTitles fails every task. Its look-ups fail with code, after latency.
type unreadableTitles struct {
	source.Catalog
	code    problem.Code
	latency time.Duration
}

func (unreadableTitles) Execute(context.Context, executor.Task) error {
	return problem.Errorf(problem.SourceUnavailable, "permission denied")
}

func (u unreadableTitles) GetRevision(ctx context.Context, _ string) (string, error) {
	if err := wait.Sleep(ctx, u.latency); err != nil {
		return "", err
	}
	return "", problem.Errorf(u.code, "look-up")
}

func TestOnlyAFailureOfTheWholeSourceIsMarkedAsAnOutage(t *testing.T) {
	for titles, isOutage := range map[unreadableTitles]bool{
		{code: problem.TitleNotFound}: false, {code: problem.TitleNotFound, latency: 3 * time.Second}: false,
		{code: problem.SourceUnavailable}: true, {code: problem.TitleNotFound, latency: time.Hour}: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor := &OutageMonitor{Executor: titles, Catalog: titles}
			for _, tier := range []demand.Tier{demand.Background, demand.Must} {
				startedAt := time.Now()
				err := monitor.Execute(t.Context(), executor.Task{Tier: tier})
				require.ErrorContains(t, err, "permission denied")
				require.Equal(t, isOutage, source.DescribesOutage(err.Error()), titles)
				require.True(t, tier == demand.Background || time.Since(startedAt) <= maxUrgentTestWait)
				time.Sleep(time.Minute)
			}
		})
	}
}
