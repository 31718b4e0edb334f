# The peak

## One machine
`playhead-bench peak` at e9339a52 on an idle machine with 32 cores: 5,000 viewers, 5 of them on encodes, 18 single-core workers, shorter phases. One run.

The arrivals had a seek p99 of 0.77 s and no late wait. Then all workers were 96% busy, at a must load of 0.35. Playing viewers of originals rebuffered 20% for 20 s,
and for the rest of the run newcomers waited for up to 124 s, while encodes had a p99 of 5 to 12 s. The audit found no violation.

## The question for many machines
That machine has 278 viewers for each worker, and the peak has 62. It cannot hold both a tenth of the viewers and the 80 workers that belong to them.
So: does the failure remain at the peak's own ratio, and what do a real network, machines of unequal speed and failover between many gateways add?
First 12 workers, to measure the network and the encode costs. Then 100, and 800 once that is clean.

After the first two runs on 100 workers: do the subsets of workers, the relays, and viewers who leave a slow gateway hold on real machines? And at what load do encodes become late?

For the full size: do the store, the schedulers and the connections of 120 gateways carry eight times that load, and does size lengthen the tail of encodes?

## The benchmark
One program runs on every machine with the same layout and flags. It starts that machine's nodes, plays its share of the viewers, injects its own faults on the wall clock,
and sends its samples to the first machine. The local run is the same program in four network namespaces.

| Choice | Alternatives, and why not |
|---|---|
| A zone is cut by blackhole routes on its own machines | A partition from outside needs another mechanism locally, and cannot be timed to the second on many machines |
| A generator runs on its gateway's machine | Machines of their own would send each byte through a tunnel twice. The price: a slow gateway machine also slows its viewers, and a viewer who moves still uses that machine's link |
| The generator models a balancer with passive health checks | Without one, each new session of a lost zone waits for a timeout, which no deployment would allow |
| The index of one title is copied to the others | Reading every title that the trace plays would take longer than the run. The copy wrote 1.2 million records in 62 s |

## Every run
Titles have 15 minutes. Runs on 100 workers have 6,250 viewers, 31 of them on encodes, and shorter phases. Costs were calibrated on 12 of the workers.
[Performance](../docs/performance.md) has the runs of encodes alone.

| Run | Commit | Workers; gateways | Late, of all waits | What it showed |
|---|---|---|---|---|
| 1 | 5572180d | 12; 3, with 1,500 viewers | 325 | The tools work. With a third of 12 workers cut off, newcomers wait |
| 2 | c50c9be6 | 100; 6 of 4 cores | 28,614 of 739,000 | Each gateway machine received 260 MB/s, which is its tunnel's limit. Hedges added bytes to the full links, and the collapse moved from gateway to gateway |
| 3 | ddf41011 | 100; 12 of 4 cores | 1,338 of 775,000 | One gateway lost 46% of its CPU time to its host. Its newcomers waited 24 s beside eleven that were 60% idle |
| 4 | eea1e9aa | 100; 15 of 3 cores | 185 of 774,000 | With [viewers who leave a slow gateway](stalls-and-failover.md), no original was late until just before the cut. Encodes had a p99 of up to 3.0 s at a load of 0.22 |
| 5 | fd2230f2 | 800; 108 of 4 cores | 87,256 of 8,396,000 | Below |

Encodes alone on 100 workers had no late wait at a peak load of 0.89, and 1,165 at 1.24. No load between those was run.

Runs 3 and 4 differ in their machines too, so they do not isolate that change. Run 4 was not clean. I went on because its remaining faults were understood, and the store's could show only at full size.
No more than 500 machines were available, so run 5 has six pinned workers on each machine, which share a tunnel and an S3 server.

## Where the time goes
Run 5. Half, 90% and last are the cold p99 of the 108 generators' machines, in seconds.

| Phase | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Arrivals | 1.43 | 4.19 | 37 | Waiting for others: at 61 s the store's leader stalled and was replaced, and all gateways deferred newcomers for 15 s |
| Steady | 0.39 | 0.70 | 30 | Slower machines: three lost 54 to 62% of their time, and had 5,108 of 5,178 late waits |
| Storm | 0.82 | 0.90 | 12 | The same three had every late wait |
| Paused workers | 0.49 | 0.73 | 39 | One machine that lost 71% had 2,533 of 2,547 |
| Killed scheduler | 0.42 | 0.70 | 15 | Not examined |
| Cut | 3.17 | 6.26 | 36 | A fault: 11,543 deferred starts, and two slow machines with 5,286 of 16,306 |
| Returned | 18.2 | 23.7 | 46 | Waiting for others: 68,884 deferred starts while commits took 0.23 s |

