# The cost of a title in play

## The problem
800 viewers of 3-hour titles [saturated a gateway](bugs/long-titles-overflow-manifest-cache.md), and the [restart of a store follower](bugs/store-restart-empties-worker-caches.md) saturated a worker.
Both reloaded manifests. One for 3 hours with 2 s GOPs had about 110 KB of JSON, of which 86 KB were the start times of two copied tracks.

## The manifest
| Option | Verdict |
|---|---|
| A larger cache | Rejected by reasoning. Each open would still move 110 KB twice, and the peak opens 135,000 titles in 5 minutes |
| A faster parser for the same JSON | Kept for stored manifests. The decoder's two passes over the text remain: 2.2 ms |
| Start times in pages of the store | Not built. It alone makes the bytes constant, but adds a round trip to each seek, and a media playlist needs all pages anyway |
| Runs of equal intervals | Rejected by reasoning. Rounding to microseconds breaks the runs at 23.976 frames a second, and scene cuts leave none |
| **Residuals from one straight line, at a fixed bit width, after the JSON** | Chosen. Any element takes constant time, so the stored form needs no decoding |

`BenchmarkDecodeManifest`, three runs on one core of a shared virtual machine. Irregular GOPs have 48 to 95 frames.

| Title | Format 1: stored | Decoding | Format 2: stored | Decoding | Retained, either format |
|---|---|---|---|---|---|
| 30 minutes, regular | 23 KB | 0.41 to 0.47 ms | 8 KB | 0.10 ms | 9 KB |
| 30 minutes, irregular | 19 KB | 0.33 to 0.34 ms | 10 KB | 0.07 to 0.10 ms | 11 KB |
| 3 hours, regular | 109 KB | 2.2 to 2.5 ms | 18 KB | 0.06 to 0.07 ms | 19 KB |
| 3 hours, irregular | 80 KB | 1.8 to 1.9 ms | 30 KB | 0.07 to 0.08 ms | 30 KB |

The spread of format 2 is that of the machine. Its manifests are under 64 KiB, so they arrive with the answer to the look-up.

## The epoch of a client
A restore must empty the caches before a restored node answers, and the restart of a minority must not.

| Option | Verdict |
|---|---|
| Key the caches by `MayBeRestoredSince` | Rejected by reasoning. It holds after the second follower of three has restarted |
| Advance its base while most streams are open | Unsafe. The stream of a vanished machine stays open for 2 s, so a restore can look like three restarts in turn |
| Compare each cached object's digest after a reconnection | Rejected by reasoning. It costs a look-up for each title in play, just when the store is short of a node |
| **A majority of the old processes must answer after the new one has connected, and again after it can commit** | Chosen. It is in the pool, so the checks of plain files, the ledger of digests and the key records gain too |

The second check covers a restored node that starts while the old ones run, and later forms a quorum with another restored node.

## Measured
`playhead-bench originals --viewers 800 --seconds 50 --arrive-within 20s --cores worker=1,gateway=1,store=1,tools=2 -- --original-digest-only`, with a clip of 40 kbit/s,
so that bytes cost little. Counters cover 20 s after the arrivals. One run each, under the CPU profiler. The one worker is overloaded, so all four runs had late starts.

| | 6c5b80c0, 30 minutes | 3 hours | 85436257 before its last clean-up, 30 minutes | 3 hours |
|---|---|---|---|---|
| Remuxed segments | 17,074 | 10,534 | 16,644 | 17,532 |
| Gateway, CPU ms for each | 0.64 | 1.32 | 0.67 | 0.56 |
| Worker, CPU ms for each | 1.02 | 1.83 | 1.05 | 1.01 |
| Mean of the stage `remux_open`, ms | 1.1 | 24.9 | 0.9 | 0.8 |
| Read from the store's shards, MB | 8.5 | 230 | 4.1 | 11.2 |
| Gateway's resident memory, MB | 210 | 407 | 151 | 198 |
| Late waits | 668 | 2,163 | 675 | 496 |

These runs do not separate the changes. The table above isolates the format, and the restart of two followers isolates the epoch: the worker went from 0.62 to 0.70 cores,
and to 0.63 without a restart. The store's reads stayed at 0.2 MB/s in both.

## What still grows with the duration
- A media playlist lists every segment, as HLS requires. Writing them took 2% of the gateway's CPU time with 3 hours.
- The bytes of a manifest: 2 for each segment's source cost, and up to 3.5 for its start. A miss copies them, but parses none.
- Manifests of earlier releases are never rewritten, so each miss takes 2 ms. They are as small in memory.
- A longer title has more index pages, so fewer seeks find theirs in the cache. Unpacking bundles took 21% of the worker's CPU time above.
  Smaller pages would change the probe, and multiply the objects of an index pass.

No run had more titles in play than the caches hold: about 8,000 of 3 hours on a gateway, and 1,000 for each slot of a worker.

## Wrong guesses
- I took the frequency filter of the caches for the cause of the restart's long effect, and gave the workers' cache an idle timeout. A simulation of titles that start and end needed
  1.00 to 1.18 loads for each, with up to 60% of the cache in play. So the timeout remains only on gateways, where it saves memory.
- The cache of index pages retained 150 MB under a budget of 96 MiB, because it weighed lengths and held capacities. It now copies each page.
