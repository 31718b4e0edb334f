# Parts between workers, and one list of healthy workers

## The problem

Each part went to the shard and on to the joining worker. It shared the claim stream with the heartbeats, whose silence revokes leases after 0.4 s.
So a congested scheduler link turned urgent work into more urgent work.

## Options

| Option | Result |
|---|---|
| The worker that finishes last pulls the parts | Not built. All connection set-ups would be on the critical path, and among 800 workers most pairs have no connection |
| Workers push to a joiner that is named in the first claim | Not built. A lost joiner needs a second mechanism to redirect the parts |
| **The worker of the last claim requests the parts at once, and the calls wait for the encodes** | Connections open during the encode. Parts stay on their workers, so any worker can repeat the join with the same call |

Eight fake workers on one busy machine, `browse` at 0.35 with a cost of 1.2 s, the first 13 s, three alternating runs of 280bbb4 and 339d88a:

| | Through the shards | Between workers |
|---|---|---|
| Bytes that the shards read; as many are written | 7.6 to 10.8 MB | 0.3 MB |
| Bytes that the workers read | 7.5 to 10.8 MB | 4.2 to 5.0 MB |
| The workers' system time | 2.92 to 3.09 s | 2.77 to 2.92 s |
| Cold p99, of 18 or 19 waits | 2.08, 1.21, 1.23 s | 1.41, 1.20, 1.20 s |

Workers move fewer bytes too, because the joiner's own part stays. The CPU difference is within the noise. On 100 real machines, a join waited
0 ms for its parts at the median, 12 to 15 ms at p90 and 65 to 220 ms at p99 (three runs).

`chaos --scenario split-workers` had no violation and no late wait in nine runs each of 280bbb4 and 5021c6c (three seeds, 32 idle cores). On an
oversubscribed machine, both routes had late waits.

## Costs

- A lost joiner takes its own part with it, which is encoded again. Before, only the join was repeated.
- Workers must reach each other. If they cannot, each split segment waits for up to two timeouts of 1.5 s, and is then encoded whole.
- Above 128 workers, calls take the relays of [shared-chunk-reads.md](shared-chunk-reads.md), which doubles the parts' traffic. A relay that is 0.1 s late is bypassed.

## Remuxes

Gateways had their own view of the workers' health, and the ledger did not see the CPU time of remuxes.

- The shards now list only workers that are not silent, quarantined or draining. Gateways and workers get the same list.
- The gateway's choice between two workers by latency stays. It balances load, which the shards cannot see.
- Remuxes use the hedging of S3 requests, whose credit allows a tenth more requests. With the shards down, a paused worker can exhaust that credit,
  so an unhedged call moves on after 1.5 s.
- A worker reports its process's CPU time while it remuxes, and the ledger deducts that from the capacity. Encode times are wall-clock times, so
  charges must be deflated by the same share, or it would count twice. This has a unit test, and no measurement under load.
- A worker that fails only remuxes is not quarantined. Each such failure costs the gateway one more call.
