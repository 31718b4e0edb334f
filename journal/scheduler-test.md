# An independent test of splits and reserved workers

The tester is a model that wrote none of the code. All runs used real processes on 4 to 8 cores of a busy host, so only large differences count.
A wait lasts from a statement of demand to its `ready_until_s`. No bytes were compared.

## Exclusive claims made viewers wait for each other

An exclusive claim blocks every slot of its worker. The only worker of a default `playhead up` cannot split, so each segment that cost over 2 s was exclusive.

Three viewers sought 0.3 s apart in 1080p H.264 at 5 Mbit/s with a GOP of 250, on 4 cores, with default flags:

| Code | Longest wait for a first segment, in each run |
|---|---|
| 86f288ab, alternating with the next row | 7.8, 5.8, 13.2 s |
| With exclusive claims | 16.1, 13.8 s |
| 86f288ab, alternating with the next row, on a quieter host | 3.7, 3.2, 6.5 s |
| Fixed | 2.4, 4.7, 4.8 s |

The fix gives up a possible gain: a single viewer's must window took 7.7 and 3.0 s with an exclusive claim, and takes 5.6 to 6.6 s without, as on 86f288ab.

| Fault | Evidence | Rule now |
|---|---|---|
| The last free slots went to one viewer | Above | A worker that is not reserved must leave as many slots for others |
| A worker with fewer threads than slots left cores idle | 4 slots, 2 threads, fake encoder: 4 of 9 seeks took over 25 s, against at most 10 s on 86f288ab | It needs a thread for each slot |
| A worker with most slots of the pool was reserved | Unit test only | The single-core workers need as many slots as the reserved ones |
| Paused workers counted toward the reservation | 3 seeks with four single-core workers paused: 9.5 s, and 2.2 s when fixed (one run each) | Silent workers do not count |

Leaving silent workers out of the number of parts too gave 1.8 s in one run. That is within the noise, so it was not kept.

## What held

The fake encoder had a cost of 0.4 s and a GOP of 20 s.

- With four single-core workers and a reserved one of three cores, every must window was ready within 1.3 s when the large worker
  was killed or paused 0.4 s after a seek, or either scheduler was killed 0.3 s after one.
- With 30 seeks in 24 s on 4 slots, the first 19 had a first segment within 1.6 s. The others waited up to 14.4 s, and status reported the overload. On 86f288ab it was 20, and 13.8 s.
- The raised bounds of `internal/bench/policy` are no looser than 30b67723 requires. That code, with `WaitTargetSlope`, `SlackPerSegment` and
  `PreemptionDelay` changed by 2% or 4% in either direction, gave:

| Test | Old bound | New bound | Four runs |
|---|---|---|---|
| Long GOP | 8 | 13 | 20, 13, 20, 12 |
| Slow titles | 13 | 15 | 16, 12, 17, 14 |
| Stock players | 1,323 | 1,334 | 1,279, 1,290, 1,283, 1,353 |
| Rebuffering at a peak of 109% | 0.9% | 1.03% | 0.98%, 0.09%, 0.04%, 0 |

So these bounds can still fail by chance.

## Not explained, and the same on 86f288ab

- In the 30 s of that overload, background work got about 1% of the slot time, all in the first 10 s, and a warm job reported no ready segment.
  The guaranteed share is 2%. The run is too short to tell starvation from the length of a run.
- A surge of 18,000 stock players on one gateway with `GOMAXPROCS=1` stalled 30 of 800 playing viewers, and 202 on 86f288ab, with the load
  generators on the same 8 cores. While other tests shared the cores it stalled 224 and 614.
