# Operator tools: warm, alerts and the caching proxy

## `playhead warm` is a client

A job queue in the cluster would need durable state outside the store, and its own admission control. `warm` instead
restates background windows through the demand API. It inherits the byte budget, the busy responses and the disk
watermarks, an interrupt leaves nothing behind, and a second run resumes because ready segments stay. The price is that
the command must keep running. Progress comes from `ready_until_s`, so it counts only the contiguous prefix. A segment
that failed for good would hold that prefix forever, so a statement with no progress is followed by `/v1/explain`.

## Alert rules run in a real Prometheus

A check of metric names against the source code would not cover label values or PromQL syntax. The test scrapes a real
cluster, requires a series for every selector in the rules and in docs/operations.md, and kills nodes until six alerts
are pending. Its first run found that `playhead_store_repairs_total{result="failed"}` had no series before the first
failure, so `rate` would have missed that failure. The alerts on load, lateness, corruption and disk use are evaluated
but never triggered by the test.

No node can observe a breach of P2 or P3: it would have refused the bytes. Their rules watch the mechanisms.

## nginx

- `proxy_cache_lock` is the usual setting for video, and is off. A prefetch that holds the lock would keep another
  viewer's seek from reaching the scheduler. This is reasoned, not measured.
- Considered and not built: caching token-protected segments behind an `auth_request` to the gateway. It has to override
  `Cache-Control: private`, which also marks the plaintext of encrypted titles, and nginx would write that to disk.
- The error log is at `crit`, because nginx quotes the request line, and so the token, in upstream errors.
