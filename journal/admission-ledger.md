# Admission as one ledger

At f3079a9, admission was a load average, two slack floors, congestion ramps and a horizon. It made viewers wait at 54% load, and playing viewers rebuffered 40%
after one worker's restart. Figures are simulated unless they say "machines", on 100 workers and 4 shards unless they name another size.
Commit 781ab46 reads the first limits from `X_` environment variables.

[admission-real-video](admission-real-video.md) has the later changes, and measures most rules again.

## The design

- **Charge.** A session is charged for a track only if it leads there, and only up to the next segment that another has needed. Followers and
  storms are free without a rule. A charge is a rate, so unlike a measured average it does not fall while viewers stall.
- **Two states.** A short peak cannot be told from the start of an overload, and P4 covers the peak. So the ledger measures load and burst overload
  as the benchmark defines them, and admits everybody while those hold. When they fail, it revokes the admissions of sessions that have no video yet.
- **Relay.** Gateways carry the shards' sums, instead of workers. A gateway decides where a title goes, so a shard's load counts until the
  moment at which its sessions move. Each report of a worker also became smaller.
- **Failover.** Gateways restate a session's state to the next shard, and a shard tells all gateways the admitted sessions of a lost one.

## What each rule gains

Each row removes one rule. Overload runs last 240 s, and restart a worker, a shard and a gateway. Figures are the worse of 2 seeds, or of 20 to 30 on
3 workers, at the commit that added or last changed the rule. "Sixfold" is `--hardware ffmpeg` with title costs from 0.3 to 1.8.

| Rule | Workload | With | Without |
|---|---|---|---|
| Admission at all | `linear-arrivals` 3.0 | 0% rebuffering | 40% |
| Admit a peak that P4 covers | 52 viewers overlap 52 others for 3 to 9 s | None late | 35 late |
| Admit if everybody fits | `scatter` 0.89, `--hardware fake` | None late | 11 late |
| Bound the peak at 106% | 5 linear viewers arrive each second | 8% | 19% |
| Revoke before the first video | `linear-arrivals` 3.0; 1.5 sixfold | 0%; 0% | 7.9%; 19% |
| Shares of the free capacity | The same | 0%; 0% | 26%; 34% |
| Freed capacity stays used for 3 s | `linear-arrivals` 3.0 | 0% | 1.8% |
| A moved session's look-ahead is not free | The same; one shard and 20 workers | 0%; 0% | 5.9%; 29% |
| 40% reserve for a new track | `linear-arrivals` 1.5 sixfold | 0% | 18% |
| Reserve for 30 s of a pause | `arrivals` 3.0, 3 workers | 0.5% | 5.7% |
| Allow for the error of 3 sessions | `linear-arrivals` 3.0, 3 workers | 0% | 6.9% |
| Seeks count half | `arrivals` 1.5, ffmpeg | Seek p99 2.9 s, 0.81 played | 4.1 s, 0.86. In full: 2.5 s, 0.75 |
| No admission while the queue lags | The same with 4 and 8 s GOPs | Seek p99 3.8 s (one seed) | 7.9 to 11.4 s |
| Under overload, a seek ranks 1 s earlier and splits freely, and a late newcomer does not split | `arrivals` 3.0, ffmpeg; with 4 and 8 s GOPs (3 seeds) | Seek p99 2.3 s; 3.4 s, 0.8% | 2.8 s; 6.4 s, 0.6% |
| Idle slots overrule the charges | `linear-arrivals` 1.5, charges doubled on purpose | 0.64 played | 0.48 |
| The store is a capacity | `scatter` 0.89, a store for half of it | 0.01% | 23% |
| Shed far work to the store's rate | The same | 0.01% | 4.5% |
| Hold urgent work beyond 1.5 s of that rate | The same | 0.01% | 7.7% |
| Suspend above 150% | `linear-arrivals` 0.89, half of the workers lost | 69 viewers stall, 212 late | 158, and 4,644 late |
| Displacement | `scatter` 0.89 beside a tool with 256 players | 93 late | About 800, as when both share an address |

Three rules gain nothing in the simulator, whose gateways restate all demand at once. Each has a unit test that fails without it: an overload ends only
after up to 3 s, a restarted shard treats its load as unknown, and shards take turns by ticket. With waiting times as ranks, both of two shards took the last place.

## On machines

