# Open: with four of nine store nodes dead, admitted viewers stall

**Found by** a run on 800 workers (reference-archive.md), and now reproduced on one machine: nine nodes with links of 16 Mbit/s, 70 viewers,
segments of 100 KB, and four nodes killed after 12 s. Without the kills, no wait is late.

**Symptom.** In 40 s, 303 waits were late, an admitted viewer's seek took 9 s, and viewers rebuffered 9% of the time. Sessions were suspended after about 20 s.

**Cause.** k falls from 5 to 1, so the store takes 2 MB/s where the admitted sessions need 3.4. Some must stop. The ledger suspends sessions only while
a scheduler's queue is late, but this work has been claimed, and waits in the workers' publish queues. Its estimate of the store's rate also falls only over seconds.

**Attempt, not kept.** `suspendExcess` also acted while publishes queued and the charges exceeded 1.5 times the store's rate.

| One run of 90 s each, on shared cores | Late waits | Viewers that stalled | Rebuffering | Longest seek of an admitted viewer |
|---|---|---|---|---|
| Unchanged | 470 | 49 | 21.7% | 41 s |
| With the attempt | 364 | 31 | 21.7% | 57 s |

In two runs of 40 s, late waits fell to 168 but rebuffering rose to 13%. The one run of the store overload script with the attempt failed narrowly, on those
shared cores, and was not compared. The suspension still came about 6 s after the loss.

**Not tried.** Taking the new rate from k at once needs a link's rate, which nodes measure only while publishes queue. No admission rule can serve all playing
viewers unless the links are sized for k = 1.

**Test.** `four_dead_store_nodes` in e2e/knownbugs/timing: 240 late waits and 7.3% rebuffering, and none with `--control`.
