# The load generator

## The problem

50,000 viewers send about 28,000 segment requests and 25,000 statements a second, and every response is
verified. The generator must not be the limit, and must show it if it is.

## Design

One goroutine owns all viewers, because the simulator drives the same single-threaded model. Each request
has its own goroutine. Viewers split over machines by index, and the parts merge exactly: histograms,
played ranges, and 4 bytes of each digest, so that a second version shows across machines.

## Options tried

8,000 viewers for 20 s with a storm, about 184,000 requests, on a machine with a load average near 60:

| Transport | CPU for each request | p99 lag |
|---|---|---|
| HTTP/1.1, unlimited connections: chosen | 0.31 ms | 6 ms |
| HTTP/1.1, at most 4,096 connections to a gateway | 0.29 ms | 95 ms |
| HTTP/2 without TLS | 0.33 ms | 5 ms |

These are single runs, and at a load average of 105 the order of the first two lags was reversed (1.6 s
and 0.2 s). The profile is flat: net/http, system calls and the Go scheduler, with 6% in verification and
6% in the viewer model. HTTP/2 saved no CPU and is not what players send to a plain listener. A connection
limit would queue ready segments behind held ones in a storm.

## Full rate

Four generators with 4 cores each replayed 20 s of `archive` with 50,000 viewers against four gateways on
the same 32-vCPU machine. The cluster was not warmed, so its load fell as the runs repeated.

| Cluster load | Requests a second | p99 lag | Generator CPU |
|---|---|---|---|
| 1.48 | 35,500 | 5.8 s | 263 s |
| 1.48 | 46,200 | 0.12 s | 194 s |
| 1.12 | 49,500 | 0.17 s | 189 s |
| 1.02 | 47,500 | 4.1 s | 246 s |
| 0.52 | 50,600 | 0.10 s | 177 s |
| 0.24 | 50,600 | 0.32 s | 185 s |

The median lag was 0.4 ms in the four good runs. The two runs with seconds of lag had thousands of
timeouts and connection errors, and two to three times the system time. Neither that collapse nor the
tail of the good runs was profiled.

## Failures

- Two generators with 25,000 viewers each, on that machine at a load average of 105, collapsed: a median
  lag of 8.7 s and every segment late. Each delayed request opens another connection, and a process
  had 20,000 descriptors. A storm of 15,000 viewers holds about 50,000 requests, so it needs at least four
  generators and four gateways under that limit.
- A refactoring made the content check depend on the title ID that the gateway reported. A gateway that
  reported none had its bytes accepted unchecked. The test that plants each kind of violation caught it.
- Schedulers count encode time in memory, so killing one gave a `played_encode_ratio` of 1.33. The
  generator now polls the counter each second, and reports null if it falls or a scheduler leaves.
