# An independent test of the recycled sealed copy, of late store changes, and of changed tests

The tester is a model that wrote none of this code.

## The recycled sealed copy (0230aa89): kept

A node answers a write with a receipt only after it has received and checked all its bytes, so no queue or stream refers to them afterwards.
Every other end of a call leaves `MayBeSending` true. The digest's goroutine has ended before the commit, which carries no data.
A second attempt or a coordinator's call prevents the recycling, and a relay reads only stored shards.

In a temporary build, `bufferpool.Put` overwrote each buffer, and the nodes checked the checksum of every write on arrival. Six callers published
sealed objects of 20 to 920 KB to five nodes for 25 s, while one node at a time was throttled, silent or disconnected. A third of the publishes had
a timeout under 60 ms, an eighth used a coordinator, and a tenth repeated a key.

| Condition for recycling | Publishes | Cancelled | Recycled | Writes received | With overwritten bytes |
|---|---|---|---|---|---|
| The product's, three runs | 4,659 | 1,244 | 1,327 | 32,163 | 0 |
| Without `MayBeSending` | 1,464 | 387 | 1,002 | 10,135 | 4 |
| None | 1,598 | 418 | 1,598 | 11,127 | 41 |

All stored objects were right in all five runs, because a node refuses a write whose checksum differs. So a missing guard would send foreign bytes,
but not store them, and a test that only reads objects back cannot detect it. **No permanent test covers the guard.**

## Elections and the index: no fault found

These were read, not run.

| Commit | Why it is safe |
|---|---|
| d95d62d6, 990e6fca | Only pre-votes and delays change. Raft still checks each vote. An omitted announcement of the stable index can only delay an apply. |
| 723e48fb | Both generations of totals share one pointer for each title, and an error empties them. |
| 8059e618 | Each write of an entry, a pack or a tombstone drops its title's scan. No range deletion of Apply covers a prefetched key. |
| d34e4aa9 | An erasure still ends only after a scan of the tables finds no value, so it needs none of the disabled triggers. |

## Changed tests

| Commit | Tests | Verdict |
|---|---|---|
| 8d24e799, a2a83b29, 7b914424 | Moved to parallel subtests or processes | As strict. A skip in a child process fails its parent. |
| dca3562a | `findFreeAddress` | The test had a race. No assertion changed. |
| f1c3595c | Chaos runs | Stricter. The faults last as long as before. |
| f35e15e0 | A cue with a backslash | The old test required a guess that could give one cue two texts. Three cases still must play. |
| a63f96d5 | Aging of jobs | Same expectations. Jobs now age only while a gateway runs, which is the product's change. |
| d95d62d6 | Two simulated schedules | Only their set-up changed. The known bug must still appear. |
| 5c61629a | Held requests, the remux budget | Both tests had races. Same bounds. |
| 071826a3 | `gcmrange` | Stricter, but 4b4021c3 has since removed `OpenPieces`. |
| 817c95a1 | Seeks in a stock hls.js | Weaker for that player, whose bug is a known issue. Stricter for the built-in one. |
| 04f9fed1 | Moves between gateways | Follows the new rule, but dropped the only check that a deferred newcomer is asked to move. `TestADeferredNewcomerMovesOnlyIfPeersHaveCapacity` restores it. |
| e8d9c785 | `TestSaturatedProcessors` | Accepted: see below. |

The weight `6u(1-u)` of a commit at the fraction `u` of the interval gives the exact least-squares slope, so a lasting loss of goodput meets the same limit of 85%.
By calculation from 64.4 MB/s, a stall in the middle now fails from 0.03 instead of 0.05 s, and one at an end from 0.19 s. The old check failed a correct store
at 63.6 MB/s, so restoring it would fail by chance.

**The slope's margin is thin too.** For a limit of 63.75 MB/s, five runs with `GOMAXPROCS=3`, in the temporary build, gave slopes of 64.04 to 64.74 MB/s and differences
of 64.26 to 64.44. All passed, but the slope's mean is only 2.7 standard deviations above the limit, and it varied more than the difference.
A normal distribution would fail about 0.4% of runs, which five runs estimate poorly.
