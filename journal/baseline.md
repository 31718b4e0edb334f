# The baseline

The tag `baseline` is commit `c55b9902d00f281f3fce85e13d69411142c91b3c`: the first one on which the whole path was
checked on a running cluster and the first two design entries were written. Later versions are measured against it, and
the workload parameters are frozen at it. It already holds the first round of policy tuning and the container index,
so it is not a naive reference: the rival policies in docs/benchmarks.md are.

All figures come from one 32-core AMD EPYC virtual machine that other builds and tests were using (load average 25 to
70). Rows marked * were measured a few commits before the tag, before the container index existed.

| Check | Result |
|---|---|
| Cold encrypted title in headless Chromium, then a cold seek | Plays without a stall (`TestBrowserPlaysTheDemo`) |
| * 10.9 GB age file (3 hours, 1080p30, 8 Mbit/s), 720p with audio: first frame, probe included | 1.45 s, of which the probe took 0.54 s. 18 MB read (0.17%) |
| * Four cold seeks in that file | 1.11 to 1.31 s, 5.4 MB read for each |
| * Peak resident memory of any node in that run | 88 MB (a worker) |
| * Frame and audio clocks of a 30 s sample, clear and encrypted, middle segment first | Exact |
| `browse`, 20 single-slot fake workers, load 0.72 (peak 0.76), 90 s, seed 2 | 0 of 1,132 late, 0 violations, cold must wait p99 2.47 s against an encode p99 of 1.99 s, rebuffer 0.14% |
| Restart of the cluster | Identical bytes, 0 encodes (`TestRestartKeepsSegments...`) |
| Wrong key, damaged chunk, text file, playlist, unknown title, index past the end, malformed demand | Each has its own code (`TestBadInput...`) |

The `browse` run is

    scripts/measure-load.sh "browse --peak-load 0.76 --workers 20 --seconds 90 --seed 2" "--workers 20 --worker-slots 1"

## Two runs that failed

The same command with seed 1 (load 0.67) had 18 of 906 segments late at a machine load average of 70, and 349 of 613 at
110. The simulator had none late on that trace. The fake encoder needs CPU time, not wall time, so 20 workers that get
10 cores run at 135% load. `nice` did not help, because the kernel shared the CPU by login session first. Wait figures
from a busy machine say little, so the figures in docs/performance.md come from machines that ran nothing else.

## 3212737 against c55b990

Three alternating runs of each version. No run had a late segment or a violation. The runs on many machines have no figure for c55b990.

| Cold must wait p99 | c55b990 | 3212737 | Encode p99 |
|---|---|---|---|
| `browse`, 20 workers, 1 s cost, load 0.85 | 1.94 to 1.97 s | 1.94 to 1.97 s | 1.99 s |
| `scatter`, 12 workers, 25 ms cost, load 0.88, first 15 s | 0.85 to 0.87 s | 0.92 to 1.01 s | 0.050 s |

    scripts/measure-load.sh "browse --peak-load 0.89 --workers 20 --seconds 42 --seed 5" "--workers 20 --worker-slots 1"
    scripts/measure-load.sh "scatter --peak-load 0.88 --workers 12 --fake-cost 25ms --seconds 15 --seed 5" \
        "--workers 12 --worker-slots 1 --fake-cost 25ms --fake-segment-bytes 4096"
