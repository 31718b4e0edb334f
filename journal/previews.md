# Previews: one keyframe, one object, on the segment path

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

A drag of 10 s across a cold lecture made 270 seeks and showed no picture. The targets were a first preview in 0.5 s, and a coarse storyboard of
a cold hour in 3 s, for less CPU time and fewer source bytes than 20 s of encoded play. docs/previews.md (at abf16724) has the figures.

## The unit of work

| Option | For | Against | Built |
|---|---|---|---|
| Sprite sheets, as in most services | One request | The pointer waits for a whole sheet. One damaged chunk fails it. Coarse and fine sheets decode the same keyframes | No |
| An I-frame playlist | No decode | The client gets 200 to 850 kB for each picture, in the source's codec | No |
| One JPEG for each keyframe | Any order, any worker. The coarse storyboard is a subset of the fine one | 16 requests, and up to 700 objects of 10 kB for an hour | Yes |

The first two were rejected by arithmetic, not by a run. The same arithmetic gives the count of 16: 20 s at 5 Mbit/s are 12.5 MB, and a keyframe
with its 64 KiB blocks was 0.35 MB. 24 would fit film, but not slides, whose keyframes are as large in a third of the bytes.

An image is a video job for one frame, in a rendition of the image's size, with raw output instead of x264. So edits, passages, orientation, tone
mapping, damage and the publish gate needed no code. Go converts the frame to JFIF colours, because the defaults of the scale filter depend on ffmpeg's version.

## The times

An image's index is its media time in milliseconds, not the number of its cue. An index pass can find the keyframes of an MPEG stream without a new version, and
would otherwise change what a stored index means. The gateway refuses all other times, which bounds the work for a title.

The times and the chapters are in the manifest, outside its output. A separate object would have needed a claim before the first preview, and
another before every title document, which must know whether there are chapters. Titles of c36299b get both from the probe that their upgrade runs anyway.
A title with an original stores no times, because its segment starts are keyframes.

## Each change alone

| Change | Before | After |
|---|---|---|
| Matroska reads only the cued keyframe, not the 16 blocks that a search reorders | 1.0 MB of a 1.45 MB GOP, in a test clip | The bytes of MP4: 5.3 to 5.6 MB for a storyboard |
| The scan of earlier keyframes starts beside the first read | First preview without an index in 0.46 to 0.76 s (7 runs) | 0.37 to 0.51 s (10 runs) |

The second pair did not alternate, and the machine's load varied. Before it, one preview had 103 ms of reading, 70 ms of decoding, 234 ms more of the scan and 11 ms of
publishing. What stands in the way is that scan: about 800 heads in rounds of 256 requests, which took 300 ms. An index removes it, and the 16 MiB that each keyframe costs.

## Rank

| Option | Result |
|---|---|
| A soon window | One damaged image would back the whole track off for up to 51 s |
| Claims without a slot | On a worker with one core all encodes have the same niceness, so an image would halve the speed of a must encode |
| Bulk requests as they are | They never preempt look-ahead, so a preview waits for a run of several seconds just after each play |
| Bulk, preempting work with over 8 s of slack, and ranked later as the backlog grows | Chosen |

Only the last was run. Simulated `scatter` on 50 workers, with images that hold a slot for 0.1 s. Each cell has seeds 0, 1 and 2.

| Peak load | Scrubbers | Must wait p99 | Cold seek p99 | Images served in 110 s |
|---|---|---|---|---|
| 0.31 | 0 | 0.70, 0.73, 0.71 | 0.74, 0.79, 0.75 | |
| 0.31 | 1,000 | 0.71, 0.72, 0.73 | 0.74, 0.77, 0.75 | 32,600 to 34,000 |
| 0.57 | 0 | 0.71, 0.72, 0.71 | 0.78, 0.86, 0.75 | |
| 0.57 | 1,000 | 0.72, 0.72, 0.72 | 0.89, 0.86, 0.75 | 12,400 to 14,100 |
| 0.81 | 0 | 0.72, 0.73, 0.72 | 0.75, 1.03, 0.74 | |
| 0.81 | 5 | 0.72, 0.73, 0.72 | 0.75, 1.11, 0.74 | 2,400 to 2,900 |
| 0.81 | 1,000 | 0.72, 0.73, 0.72 | 0.75, 1.03, 0.74 | 0 |

No segment was late. Up to 8% more must segments were cold, because look-ahead is shorter when a viewer skips.

The guess that the limit of 60 s starves the images at 81% was wrong: a limit of 30 s changed nothing, since this backlog adds only 21 s. With 15 s,
1,400 to 2,500 images were served, and one cold seek p99 at 57% rose to 1.15 s. The limit stays at 60 s.

## On a running cluster

All processes and the client shared 3 cores. With `--encoder fake --fake-cost 500ms --fake-segment-bytes 10000` and two workers, phases without and with 1,000 connections
that request cold thumbnails alternated three times. The medians of 8 cold segments were 0.54, 0.49 and 0.53 s without them, and 0.60, 0.59 and 0.54 s with them.
The gateway and the client then take CPU time from the workers, which this run cannot separate from the effect of the rank. Status stayed healthy, and two thirds of the images were refused.

With real video on three workers, a preview that was requested together with a cold 720p play took 1.9 s, because the must window had every slot.
The next 16, while look-ahead kept the workers busy, took 0.13 to 0.22 s.
