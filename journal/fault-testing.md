# Checking the promises from outside

## The problem

Each package's tests were written with its code and share its assumptions. This check was written separately, from the
promises and the manual, and judges by what clients sent and received. Three things make a naive fault test pass on a broken system:

- A killed process keeps its page cache, so a missing sync never shows.
- A fetch of a lost segment succeeds, from a cache or a new encode. With a deterministic encoder the bytes are even equal.
- Most ready segments are never fetched. They are only covered by a `ready_until_s`.

So each store node gets a disk that forgets unsynced writes, the history includes ready reports, and the audit runs with no
workers, new gateways and f store nodes dead.

## Injecting the faults

Only the bold options were built.

| Need | Options |
|---|---|
| Partitions | TCP proxies cannot drop one packet, and hide the kernel's retransmission backoff. The kernel had no netem. **A namespace and a TUN device for each node, routed in user space** |
| Power loss | ext4 on a loop device needs root, and any fsync commits all names. A wrapper inside the store is not outside. **FUSE, promising only what POSIX does** |
| Clock jumps | Time namespaces leave the wall clock alone, and Go does not call libc. **A build overlay on `time.Now`** |

The price is CPU: a run with nine store nodes needs about 8 cores. One mistake: the FUSE library opens `/dev/fuse` without
`O_CLOEXEC`, so nodes inherited the descriptor of their own disk, and could not be killed after the harness had exited.

## Bugs found in the system

| Bug | Evidence | Fix |
|---|---|---|
| The store never synced a new data directory into its parent | The first power loss of all nodes lost every segment, and the nodes founded a new cluster. The run on real machines had passed, since any fsync there saves all names | Sync every ancestor at start |
| A gateway cut off from the cluster stayed ready, and held each request for 8 s | 57 of 1,430 waits late, up to 9 s, beside a healthy gateway | It reports `isolated`, and viewers move: at most 1.6 s |
| Coded segments were unreadable with one of three nodes down and one link of the gateway cut | `random-minority` seeds 807 and 1014: ready segments took 3.5 s, with the quorum intact | A node relays the read |
| Viewers stayed on a gateway that reached the store but no scheduler | `random` seed 1509: 3.5 s | Viewers move on a busy must window. Failing held requests early was rejected: it would slow the recovery from a restart of all schedulers |

Before the last three fixes and the shorter demand timeout below, 12 of 54 `random-minority` runs had a late wait. Afterwards 1
of 100 had. The four changes were not measured apart, and the first runs shared each machine in pairs.

## Errors in the check itself

- It flagged busy must windows while all schedulers were down. That is the correct answer.
- Viewers left a silent gateway after 2 s without an answer, and state demand every 2 s. That client cannot meet 3 s with any
  server: waits reached 3.9 s. The timeout in these runs is 0.6 s, and the guarantees state it as a condition.
- `each-fault` killed f nodes while f others were being repaired. 39 fetches waited up to 9 s for the killed nodes, and nothing
  was lost. A repairing node counts among the f, so the scenarios that promise a minority now wait for repairs. `random` does not.
  Both seeds then passed that pair of faults. The other 145 faults of the three runs made no segment late.
- The planted missing sync was first "caught" only because of the real directory bug. It was run again after that fix.
- Over 200 runs copied an index snapshot once: a 20 s run never reaches a 64 MiB threshold. With the `small-buffers` patch 16
  runs copied 61. 60 such runs of disk faults, power losses and partitions had no safety violation.

## A busy machine or a real delay?

With a load average of 90 on 32 cores, `scheduler-failover` had waits of 28 s. Each node's run-queue delay is therefore in the
history, and is printed beside each late wait. It never excuses one: the seed is run again with enough cores.

| Run | Short of CPU | With enough |
|---|---|---|
| `scheduler-failover` seed 1 | 352 late | 0 late, at most 1.0 s |
| `destroy-minority` seed 5, N = 9 | 8 cores, run queue 0.52: 3 late, probe 3.9 s | 32 cores, 0.04: 0 late, 2.0 s |
| `growth` seed 3, to N = 15 | 8 cores, run queue 0.30 and over 1 during the growth: 4 late, probe 6.7 s | 32 cores, 0.03: 0 late, 2.2 s |

The last figure is still high. Twelve additions raise f six times, and each rise starts a recode of every segment. Delaying
the recode until the last addition was not tried.

## What remains

Three waits in the 200 runs were late, by at most 0.44 s (`random` seed 53, `random-minority` seed 160). Each request was sent
to a gateway whose machine was off for 2 s, and was answered at the client's next TCP retransmission. Its demand had already
succeeded on the restarted gateway, so the viewer did not move. Only a client that hedges its requests can avoid this.

The runs use plaintext connections and the fake encoder, and make no purge.

## Soaks that failed

The soak allows the last quarter's median to exceed the second's by 10% and a small constant. It passed at its defaults, the
store narrowly. Three soaks with cheaper encodes, on the shared machine, failed. No limit was changed for them.

