# Parameter sets that a keyframe inherits

## Problem
An SPS or PPS in one packet stays in effect for all later ones, and a seek skips it. Parsing slices
[finds most such changes](original-replacements.md#parameter-sets-that-a-keyframe-inherits). It cannot find another scaling matrix, chroma
offset or CAVLC quantizer, so over 8 MiB those gave wrong frames with status 200 in every track. HEVC, FLV, AVI and MPEG-TS had no check at any size.

Nothing at the target of the seek reveals the change. Replace the one PPS by filler of its size: both files are valid, have the same index and
the same bytes from the next packet on, and decode differently. So a reader must see that packet. Other players do not. For a 77 MB file whose
CAVLC quantizer changes at 60 s, this is the PSNR of the frame at 100 s against a sequential decode:

| `ffmpeg -ss`, 5.1 and 7.1 | Chromium and Firefox, on the file itself |
|---|---|
| 10.5 dB | 10.2 dB |

## Options
| Option | Result |
|---|---|
| Parse each slice to its exact end | Not built: these changes leave the syntax valid to the last bit |
| Each job scans backwards | Not built: every worker would repeat thousands of reads |
| Sample some keyframes | Not built: one keyframe has the change |
| The probe reads every packet | Chosen up to 8 MiB, and up to 64 MiB where small reads are cheap: plain objects, and local age files |
| The probe reads the head of every keyframe, and in MP4 a tiny packet before it | Chosen for larger sources of those kinds. The manifest holds the changes, so jobs search nothing |
| The same for sealed titles in S3 | Rejected: a GCM chunk is authenticated whole, so this reads the title |
| The job that meets a change supersedes the version, and the next probe reads everything | Chosen for all that the probe misses, unless the next keyframe itself fails to parse, so that every seek finds the change. A stock player gets 410 once |
| Pass the position to the next probe instead | Not built: 410 once for each change |
| Publish the change within the version | Not built: segments that were prefetched before it would stay wrong |

A title with a known change gets no original, [unless the change is short](bugs/short-change-loses-original.md), because replacements are not split across workers.

## Cost
Time of `GET /v1/titles/{id}` in ms, then the worker's CPU in ms and MB read, both with the audit. Ranges of three runs on a machine with a load
of 55 on 32 cores. The titles have 0.3 Mbit/s and 2 s GOPs, and S3 is `serve-objects`. The rows for GCM are from alternating runs.

| Title | Before | After |
|---|---|---|
| 3 h MP4, GCM chunks in S3 | 394-460, 240-330, 36.4 | 417-459, 250-290, 36.4 |
| 3 h Matroska, the same | 338-374, 80-130, 28.8 | 317-348, 90-110, 28.8 |
| 20 min MP4 of 48 MB, local | 50-56, 50-70, 1.6 | 224-251, 300-330, 48 |
| The same, plain in S3 | 147-160, 30-50, 4.3 | 506-555, 320-340, 48 |
| 3 h Matroska, local | 145-175, 40-50, 1.3 | 319-413, 350-420, 45 |
| 3 h MP4, local | 178-216, 180-200, 8.7 | 360-443, 550-730, 75 |
| The same as an age file (audit) | 150-182, 150-160, 8.5 | 162-201, 1,320-1,390, 434 |
| The same, plain in S3 (audit) | 299-319, 160-180, 10 | 356-396, 2,690-2,770, 77 |

A probe that expects the remaining heads to take over 0.6 s (0.3 s in these runs) leaves them to an audit in the background. My first audit ran at
full speed, which would take a single-core worker from its encodes for 3 s, so it now sleeps five sixths of the time. With a change in a 3 h title
of 313 MB in S3, the right version was served 23 s after the first probe of the plain object, and 2.8 s after a request for the changed segment in GCM chunks.

## Wrong guesses
- That a change belongs at the first GOP that uses it. A run can start earlier, between the packet and its use. The property test found that.
- That any difference between the container's sets and the current ones counts. Encoders that rotate IDs would get an entry for each keyframe, so
  only sets that a later slice uses before their next definition count.
- That the slice headers of a whole GOP reveal another weighted prediction flag. In 2 of 436 random clips every P header of a GOP parsed, also
  with range checks, and the original had corrupt frames. Such a change now supersedes the version too.

## Later
[Sealed titles, containers without an index, and the time before an audit ends](bugs/inherited-parameter-sets.md).

The audits described here have since become [one scan](index-pass.md), for which [jobs wait](publish-gate.md).
