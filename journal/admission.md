# Admission by sustained cost

The [ledger](admission-ledger.md) has replaced this design.

Commit 3212737 let a newcomer start whenever the queue had a moment of slack. With twelve viewers' capacity and eighteen viewers, all were let in and
all stalled. Figures are simulated, over 400 s and 3 to 5 seeds. `linear-arrivals` has no seeks and no departures, and `arrivals` behaves like `scatter`.
Commits 23d3e88 to 6eeec88 read the limits from `X_` environment variables.

## The measure

A session's load is a 20 s average of the must work that it is the first to need, started from the cost model's estimate. That is P4's
definition of load, so a limit above 0.9 refuses nobody whom P4 covers. Followers, storms and ready titles cost nothing without a rule of their own.
A forecast from the missing segments ahead was rejected on paper: in `archive`, thousands of viewers are within a minute of the end of a warm stretch.

| Variant | Workload | Rebuffer | Other |
|---|---|---|---|
| No admission | `linear-arrivals` 1.5, 3 and 100 workers | 18.9%, 16.0% | |
| Limit 0.97; a viewer with 2 minutes ready counts as free | the same | 13.5%, 5.2% | Early viewers had large buffers, and their load came back later |
| The same with 10 minutes | the same | 0.9%, 0% | |
| A newcomer must fit whole, not by half | 3 workers | 0% | |
| Evicting the latest sessions when stalls are near | `arrivals` 3.0, 3 workers | 4.1% against 0.17% | **Rejected**: an evicted viewer stalls for much longer than the overload lasts |
| Less splitting while sessions wait | `arrivals` 1.5, 100 workers | unchanged | **Rejected**: the wait target has already risen |
| Seeks weighted 0.66 | the same | 0.04% | **Rejected**: admitted viewers' seek p99 rose from 1.9 to 5.3 s |

- A new seed on 20 workers had 3.8% rebuffering. The average decayed for 3 s before a newcomer's playback added to it, so a burst was admitted 10% too
  far. The estimate now includes that time.
- Nothing admitted is ever released in `linear-arrivals`, so each dip of the average lets one more in. At 0.95, 600 s runs rebuffered up to 1.7%. At 0.92,
  29 of 30 had none. Real workers lose 5 to 10% to the network and the host, so that limit would queue newcomers at 89% load. Work after seeks
  therefore does not count until somebody has waited for 2 s.
- Measured load falls while viewers stall, which would admit more of them. No newcomer is admitted while the queue lags by 1.8 s. At 1.3 s,
  one real run at 89% load delayed plays by 6 s; that this rule caused it is a guess.
- With 3 workers at 300%, 3 of 40 new seeds rebuffered 2.5 to 11.5% for good: a burst of four or five underestimated newcomers fitted the margin for seeks.
  That margin is now half a slot smaller. Over 100 seeds of each workload and load, the worst run has 0.74%, and 3 of the 400 play under 82% of the slot time.
- Two shards admitted into the same free capacity in 1 of 40 runs. A session now leaves room for the other shards until they can know of it.

- With ffmpeg on 100 real machines, `arrivals` at 300% rebuffered 5.6%, and admitted viewers' seek p99 was 60 s. `linear-arrivals` at 150% rebuffered 1.5%
  there, and 11.9% on 3 workers (0% at 300%). The simulator hid one cause: a player's first segment request can overtake its demand, and so start
  playback without an admission. Such a request now waits while any session does. With the fake encoder on 6 local workers, rebuffering fell
  from 3.3% to 0.15% and 0.97%, but the longest seek of a viewer who had played was still 17 to 23 s. On the 100 machines, `arrivals` then rebuffered 1.6%
  with a seek p99 of 36 s, and `linear-arrivals` 5.4%. So a burst still gets past admission, by a path that has not been found.

## Download tools

A request without a playlist, a statement or an earlier segment is a lone request. Counting each as one slot under the same limit was rejected on paper: on three slots, a tool
would hold half of them with work that cannot be preempted. A client with more lone requests than a player makes has all of them ranked 2 s behind
viewers' look-ahead instead. A rank of 0.25 s was tried and rejected. That leaves no slot idle, and works when the tool and the viewers share an address.

## Cost

Newcomers wait longer than before, since fewer are let in: in `overload`, the p99 of all cold waits rose from 17 s to 50 s, and late segments fell from 3,180 to 2,026.
