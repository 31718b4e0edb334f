package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/ledger"
)

func (s *server) registerMetrics() {
	s.node.Metrics.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, metric := range readLocked(s, s.listMetricsLocked) {
			metrics <- metric
		}
	}))
}

func (s *server) listMetricsLocked() (metrics []prometheus.Metric) {
	var labels prometheus.Labels
	add := func(kind prometheus.ValueType, name string, value float64, help string) {
		description := prometheus.NewDesc("playhead_scheduler_"+name, help, nil, labels)
		metrics = append(metrics, prometheus.MustNewConstMetric(description, kind, value))
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	counters := s.dispatcher.GetCounters()
	add(counter, "claims_total", float64(counters.ClaimCount), "Claims sent to workers.")
	add(counter, "splits_total", float64(counters.SplitCount), "Segments split into parts.")
	add(counter, "hedges_total", float64(counters.HedgeCount), "Second claims for overdue segments.")
	add(counter, "expired_leases_total", float64(counters.ExpiredLeaseCount), "Claims taken back from silent workers.")
	add(counter, "failures_total", float64(counters.FailureCount), "Failed attempts at a segment or probe.")
	add(counter, "cold_must_segments_total", float64(counters.ColdMustCount), "Segments that became ready in a must window.")
	add(counter, "late_must_segments_total", float64(counters.LateMustCount), "Cold must segments that took over 3 s.")
	add(counter, "wasted_seconds_total", counters.WastedTime.Seconds(), "Slot time of cancelled and failed encodes.")
	add(gauge, "must_load", s.dispatcher.ComputeMustLoad(), "This scheduler's must work over the capacity of all workers.")
	add(gauge, "wait_target_seconds", s.dispatcher.GetWaitTarget().Seconds(), "Cold must wait above which a segment is split.")
	sums := s.dispatcher.GetSums()
	add(gauge, "admitted_slots", sums.Charged[ledger.Workers], "Slots that this scheduler's admitted sessions keep busy.")
	add(gauge, "admitted_bytes_per_second", sums.Charged[ledger.Store], "Publish rate that this scheduler's admitted sessions need.")
	add(gauge, "waiting_sessions", float64(sums.WaitingCount), "Sessions that wait for admission.")
	add(gauge, "worker_slots", float64(s.dispatcher.CountSlots()), "Slots on workers that take claims.")
	add(gauge, "accepting", convertBool(s.checkAcceptanceLocked() == nil), "1 while the scheduler accepts demand.")
	for tier, isBusy := range s.dispatcher.GetBackpressure().IsBusy {
		labels = prometheus.Labels{"tier": demand.Tier(tier).String()}
		add(counter, "encode_seconds_total", counters.EncodeTime[tier].Seconds(), "Slot time of this scheduler's claims.")
		add(gauge, "busy", convertBool(isBusy), "1 while the tier is refused as busy.")
	}
	return metrics
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
