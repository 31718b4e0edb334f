package store_test

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/store"
)

var measuresMoves = flag.Bool("measure-moves", false, "run TestMeasureMoveThroughput, which needs 12 GB of disk space")

func TestMeasureMoveThroughput(t *testing.T) {
	if !*measuresMoves {
		t.Skip("it needs -measure-moves")
	}
	const segmentCount, segmentBytes = 9000, 750_000
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, hasColdTier := range []bool{false, true} {
		t.Run(fmt.Sprint("cold=", hasColdTier), func(t *testing.T) {
			directory := t.TempDir()
			c := newCluster(t, nil, 5, func(config *store.Config) {
				if config.UploadTimeout = store.DefaultConfig.UploadTimeout; hasColdTier {
					config.ColdTier, config.CapacityBytes = directory, 512<<20
				}
			})
			data, startTime, startCPUTime := newRandomBytes(segmentBytes), time.Now(), getCPUTime()
			var publishes errgroup.Group
			publishes.SetLimit(64)
			for number := range segmentCount {
				publishes.Go(func() error {
					_, _, err := c.client.Publish(c.ctx, newKey(fmt.Sprint(number/15), number%15), data, false)
					return err
				})
			}
			require.NoError(t, publishes.Wait())
			var movedMegabytes []int
			for _, n := range c.nodes {
				movedMegabytes = append(movedMegabytes, int(n.getCounter("playhead_store_cold_moved_bytes_total")/1e6))
			}
			t.Logf("published %.0f MB/s with %s of CPU time; the nodes moved %d MB",
				segmentCount*segmentBytes/1e6/time.Since(startTime).Seconds(), getCPUTime()-startCPUTime, movedMegabytes)
		})
	}
}