100 single-core workers with ffmpeg and 4 schedulers, one run each, before the rule for seeks. `linear-arrivals` at 150% rebuffered 0.008%. `arrivals` at 300%, with
restarts, rebuffered 0.33%, and its seek p99 was 3.7 s, both with and without the rule for a lagging queue. With the rule for seeks it was 3.08 s, with 0.86 played.
They now split from a wait of 1 s instead of 1.5 s: simulated, 2.3 s became 2.0 s, and 0.15% rebuffering 0.25%.

`arrivals` at 258% on 3 workers and 4 schedulers **rebuffered 8%**. The probable cause of part of it: a shard that had timed no encode charged its sessions nothing, so all seemed to fit. It now
charges the initial estimate once another shard has charged anything. Simulated at that size, the median of `linear-arrivals` fell from 3.5% to 0.2%, but that of `arrivals` stays at 2%.

## What it costs

- **The peak rule is a real trade.** Without it, the steady ramp above has no stall instead of 8 to 9%, because none of its viewers ever leaves. P4 is
  the promise, so the rule stays. At one arrival a second there is no stall either way.
- On 3 workers with ffmpeg's costs, one session can be half of the capacity, and its cost is unknown until it plays. With 2 shards, median rebuffering is 0 to 0.4%, but the worst of
  30 seeds has 7 to 17%.
- Suspension does not lower the rebuffer ratio (14.5% became 17%): a suspended viewer counts as stalled.

## Wrong guesses and failures

- **The shards' wait targets diverged, but that was a symptom.** A worker with a preempted job resumed it instead of polling. All shards then pushed to that slot,
  and the first won, not the most urgent. In a burst every worker has such a job, so one shard ran look-ahead work while another was 2 s behind. Polling first took 160 fast arrivals from 55 late to none.
- The first property run failed 13 of 60 seeds, and the next 14 of 200. Twelve of the latter were rerun without admission, and failed alike. The causes were the floor for newcomers, the credit
  for large audiences within the deadline, runs that a long wait target excused, and parts that filled the slots at the start of a burst.
- Raising the wait target in proportion to the backlog fixed most of those, but took the p99 of `scatter` from 0.85 to 1.2 s. A threshold of 0.4 s costs nothing.
  Splitting whatever nears its deadline took one seed from 34 late to 117.
- One seed sent 63,000 claims in 0.5 s. Two viewers shared a segment, and only one's plan split it, so each cancelled the other's claim. A must claim is no longer cancelled for a split.
  That, a 20% margin on the cost in a must rank, and counting the backlog before any encode is timed leave **one failure in 300 seeds**. Seed 182 has two segments 0.11 s late:
  2 s encodes in a burst at the limit, on a cluster that has just started. Seeds 200 to 299 were not used for tuning. Seed 82 is marginal, and had three late segments at ee4f5db.
- On machines, 25 plays a second of originals from one address made their probes bulk requests, which waited 20 to 40 s. Probes now have a larger quota.
- **A separate cost for each track** seemed necessary, because cheap encodes end first and the sum of the estimates was 30% low after a burst. With the reserve it gained nothing, and it is
  gone, as is a prior from other shards. On machines it also divided 0 by 0 for untimed audio. The NaN stayed in the sums, nobody left the queue, and admitted
  load decayed from 61 to 29 slots. The simulator has no audio, so `FuzzCluster` now checks the sums.
- Counting background time as spare was rejected: with full buffers, all slots do background work at any load.
- Suspending from 106% raised rebuffering from 0.5% to 6% in `scatter` with half of the workers lost, where departures clear the excess. Suspending one session each tick
  overshot to 30%. When each shard decided alone, the first ended the overload for the others, and the load stayed at 105%.
- Every request for a missing segment first counted as a seek. Once look-ahead ran out, the limit oscillated between 87 and 59 slots.
- Plain max-min fairness let a tool displace the playing viewers behind one address: 3.5% rebuffering.

## Other changes

Each flush searched the background windows of all viewers of a title. A track now remembers the segments that a search has passed. With every segment claimed,
3,000 statements took 15.7 s, and take 23 ms; 15,000 take 91 ms (`BenchmarkStorm`).

`--hardware` applies delays and costs measured on machines. `scatter` at 0.89 then has a cold p99 of 1.3 to 1.5 s with the fake encoder and 1.7 to 2.1 s with ffmpeg as
f3079a9 ran it. Machines gave 1.4 to 2.0 s and 2.0 to 2.2 s.

The files that the ledger replaces had 23 constants. It has 16, and the charges 5.
