# A resident encoder process

## Problem
Each job launched ffmpeg: about 80 ms of dynamic linking. A profile also showed 6 to 10% of an encode in the kernel, most of it zeroing the pages of a
new heap. Spare processes hid the launch from the wait, but not from the CPU, and a saturated worker had no time to replace them.

## Design
`playhead-encoder` behaves like an ffmpeg that does not exit. For each job it receives three pipes over a Unix socket, reads the excerpt that
our demuxers build, and writes FLV and the same log lines. Filters, x264 parameters, damage detection and frame validation are therefore
shared with the ffmpeg program, which containers without an index still need. A test requires identical bytes from both.

| Option | Decision |
|---|---|
| A binding such as go-astiav | Could not be obtained. Thin cgo builds against ffmpeg 5.1 and 9.0, and both pass the tests. 6 to 8 were not tried |
| A static ffmpeg | Not built. It keeps the page faults, takes no quantizer for each frame, and must be rebuilt for each security fix |
| Linking into the worker | A decoder's crash would end the worker, and an exploit would reach its keys |
| One process for all jobs | Not built. With one job in each, SIGSTOP suspends, and a filter that loops can be killed |
| Kill to cancel | The next job would pay the launch. The child polls its output between packets instead, and is killed after 1 s |
| Bundled libraries in the archives | Hundreds of files, and GPL duties. The program links those of the distribution, and the worker launches ffmpeg if it does not start |

The arm64 program is cross-compiled against Debian's unpacked packages. It passed the frame-exactness tests under qemu.

## Gains
CPU relative to ffmpeg with spares, for 720p from five 1080p clips (`BenchmarkClips`). Variants ran at the same time on one core of a loaded
machine, once each. Ratios of single clips vary by 10%. The bytes are identical.

| Job | Ratio |
|---|---|
| A run of 5 segments, including the start of the process | 0.96 |
| Single segments | 0.83 |
| Segments in 4 parts | 0.68 |

| Step, by itself | Gain |
|---|---|
| One malloc arena that is not trimmed | 3% for segments, 10% for parts |
| Huge pages for it | 3% |
| A timer slack of 50 ms | 3% |

The slack was a surprise. During long C calls, Go's monitor thread returns to sleeps of 20 µs: 4,600 context switches a second, and 1,500 with it.

An idle machine gave less for a synthetic clip, in three alternating runs. Twelve benchmarks ran at once for the new commit, and six for the old:

| ms of CPU for a segment | ffmpeg | Resident | With [cheaper encodes](cheaper-encodes.md) |
|---|---|---|---|
| 720p, run | 778-798 | 790-928 | 648-849 |
| 720p, single | 996-1,089 | 856-1,000 | 790-902 |
| 720p, 4 parts | 1,875-1,970 | 1,480-1,689 | 1,417-1,517 |
| 1080p, run | 1,032-1,154 | 1,095-1,225 | 880-968 |
| 1080p, single | 1,292-1,392 | 1,187-1,292 | 970-1,161 |
| 1080p, 4 parts | 2,185-2,250 | 1,770-1,876 | 1,593-1,711 |

A whole job on a 128x72 clip now takes 3.7 ms, which bounds the overhead. 1,200 of them grew the process by 1.2 MB.

## Priority on one core
| Niceness of a busy neighbour | Time for 10 ms of work after a wake-up: p50, p90 |
|---|---|
| 0, which blocking encodes had | 20-21, 23 ms |
| 10 | 10-11, 14-15 ms |
| **19 (chosen on one core)** | 10-11, 11-12 ms |
| `SCHED_IDLE` | 10, 11-12 ms |

An unprivileged process cannot lower its niceness again, so each job runs on a new thread.

## Wrong guesses
- The output time base of the filters was assumed to be one frame. yadif halves it, which shifted frames and changed the SPS.
  The differential test and the byte comparison both found it.
- Idle processes first released their heap after 10 s. On 100 virtual machines, page zeroing still took 1 to 2% of the core, and each
  worker's first encode took 2 to 3 times as long as later ones. Idle processes now keep their memory, and run a short 1080p encode at the start.
- Three processes were too few once video claims copied audio: 24 of 100 workers had launched a fourth by the end of a run. There are now four.

## Transfers
libavformat read 32 kB at a time, and each frame was flushed, which woke the worker about twice for each frame. Pipes, reads and video writes of 256 kB, flushed at the end of
each GOP, took its context switches from 3,387 to 953 for five segments, and its and the kernel's samples from 6.6% to 4.7% (one run). The same buffer for audio would delay its segments.

After these changes, 17 of 84 encodes of one small clip differed by two bytes, which failed the comparison with ffmpeg. None did with `asm=avx2`, `mbtree=0` or
`cpu-independent=1`, so x264's AVX-512 macroblock tree depends on some leftover state. Filling the heap with five patterns did not reproduce it.
A checksum of every sample and field passed to x264 was the same in 88 encodes, of which 3 had the other output, so the cause is within x264.
`--prefer-quality` now sets `cpu-independent`, for 4% of its CPU at 1080p.

## Memory
Processes share 44 MB of libraries. For a 1080p source, each also holds 76 MB at 720p, 90 MB at 1080p, and 140 to 200 MB once x264 has controlled the rate at 1080p.
Trimming the heap would repeat the page faults for every worker. Instead, under a memory limit, a process ends after its encode if all of them exceed their budget.
The budget does not stop a running encode, and the whole worker was not measured under a limit.
