# Originals

## Problem
One core encodes for about one cold viewer, so 800 workers carry 50,000 viewers only at 97% hits. Most lectures already play as
they are. b-frames-and-stream-copy.md had rejected a copy because of the 2 s grid, so a track now can have its own timeline.

## No claims
A remux costs about 5 ms, and in digest-only mode its bytes must reach the gateway anyway. A claim would add a queue, a slot
and a read from the store. So gateways call workers directly. Every scheduled track then stays on the grid, and the scheduler
needs no timeline. The claim design was not built.

A digest-only entry is an ordinary object of 49 bytes under the segment's key. Put-if-absent, readiness, sealing, repair and
purge needed no change, and a store can hold both kinds.

Workers had no port before. Without `--listen` they take a free one, and a gateway that reaches none offers no original, so an
old firewall only costs encodes.

## Long GOPs: aligned renditions or a separate playlist
Longest freeze or skip of presented frames in each of 6 switches, in seconds. Chromium, GOPs of 8, 1.2 and 2.8 s.

| Player | Original beside aligned | Original beside the grid | Grid beside grid |
|---|---|---|---|
| Built-in menu | 0.05 to 0.08 | | |
| hls.js `nextLevel`, full buffer | 0.05 to 0.08 | 0.05 | 0.05 to 0.08 |
| hls.js `loadLevel`, 4 s buffer | 0.05 to 0.07 | **4.0 to 4.1** in all 3 switches up | |
| Shaka, 10 s buffer | 0.05 to 0.08 | 0.05 to 0.43 | 0.05 to 0.08 |
| Shaka, 4 s buffer | 0.05 | **4.0 to 4.1** in all 3 switches up | 0.05 to 0.08 |
| Shaka with `clearBuffer` | 1.2 to 1.5 down, **3.6 to 5.7** up | The same | 0.2 to 1.7 |

The last row is the wait for the original's next keyframe, which no playlist changes. With 2.4 s GOPs beside the grid, the built-in
player and hls.js had at most 0.08, and Shaka with `clearBuffer` 1.6. My first control used full buffers and showed no freeze at all.

Aligned segments could have been a scheduled track of their own. That would store each rendition twice and give the scheduler
irregular jobs. Instead the encoder adds a keyframe at each boundary, and gateways cut and join the 2 s segments.
One cold segment of a title with 8.3 s GOPs, on 20 idle single-core workers, median (range) of 7:

| Original | 360p | 360p-aligned | 720p | 720p-aligned |
|---|---|---|---|---|
| 0.28 s (0.13 to 0.36) | 1.06 (0.45 to 1.65) | 1.61 (1.24 to 1.67) | 0.75 (0.62 to 0.93) | 1.59 (0.87 to 2.33) |

With only the separate playlist, every stock player costs a core. With aligned renditions only slow links do, and their cold
seeks take 0.6 to 0.8 s longer. So the default playlist is aligned. The other design remains as `encoded.m3u8` and `original.m3u8`.
An extra keyframe at an uneven position needs a freshly started ffmpeg; that cost was not measured.

A cold aligned segment that arrives late is worse than a stall: Chromium plays the audio on, and the next switch then overlaps the
playhead. On a loaded machine that froze stock hls.js and the first built-in menu for 4 to 6 s. The menu now keeps loading the
original until the chosen rendition is ready (0.10 s, cold), and the browser test warms its titles for the stock players.

## Eligibility
Of 406 MP4 and Matroska files, nearly all from public test suites, 96 qualified, and all 96 decoded to exactly the source's
frames. Among H.264 files the usual reasons were the level (28) and non-square pixels (12).

- Reading every keyframe would read most of a file, so the probe samples, and each remux checks its own packets.
- An edit that starts within a GOP is refused, because browsers drop frames before time 0 and then lack the keyframe.
- Wrong guess: 2.2 ms of tolerance for audio timestamps. A looped clip drifts by one sample in each loop, and lost its audio copy
  after 35 minutes. The limit is now half a frame.

## Following the bottleneck
`scatter`, 1,200 viewers, digest-only, on the machines of the last section, unless stated. Each figure is one run.

| Finding | Change | Before | After |
|---|---|---|---|
| All viewers arrive on unprobed titles within seconds. ffprobe takes 195 ms of CPU, 124 of them to start | Describe plain MP4 in Go. It agreed with ffprobe on all 34 of 384 files that it accepted | Cold seek p99 11.5 s (120 viewers, 2 workers, one shared machine) | 0.26 s |
| A fixed hedge after 0.3 s, with 2 s of avoidance, duplicated requests. At 2,400 viewers two workers' machines were lost, perhaps for lack of memory | Thresholds relative to other workers, and 32 calls at most to each | 1.24 bytes built for each served, median wait 0.90 s, 973 late | 1.03, 0.09 s, 341 late, on only 18 workers |
| Gateways answered in under 3 s, but clients waited up to 13 s. Each gateway had 6,000 to 10,000 TCP timeouts and a worker 18: the tunnels into 3 load machines lost packets | 12 load machines | 68 late in 300 s, on 18 workers | 0 late, twice, on 20 |
| Under overload the probe waited behind overdue encodes | Gateways also have it probed directly | First segment after 1.4 s, 5.2 s and a timeout (one slot, load 3.3) | 0.23 to 0.28 s |

Not done: Matroska still needs ffprobe. Workers decrypt 2.3 bytes for each that they send, because the blocks of a long GOP leave
the default cache before its audio is requested; loading blocks is a third of their CPU.

## Cost
In digest-only mode the store grew by 2.7% of the bytes served, mostly for the indexes of new titles. A gigabit served cost workers
1.6 core-seconds with their probes, gateways and schedulers 1.0, and the store 0.7. A worker's roofline is 0.22, without I/O: 0.07 to
decrypt, 0.10 to hash and 0.05 to seal. The tunnel added 0.6, so these workers were 55% busy and cannot carry 200 viewers.

## Runs on local files

20 single-core workers, 6 gateways and 3 store nodes of 4 cores, and 12 load machines: virtual AMD EPYC, whose speeds differ by up to
a factor of 2, with tunnelled traffic and no TLS. The titles are sealed 3 Mbit/s 1080p in MP4 and Matroska, with GOPs of 2 to 8 s, on each
worker's disk. The store starts empty, and waits include the probe. Each figure is one run.

    playhead-bench trace scatter --viewers 1200 --seconds 300 --calibration costs.json > scatter.jsonl
    playhead-bench load --originals --gateway URLS --trace scatter.jsonl --calibration costs.json

| Mode | Viewers for each worker | Late waits | Cold seek p50, p99 | Limit |
|---|---|---|---|---|
| Digest-only, seed 1 | 60 | 0 of 195,340 | 0.19, 0.99 s | |
| Digest-only, seed 2 | 60 | 0 of 195,527 | 0.17, 0.79 s | |
| Default, 120 s | 20 | 0 of 26,114 | 0.25, 0.73 s | |
| Default, 60 s | 60 | 14,953 of 19,443 | 8.7, 28 s | The store nodes, at 190 MB/s and 75% of their CPU each |
| Default, 80% eligible titles, 80 s | 2.4 | 0 of 2,176 | 0.13, 1.2 s | Release 3212737 has 8 of 263 late at 0.3 |

No run had a violation. The first 30 s are not scored: all 1,200 viewers then arrive on unprobed titles, and wait up to 20 s.

In digest-only mode the store grew by 2.7% of the bytes served.
