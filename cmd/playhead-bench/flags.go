package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/profile"
)

const (
	maxWorkerCount = 100_000
	maxFakeCost    = time.Hour
)

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func validateCount(flagName string, count, maxCount int) error {
	if count < 1 || count > maxCount {
		return fmt.Errorf("--%s is %d, expected 1 to %d", flagName, count, maxCount)
	}
	return nil
}

func addTraceFlag(command *cobra.Command) *string {
	path := command.Flags().String("trace", "", "trace file in JSON Lines, or - for standard input")
	requireFlags(command, "trace")
	return path
}

func addReportFlag(command *cobra.Command) *string {
	return command.Flags().String("report", standardStream, "file for the JSON report, or - for standard output")
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

// clusterFlags describes a cluster that is not running.
type clusterFlags struct {
	report.Cluster
	isWarm bool
}

func addClusterFlags(command *cobra.Command) *clusterFlags {
	cluster := &clusterFlags{Cluster: report.Cluster{Encoder: profile.Settings{Name: profile.NameFake}}}
	flags := command.Flags()
	flags.IntVar(&cluster.WorkerSlots, "workers", 100, "number of workers")
	flags.DurationVar(&cluster.Encoder.FakeCost, "fake-cost", time.Second, "CPU time of one fake 720p segment")
	cluster.Encoder.AddGOPsFlag(flags)
	flags.Float64Var(&cluster.Encoder.FakeSlowRatio, "fake-slow-ratio", 0, "share of titles that cost 2.5 times as much")
	return cluster
}

func (c *clusterFlags) addWarmFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.isWarm, "warm", false, "start with the popular stretches of the archive workload ready")
}

func (c *clusterFlags) validate() error {
	if c.Encoder.FakeCost <= 0 || c.Encoder.FakeCost > maxFakeCost {
		return fmt.Errorf("--fake-cost is %s, expected more than 0 and at most %s", c.Encoder.FakeCost, maxFakeCost)
	}
	return cmp.Or(validateCount("workers", c.WorkerSlots, maxWorkerCount), c.Encoder.Validate())
}

// readTrace validates the flags, reads a trace with known costs and sets the segments that are ready at its start.
func (c *clusterFlags) readTrace(command *cobra.Command, path string, calibrationPaths ...string) (*trace.Trace, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	replayed, err := readTraceFile(command, path, calibrationPaths...)
	if err != nil {
		return nil, err
	}
	if c.isWarm {
		c.ReadyAtStart = workload.ListPopularSegments(replayed)
	}
	return replayed, replayed.CheckCosts()
}

// viewerFlags selects how viewers behave and which of them count.
type viewerFlags struct {
	viewer.Player
	excludedTitleIDs []string
}

func addViewerFlags(command *cobra.Command) *viewerFlags {
	viewers, flags := &viewerFlags{}, command.Flags()
	flags.BoolVar(&viewers.IsStock, "stock", false, "act as stock players: no demand API, fetch in order up to 160 s ahead")
	flags.BoolVar(&viewers.HasCMCD, "cmcd", false, "send CMCD with each segment request")
	flags.StringSliceVar(&viewers.excludedTitleIDs, "exclude-titles", nil, "IDs of titles whose waits and playback are not counted")
	addStartBufferFlag(command, &viewers.StartBuffer)
	return viewers
}

func addStartBufferFlag(command *cobra.Command, startBuffer *time.Duration) {
	command.Flags().Func("start-buffer", "playback `time` that viewers buffer before they start after a play or seek",
		func(text string) (err error) {
			if *startBuffer, err = time.ParseDuration(text); err != nil || *startBuffer < 0 || *startBuffer > demand.MustHorizon {
				return fmt.Errorf("expected a duration from 0s to %s", demand.MustHorizon)
			}
			return nil
		})
}

func (v *viewerFlags) isExcluded(title *trace.Title) bool {
	return slices.Contains(v.excludedTitleIDs, title.ID)
}

// gatewayFlags locates a running cluster.
type gatewayFlags struct {
	baseURLs  []string
	tokenPath string
}

func addGatewayFlags(command *cobra.Command) *gatewayFlags {
	gateways := &gatewayFlags{}
	command.Flags().StringSliceVar(&gateways.baseURLs, "gateway", nil, "gateway URLs, separated by commas")
	command.Flags().StringVar(&gateways.tokenPath, "token-file", "", "file that holds an operator token")
	requireFlags(command, "gateway")
	return gateways
}

func (g *gatewayFlags) openGateways() (*load.Gateways, error) {
	if g.tokenPath == "" {
		return load.NewGateways(g.baseURLs, "")
	}
	token, err := os.ReadFile(g.tokenPath)
	if err != nil {
		err = cmp.Or(keyfile.CheckPath(g.tokenPath), err)
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	return load.NewGateways(g.baseURLs, strings.Trim(string(token), "\ufeff \t\r\n"))
}