One cold segment of an original, in the steady phase. The limit takes 1.03 MB, a round trip of 2 ms and a tunnel of 270 MB/s.

| Stage | Limit, ms | Mean | Bucket of the p99 | Mean after the return | It waits for |
|---|---|---|---|---|---|
| Dispatch | 1 | 11 | 100 | 48 | A worker that answers |
| Open | 0, if cached | 12 | 150 | 84 | The store: index records |
| Read | 43: S3's 30 ms and 80 MB/s | 51 | 100 | 64 | S3 |
| Remux | 1.5 | 3 | 15 | 3 | |
| Commit | 5: two round trips and a sync | 42 | 150 | 235 | The store's log |
| Transfer | 5 | 41 | 500 | 91 | The gateway's tunnel |
| Whole wait | 56 | median 126 | p99 1,415 | median 387 | |

The median is 2.3 times the limit. A cold encode had a median of 0.94 s and a p99 of 1.76 s. The costliest quarter of a segment with its pre-roll takes 1.74 s at the reference cost.

| Machines, steady phase | User | Kernel, mostly tunnels | Disk | Withheld by the host | Idle | MB/s in, out |
|---|---|---|---|---|---|---|
| Workers, with S3 | 31% | 12% | 0 | 7% | 49% | 1, 93 |
| Gateways, with generators | 12% | 27% | 0 | 13% | 48% | 118, 6 |
| Store | 19% | 27% | 3% | 11% | 40% | 41, 29 |
| Schedulers | 9% | 19% | 0 | 11% | 61% | 2, 3 |

Gateways took 4.4 ms of CPU time for each MB, and the roofline of a worker and a gateway together is 2.5. The source sent 1.15 times the remuxed bytes, encodes included.

So the machines mostly waited, and what has to change is how they coordinate:
1. Admission takes a delay of the store for a lack of capacity. Its 105,000 deferred starts, with half of all cores idle, go with most late waits.
2. Commits slow down while the store recovers, audits, repairs and moves titles, although its machines are a third idle.
3. A slow gateway sheds too few viewers. This set-up cannot tell how much of that is the generator on the same machine.

## Wrong guesses
- I took the collapse on one machine for look-ahead encodes that delay remuxes. They run at nice 19 and add 0.1 ms. Repeats followed the host's steal, and [a remux that gave up on its digest record](stalls-and-failover.md).
- I took the slow encodes of run 4 for a core shared with remuxes. They were whole segments: requests overtook the seek's demand, and an idle cluster started them unsplit.
- I expected size to lengthen the tail of encodes through the scheduler. It does lengthen it, from 1.45 to 2.13 s, but encoding took 0.55 s at both sizes. Publishes rose from 0.03 to 0.21 s and opens from 0.03 to 0.11 s, on store links that carried 142 MB/s.

## Not measured
Whether each segment of the storm was encoded once: the storm phase had 2 hedges, and no count by title. The time until scheduling resumes after a scheduler's death. Mutual TLS and tokens at this size.
Titles longer than 15 minutes, whose records are larger. More than 50,000 viewers.

## After the first fixes
The question for 100 workers: do the restart of unsplit seeks and the new rule for delays remove the late encodes and the deferred starts of run 4?

Run 6 repeats the trace and the settings of run 4 at f7dc2a06, on other machines. It lacks the [throttle of cold moves](store-after-zone-return.md).

| | Run 4 | Run 6 |
|---|---|---|
| Cold p99 of encodes: arrivals, steady, storm, paused | 2.56, 2.45, 1.83, 2.99 s | 1.70, 1.39, 1.38, 1.34 s |
| Late waits until 5 s before the cut | 3 | 0 |
| Late waits later | 182 | 2,522 |
| Deferred starts | 216 | 204 |
| Rebuffering of originals in the cut | 0.001% | 0.51% |

