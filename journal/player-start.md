# The player: a faster start, and a seek bar with previews

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

## Problem

With a 50 ms round trip, a link took 1.87 s to its first frame, 0.79 s of it for the page: four levels of modules, then hls.js,
uncompressed. Four serial requests followed. A drag of the browser's own bar sought 270 times and showed no picture.

## Method

`web/test/measure.js`, with the title of docs/player.md (docs/player.md at abf16724). The browser, the delaying proxy, the object server and the
cluster all ran on three cores of a machine with a load average of 35 to 65. Equal runs differ by up to 40%, and old and new were not
alternated. The figures in the docs are from a machine that ran nothing else, without the old player. Here a 720p link took 1.8 to 2.4 s,
against 2.7 to 3.2 s before, and a 720p seek 1.4 to 4.7 s.

## The start

| Step, Chromium, cold original | Link to first frame, s |
|---|---|
| Before (4 runs) | 1.34 to 1.58 |
| Script and style in the page, hls.js preloaded and compressed, demand stated at the title's response (1 run) | 1.06 |
| Also: three playlists side by side, media-chrome after the first frame (4 runs, while the cores were otherwise idle) | 0.63 to 0.69 |
| The final player, under load again (8 runs) | 0.69 to 0.99 |

Not measured alone: dropping repeated demand statements (a start sent 5, each aborting the last, and now sends 1 or 2), `startFragPrefetch`, and creating no
`Intl.NumberFormat` before the first request (the script's evaluation fell from 38 to 21 ms, one trace each).

Four round trips remain: page, title, playlists, segments. Where one start of 0.68 s went:

| Until, ms | Waiting for |
|---|---|
| 180 | The page (one round trip), a new document, and the script |
| 265 | The title, and the first layout |
| 340 | The playlists |
| 415 | hls.js, which parses an hour of segments |
| 550 | The first segment: 5 MB |
| 685 | Its append, and software decoding |

So 200 ms are the network, and most of the rest is the browser's CPU time. In an encoded title, the first segment took 1.45 to 1.6 s of a
2.1 to 2.4 s start, because its parts shared three cores with the browser. A title that nobody has opened adds its probe, 0.4 to 0.7 s.

A debug log of hls.js in Firefox later showed another wait. The first audio segment arrives before the video, and needs the video's first timestamp. hls.js notices that only at its next poll,
every 100 ms, and creates no source buffer until then: 29 ms in that log, and 50 ms on average by its design. The player now triggers the poll, through a private method. That gain was not timed.

Not built: requesting the first segment beside hls.js's parsing, which would save about 75 ms. That request would bypass its bandwidth estimate and
its early step down on a slow link.

Wrong guess: that requests were the whole cost. media-chrome takes about 0.1 s of the main thread, and first loaded just when hls.js needed it.

## Bundling

[No bundler](web-player.md#no-bundler) was right while a bundle had to be committed or built by npm. A bundle from `make` would also go stale
under `go build`. The gateway now calls esbuild's Go library at its start, so every build has current pages. The binary grows from 95 to 101 MB.
The player's page has 21 kB compressed. The modules are still served singly, for other sites and the cluster page.

## Firefox after a plain `go install`

| Option | Verdict |
|---|---|
| A Go module that carries hls.js | A short search found only private copies in applications. The player needs version 1.7 |
| Load it from a CDN | Viewers of a private archive would contact a third party, and closed networks would fail |
| Commit it | The repository holds nothing fetched |
| 120 lines on Media Source Extensions | Chosen. The playlists are our own, so it needs no general parser. It does not adapt, and shows no subtitles |

## The seek bar

media-chrome seeks at every move, and its thumbnails follow one text track. The player stops its seek requests, and draws its own preview, so that
it can request one fine image at a time, and blur a neighbour meanwhile. During a drag of over 10 s, the browser stated one position and
requested no segment from the dragged range.

In an encoded rendition, the segment that holds a keyframe usually starts before it, and so needs the whole previous GOP decoded. The bar therefore
lands on the next segment start: under 2 s of pre-roll instead of a GOP, but up to 2 s after the previewed frame. The two were not timed against each other.
Segments that are cut at source keyframes would remove the difference.

Found only in Firefox: its picture-in-picture button lies over the bar of a small player, and took the click. Disabling it when the pointer
enters the bar was too late, so it is disabled below 300 pixels of height.

## Which segment a seek requests first

On the idle machine, four of eight 720p seeks in Chromium took 0.84 to 0.91 s, and four 2.4 to 3.3 s. Firefox had no slow one. `VERBOSE=1` on two shared cores showed
that two of six seeks requested the previous segment first, and took twice as long as the others. That segment ends a GOP, which is decoded whole, and the gateway had been told to encode the next one.
A small title with delayed responses then gave the order of the requests without depending on the machine's speed.

| Cause | Before | Fix | After |
|---|---|---|---|
| The bar sought to a segment's exact start. At 29.97 fps that is a sum of floats, which Chromium truncates to microseconds | 2 of 6 seeks in 720p | Land 1 ms after the start in the playlist | 0 of 14 |
| hls.js ignores the edit list of an original with B-frames, so it expects each segment two frames after its keyframe. The previous segment has 5 MB | 8 of 14 seeks in originals | For a position that is not buffered, the stream controller selects by playlist time. This holds for links and skips too | 0 of 14 |
| hls.js holds the append of audio until the video of that time arrives. After a seek it never does, so the new audio was requested only after the new video: one or two round trips, 0.1 to 0.2 s | 9 of 22 seeks, all while the buffer was filling | Release that append at a seek | 0 of 6 |

The second fix is in `createHlsConfig`. The last calls a private method of hls.js, so it is only in the built-in player, whose version of hls.js is locked. `requests.test.js` checks each.

Wrong guess: that `maxFragLookUpTolerance` (0.25 s) covers the first two. hls.js accepts a segment that holds the position before it applies the tolerance, so the order of its binary search decides, and a paused or backward seek has no tolerance.

Not built: where an audio segment starts a few milliseconds after the position, hls.js still requests the previous one first. That overlaps the video's request.

## Native HLS

A browser with native HLS reports only the size of its variant. Since the top rendition has the source's size, the player stated `original` for it, so nothing was encoded ahead.
Chromium's playlist does not even list an original in HEVC or over 8 Mbit/s.

| Option | Verdict |
|---|---|
| State the rendition | Encodes a whole title for every viewer of an original |
| A playlist without the rendition of that size | A new parameter, a lower quality on a slow link, and the page still does not know whether the original is listed |
| State no demand for such a title | Chosen. The gateway follows the requests, as for any stock player, once the statement of the start has expired after 10 s. The viewer's waits are not reported, and no queue notice is shown |
