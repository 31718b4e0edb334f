# Originals that cannot all be copied

## Problem
The probe samples. At f3079a9, a GOP that it had not seen could answer 422, which stops native HLS, or play as corrupt frames.
Some originals also had wrong colours or did not reach their end. The rule is that the default playlist never plays worse than
`encoded.m3u8`. Timings here are single runs on a machine with twice as many runnable threads as cores.

## Replacements
| Option | Result |
|---|---|
| Copy the GOP with its in-band parameter sets | Not built: it does not cover open GOPs, and it redefines IDs that a player needs again after a seek |
| Cut it from a scheduled rendition, like an aligned segment | Not built: renditions have keyframes at an original's boundaries only if its GOPs are long, and differ in size, matrix and rotation |
| A worker encodes that segment on a second request | Chosen. The SPS and PPS are in-band with an unused ID, and size, colours and profile are the track's |

Two consecutive 2 s segments of 4 Mbit/s 1080p, on two workers with two threads: 3.1 s for the first and 0.4 s more for the second,
which the gateway had prefetched. Luma PSNR was 42.4 dB. It has since become [a claim that can be split](bugs/long-replacement-is-late.md).

## Parameter sets that a keyframe inherits
A PPS in one packet stays in effect for all later ones, so a seek skips it. The encoded renditions failed on that too. Only a read
of the whole source finds every case, and the probe does that up to 8 MiB. Beyond that, the slice itself must reveal the mismatch.
A decoder in every remux would cost several times the remux. The one H.264 decoder in Go that I examined, hi264, does not validate
its input. So package h264 parses slice headers, and the first bytes of each CABAC I frame: with wrong contexts the macroblocks soon
predict from outside the picture. Encodes then bisect the keyframes for the change.

Detected among 30 real 1080p keyframes of 107 kB on average, with no false alarm:

| Bytes parsed | Time | QP 1 or 5 off, no 8x8 transform | CAVLC | Other size |
|---|---|---|---|---|
| 256 | 0.2 ms | 30 | 21 | 5 |
| 1,024 | 0.4 ms | 30 | 30 | 21 |
| 4,096 (chosen) | 1.2 ms | 30 | 30 | 29 |
| All | 28 ms | 30 | 30 | 30 |

- Of 71 files with 8,316 slices, mostly test data of mp4ff and hi264, it rejected slices only in 3 encrypted ones.
- My first parser accepted a slice at its first I_PCM macroblock, and missed 9 of the 30 CAVLC frames at any length.
- With another weighted prediction flag, all headers of a GOP could still parse. The alignment bits after them reveal that.
- Not detected: another scaling matrix, chroma offset or implicit weighting, and another initial QP with CAVLC.
  [inherited-parameter-sets.md](inherited-parameter-sets.md) covers those.

## Large titles
Each known fault was put in the middle of a 2-minute, 75 MB title, in MP4 and Matroska. A comparison of packet hashes reports replacements as
missing packets or other frames, so those were compared as signals: every frame had at least 37 dB, and the audio followed the sweep except within
0.1 s of the source's own splices. These titles, and variants with a varying frame rate, showed two more faults:

- **A switch shifted the timeline of hls.js.** It derives a new offset whenever the timescale differs from that of the first segment, and its
  estimate includes the reorder delay. Starting on a rendition and switching after every one or two segments, ordinary B-frame originals had gaps
  of 67 to 160 ms in 4 of 4 runs, and never ended. Starting on the original hid it. With the renditions' timescale, 44 of 44 runs on 11 titles had
  one buffered range and ended. An original of f3079a9 keeps its timescale, because its digests depend on it.
- **MP4 ended at the sum of its sample durations.** With B-frames at a varying rate, frames are presented up to 2.5 s later. They were cut off
  in a title without audio, and otherwise cost the title its original.

## Colours
Green 160 in BT.601, as drawn to a canvas:

| Description | Chromium | Firefox |
|---|---|---|
| Only in a `colr` box, my first fix | 160 | **136** |
| Only the matrix in the SPS | **135** | 160 |
| Complete in a rewritten SPS, and `colr` (chosen) | 160 | 160 |

Firefox draws full-range video to a canvas as limited range, whatever describes it. Its screen [is right](bugs/known-limits-of-media.md).

## B-frames at low frame rates
hls.js ignores the edit list, so it expects each segment two frames late. Its tolerances are 0.2 to 0.25 s. Of 54 titles at 1 to 8 fps:

| Timing | Result |
|---|---|
| Edit list (f3079a9) | 7 had a gap or did not end, and 23 more loaded segments twice |
| Edit list, short segments merged (one title) | No gap, but no end. Wrong guess: that only segments shorter than the delay fail |
| No edit list, decode times moved earlier | All ended, and 9 loaded segments twice |
| The same, and the last picture keeps its duration (chosen) | All 54 without an error. A seek in Chromium can show a neighbouring frame until the next is due |
| The same, and no duration exceeds the time on screen | All 54, but Firefox stalled at the first segment boundary, and Chromium's seeks were still inexact |

Negative composition offsets would keep every duration, but ffmpeg then plays the video two frames late.

## More formats
`TestBrowsersPlayEveryFormatOfOriginal` checks frames, colours and shape after seeks, in hls.js and Shaka on Chromium and hls.js on
Firefox. In one extra run, native HLS in Chromium passed all 18 titles and video.js 17: it played on after a seek in the slides.

- Firefox failed this test once with `avcodec_send_packet error: End of file`, at a seek. 300 more plays of that title did not repeat it, and
  [a Vidstack issue](https://github.com/vidstack/player/issues/1733) reports it for another stream. The cause is unknown.
- **Rotation.** Firefox showed a wrong picture after a switch between a rotated original and a rendition, so no playlist has both.
  [An Immich issue](https://github.com/immich-app/immich/issues/30010) reports that WebKit's HLS ignores the matrix, so it gets renditions.
- **Long GOPs.** An aligned segment of 50 s would wait for 25 encodes, so these originals are also listed alone.
- **Baseline without `constraint_set1_flag`** was the only reason for which ordinary files had no original. It is now accepted unless a PPS
  has slice groups or redundant pictures.
- **An edit that starts within a GOP** was not built. Its first segment would be a replacement, which starts slower than a split encode.

Playable H.264 in MP4 and Matroska with an average under 8 Mbit/s:

| Files | With an original before | Now |
|---|---|---|
| Ordinary: all in seven public repositories of demos and documentation (Intel, two of MDN, MoviePy, Nerfies, MediaElement, MMAction2) | 73 of 82 | 82 of 82 |
| Test suites of AndroidX Media and Mediabunny | 83 of 103 | 83 of 103 |

The first row chose the change, so it is no held-out measurement.

### HEVC, VP9 and AV1
Not built. A static playlist had such a variant of 2 Mbit/s first, and H.264 of 0.3 Mbit/s after it. Exact frames after four seeks, in one run each:

| Player | H.264 (control) | VP9 | AV1 | HEVC |
|---|---|---|---|---|
| hls.js and Shaka in Chromium | 4 | 4 | 4 | Not selected |
| hls.js in Firefox | 4 | 4 | 4 | 4 |
| Native HLS in Chromium | 4 | **0: it switches up, and stops** | **0** | Not selected |

video.js never left the low variant. At 1 Mbit/s every player moved to H.264; I had guessed that hls.js would keep its codec. So VP9 and AV1 would make
the default playlist worse, and only one tested player takes HEVC. A replacement would also need an encoder for the track's codec, and workers have only
x264. Without one, an unseen open GOP, which x265 writes by default, stops the player.
