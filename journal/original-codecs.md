# Originals of more codecs

## Problem
Only H.264 with stereo AAC in MP4 or Matroska had an original, up to 8 Mbit/s and with B-frames only from 10 fps on. Every other viewer cost an encode.

Worker CPU time in ms for each second of 1080p camera footage at 3 Mbit/s, with audio. Three runs on local files with `--original-digest-only`,
one slot and one thread, on a loaded machine. Each run fetched ten titles of 10 s as originals, and one as 720p. Probes are excluded.

| Source | Original | 720p |
|---|---|---|
| VP9 and Opus in WebM | 5.4, 6.0, 6.4 | 654, 678, 694 |
| HEVC and AAC in MP4 | 4.4, 5.0, 5.0 | 717, 731, 822 |
| AV1 and Opus in Matroska | 5.2, 5.3, 5.3 | 524, 554, 569 |
| H.264 and AAC in indexed MPEG-TS | 6.6, 7.7, 9.8 | 548, 683, 740 |

## The interface
A video codec has two methods: `configure` describes the stream once, and `convertPacket` checks each packet. An audio codec also builds
a silent frame. Timing, segmentation and reads are shared. A plan names its codec only if that is not H.264 or AAC, so stored plans are unchanged.
On a store that c36299b had filled in digest-only mode, all 38 URLs of seven titles kept their bytes.

MPEG-TS needed no new index pages. `mpeg.CopyIndex` scans the transport packets from a seek point, and a sample is the byte range of a PES packet.

## A segment that cannot be copied
| Option | Why not |
|---|---|
| Encode a replacement, as for H.264 | Needs three more encoders, all slower than x264, and `hvc1` allows no other parameter sets |
| Answer 422 | The title played before. By its documented behaviour, ffmpeg would skip the segment |
| Ask for a full probe, which repeats the check | The scan would need a second copy of each codec's checks, and any difference between the two would remain a 422 |
| Supersede the version, and store the cause (chosen) | Costs one 410 and the version's encoded segments, only for an irregular source over 8 MiB |

VP9 and AV1 rarely get there: their keyframes state the whole format, so a change of size is copied. Damage stays `source_damaged`.

## Fallback
Tested in Chromium 156, which decodes VP9, AV1 and Opus but not HEVC. Firefox 153 decodes all four.

- Wrong guess, from the code of its adaptation: that hls.js never leaves a codec. If no level of its codec fits, it takes the lowest of any, so the step down stays. It does not
  return, and the built-in player therefore gives all levels one codec set.
- Chromium's native HLS starts, switches the codec, and stops with `Video codec changes not allowed`. Its user agent is the browser's, but its
  requests have `Sec-Fetch-Dest: video`, a `Range` and an `Accept-Encoding` that ends in `*;q=0`.
- The other players that get only H.264 are listed by user agent, and only ffmpeg was run. An allowlist would have kept originals from every unknown client
  that follows RFC 8216. Safari, ExoPlayer and televisions were not tested.
- The renditions first stayed on the grid, so that a player without the codec would not wait for up to seven encodes at a cold seek. But beside AV1 with
  8 s GOPs, a switch then froze the built-in player and hls.js for 6.0 s. Two earlier runs had hidden that: libvpx had added keyframes to the clips.
  The renditions are now aligned as for H.264 (0.08 and 0.10 s), and the built-in player takes `encoded.m3u8` if it lacks the codec.
- In 8 of 40 runs on loaded cores, a paused seek to 17 ms before a buffered range of VP9 showed that range's first frame, one frame late. Chromium had
  not waited for the previous segment. That is probably its tolerance for any codec, but H.264 was not run so.
- hls.js chose encoded AAC over mono Opus. Wrong guess: that it prefers the codec, which `SCORE` did not change. It prefers two channels, so mono Opus
  is declared as stereo. It prefers stereo to surround too, so the built-in player asks for `audio=original`.

## Slides
[Six earlier timings](bugs/seek-shows-neighbouring-frame.md) failed for B-frames at low rates. Chromium needs the true duration of each sample, hls.js
a first decode time at the segment's start, and ffmpeg no negative composition offset. So the first samples must overlap, and the decode times end two frames early.
With one `moof` for each run of samples, Firefox had stopped at that gap at 1 fps.

The segment is now one `moof` with a track fragment for each run, and an empty one whose `tfdt` is the segment's end. The guess behind it was that Firefox
spreads the decode times of a `moof` up to its last `tfdt`. At 0.5, 1, 2 and 5 fps, all 21 seeks of each title showed the exact frame in hls.js and Shaka on Chromium
and in hls.js on Firefox, and each played to its end. That run started decoding a fixed number of samples early. A decode time now is the end of the previous
sample unless that would pass a presentation time, because Media Source Extensions take a step of over two durations for a discontinuity.
That rule passed again at 1 fps, and with two titles whose frames last 0.1 to 2.8 s.

## Stored titles
A later manifest of a version may add copied tracks. The encoded tracks depend on an original only through their aligned keyframes,
so a gained original has no aligned renditions. A new version would have aligned them, and discarded every encoded segment.

## The bit rate limit
The workers' limit decided for all viewers, at the probe. It now only bounds what is planned. A player that measures its link finds a heavier original at the end
of the list, and any client can state `max_bitrate`. Listing it first would stall the players that start with the first variant.

## Not built
- **Open GOPs of HEVC,** which x265 writes by default. Their leading pictures precede the segment's start, so a segment would not decode alone.
- **AC-3 and E-AC-3.** Neither browser here decodes them, so a copy could not be checked, and a gap needs a silent frame with a checksum.
- **Colours in the bitstream.** Firefox ignores `colr` and `vpcC` for HEVC and VP9, and showed untagged BT.601 green of 160 as 136. Only H.264 had its SPS rewritten, [until later](bugs/firefox-ignores-container-display.md).