The encodes' fix holds. The run says nothing about the rule for delays, because commits stayed under 0.04 s.

The cut was worse. Two gateway machines that lost 30 to 47% of their time had 2,225 of the late waits, nearly all in the transfer from the workers and its dispatch. That is the fault of run 2:
nothing bounds or orders the bytes in flight to a gateway. Run 4 also had a gateway that lost 30%, with 23 late waits, so the new rule for delays may admit too many there. One run cannot tell.

## After the window on remuxes
The question for 100 workers: with [the bytes in flight to a gateway bounded](transfer-window.md), and viewers who leave it by its own delay, is the cut clean on machines of unequal speed?
A viewer whose generator shares the slow gateway's machine cannot leave that machine's link, so the generators now get machines of their own.

After run 7, the question for 100 workers: does the cut still defer newcomers, now that a single stall sets no lasting limit?
And for the full size: do the window, the moves between gateways and the store's cheaper maintenance remove the late waits of run 5?

Runs 7 and 8 have the trace and the settings of run 4, with 15 gateways of 4 cores and 15 generators of 3. Run 9 has those of run 5. All reuse the costs of the first calibration.
Runs 7 and 8 logged requests over 2 s, and run 9 those over 3 s. Run 8 has the AES-GCM with VAES that was reverted later.

| Run | Commit | Late, of all waits | In the cut | Deferred starts in the cut | Gateways that lost over 40% |
|---|---|---|---|---|---|
| 7 | 61c8709d | 1,512 of 767,000 | 1,174 | 1,720 | 1 to 2 |
| 8 | 052c2b33 | 53 of 773,000 | 46 | 26 | None in the steady phase, the storm and the cut |
| 9 | b7ecbe28 | 156,116 of 8,282,000 | 42,122 | 51,434 | 9 to 17 |

**Run 7:** shedding works. A gateway that lost 54% carried half of the others' bytes, and the steady phase had 3 late waits. In the cut, a limit on the source outlasted the stall that had set it.
In the storm, 142 of 159 late waits were on two slow generator machines. Two segments at the end of must windows ran unsplit, for 2.5 s.

**Run 8** is the best so far, and still not clean. It had faster gateways than run 7, so the two do not isolate the fix. I went to full size because the time allowed only one more run.

**Run 9** answers its question with no. Half, 90% and last are the cold p99 of the 108 generators' machines, in seconds.

| Phase | Half | 90% | Last | Machines without a late wait | Why the last were last |
|---|---|---|---|---|---|
| Arrivals | 0.74 | 1.39 | 62 | 93 | Slower machines. Unlike in run 5, the store did not stall |
| Steady | 0.69 | 2.10 | 95 | 96 | Slower machines: ten had 10,794 of 11,728 late waits |
| Storm | 1.01 | 1.65 | 82 | 98 | Eleven had 2,480 of 2,642 |
| Paused workers | 0.86 | 1.78 | 68 | 93 | Fifteen had 7,494 of 7,530 |
| Killed scheduler | 0.67 | 0.91 | 72 | 102 | Thirteen had 1,952 of 1,953 |
| Cut | 13.1 | 18.7 | 43 | 0 | A fault: 30,891 starts were deferred for the inbound link, 11,319 for the source and 8,394 for the store |
| Returned | 7.3 | 11.6 | 40 | 0 | Waiting for others: 21,986 for the link, and 12,181 for the store |
| Normal | 8.9 | 9.3 | 9.8, at the end of the trace | 0 | Waiting for the store, see below |

| Mean of a stage, ms | Limit | Steady | Cut | Returned | Normal |
|---|---|---|---|---|---|
| Dispatch, with the window's queue | 1 | 21 | 92 | 94 | 99 |
| Open | 0 | 19 | 92 | 144 | 170 |
| Read | 43 | 56 | 69 | 99 | 461 |
| Remux | 1.5 | 4 | 4 | 4 | 4 |
| Commit | 5 | 69 | 217 | 372 | 773 |
| Transfer | 5 | 43 | 91 | 82 | 77 |

The median cold wait of the steady phase, 165 ms, is 2.9 times the limit of 56 ms.

