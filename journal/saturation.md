# Admission when the store or a gateway is scarce

## The problem

Admission counted only worker slots. With plenty of workers, every newcomer was admitted, and look-ahead and background work filled
the store. The aim was 90% of the peak rate of delivered segments at three times the capacity of any role. **It is met at twice the store's
capacity, and missed at three times, and for a gateway.**

## The design

A shard knows no capacity but that of the slots, so it follows queueing delays (`dispatch/congestion.go`).

| Choice | Reason |
|---|---|
| The store's delay is the median time of finished publishes, less its recent minimum | The age of unfinished ones would let one cut-off worker stop admission. Without the minimum, so would a slow disk |
| A gateway's delay is the age of an echoed timestamp, or of its queued reads | The echo covers the CPU and the link of both the gateway and the shard |
| Above 100 ms the look-ahead horizon shrinks. Above 300 ms it is 1 s, and newcomers wait | Far work goes first. 300 ms is where the publish window halves |
| Both limits rise by half the encode cost, up to 500 ms | Large segments vary more, and their look-ahead is slow to rebuild |
| Admission resumes at a rising rate, which doubles the sessions in 4 s | Free slots would admit the whole queue at once |
| A worker with 16 unfinished publishes beyond its slots requests only overdue work | 16 workers could queue 4,096 publishes before the first report of a delay |
| Newcomers' held requests get half of a gateway's open files | Each waiting viewer holds three connections |

None of these values was tuned, and the parts were not measured one by one. `simulate` gives byte-identical reports before and after, for
`browse`, `scatter` and `archive` at a peak load of 0.89 with 1 s and 3 s encodes. Its publishes take a constant time.

## On real machines

`scatter`, 4,096-byte segments, 16 workers at a 0.5 ms cost. 1,500 viewers play for 75 s, and the others from 15 s to 55 s. Rates cover 25 s
to 55 s. One run each, over several commits. The network is a user-space tunnel that other tests shared, and a process has at most 20,000 open files.

| Store: 3 single-core machines | Segments/s | Rebuffering | Afterwards |
|---|---|---|---|
| 3,500 viewers | 2,132 | 0 | Normal |
| 5,200, the peak | 2,886 | 0.3% or less | Normal |
| 10,000 | 2,815 | Up to 6.6% | p99 0.32 s from 60 s |
| 16,000, all workers killed and restarted at 35 s; two runs | 1,512 and 1,531 | No report | **Not recovered at 75 s** |
| The same with 4 gateways on the one machine, and 6 load processes instead of 3 | 812 | No report | **Not recovered** |
| 18,000 (2,000 throughout), without the last two rows of the design | 822 | No report | Not recovered |
| The same, also without the limits on delay | 725 | No report | Not recovered |

The store did not stop in the failed runs: one shard went on handing out 600 to 1,900 claims a second where that was recorded. The rate of demand
statements fell instead, and the load generator never finished. The gateways' machine logged SYN floods, and over all runs had 1.8 million
listen queue overflows. So the probable cause is the connections of waiting viewers, each of which a seek or a timeout replaces. The runs do not
separate the gateway from the tunnel and the generator.

| Gateway on one core | Scheduler's admission alone | Also refusing new sessions |
|---|---|---|
| 2,500 viewers | Not run | 1,485 |
| 3,500, before lone requests were limited | 817 | Not run |
| 7,000 and 7,500 | 297; p99 0.9 s from 65 s | 720 |

- **Wrong guess: a waiting viewer is cheap.** It restates its demand every 2 s and holds three requests. Over half of a saturated gateway's CPU
  time was outside the request handlers.
- A saturated gateway misses heartbeats. In one run its shards changed state 31 times and its watch moved 13 times, and each time it restated everything.
- Far fewer sessions waited than had arrived. A first segment request can overtake the demand and count as a lone request, so those now wait too
  while a limit applies.
- **Refusing new sessions** while goroutines wait 80 ms for a CPU kept rebuffering under 3% for 25 s of the surge, and then failed too. It also
  refused viewers for 8 s at 60% CPU use. The commit "Try refusing new sessions on a saturated gateway" has it; the next one reverts it.

## Open

- Answer the segment requests of a session that the scheduler reports as waiting at once, with a long `Retry-After`, so that it holds no connection.
- A gateway's failure detectors should not count time in which the gateway itself is behind.
- Viewers of ready titles are never limited, whatever is scarce. A scarce scheduler and large segments were not measured.
