package store

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/store/transport/grant"
)

type metrics struct {
	publishSeconds                        map[storepb.Code]prometheus.Observer
	shardReadBytes, completedScrubs       prometheus.Counter
	shardReadFailures, shardWriteFailures prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, getState func() *storepb.NodeState, exchange *transport.Server) *metrics {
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
	registerGauge("playhead_store_available_nodes", "Nodes that should get shards, as this node sees them.", func() float64 {
		return float64(model.NodeSet(getState().LiveNodes &^ getState().SlowNodes).Len())
	})
	registerGauge("playhead_store_write_seconds", "Recent mean time from the request for a shard's grant to its receipt.",
		func() float64 { return float64(getState().Load.WriteSeconds) })
	registerGauge("playhead_store_held_bytes", "Received data that waits for the disk or the index.",
		func() float64 { return float64(exchange.GetStatistics().Inbound.HeldBytes) })
	registerGauge("playhead_store_streams", "Open request streams: one for each connected process.",
		func() float64 { return float64(exchange.GetStreamCount()) })
	registerGrantMetrics(factory, "in", func() grant.Statistics { return exchange.GetStatistics().Inbound })
	registerGrantMetrics(factory, "out", func() grant.Statistics { return exchange.GetStatistics().Outbound })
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

func registerGrantMetrics(factory promauto.Factory, direction string, getStatistics func() grant.Statistics) {
	labels := prometheus.Labels{"direction": direction}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "playhead_store_granted_bytes_total", Help: "Bytes that this node has granted.", ConstLabels: labels,
	}, func() float64 { return float64(getStatistics().GrantedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "playhead_store_grant_delay_seconds", Help: "Longest current wait for a grant, without repairs.", ConstLabels: labels,
	}, func() float64 { return getStatistics().Delay.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "playhead_store_grant_limit_bytes", Help: "Granted bytes that may be in transit.", ConstLabels: labels,
	}, func() float64 { return float64(getStatistics().LimitBytes) })
}