| Soak | Store's resident MB by quarter | Other failure |
|---|---|---|
| Seed 7, 40 ms, load average up to 125 | 72, 103, 172, 205 | A repair of 2 GB missed the 90 s limit, with 3 to 4 threads waiting for a CPU |
| The same, with enough CPU | 84, 131, 173, 197 | A repair of 4 GB missed it. `--repair-rate` alone needs 60 s, and earlier repairs had grown from 28 to 84 s with the data |
| Seed 1, 60 ms, `small-buffers` | 66, 79, 91, 101 | The gateway's memory rose from 67 to 158 MB: 4 KiB segments take the whole run to fill its cache |

The store's growth is probably its block cache and memtables filling, which takes most of 20 minutes at this rate. Heap
profiles show no leak: with `small-buffers` and 8 ms encodes, the live heap moved between 8 and 22 MB for 7 minutes, with
pebble's pooled buffers. Its resident memory still rose, by 23 MB. The plateau is measured in bugs/store-memory-plateau.md.

## A second review of the check

Three of the corrections above followed a failure, so they were reviewed independently of the system and the check.

| Correction | Verdict |
|---|---|
| Demand timeout of 0.6 s | **Justified, but weaker.** 2 s to the next statement plus a 2 s timeout exceeds 3 s with any server. But a viewer also leaves a gateway that is only slow, and no shipped client has this timeout: `load` defaults to 2 s, the player has one gateway URL, and `deploy/nginx.conf` waits 9 s. P4 during a silent gateway is shown for the test's client alone. The guarantees now say so |
| Busy must windows during a fault | **Right, but too wide.** Any fault excused them for 10 s, even a clock jump or one worker's. Those two no longer do. The wait itself was always subject to P4 |
| Waiting for repairs | **Right.** f dead and f repairing nodes are not a minority. `random` still overlaps them, and the audit is unchanged. The guarantees had left out `each-fault` and its 39 late waits. They now have a row for its repeat below |

What `check` does not cover:

| Promise | Gap | Covered by |
|---|---|---|
| P1 | It passes a history with no audit, and only prints the audited count | `chaos` always audits |
| P4 | Only viewers that state demand | Stock players in the simulation |
| P5 | The order and form of refusals, but not that near work is no slower | The simulation, against a must-only policy |
| P6 | Repeated encodes of segments that were never reported ready | `TestSchedulingRecovers` |
| Seek storm, starvation | Not checked | The simulation, `TestStormIsReadOncePerGatewayAndNeedsNoSchedulerAfterwards`, and the dispatcher's tests |

The last round of `destroy-minority` starts after its 45 s of viewers have ended, so only probes load it.
Seeds 3 and 4 with `--duration 80s` have viewers throughout, and no violation.

## The hedge budget delayed large segments

The [overload fix](store-overload.md) charged a hedge of 750 KB 12 units of a burst of 8. A node with a stalled disk still answers
heartbeats, so passing it takes a paid hedge: the second waited 2.5 s and each later one 6 s. No scenario would have shown
this, since only `destroy-minority` had real sizes and its nodes go silent. `stall-minority` was written for it.

| Hedge budget | Longest must wait with f stalled disks, N = 5 and 9 | Overload with 750 KB objects |
|---|---|---|
| Size multiplies the cost | 3.18 s (2 late), 2.03 s | 6.2x to 7.8x |
| Hedges cost nothing | 0.32 s, 0.94 s | Not run |
| **Size divides the refill rate only** | 0.56 s, 1.75 s | 8.0x to 8.1x, 3 runs |

The waits are from one run each on the shared machine, which was less busy for the second row. In a unit test, passing four
stalled nodes took 14.6 s, and now takes under 1 s.

## The repeat after the overload fixes

The same seeds and scenarios ran on 868e721 with the stricter check, plus `stall-minority`: 259 runs and 1,867 faults. All
199,376 ready segments were audited, with no violation of P1, P2, P3, P5 or P6. `each-fault` was split in two by `--faults` to
fit the time, so its repairs had less data. 70 runs were pinned to 8 cores each of a shared machine, at times beside other
tests, which disturbed their timing; none had a violation. The soak was not repeated: its figures predate the overload fixes.

| P4 miss | Before | Now | Cause |
|---|---|---|---|
| `random` seed 53, `random-minority` seed 160 | 3 late, 3.44 s | The same | A gateway without power for 2 s, as above |
| `destroy-minority`, N = 9 | Seed 5: 3 late | Seed 2: 6 late, 3.54 s | The repair of four nodes, with run queue 0.51. On 32 cores: 0 late, 1.3 s |
| `growth` seed 3, to N = 15 | 4 late, probe 6.7 s | 9 late, 8.03 s, probe 6.5 s | Run queue over 1 during the growth. On 32 cores: 0 late, 2.4 s. One run each cannot show whether the fixes made it worse |
| `paused-worker` seed 4 | At most 2.95 s | The paused segment took 3.34 s | Not found. The check applies P4 only to viewers, so it passed the run, and the history was not kept |

The check should apply P4 to the paused segment's request too. One viewer also stalled in the nine rolling restarts, where none
had before; no wait during a restart exceeded 0.62 s, and runs without faults have such stalls too. That cause was not found either.
