# An independent test of previews, chapters, embedding and reported experience

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

The tester is a model that wrote none of these. It used real clusters, `deploy/nginx.conf` behind a path prefix, and Chromium, on four shared cores.

## What broke

| Fault | Cause | Fix |
|---|---|---|
| With `http://bücher.localhost` in `--embed-origins`, every site could frame the player, and that site could not control it | Chromium ignores a `frame-ancestors` directive that has a character outside ASCII. The list defaults to `--cors-origins` | Both lists are converted with IDNA. A refusal would have stopped gateways that start today |
| The documented path prefix logged tokens, also those of `#token=` | The player puts the token into the query of posters and playlists, and that location had nginx's default logs | The example turns them off |
| The first uncached thumbnail of a replaced source answered 503 | It relied on a retry, which an `img` element does not make | The gateway makes a second attempt |
| `setMuted` with `"false"` muted the player | `Boolean(value)` | It answers `error` |

**Open.** The probe reads every name of a QuickTime chapter track. In 1.25 GB of unindexed 16 MiB GCM chunks, with 24 names spread through the file, the first request took 2.6 to 2.8 s and
read 468 to 495 MB. With adjacent names it took 0.43 to 0.48 s and 39 MB (three runs each). The guess that this was a regression was wrong: c36299b took 3.5 to 3.6 s and 653 to 659 MB.
Reading names after the first play needs an object beside the manifest, which [previews.md](previews.md#the-times) rejected. The file was patched from ffmpeg's output, not written by Apple's tools.

## What held

| Area | Inputs | Result |
|---|---|---|
| Frames | Every storyboard image of 43 sources with coded frames, against the served rendition and original: open GOPs, intra refresh, edit lists, start offsets, a timestamp wraparound, variable rates, rotation, anamorphic PAL, MPEG-TS, FLV, AVI, one frame, one keyframe | Equal to the original's frame. Against a rendition, its picture at that time or the next. No image failed |
| Access | Protected, sealed and public titles through nginx, with `--encrypt-delivery` and `--require-index`; no token, and another title's | 401 and 403, also on cache hits. Only an unsealed public title is `public`. No sealed image or chapter name is on a disk, and `purge` erases an unsealed image |
| Versions | A replaced source, `--restored`, a missing chunk, and a store of c36299b whose `NAME.chapters.vtt` was a subtitle track | No URL had a second body. Only the images in the chunk failed |
| Bounds | Extreme `time`, `height` and file names; image tracks as demand or as a job | Rounded or refused |
| Players | hls.js, Shaka, video.js and ffmpeg, with and without encryption | All play, and Shaka finds the thumbnails. Native HLS plays only without encryption, as documented |
| Chapter files | 12 saved forms, markup, start times only, nested cues, wrong formats | Text stays text, and an unreadable file gets a warning. Nested cues lose their parent |
| Embedding | Unlisted hosts and ports, sibling frames, bad commands | Not framed, ignored, or answered with `error`. No `#token=` in a referrer or in storage |
| Experience, CMCD | Extreme, negative and malformed values, and a reused session | Bounded or refused. Each new session still adds up to 2 minutes, so one client can skew the figures, but not the health |
| Logs | `--late-threshold 1ms`, the debug level and the access log | No token |

Not tried: Firefox, Roku, and chapters from real discs.

## Changed tests

Two had lost a case, which is back. A name that is the only `\N` of its file was no longer converted in any test. A title that is newer than the last scan still waits in its client's flood, and had lost its
expected-to-fail test. `the FBI\Nand me` alone no longer gets its line break: that promise is gone, and [listed](../docs/known-issues.md). The other changes of tests were as strict as before.
