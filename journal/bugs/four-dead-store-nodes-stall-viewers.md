# Partly fixed: with four of nine store nodes dead, admitted viewers stall

**Found by** a run on 800 workers (reference-archive.md), and reproduced on one machine: nine nodes with links of 16 Mbit/s, 70 viewers,
segments of 100 KB, and four nodes killed after 12 s. Without the kills, no wait is late.

**Symptom.** Newcomers and far work waited, as they should. But about 20 s after the loss, most playing viewers stalled together, also those whom the links could carry.

**Cause.** k falls from 5 to 1, so the store takes 2 MB/s where the admitted sessions need 3.4. Some must stop. The ledger suspended sessions after 3 s of a late queue.
In one trace, it knew of the excess 5 s after the loss, and urgent work was blocked after 12 s. That work waited in the store, so the queue was late only
after 17 s, and the suspension came after 20 s. By then the viewers had played their ready segments.

**Fix.** Blocked urgent work counts as a lag. The 3 s count while the store is saturated and the charges exceed 1.5 times its rate, so sessions are suspended
as soon as there is a lag. Until then nobody is, since the nodes may return.

| Three runs of 60 s each, on shared cores | Late waits | Viewers that stalled | Most in one interval of 5 s | Rebuffering |
|---|---|---|---|---|
| Before | 340-373 | 51-54 | 42-46 | 17.1-18.0% |
| After | 238-275 | 25-32 | 18-21 | 13.5-14.6% |

**Failed attempt.** Suspending 3 s after the excess, without a lag, gave 21.7% rebuffering in 90 s, as without it.

**Cost.** The suspended viewers stall about 5 s sooner. The longest seek of a viewer who had been admitted rose from 26 to 36 s.

**Open.** The links carry 40 of the 70 viewers, so no order of work avoids all stalls in a lasting loss. Each survivor needs a whole copy for a segment to outlive f further losses.

**Tests.** `TestLossOfStoreCapacitySuspendsSessionsAsSoonAsUrgentOutputIsBlocked`. `four_dead_store_nodes` in e2e/knownbugs/timing counts the stalls of suspended viewers too, and still fails.