| Machines, steady phase | User | Kernel, mostly tunnels | Disk | Withheld by the host | Idle | MB/s in, out |
|---|---|---|---|---|---|---|
| Workers, with S3 | 36% | 13% | 0 | 15% | 37% | 2, 91 |
| Gateways, with generators | 13% | 26% | 0 | 18% | 43% | 118, 9 |
| Store | 22% | 26% | 3% | 12% | 37% | 41, 31 |
| Schedulers | 9% | 20% | 0 | 3% | 67% | 2, 3 |

Three things stand in the way:
1. **The set-up cannot judge slow gateways at full size.** A viewer who leaves one still receives its bytes through that machine's tunnel. Generators of their own need over 256 machines, beyond which
   the test network delays first packets, and a quarter more cores than the budget had.
2. **The cut fills the remaining links.** Each then needs about 177 MB/s inbound and sends 59 to moved viewers, through a tunnel of 270 MB/s that shares its cores with the host's other guests.
   Run 5 deferred 11,543 starts there, and its viewers of originals rebuffered 0.26%, against 0.76% now. The window may defer too many, or the machines were just slower. One run of each cannot tell.
3. **Leaving slow store nodes out feeds on itself.** 60 s after the return, node 1 was still copying the log and node 9 lost half of its time. Then the leader and one more node were slow too, and the leader changed.
   Each node that is left out lowers k, so the others' links went from 41 to up to 167 MB/s. Reads of digest records then failed, it seems, and workers read whole chunks: 2.6 bytes for each remuxed one.
   The disks had also just reached 80%. The trace ended 8 s later, so whether it recovers is unknown. A fix would leave a node out only if the others' links can carry its share.

**Wrong guess:** that a nearly clean eighth predicts the whole. The count of slow machines grows with the fleet, and the store's links carry four times as much for each node.

## Long titles and slow nodes
All runs above were too kind. Their titles had 15 minutes, so they hid every cost that grows with a title's length, and a slow machine was a matter of chance.
The peak now has titles of 30 minutes to 3 hours, and one slow gateway in ten and one slow store node. Its figures cannot be compared with those above.

| Choice | Alternatives, and why not |
|---|---|
| Seven contents, each with one length: 13 GiB, built in 26 s on four cores in memory | Each of six clips at three lengths would take 32 GiB. The plaintext is freed while it is sealed, or the build would need twice the space |
| A slow node is stopped by signals for 10 of every 20 ms. Measured: 47.9 to 48.3% of the time | A busy neighbor would also slow the generator beside a gateway. A CPU quota needs control groups, which differ between hosts. The price: the kernel still receives a stopped node's packets |
| The stopped share falls as steal rises, so that a slow node keeps half | Steal is taken over all time, idle time included, which understates it. So a node is rather too slow than too fast |
| S3 has no delays until the trace starts | With them, one request at a time would need 87 s for the longest title. Without, indexing all seven took 12 to 43 s |
| Only the digest records that the trace can reach are copied | Below |
| One viewer in 200 plays encodes, but at most 5 for every 16 workers | On one machine, 25 such viewers alone would need 23 of its 18 workers |

**The copied index is the largest cost of a preparation.** An original of 30 minutes, 90 minutes and 3 hours has 12, 26 and 46 records, of 123, 342 and 698 kB.
Four fifths of the bytes are digest records, one for each 256 MiB. The full trace plays 135,000 titles. All their records would take 15 GB on each of nine store nodes
(110 MB for 980 titles), and with the encodes' segments a disk of 32 GiB would reach the cold tier's 70% early in the trace.
So the copy leaves out the groups that no viewer of a title can reach, however long it stalls. With 300 viewers and 408 titles, one run each:

| | All records | Reachable records |
|---|---|---|
| Shards on one of five nodes | 61 MB | 39 MB |
| Bytes of whole chunks that workers authenticated: arrivals, steady | 384.6, 231 MB | 384.6, 215 MB |

The workers read no more, so they missed no record. A change of that 256 MiB in package `sealed` must be repeated in `digestgroups.go`, or that figure will rise.
I did not select index pages too, although they are most of the records: a missing one would fail a play, and only the encoder knows their times.

**A bug of the trace** came with titles of unequal length: the storm's position was drawn from the length of another title than the one that it played.

### The generator's failover
Up to 15d1f199, a viewer moved to the next gateway after 600 ms without an answer to its demand. The later runs above had [another rule](stalls-and-failover.md),
which was meant to resemble that of `client.Client`. The servers must recover under the first, so it is the default again, as `--failover timeout`. It ignores `prefers_other_gateway`.

