# The soak took a gateway's cache and idle connections for leaks

**Found by** `playhead-bench chaos --scenario soak --seed 7300001 --safety-only` on 9e49452, on a loaded machine. It kept P1 to P6, and failed all three resource checks of gateway-0.

**Causes.** The check was wrong. Profiles of an 11-minute soak with pauses showed no leak.

- After a fault, the clients open up to 80 more connections, which stay idle for 2 minutes. The last quarter had three such bursts, and an earlier one had gone from
  125 descriptors back to 38. In the profiles, 71 of 76 further goroutines were in `net/http.(*conn).serve`, waiting for a request.
- The segment cache had a limit of 34 GB, so it never stopped filling. In 320 s it grew by 19 MB. Segment reads and cache entries added 15.5 MB to the live heap, and no other site
  outside the profiler over 0.1 MB. The collector's headroom doubles that, up to 64 MiB.

**Fix.** The soak's gateways have caches of 4 MiB, which also tests eviction. Goroutines and descriptors are counted without the connections whose client ends are
established, so a socket that only the gateway retains still counts. The tolerances, the schedule and the clients are unchanged.

**Failed attempt.** Subtracting the cache's size left the headroom: 66, 78, 85 and 96 MB by quarter.

**Cost.** More of the soak's reads reach the store.

**Tests.** `TestClientConnectionsHideNoLeak`, and a run of 620 s in which one gateway leaked a goroutine, a descriptor and 700 KiB every 8 s. The three store nodes of that
short run failed for memory too, at 94 to 96 MB, which is [below their plateau](store-memory-plateau.md).

| Medians by quarter | Goroutines | Descriptors | Resident MB |
|---|---|---|---|
| With the planted leak: all three fail | 125, 148, 163, 183 | 35, 53, 72, 92 | 75, 107, 132, 157 |
| The other gateway: all pass | 115, 116, 116, 115 | 25, 25, 25, 25 | 72, 72, 72, 72 |

## Seed 7300001 has not passed yet

Two reruns shared five cores with other tests, and were overloaded from their second minute on. The first, with the failed attempt, was stopped after 9 minutes.
The second had a run queue of 1.24, against 0.09 in the original, and ended after 802 s because [the store did not recover](damaged-log-reported-healthy.md).
It had no violation of P1 to P3, but no audit, and 1,003 of P4, 1,492 of P5 and 210 of P6. Its open connections to gateway-0 grew to 400 as unanswered probes accumulated.
That gateway's goroutines (258, 486, 714, 887) and the memory of the scheduler and the store node failed the check.

| Resident MB by quarter | 9e49452, 1,214 s | The overloaded rerun, 802 s |
|---|---|---|
| Gateway | 76, 115, 149, 183 | 69, 81, 93, 97 |
| Scheduler | 67, 75, 76, 76 | 77, 82, 88, 99 |
| Store node | 104, 203, 197, 203 | 79, 121, 141, 184 |
| Worker | 49, 53, 54, 53 | 53, 56, 57, 59 |
