package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "playhead_consensus_"

type metrics struct {
	proposalSeconds     prometheus.Histogram
	snapshots, rebuilds prometheus.Counter
}

func newMetrics(node *Node) metrics {
	factory := promauto.With(node.config.Metrics)
	addGauge := func(name, help string, getValue func() uint64) {
		options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	addGauge("leader_id", "ID of the leader, or 0 if none is known.", func() uint64 { return uint64(node.GetStatus().Leader) })
	addGauge("term", "Raft term. It rises with each election.", func() uint64 { return node.GetStatus().Term })
	addGauge("commit_index", "Highest log index known to be committed.", func() uint64 { return node.GetStatus().CommitIndex })
	addGauge("applied_index", "Highest log index in the index.", func() uint64 { return node.GetIndex().GetState().AppliedIndex })
	return metrics{
		proposalSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "proposal_seconds", Help: "Time from a proposal to its result.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		snapshots: addCounter("snapshots_installed_total", "Index snapshots copied from peers."),
		rebuilds:  addCounter("rebuilds_total", "Recoveries caused by corruption that was found while running."),
	}
}
