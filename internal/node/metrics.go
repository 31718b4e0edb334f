package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/internal/buildinfo"
)

func (n *Node) registerMetrics() {
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(n.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "playhead_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	expiry := math.Inf(1)
	if !n.Transport.ExpiresAt.IsZero() {
		expiry = float64(n.Transport.ExpiresAt.Unix())
	}
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "playhead_certificate_expiry_timestamp_seconds",
		Help: "Earliest expiry in the loaded certificate chain, or +Inf without mutual TLS.",
	}).Set(expiry)
}
