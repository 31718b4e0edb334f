# The cost of a commit

## Problem
The targets are 50,000 commits/s on five nodes, and 30,000/s with 100 million keys. Every node applies every commit in
log order, so more nodes do not help. In the first version 56% of the CPU of applying went into proving that the key was
absent, at only 3 million keys.

All figures are from a shared 32-core VM whose load average was between 20 and 105. CPU time per commit varied far less
than rates did, so the decisions rest on it. "Playback keys" are 50,000 interleaved runs of 30 consecutive segments on
average; "random keys" are one segment per title and position.

## Absent-key look-up
`BenchmarkApply` to 2 million keys, one run each, side by side:

| Design | Playback keys | Random keys |
|---|---|---|
| Bloom filters of keys, and two parallel seeks per commit (`86629f2`) | 29 µs, 85,000/s | 29 µs, 81,000/s |
| **A cached bitmap per 64 segments, and Bloom filters of titles** | 14 µs, 130,000/s | 36 µs, 64,000/s |

Viewers play consecutive segments, so the second design is kept although random keys cost 22% more. The bitmap and the
filter were not measured apart, because a range read cannot use a filter of keys. Filters of titles also need 4 MB per level
for the whole archive, where filters of 100 million keys need 125 MB.

CPU per commit while one index grew by real commits, compactions included:

| Million keys | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| µs | 22 | 25 | 28 | 33 | 35 | 39 | 44 | 33 | 44 | 44 |

The last 10 million went in at 72,000/s. The index takes 10 GB.

## Smaller changes, each alone
| Change | Result | Kept |
|---|---|---|
| Read missed bitmaps in key order (random keys, 100 million, CPU of five nodes) | 1,113 and 1,005 µs became 863 and 685 µs | Yes |
| Block cache of 512 MiB instead of 64, on top of that | 566 and 570 µs | As `--index-cache-size` |
| Block cache of 32 MiB instead of 64 (playback keys) | Same CPU. Peak memory 420 to 341 MB at 10 million keys, 570 to 527 MB at 100 million | Yes |
| A non-blocking send before the `select` that posts a proposal | About 1 µs less; the rate was lower in all three runs | No |
| Log memtable of 16 MiB instead of 4, for fewer rotations | p99 of 44 to 134 ms against 37 to 67 ms | No |

Unapplied log entries per proposing node, at 30,000/s with 3 ms added to round trips and syncs, three runs:

| Limit | CPU of five nodes per commit | p50 | p99 |
|---|---|---|---|
| 1 | 211 to 244 µs | 16 to 19 ms | 42 to 48 ms |
| **4** | 200 to 282 µs | 14 to 20 ms | 37 to 67 ms |
| 16 | 307 to 395 µs | 12 to 19 ms | 46 to 59 ms |

Noise hides the difference between 1 and 4. The limit is 4 because with 1 a proposal on a lightly loaded node waits for a
whole earlier commit.

## Wrong guesses
- Five nodes stopped at 43,000/s with no stage saturated, and the apply job looked guilty. It was the benchmark: 4,096
  goroutines waited on one context's `Done` channel, which is one lock. A context each gave 91,000 to 111,000/s.
- An idle commit takes 13 to 16 ms where the added delays account for 9 ms (forward to the leader, replicate, sync, learn
  of the commit). Timer rounding in the benchmark was the suspect, but exact sleeps saved only 1 ms. With no added delay a
  commit takes 3 to 4 ms on that VM, which is the rest.
- Only `Commit` seemed worth tuning. On real machines, touching 50,000 watched titles at once held the serial apply step for
  1.9 s, of which 1.3 s looked for tombstones: a filter of titles cannot exclude the tombstone of a title that has entries.
  `TouchTitle` no longer looks, and the store paces its touches.

## What is left
A fifth of the apply CPU is pebble's skiplist, which waits for memory. With random keys at 100 million, reading one block
per level takes 58% of all CPU. Proposing only on the leader would save a publisher one round trip, but a watcher on another
node only half of one, and would send every segment's bytes through one node.
