# Scans and index passes as claims

## Problem
At c36299b each worker scheduled its own audits, with wall-clock leases in the store. The scheduler knew nothing of them. Their progress lived in one worker's
memory, so each worker that served a seek scanned from the start again. A held encode looked like a stalled read, and a held remux like a slow worker, so both were
hedged, and the hedge started another scan. With the [publish gate](publish-gate.md) every first seek needs a scan, and `playhead index` adds claims that last minutes.

## Scans
| Question | Options | Choice |
|---|---|---|
| Who states the demand | The gateway, which knows the seek earliest. The worker, as a second kind of gateway. The worker, in its reports | Its reports. Only the job knows what it needs, and 800 further demand streams would enter admission and the status |
| What is stored | One record for each fixed range, which several workers could scan at once. One cumulative record for each frontier | Cumulative, with the frontier in milliseconds as its index. A worker reads one record instead of up to 90, and the scheduler finds it among the ready events that it gets anyway. The price: one title is scanned by one worker at a time |
| Linear play | A record for each segment doubles the commits. A ready segment as evidence is unsound | Jobs extend the frontier in memory. It is stored after a run, and when an original moves to its next worker |
| How the scheduler treats it | A synthetic viewer, with the existing cursors. Its own queue, with the existing leases | Its own queue: a need is met by any later index, which no window expresses |
| A slot for the scan | Yes, or never | Never. The jobs in all slots can be waiting for it |
| A held remux | Wait in the call, or answer at once and let the gateway poll | Poll. The call's duration drives hedging, routing and the stall marks. The remux is repeated from cached blocks |
| Damage | Do not store it, store it with an expiry, or store it as a range to scan again | The last. It needs no wall clock, and no worker trusts another's damaged copy |
| A background scan of every packet | A third kind of claim, or the index pass | The pass. It already takes only idle slots, and supersedes a version that was wrong |
| No scheduler | Originals wait, or the worker scans by itself | By itself, since originals played without a scheduler before |

Wrong guess: that storing the frontier when it passes a multiple of a minute hands it to the next worker. A job's record ends 2 ms before the next keyframe, so it
passed one segment late, on the wrong worker. Linear play of 200 s then read 36 heads, and with a margin it reads none.

## The index pass
- It is a bulk request with a fixed slack, so all playback preempts it, and no rule for deadlines or hedges sees it. Other background work is released after 5 s of suspension, and a pass never.
- A title without a probe gets the complete manifest as its first. Its pages have the keys of the later manifest, because a sampled probe can be publishing its own.
  Probing first would have been simpler, and would store each title's pages twice.
- After a supersession the same result is stored for the next generation. Otherwise its first viewer would wait for a second read of the whole source.
- Records are a sequence, because a missing chunk can return without a new revision.
- `is_slow` comes from two timed segments. The scheduler's cost model knows no codec or picture size, and nothing in a new cluster. The price is about 3 CPU seconds for each title.
- Wrong guess: that a cluster at 70% load has idle slots. The look-ahead of seeking viewers fills them all, and an index job got no result in 290 s at a load of 0.66.
  Jobs now have a share of 2% of their own. In that of background work, one pass of minutes would have stopped all other turns for as long as it took to repay. Ranking jobs ahead of
  far look-ahead would give them more, but passes cannot be cut short, so it needs a cap on their slots. That was not tried.
  At first only a scheduler with look-ahead work of its own claimed the share. With two viewers, the titles of the other scheduler then filled the job's window, and it stopped at 77 results.
  Now it advances by about 14 titles a second there, on 3 workers at a load of 0.51, with no late wait.
- Remuxes take no slot, so they cannot preempt a pass. It sleeps three quarters of the time while one runs. The worker's CPU time also stopped measuring remuxes, so during a pass their earlier cost is used.

## Damaged titles and quarantine
A run reads ahead, so it failed at segment 156 for a chunk in segment 158. The retry, a single segment, succeeded on another worker, and that counted as the first
worker's fault. With two damaged titles, c36299b named a healthy worker in 3 of 3 runs of `warm`, and this change in 0 of 3. Ignoring all damage was rejected: a worker with a broken
decoder or a truncated copy reports the same code. So damage counts only for the same single segment, and each success of the worker takes one count back.

## Cold originals
The load is that of [the gate's cost](publish-gate.md#cost), where c36299b has a seek p99 of 17 to 18 s and 500 late waits. Other work shared the VM, so the worker's CPU time shows its speed in each run.

| Conditions | Worker CPU, ms/MB | Seek p50, s | Seek p99, s | Late waits |
|---|---|---|---|---|
| Other work on half of the 8 cores, before the admission below | 14.5 | 0.37 | 1.42 | 0 |
| A load average of 150 to 185 on 32 cores | 17.3, 19.2, 18.9 | 0.46, 0.52, 0.52 | 1.50, 2.09, 2.46 | 0, 0, 0 |

S3 requests fell from 13.5 to 7.7 for each viewer-second, because workers share the frontier. The tail is the arrival burst: a play costs a worker about 175 ms of CPU, and each
of the three gets 3.3 a second. No part dominates. Keyframe heads are about a quarter, the probe's tables with their compression a fifth, and whole chunks for authentication a seventh.

A head read took 0.20 ms of CPU, of which 15% read the AWS profile files. With a rate limit on those it takes 0.17 to 0.19 ms. `GOGC=800` gained nothing. The rest is system calls, signing and goroutines, in similar parts.

### Four times the arrivals
600 viewers do not fit three workers. A viewer of an original states no demand to a scheduler, but a cold title needs a probe, so that is where newcomers wait.
Single runs of 75 to 120 s. "Played" is the wait after a seek or a change of title, for sessions that have played.

| Rule, each added to the previous | Played, p50 | p99 | Viewers with a stall |
|---|---|---|---|
| None: only the limit of 5 probes for each slot | 1.09 s | 50.5 s | 2 |
| Probes wait above 85% load | 1.50 s | 64.3 s | 12 |
| A title's look-up carries its session, whose probe does not wait if it has played | 1.59 s | 6.1 s | 19 |
| 65% while the scheduler is overloaded | 1.01 s | 5.8 s | 10 |
| 65% once a probe has queued for 2 s | 0.60 s | 3.5 s | 4 |
| 70%, with 15% of a slot for each probe in progress | 0.26 s | 1.06 s | 3 |
| The same at a load average over 150 | 0.33 s | 1.38 s | 0 |

The tail of 50 s was not seeks, but viewers who changed their title: the look-up had no session, so the server could not tell them from newcomers. The load generator now passes it.
The fourth rule did nothing, because all look-ups came from one address and so were bulk requests, which never count as overload. The fifth oscillated: the load is a mean of 4 s, and the whole backlog restarted whenever it fell.

Not done: newcomers to titles that are already probed or indexed are limited only by the gateway.

## On an idle machine

The method of [publish-gate.md](publish-gate.md#cost), with three alternating runs of each commit.

| Commit | Seek p99, s | Late waits | Worker CPU, ms/MB | S3 requests for each viewer-second | Read ratio |
|---|---|---|---|---|---|
| c36299b | 18.5, 18.3, 15.7 | 581, 536, 451 | 19.6, 18.3, 18.6 | 12.2 | 5.8 to 6.1 |
| 50f24ad6 | **3.63**, 1.33, 1.36 | **62**, 0, 0 | 19.7, 15.6, 15.2 | 7.8 | 5.3 to 5.4 |

In the bad run the VM waited 58 s for its host's CPUs, against at most 0.3 s in the five others. So the target of 1.5 s holds with full cores, but has no margin for a quarter less CPU time.