The second rule was not the client's:

| | That rule | `client.Client` |
|---|---|---|
| Watched requests | Only statements and closes | All |
| Evidence against a gateway | No answer to the statement for 0.6 s | No body progresses, and `/healthz` fails: 1 s |
| A slow gateway that passes `/healthz` | Left, if another passes `/readyz` 0.25 s sooner, and after 2 s in any case | Kept |
| A move cancels | All of the session's requests | Only the call that found the silence |
| After an error | A random gateway, with a balancer | The next one |
| `prefers_other_gateway` | Always moves | Moves only if the other serves the session as well |
| An error response other than `busy` | Moves | Moves only if it is isolated, or a 5xx without a code |
| A gateway that drains | No exception | Kept for up to 5 s |
| A close | Goes to one gateway | Also goes to those that were left |

So `--failover client` does not copy the rule. Each session gets a real `client.Client` that lists all gateways. What still differs from a program:
- A client lasts for one session, and starts at the gateway that the generator or its balancer chose. Sessions share connections.
- Each call has a timeout of 12 s, and the generator repeats a failed one. `error_counts` lacks the attempts that the client hid.
- The recorded gateway of a call is the last that it tried. That is wrong only if the client kept an earlier answer.

A viewer notices a cut at its next request, up to 2 s later. So `move_s` reaches 2.6 s with `timeout` and 3.0 s with `client` before any server has done anything.
The client's rule cannot meet a bound of 3 s for every viewer.

### Small runs
These check the tools, not the product: all processes shared four cores of a busy machine. Phases were 5 to 35 s.

| Mode | Viewers, failover | Generator, CPU ms for each viewer-second | Its lag, p99 | Move p50, p99 | Audited, violations |
|---|---|---|---|---|---|
| One machine, every event | 400, `client` | 0.43 | 5 ms | 2.1, 4.0 s | 500, 0 |
| 11 hosts in namespaces, with SeaweedFS, one of which rebuilt the chunks; no storm | 600, `timeout` | 0.40 | 6 ms | 1.8, 2.8 s | 1,053, 0 |
| One machine, no event | 300, `client` | 0.44 and 0.46 | | | |
| Encodes alone, 4 workers | 2, `client` | | 2 ms | | 100, 0 |
| 11 hosts, and a generator killed in the cut | 90, `client` | | 4 ms | 2.2, 3.9 s | 142, 0. The report came 2 minutes later, and named the machine |

A generator of the full size has 463 viewers, and so needs 0.2 cores. That of one machine needs about 2.2 and its S3 servers 1.4, so the tools now get five of 32 cores.
I did not run one generator with 5,000 viewers of these titles: read `generator_lag_s`.

**One machine may not stay below 90%.** With this machine's costs, the default trace has a must load of 0.58 on 17 workers, and 0.82 in its worst 30 s, most of it the storm's.
`load` leaves out remuxes, which took 2.0 to 3.0 ms for each viewer-second in the small runs: 10 to 15 cores for 5,000 viewers. Read the workers' and encoders' cores in `roles.tsv`.
At 100 and 800 workers, the worst 30 s have a load of 0.44 and 0.33.

## Commands and cost
The times below were estimates. [The runs](where-time-goes.md) have the measured ones.

```sh
playhead-bench peak archive run-1 --failover client    # One machine of 32 cores: about 9 minutes, and 20 GiB of disk.
```

For many machines, this writes a layout. The hosts are numbered in its order, and the machine of the cold tier is not in it.

```sh
write_layout() {    # WORKERS GATEWAYS GENERATORS; with 0 generators, each gateway's machine has one.
  awk -v workers="$1" -v gateways="$2" -v generators="$3" '
    function add(zone, roles) { print "host" count++, "zone" zone % 3, roles }
    BEGIN {
      for (i = 0; i < 3; i++) add(i + 1, "scheduler")
      for (i = 0; i < 9; i++) add(i, "store")
      for (i = 0; i < gateways; i++) add(i, generators ? "gateway" : "gateway viewers")
      for (i = 0; i < generators; i++) print "host" count++, "outside viewers"
      for (i = 0; i < workers; i++) {
        roles = roles " worker@" i % 8
        if (i % 8 == 7 || i == workers - 1) { add(int(i / 8), roles); roles = "" }
      }
    }'
}
```

