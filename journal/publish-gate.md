# One publish gate

## Problem
At c36299b six known wrong answers had one cause: a segment was published while its job still assumed something about unread bytes, and a
background audit corrected that later. The assumptions were parameter sets in an earlier keyframe (with and without an index), a long Matroska subtitle,
displaced Matroska audio, a long CEA-608 caption and a distant caption mode. Each earlier fix had added a heuristic that guessed when to wait, and testers
(models) found the next file that it missed. Random access ended with six mechanisms and eleven size thresholds from 8 to 256 MiB.

The audits also cost every title something. A first play sent one request for each keyframe, whether or not anybody sought.

## Design
A job tells its gate what it assumes, as a scan kind and a media time. The gate starts that scan at once. Before each output, `decidePublication` waits
until the scan has covered the time, and then publishes, refuses, or has the job repeated with what the scan found. [docs/media.md](../docs/media.md#scans-and-the-publish-gate) lists the assumptions.

## Options
A prototype gave these times for the first seek in a 2 h MP4 of 1.9 GB, with 2 s GOPs, in GCM chunks behind 30 ms of latency, on one single-core worker:

| Wait for | Seek to 50% | Seek to 90% | MB read at 50% | |
|---|---|---|---|---|
| Nothing | 0.5-0.6 s | 0.6-0.7 s | 52 | Wrong frames |
| Keyframe heads, before encoding | 1.5-1.6 s | 1.4-1.6 s | 94 | |
| Keyframe heads, before publishing | 0.8-1.0 s | 1.3-1.5 s | 77 | Chosen |
| Every packet | 9.2-9.3 s | | 2,120 | Chosen only within the read budget, and for a reason |

| Question | Options | Choice |
|---|---|---|
| The read budget | 32 MiB would give sources of 32 to 64 MiB the sampling errors of large ones. 128 MiB doubles the worst probe | 64 MiB, which four of the thresholds already had |
| A source within the budget | Its jobs wait for a packet scan, or its probe reads it whole | The probe: a few large requests, and no version is superseded |
| How linear play advances the scan | Infer it from the ready segments, or let each job report the GOPs that it has read | Reports. A ready segment whose keyframe has its own sets proves nothing about earlier ones |
| When a job reports | At each output, or before its encode | Before: the first three segments are encoded at once, and would otherwise wait for each other |
| Where a report ends | The last frame plus a nominal duration, or the next keyframe | The next keyframe, which the sample selection has already seen. With a variable rate the former can claim an unread keyframe |
| The keyframe of a container without an index | Trust a sample of the probe, parse each container, or copy the first keyframe of the job's own input | A second ffmpeg process copies it, beside the encode. MPEG-TS keeps its watcher of reads, which is free |
| Scans that restart at time 0 | One for each need makes linear play quadratic | The job asks for the next power of two, and waits only for its own need |
| H.264 that does not parse with the known sets | Each job bisects the keyframes, or waits for every earlier packet | The wait. It deletes the bisection, and also covers HEVC. Real damage in a large title is now reported only after that scan |
| A missing chunk | Refuse every later seek, or trust it | Refuse if the title was read whole or has in-band sets. Otherwise trust it, as the bytes between keyframes are |

`remux.MaxFullyInspectedBytes` (8 MiB) stays. It does not bound an assumption, since each remux checks its own packets. It decides whether an uncopyable
segment costs the whole original or one replacement, and the budget would take originals from titles of 8 to 64 MiB.

## Wrong guesses
- That a job at media time 0 assumes nothing. An edit list can hide whole GOPs before it, and with them a change: `TestEditListThatHidesAChangeOfSets`
  showed wrong frames in segment 0. Only the first keyframe of the track is exempt now, and a scan from time 0 includes the hidden ones.
- That the gate can wait for a snapshot of its checks. The check of an FLV keyframe adds a refusal, which the snapshot missed in most runs.
- That every finding must supersede the version, as the first version of the gate did. A job that has waited has published nothing wrong, so it is only
  repeated. A worker caches the findings, because each job of such a title would otherwise encode twice.

## What cannot be known
A parameter set or an orientation message between keyframes is visible only to a read of every earlier packet, and one in a lost chunk to nobody:
`TestReadableBytesDoNotShowAChangeInAMissingChunk` builds two valid files that differ only there. These stay open for titles over the budget that are not indexed.
Closing the lost chunk has a price: a title that is read whole while a chunk is missing refuses its later segments, although nearly all such titles are ordinary.

## Cost

150 viewers of originals in `scatter` for 75 s, on titles that nobody has opened: 30 minutes of 2.9 Mbit/s with 4 s GOPs, as 16 MiB GCM chunks in the model of S3.
Three single-core workers with `--original-digest-only`, on 8 cores of an idle 32-core AMD EPYC VM. Three alternating runs of each commit.

| Commit | Seek p99, s | Seek p50, s | Late waits | Worker CPU, ms/MB | S3 requests for each viewer-second |
|---|---|---|---|---|---|
| c36299b | 16.8, 18.2, 16.7 | 0.81, 0.78, 0.79 | 496, 513, 511 | 20.1, 19.8, 18.3 | 12.2 |
| cc16ae3d: the gate, and probes without a scan | 2.5, 1.5, 3.2 | 0.42, 0.35, 0.44 | 4, 0, 59 | 18.1, 15.3, 19.1 | 13.2 to 13.8 |

cc16ae3d still runs its scans on the workers' own leases, and no longer reads the AWS profile for each request. Its two worse runs are those in which the VM waited 13 and 22 s for its host's CPUs.
Wrong guess: that the gate would cost latency here. An earlier measurement had 0 late waits without any scan, so it does cost against that, but it sends about as many requests as c36299b.
Probably they now delay only the seek that needs them, and not the probes of other titles; that was not measured.
