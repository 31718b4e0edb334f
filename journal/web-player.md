# The player: hls.js against segments that do not exist yet

## Problem

hls.js divides a segment's size by the time from request to last byte, less its average time to first byte. A cold
segment spends nearly all of that time in the encoder. The player concludes that the network is slow and asks for a lower
rendition, which is cold too: more load, a longer wait and a worse picture.

## Measurements

hls.js 1.7.5 in headless Chromium on loopback, on the demo title (360p and 720p). Playwright delayed video requests to
model encodes, in addition to the real waits on a shared, overloaded machine. Each cell is the number of 360p requests
over all video requests, in three runs. The right count is 0.

- A: play, then two seeks. The first segment after each seek or rendition switch is delayed by 1.5 s.
- B: every segment is delayed by 1.5 s.
- C: a warm start, then a seek into a stretch where every segment is delayed by 2.8 s.

| Settings | A | B | C |
|---|---|---|---|
| Defaults | 83/85, 32/118, 31/151 | 4/12, 4/12, 5/12 | not run |
| Only the loader that starts its clock at the headers | 1/82, 1/138, 1/179 | 1/12 each | not run |
| Only the start settings (no bandwidth test, 10 Mbit/s estimate) | 0/82, 0/137, 0/179 | 0/12 each | not run |
| All but the loader | not run | 0/12 each | 4/22 each |
| All | 0/52, 0/53, 0/53 | 0/12 each | 0/22 each |

In A the defaults switched rendition 4 to 7 times, and met 5 or 6 delayed segments where 3 were necessary. The 30 s buffer
limit cut the requests from 82-179 to 53.

Wrong guess: that the loader would do all the work. In A and B the start settings alone were enough, and the loader alone
left the 360p bandwidth test. The loader matters only for waits near the 3 s limit (C), which is when a second cold encode
costs most. Both stay. With both, a network throttled to 1.5 Mbit/s still gets 360p; a browser test checks that.

Considered and not built: subtracting `Server-Timing: encode-wait`. hls.js abandons a request while it is still held,
before any header exists, and a caching proxy repeats or hides the header. The price of the simpler rule is that hls.js
sees no round-trip time at all.

The first regression test delayed every segment from the start, and passed without the loader. It now uses scenario C, and
fails without it.

## Seeks to a segment boundary

Seeks to 540.0 s and 700.0 s took 3.1 s and 2.7 s on a worker with 3 slots, although `/v1/explain` showed the target
segment ready within 0.5 s. hls.js placed the first frame of each video segment 83 ms (two frames) after its nominal
start. It therefore requested the preceding segment, which lay outside the stated must window and waited 2 s. A seek to
262.1 s requested the right segment. A click on the timeline now seeks 0.25 s into its segment. Three such cold seeks took
0.45, 0.40 and 0.35 s, on a later build and a shared machine.

## A freeze just after a seek

A browser plays as soon as it has about 0.2 s. `DemandReporter` now keeps `playbackRate` at 0 until 1.5 s are buffered.
Five cold seeks each, 1.7 s into a segment, on one single-threaded slot of a loaded machine, timed by presented frames:

| | First frame to second | Longest later gap between frames |
|---|---|---|
| No hold | 66 to 83 ms | 116, 133, 166, 299, 316 ms |
| Hold | 434 to 917 ms | 66 ms in all five |

Motion starts about 0.45 s later, behind a spinner. Not built: `pause()`, which changes the controls and states a pause to
the scheduler, and delaying the fragment in the loader, which works only in hls.js and hides the target frame.

## Recovery

hls.js answers a failed request by trying other renditions, leaving a manual one, and giving up. The player now stops at the
first failure and polls the title. With media buffered it resumes loading, and otherwise it builds a new hls.js in the same
session, which keeps its turn for admission. A 10 s restart of the whole cluster, with subtitles on, caused no stall.

Wrong guesses: that hls.js discards error bodies (they are in `networkDetails`, so the request is no longer repeated), and
that `video.played` shows where playback started (Chromium adds a range from 0, so the tests read presented frames).

## Errors

hls.js discards the body of an error response, and took 14 s to give up on a 422. The player now stops at the first 4xx,
repeats that request to read the problem document, and shows it when the buffer runs out. A seek resumes loading, so one
damaged chunk does not end the title.

The first version of the "last seek" figure showed 0.03 s for seeks that were delayed by 2.8 s. Later `seeking` events,
which hls.js causes when it nudges a stalled playhead, restarted the timer. Seeks under 0.5 s are now ignored.

## No bundler

TypeScript with a bundler leaves two choices: commit the bundle, or let plain `go build` produce a binary with no pages.
The pages are therefore ES modules with JSDoc types, checked by `tsc` in strict mode. The only build step copies hls.js
from npm, and without it the page uses native HLS.

## The demo title

A clock in the picture makes every frame unique, so the title cannot be a looped clip. The video pans over one still
image. For 30 s of 720p, the pan and the clock cost 0.8 CPU-seconds, and x264 `ultrafast` with the pan costs 5.7 with
`-crf` and 3.9 with `-qp` (one run each). The title uses `-qp` and lasts 15 minutes.

That cost 109 CPU-seconds. The clock has since moved into default subtitles, and a 20 s pan is looped by stream copy: 10
CPU-seconds. What remains of a first `make demo` is the Go compiler, 360 CPU-seconds with an empty cache. The demo no longer
builds `playhead-bench` (39 more), and `npm ci` (15 s) runs beside the compiler.

## Switching tracks, and tokens

`nextLevel` replaces only the buffered range at the playhead. After a choice of 720p and a rewind out of the buffer, playback ran into the old
360p range. The first such seek after a choice now discards the whole buffer.

`audioTrack` discards the old audio at once, so playback froze until the new language was encoded. The new track is now demanded first, and
`nextAudioTrack` switches when 4 s of it are ready. With the worker paused for 3 s there is no stall; the old language plays until a restatement reports that.

A link's token no longer replaces the stored one for good: the previous one returns if the gateway refuses it. Comparing `exp` claims was
not built, because it needs a right clock and misses truncated and revoked tokens.
