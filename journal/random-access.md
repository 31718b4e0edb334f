# Random access must equal a decode from the start

## Problem
The filters repeat frames to fill a segment, so a decoder that drops, conceals or mistimes frames still yields the right count and
status 200. Two comparisons with a sequential decode exposed this: about 590 public test files, and seeded random sources.

## Faults
| Source | Cause | Fix |
|---|---|---|
| 30.006 fps | `fps:start_time` is rounded to microseconds, then down to a frame | Clamp early timestamps, and start at 0 |
| Open-GOP H.264, short job | At the end of its input ffmpeg 5.1 drops frames that it decoded before it output the keyframe | Decode at least 32 frames |
| False sync samples | The MPEG-4 and HEVC decoders output frames without references | Trust only the decoder's keyframe flag |
| 4:4:4 from x264 before build 151 | Only the first packet names the build | Pass `-x264_build` |
| PTS in decoding order | ffmpeg switches between PTS and DTS by a heuristic | Anchor on the first frame after B-frames, then count |
| Several frames in a program stream packet | Inferred times were off by up to 2.5 frames | Split and time the pictures in Go |
| Over 26.5 hours, or a late stream | ffmpeg analyses only the start, and unwraps once | Give it a byte range with shifted timestamps |
| Several programs | ffmpeg seeks by any program's clock | Erase the other programs' PES headers |
| MPEG-4 remuxed by mkvmerge | A Video for Windows track holds PTS, and the header only in its first packet | Rewrite the track entry |
| Open-GOP HEVC in MPEG-TS | A start between keyframes, where the order count passes 128, reorders all later frames | Find the keyframe in Go |

Only the random sources showed the last two: in 3 of the first 500 seeds, after every known input passed.

## Detecting damage
| Option | Result |
|---|---|
| `-xerror` | Not built: errors after a false keyframe or a seek would end the process too |
| Parse each codec's packets | Kept only for zero-filled packets |
| Read ffmpeg's log, from a marker that the first accepted frame prints | Chosen. The log pipe is drained before any output is used |

Transport and program streams are exempt, except for zero-filled ranges: a capture with one lost packet would otherwise stop playing.
Among the public files, the check refuses only encrypted ones and one with a truncated slice. Zeros follow that slice, and ffmpeg
rejects any padded packet, so padding is now repaired. That was expected to make the file play, and does so only for intact slices.

## Geometry
A letterbox (`scale` and `pad` with `eval=frame`) can copy every frame, so indexed H.264 and HEVC get it only if a keyframe of the job has
a new SPS. The piped header omits the container's crop and aspect ratio, because versions of ffmpeg apply them differently. With
ffmpeg 6.1 and 7.1 the filters never see a new pixel aspect ratio, in any of six filter orders tried. ffmpeg 9 stamps every frame with the
ratio from its stream analysis, unless that analysis has no decoder.

## Wrong guesses
- That the edit list caused the wrong frames of the public edit list sample. It was the short open GOP.
- That ffmpeg always uses the DTS once a PTS goes back. With one B-frame it infers DTS that are as faulty, and keeps the PTS.

## Cost
User CPU seconds before and after the main change, three alternating runs each, on a loaded machine:

| Work | Before | After |
|---|---|---|
| 10 probes of a 3-hour 25 fps MP4 | 1.25, 1.31, 1.47 | 1.41, 1.36, 1.43 |
| A probe and 5 segments, 1080p to 720p | 3.49, 3.56, 3.38 | 3.40, 3.46, 3.40 |