| | 100 workers | 800 workers |
|---|---|---|
| Layout | `write_layout 100 15 15` | `write_layout 800 108 0` |
| `--viewers` | 6250 | 50000 |
| Schedulers; store nodes; cold tier | 3 of 2 cores; 9 of 4; 1 of 2 | 3 of 4; 9 of 8; 1 of 4 |
| Gateways; generators | 15 of 4; 15 of 2 | 108 of 4, with the generators |
| Workers | 12 machines of 8, and 1 of 4 | 100 of 8 |
| Machines, cores | 56, 234 | 221, 1,320 |
| Titles, copied records | 18,000, 0.45 million | 135,000, 3.4 million |
| Minutes: start and files; chunks; index and copy | 2.5; 1.5; 1.5 | 4; 1.5; 3.7 |
| Minutes: trace; audit and report | 5.6; 1 | 5.6; 2 |
| **Core-hours of the first run** | **47** | **370** |
| Of each further run on those machines | 32 | 250 |
| Of encodes alone on them: 3.5 minutes | 14 | 77 |

At full size, start only three machines of workers with the others, and the remaining 97 once the first machine logs `stage=started`. They then build their chunks during the copy,
which saves about 50 of the 370 core-hours. Pass `--worker-timeout 4m` for that. A machine of workers that never comes then costs those 4 minutes, so replace it.

Every machine needs `bin/`, the unpacked archive, the layout, `taskset`, `ip`, and the `ffmpeg` and `ffprobe` that prepared the archive.
Put `archive` and `run` on the large disk: the chunks take 13 GiB, and a store node about 11 GB before the trace.

```sh
# The cold tier, on a machine named cold, in an empty directory.
echo '{"identities": [{"name": "peak", "actions": ["Admin", "Read", "List", "Write"],
  "credentials": [{"accessKey": "peak", "secretKey": "peak-secret"}]}]}' > s3.json
weed -logtostderr server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=24 \
  -filer.localSocket=filer.sock -s3 -s3.ip.bind=0.0.0.0 -s3.port=8333 -s3.config=s3.json -s3.port.iceberg=0 \
  -s3.localSocket=s3.sock > weed.log 2>&1 &
until curl -fsS -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user peak:peak-secret http://cold:8333/cold; do sleep 1; done

# Once, on three machines of eight workers: about 2 minutes. Copy the merged file to archive/costs.json everywhere, and keep it for the full size.
playhead-bench peak archive run --layout machines.txt --cores worker=8 --calibration "costs-$HOST.json"
jq -s '{format: 1, videos: map(.videos[])}' costs-*.json > costs.json

# On every machine of the layout, in the background. The results are in run-1 and run-2 of host0.
export AWS_ENDPOINT_URL=http://cold:8333 AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=peak AWS_SECRET_ACCESS_KEY=peak-secret
export AWS_EC2_METADATA_DISABLED=true
FLAGS="--layout machines.txt --host $HOST --failover client --set cold-tier=s3://cold --set index-cache-size=512MiB"
playhead-bench peak archive run-1 $FLAGS --viewers 50000 --worker-timeout 4m
rm -rf run-1/store-?
playhead-bench peak archive run-2 $FLAGS --peak-load 0.89 --slow-nodes=false --audit-count 0
```

Start the second command only when the first has ended on host0. Compare `--failover timeout` on 100 workers, where a run is cheap.
The first machine logs each machine that holds up a step for over 10 s. Before the trace it waits without a limit, so watch its log.

Still unlike the reference archive: all titles are MP4 with the index at the end, and all encoded footage of 3 hours has the long GOP.

## The first table with long titles
The question for one machine of 32 cores: with titles of up to 3 hours and slow nodes, where does the time of 5,000 viewers go, and which events make waits late?

Four runs there left it open: with all 32 cores busy the host withheld up to 31% of their time, and the generators, on the same cores, fell behind.
The question for 100 workers: with generators on machines of their own, is the peak clean after the changes to admission, remuxes, manifests and the store?
And for the full size: where does the time go with titles of up to 3 hours, and do the store and the gateways' links still collapse after the cut?
