package httpapi

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/problem"
)

const metricPrefix = "playhead_gateway_"

// counters holds the totals that both /metrics and /v1/status report.
type counters struct {
	segmentsServed   atomic.Int64
	bytesServed      atomic.Int64
	demandStatements atomic.Int64
	busyWindows      [demand.TierCount]atomic.Int64
	problems         map[problem.Code]*atomic.Int64
	encodeWait       prometheus.Histogram
}

func (s *server) registerMetrics() {
	factory := promauto.With(s.Metrics)
	s.Metrics.MustRegister(s.View.Stages)
	addCounter := func(name, help string, labels prometheus.Labels, load func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(load()) })
	}
	addGauge := func(name, help string, load func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(load()) })
	}
	addCounter("segments_served_total", "Successful segment responses.", nil, s.counters.segmentsServed.Load)
	addCounter("bytes_served_total", "Response body bytes before compression.", nil, s.counters.bytesServed.Load)
	addCounter("watch_seconds_total", "Time for which playheads were playing.", nil, s.Sessions.CountWatchSeconds)
	addCounter("store_reads_total", "Segments and manifests read from the store.", nil, s.View.Counters.StoreReads.Load)
	addCounter("store_read_bytes_total", "Plaintext bytes read from the store.", nil, s.View.Counters.StoreBytes.Load)
	addCounter("peer_reads_total", "Segments and ranges read from other gateways.", nil, s.View.Counters.PeerReads.Load)
	addCounter("peer_read_bytes_total", "Plaintext bytes read from other gateways.", nil, s.View.Counters.PeerBytes.Load)
	addCounter("peer_read_failures_total", "Reads that no other gateway served.", nil, s.View.Counters.PeerFailures.Load)
	addGauge("cache_peers", "Other gateways whose caches are in use.", s.View.CountPeers)
	addCounter("demand_statements_total", "Valid demand statements.", nil, s.counters.demandStatements.Load)
	for _, limit := range sessions.StartLimits {
		addCounter("deferred_starts_total", "Attempts to start a session that a limit has deferred.",
			prometheus.Labels{"limit": limit}, func() int64 { return s.Sessions.CountDeferredStarts(limit) })
	}
	for tier := range demand.Tier(demand.TierCount) {
		addCounter("busy_windows_total", "Demand windows answered as busy.",
			prometheus.Labels{"tier": tier.String()}, s.counters.busyWindows[tier].Load)
	}
	s.counters.problems = map[problem.Code]*atomic.Int64{}
	for code := range statusByCode {
		s.counters.problems[code] = new(atomic.Int64)
		addCounter("problems_total", "Error responses.", prometheus.Labels{"code": string(code)}, s.counters.problems[code].Load)
	}
	addGauge("source_readable", "1 if the last test of the source succeeded.", func() int64 {
		if s.Monitor.IsSourceReadable() {
			return 1
		}
		return 0
	})
	addGauge("sessions", "Sessions that are neither deleted nor expired.", s.Sessions.CountSessions)
	addGauge("held_requests", "Requests that wait for a segment or for the start of their session.", s.Sessions.CountHeldRequests)
	addGauge("subscribed_titles", "Title versions whose readiness is watched.", s.View.CountTitles)
	addGauge("cache_bytes", "Size of the segment cache.", s.View.CountCacheBytes)
	s.counters.encodeWait = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "encode_wait_seconds", Help: "Wait of served requests for missing segments, prefetches included.",
		Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.5, 2, 3, 5, 8},
	})
}
