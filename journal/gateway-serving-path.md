# The gateway's serving path

## Problem

A cached segment should be served at 80% or more of the rate of a bare net/http server. Each gateway also takes thousands of
demand statements and cold requests a second, and 15,000 viewers can wait for one segment.

```sh
go test ./e2e -run '^$' -bench 'Gateway(Cached|Demand|Storm|Cold)'
```

Servers have `GOMAXPROCS=4`, on a quiet 32-core AMD EPYC VM. The client uses 128 raw connections and 10,000 sessions. The bare
server sets Content-Length and has no router. Ranges are over six runs of commit 680623f, before the last change below.

| Measurement | Gateway | With tokens | Bare net/http |
|---|---|---|---|
| Cached 4 KiB segments/s | 66,000 to 75,400 (81 to 85%) | 59,500 to 73,700 (75 to 83%) | 78,500 to 88,800 |
| Cached 750 kB segments/s | 10,600 to 11,900 (88 to 90%) | 10,300 to 11,700 (81 to 90%) | 11,800 to 13,300 |
| Demand statements/s | 46,700 to 54,600 | | |
| 15,000 waiters: first to last response | 225 to 295 ms | | About 180 ms at the rate above |
| Cold wait at zero encode cost, p99, 4 KiB | 6.1 to 7.8 ms | | |
| The same at 750 kB | 19.4 to 22.0 ms | | |

The cold wait includes the look-up and subscriptions of a new title, and the generation of the fake segment's bytes.

## What the first version already did

These were not measured one by one. Header values are formatted once per cached segment. A request without Range or conditions
skips `http.ServeContent`, which copies through a 32 KB buffer. The 8 s timer starts only when a request has to wait. Verified tokens are
cached. Sessions and titles are in 256 shards, and the periodic update locks one shard at a time.

## Profiles

| Path | Largest items |
|---|---|
| Cached 4 KiB segment | Write system calls 36%, request parsing 11%, response headers 8%, session update 4%, routing 3% |
| Demand statement | System calls 23%, title resolution 8%, JSON 7%, session and router 7%. Mutexes are under 3% |
| 5,000 viewers of `scatter`, all cold | Go scheduler 16%, system calls 15%, shared fetches 6%, periodic session update 4% |

Nothing in the gateway's own code is large enough to be worth a faster JSON library or a custom router. In the last profile, taken on a
busy machine, the gateway used 2.6 cores and 834 MB. net/http's connection buffers were a third of the live heap, because a viewer has up
to four connections.

## One system call per response

With tokens the 4 KiB figure missed the target, and writes were the largest item. net/http sends the first 4 KiB of a response, then the rest. The
package `coalesce` defers the first write and sends both with one `writev`.

This was measured only on a heavily loaded machine, so as CPU time per request: `GOMAXPROCS=1`, 4 KiB, no tokens, seven alternating rounds.

| Server | Median | Range |
|---|---|---|
| Bare net/http | 40 µs | 35 to 51 µs |
| Gateway before (a2557fa) | 58 µs | 52 to 66 µs |
| Gateway after (0deee41) | 51 µs | 44 to 58 µs |

It was cheaper in every round, by 2 to 20%. Under those conditions the gateway reaches 79% of the bare server, up from 69%.

Three runs of commit 1693fd7, which includes this change, on the quiet machine:

| Measurement | Gateway | With tokens | Bare net/http |
|---|---|---|---|
| Cached 4 KiB segments/s | 76,000 to 86,400 (87 to 94%) | 67,400 to 82,600 (77 to 94%) | 84,500 to 91,600 |
| Cached 750 kB segments/s | 12,000 to 13,300 (92 to 102%) | 12,100 to 12,800 (90 to 99%) | 12,300 to 13,400 |
| Demand statements/s | 41,100 to 50,500 | | |
| 15,000 waiters: first to last response | 204 to 276 ms | | About 170 ms at the rate above |
| Cold wait at zero encode cost, p99, 4 KiB | 6.3 to 7.8 ms | | |
| The same at 750 kB | 23.9 to 24.9 ms | | |

Demand statements and the 750 kB cold wait are worse than in the first table. Other commits lie between the two, and the cause was not isolated.

## Stalled readers

Clients that stopped reading held the send budget until the 2-minute timeout. A shorter timeout drops slow links. Writing in pieces with a
deadline each costs system calls on every response. Chosen: only when the budget is exhausted, read `TCP_INFO` of each transfer, and close
those with under 16 KiB acknowledged for a second, longest first, a quarter of the budget at a time. A request that does not fit drops its
body and waits, because waiting with it would be the unbounded memory that the budget prevents.

With 2,000 stalled clients of distinct 1.25 MB segments, on a machine at load 45 of 32 cores, the gateway closed 430 of them and peaked at
2.7 GB, and a 100 kB/s reader finished. Others waited at most 0.03 s when the clients arrived over 7 s. When all arrived at once, the one
request behind them waited 4.5 and 6.7 s. 1,600 clients, which fit the budget, gave 3.2 s at load 98, which pointed to the queue of store reads.

It was that FIFO queue: requests sent 0.3 s apart after the burst all ended at one instant, even when the kernel's buffers took every body.

| Order of reads, at load 33 to 66 | Longest wait of 24 other requests from the same address |
|---|---|
| FIFO | 1.1 to 3.9 s in 11 bursts |
| Clients take turns, and a backlog alternates between its oldest and newest read | 1.7 to 4.4 s in 4. Only the first was slow, because its handler started amid those of the burst |
| **The same, with new connections in the order of their accepts, and the others in a flow of their own** | 0.25 to 0.88 s in 4 |

A new connection from the same address in the middle of a burst still waits for it. Over four bursts in a row the gateway peaked at 4.4 GB.

## Caching behind nginx

nginx retries by status alone. Retrying every 503 would send a refused prefetch to a gateway without its session, where it looks like a seek,
so an isolated gateway answers 504 to a proxy that identifies itself. With `auth_request`, the cache key is the raw path, as the gateway saw
it, and not nginx's normalized `$uri`. The memory cache for encrypted titles is off by default because tmpfs can be swapped.
