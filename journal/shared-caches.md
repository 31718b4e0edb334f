# Gateways that share their caches

## Problem

With the old default of 128 MiB, 97% of popular segments were read from the store again. Larger caches all hold the same segments, and
N empty ones read the popular set N times: 8 GB through a link of 100 MB/s takes each gateway 80 s.

## Where a segment is cached

`BenchmarkPlacement` in `gateway/peercache` is a simulation with the real cache and the real hashing: 10,000 viewers, 2 GiB for each gateway, titles
of 450 segments with popularity exponent 0.6, half of the plays from the start. 48 titles are 16 GB. A cell has the percentage of requests read
from the store, and then the bytes that the busiest gateway sends, over an equal share of the viewers' bytes. One seed.

| Titles, gateways | Separate caches | Title affinity in the proxy | Only the owner caches | **The owner, and copies** |
|---|---|---|---|---|
| 48, 4 | 44; 1.0 | 15; 1.5 | 15; 1.8 | 27; 1.4 |
| 48, 12 | 44; 1.0 | 0.3; 2.8 | 0; 2.2 | 7.1; 1.6 |
| 48, 30 | 44; 1.0 | 0; **7.4** | 0; 2.5 | 0.1; 1.5 |
| 500, 4 | 79; 1.0 | 63; 1.2 | 62; 1.8 | 67; 1.7 |
| 500, 12 | 79; 1.0 | 41; 1.7 | 41; 2.0 | 48; 1.8 |
| 500, 30 | 80; 1.0 | 23; **3.5** | 22; 2.2 | 30; 2.0 |

- **Affinity** needs no code and no second transfer, but one title is confined to one gateway, and so is a storm. It also needs the proxy, and a
  statement's URL has no title.
- **Only the owner** sends nearly every byte twice, and the owner of a hot segment sends it to every viewer.
- **Chosen: every whole segment that is read is offered to the one cache.** No split into owned and copied bytes is needed. An owner sees the requests
  of all gateways, so the cache's frequency filter prefers its own segments, and copies only those that are N times as popular. It pays 0 to 12 points of
  hits. From 4 to 30 gateways, the busiest one loses 8% with 48 titles, and **16% with 500, which never fit**. If the set fits each cache, nothing travels twice.

## Decisions without their own measurement

| Choice | Reason |
|---|---|
| A gateway that saw a segment become ready reads it from the store, the first time | The cold wait gets no extra hop, and unshared segments no second transfer. A storm costs the store one read for each gateway |
| A range of up to 32 KiB travels alone. The eighth in a second copies the segment | Otherwise 4 KiB cost 750 kB on each gateway. The owner has verified the whole, and the range has its own digest |
| No timeout or hedge on a read. A ping on the same connection excludes a peer within 1 s | An owner is usually slow because the store is, and a hedge would add to that |
| Reads from peers have their own permits and shared fetches | Two gateways could otherwise wait for each other |
| A gateway shares only after 2 s of contact with the store | One that is cut off would hold the others' reads, and could have missed a restore |
| Encrypted titles travel sealed, under a key name that no stored object has | A sealed range must not pass as a segment |
| Schedulers introduce the gateways, and pings keep them | No list to configure, and ready segments need no scheduler |

Originals that are stored only as digests are not shared: their bytes come from a worker.

## On one machine

32 vCPUs of AMD EPYC, loopback, one run each. 4 gateways with empty caches, `archive` with fake segments of 80 kB and `--warm-ranges`, arrivals within 40 s, and a storm at 50 s.

| Viewers | Generators | Late | Longest wait | Store reads for 64,800 warm segments | From peers |
|---|---|---|---|---|---|
| 12,500 | 4 | 0 of 377,358 | 0.05 s | 61,160: 4.9 GB, of which the caches hold one copy | 251,700 reads, 1.0 GB |
| 25,000 | 1 | 119,548 of 514,107 | 22 s | 69,710 | 372,900 reads, 1.5 GB |

No session was refused, and no peer read failed. In the first run a gateway used 1.3 cores on average. In the second the generator lagged by 6 s, and a
process had 20,000 descriptors for a storm that needs 30,000. So it probably measured the generator, but it was not repeated at that size.
