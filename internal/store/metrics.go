package store

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/api/storepb"
)

type metrics struct {
	publishSeconds                        map[storepb.Code]prometheus.Observer
	shardReadBytes, completedScrubs       prometheus.Counter
	shardReadFailures, shardWriteFailures prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, getState func() *storepb.NodeState) *metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	registerGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	registerGauge("playhead_store_shard_bytes", "Disk space that shards occupy.",
		func() float64 { return float64(getState().ShardBytes) })
	registerGauge("playhead_store_capacity_bytes", "Disk space that shards occupy or can occupy.",
		func() float64 { return float64(getState().CapacityBytes) })
	registerGauge("playhead_store_disk_level", "0 normal, 1 refuses background work, 2 refuses soon work, 3 full.",
		func() float64 { return float64(getState().DiskLevel) })
	registerGauge("playhead_store_healthy", "1 if the node can publish and has no repair outstanding.", func() float64 {
		if state := getState(); state.WaitingFor == "" && state.Repair.IsComplete {
			return 1
		}
		return 0
	})
	publishSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "playhead_store_publish_seconds", Help: "Duration of the publish attempts that this node coordinated.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"code"})
	m := &metrics{
		publishSeconds:     map[storepb.Code]prometheus.Observer{},
		shardReadBytes:     newCounter("playhead_store_shard_read_bytes_total", "Shard bytes served."),
		shardReadFailures:  newCounter("playhead_store_shard_read_failures_total", "Requests for a missing or corrupt shard."),
		shardWriteFailures: newCounter("playhead_store_shard_write_failures_total", "Shards that the disk did not accept."),
		completedScrubs:    newCounter("playhead_store_scrubs_total", "Completed scrubs of all shards."),
	}
	for code, name := range storepb.Code_name {
		m.publishSeconds[storepb.Code(code)] = publishSeconds.WithLabelValues(strings.ToLower(name))
	}
	return m
}
