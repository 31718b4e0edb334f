package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/wait"
)

const statusPollInterval = time.Second

// measureEncodeTime returns the encode time from the status initial until end.
// Schedulers keep that counter in memory, so it fails if one leaves, joins or restarts.
func (g *Gateways) measureEncodeTime(ctx context.Context, initial *client.Status, end time.Time) (report.EncodeTime, error) {
	latest := initial
	for isLast := false; !isLast; {
		_ = wait.Sleep(ctx, min(statusPollInterval, time.Until(end)))
		isLast = !time.Now().Before(end)
		status, err := g.GetStatus(ctx)
		if err != nil {
			return report.EncodeTime{}, err
		}
		if status.EncodeTime.Total < latest.EncodeTime.Total || countHealthySchedulers(status) != countHealthySchedulers(initial) {
			return report.EncodeTime{}, errors.New("a scheduler left, joined or restarted during the run")
		}
		latest = status
	}
	if delay := time.Since(end); delay > statusPollInterval {
		return report.EncodeTime{}, fmt.Errorf("the final status came %s after the end of the run", delay)
	}
	return report.EncodeTime{
		demand.Must:       trace.ConvertSeconds(latest.EncodeTime.Must - initial.EncodeTime.Must),
		demand.Soon:       trace.ConvertSeconds(latest.EncodeTime.Soon - initial.EncodeTime.Soon),
		demand.Background: trace.ConvertSeconds(latest.EncodeTime.Background - initial.EncodeTime.Background),
	}, nil
}

func countHealthySchedulers(status *client.Status) (count int) {
	for _, node := range status.Nodes {
		if node.Role == "scheduler" && node.IsHealthy {
			count++
		}
	}
	return count
}
