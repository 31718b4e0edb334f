# Matroska audio that was stored far from its video was silent

**Found by** the developers (models), as a limit of [the search for audio](matroska-still-image-silence.md).

**Symptom.** With the audio from 100 to 400 s stored before the video of that time, second 390 was silent, with status 200.

**Cause.** After 32 MiB and 60 s without a block of its track, the search inferred a gap if both ends of the file were interleaved.

**Fix.** The search goes on to the track's neighbouring blocks. It keeps the limit only before the track's first block, and after the end that its `DURATION` tag states.
The tag counts only in a segment of known size, because a muxer that writes to a pipe copies a stale one. `GapCache` keeps the ranges that were read without a block, also those
of a cancelled job.

**Undone** for a track without that tag that ends over a minute early. An independent tester (a model) showed that a seek then read 610 of 675 MB, and failed at a distant missing chunk.
Ordinary muxers write such files, and none is known to write displaced audio, so that track keeps the limit.

**Second fix.** A job that ends its search on that assumption starts the audit, which reads all blocks. If one lies 60 s from the other tracks, the title gets a new
version, whose full probe lifts the limit. The audio is silent until then. Such a source is read once in the background, at a cost that was not measured.

**Cost.** Each worker reads a true gap once. Cold audio segments of 375 MB, in an S3 mock with 20 ms of latency (one run):

| Source | Before | After |
|---|---|---|
| Continuous audio | 3 MiB, 0.15 s | 3 MiB, 0.19 s |
| Audio that ends after 30 s | 56 MiB, 2.1 s | 56 MiB, 2.1 s |
| A gap of 300 MB, first seek | 55 MiB, 1.9 s | 235 MiB, 8.2 s |
| The same, second seek | 47 MiB, 1.3 s | 3 MiB, 0.3 s |
| The same, with a distant chunk of the gap missing | Silence | 422 |

With continuous audio, a missing chunk or a flipped bit gave the same statuses as before.

**No fix is possible** for the last row without a risk of wrong silence. The missing chunk can hold displaced blocks of any time in the gap, and the other chunks are the same either way.
Only the probe could record the gap beforehand, and it would have to read every Matroska source whole to find one.

**Tests.** `TestAuditFindsDisplacedShortMatroskaAudioWithoutATag`, `TestAuditPassesShortMatroskaAudioWithoutATag`, `TestDisplacedMatroskaAudioIsNotSilent`, `TestMatroskaAudioGapIsReadOnce`, `TestShortMatroskaAudioNeedsNoFullRead`, `TestShortMatroskaAudioWithoutATagNeedsNoFullRead`.
`TestMatroskaAudioGapPlaysAroundAMissingChunk` and `TestDisplacedShortMatroskaAudioWithoutATagIsNotSilent` are expected to fail.

**Closed** by [the publish gate](../publish-gate.md): silence in a track without a tag waits for a scan of all packets. `TestDisplacedShortMatroskaAudioWithoutATagIsNotSilent` passes.
