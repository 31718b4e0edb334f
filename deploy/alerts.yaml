# Example Prometheus alert rules. They expect one scrape job for each role: playhead-gateway,
# playhead-scheduler, playhead-worker and playhead-store. docs/operations.md has the responses.
groups:
  - name: playhead-scaling
    rules:
      # Must load counts only the capacity that remuxes leave. The minimum hides the restated demand after a scheduler's start.
      - record: playhead:worker_load
        expr: >-
          avg(playhead_worker_remux_share)
          + (1 - avg(playhead_worker_remux_share)) * min_over_time(sum(playhead_scheduler_must_load)[30s:5s])
        labels: {namespace: playhead}

  - name: playhead-promises
    rules:
      - alert: StoreNodeUnhealthy
        expr: up{job="playhead-store"} == 0 or playhead_store_healthy == 0
        for: 5m
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} is down or not yet repaired, so the store tolerates one loss fewer."

      - alert: StoreFaultToleranceExhausted
        expr: (sum(playhead_store_healthy) or vector(0)) <= floor(count(up{job="playhead-store"}) / 2) + 1
        for: 15m
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "Only {{ $value }} store nodes are healthy. One more loss can destroy ready segments."

      - alert: StoreRepairFailing
        expr: rate(playhead_store_repairs_total{result="failed"}[5m]) > 0
        for: 30m
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} cannot repair some segments. Run playhead verify."

      - alert: ShardsFailChecksums
        expr: rate(playhead_store_shard_read_failures_total[5m]) > 0 and playhead_store_healthy == 1
        for: 10m
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "{{ $labels.instance }} keeps finding missing or corrupt shards. They are not served. Check its disk."

      - alert: EncodesFailing
        expr: sum(rate(playhead_scheduler_failures_total[5m])) / sum(rate(playhead_scheduler_claims_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "{{ $value | humanizePercentage }} of claims fail to read, encode, validate or publish their segment."

      - alert: IndexCorrupted
        expr: increase(playhead_consensus_rebuilds_total[1h]) > 0
        labels: {severity: warning, promise: P3}
        annotations:
          summary: "{{ $labels.instance }} found its copy of the write-once index corrupt, and rebuilt it. Check its disk."

      - alert: IndexHasNoLeader
        expr: absent(playhead_consensus_leader_id > 0)
        for: 30s
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "The write-once index has no quorum, so no new segment becomes ready."

      - alert: MustSegmentsLate
        expr: >-
          sum(increase(playhead_scheduler_late_must_segments_total[5m])) > 0
          and max_over_time(sum(playhead_scheduler_must_load)[5m:15s]) < 0.9
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "{{ $value | humanize }} must segments took over 3 s in 5 minutes, below 90% load."

      - alert: MustLoadHigh
        expr: sum(playhead_scheduler_must_load) > 0.85
        for: 5m
        labels: {severity: warning, promise: P4}
        annotations:
          summary: "Must load is {{ $value | humanizePercentage }}. Add workers."

      - alert: NoWorkerSlots
        expr: max(playhead_scheduler_worker_slots) == 0
        for: 30s
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "No worker takes claims."

      - alert: FarWorkNotShed
        expr: sum(playhead_scheduler_must_load) > 1 and max(playhead_scheduler_busy{tier="background"}) == 0
        for: 2m
        labels: {severity: warning, promise: P5}
        annotations:
          summary: "Must load is {{ $value | humanizePercentage }}, but background demand is not refused as busy."

      - alert: RequestsRefusedAsBusy
        expr: >-
          sum(rate(playhead_gateway_problems_total{code="busy"}[5m]))
          / sum(rate(playhead_gateway_segments_served_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning, promise: P5}
        annotations:
          summary: "Busy responses are {{ $value | humanizePercentage }} of the segments served."

      - alert: SchedulerDown
        expr: up{job="playhead-scheduler"} == 0 or playhead_scheduler_accepting == 0
        for: 2m
        labels: {severity: warning, promise: P6}
        annotations:
          summary: "{{ $labels.instance }} accepts no demand. Its titles have moved to the other schedulers."

      - alert: SchedulingStopped
        expr: absent(playhead_scheduler_accepting == 1)
        for: 10s
        labels: {severity: critical, promise: P6}
        annotations:
          summary: "No scheduler has accepted demand for 10 s."

  - name: playhead-access
    rules:
      - alert: GatewayDown
        expr: up{job="playhead-gateway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Its viewers have moved to the other gateways."

      - alert: AllGatewaysDown
        expr: absent(up{job="playhead-gateway"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No gateway is up, so nobody can watch."

      - alert: SourceUnreadable
        expr: >-
          playhead_gateway_source_readable == 0
          or sum without (code) (rate(playhead_gateway_problems_total{code="source_unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} or its workers cannot read the source. Only ready segments play."

      - alert: CertificateExpiresSoon
        expr: playhead_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

  - name: playhead-capacity
    rules:
      # Publishes fail at 97% of the capacity. A node whose use is not growing, or whose cold tier works, has no value.
      - record: instance:playhead_store_time_until_full:seconds
        expr: >-
          clamp_min(0.97 * playhead_store_capacity_bytes - playhead_store_shard_bytes, 0)
          / (deriv(playhead_store_shard_bytes[6h]) > 0) unless playhead_store_cold_writable == 1

      - alert: StoreFullWithinThreeDays
        expr: instance:playhead_store_time_until_full:seconds < 3 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is full in {{ $value | humanizeDuration }}. Purge titles or add store nodes."

      - alert: ColdTierFaulty
        expr: playhead_store_cold_faults > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the cold tier, or has found a damaged pack. Run playhead status."

      - alert: StoreNearlyFull
        expr: playhead_store_disk_level >= 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is over 90% full. Purge titles or add store nodes."
