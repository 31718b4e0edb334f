# An independent test of the frame grid, the packet index and the subtitle and audio fixes

A model that had written none of this code played sources with coded frame numbers on `playhead up`, from the last segment to the first.
It compared them with a sequential decode, and compared versions across an upgrade from c36299b and `playhead index`.

## Faults and fixes

| Fault | Cause | Fix |
|---|---|---|
| A job missed a drop at its first frame, and every drop at a divided rate | Its decoder gets neither the frames before the keyframe nor hidden B-frames | Jobs of Matroska check the times of the blocks. All jobs check one output frame past their end |
| 4 of 16 sampled pulldown TS lost their last frame | The nominal rate is 59.94, so the sampling time is a quarter frame early, and the frame is due after the rounded duration | The probe fits the last timestamps that it reads anyway. A job also checks the end of the title |
| All 8 constant lectures of 10 to 15 fps over 64 MiB got a new version, with two or three times the frames | Their rate was multiplied for a faster passage that they might have | The limit is 10 fps again. A job that meets such a passage starts a new version |
| Raw H.264 or HEVC copied into MP4 lost up to two frames, and ran ahead of its audio | ffmpeg writes an edit for a reorder delay that the timestamps lack | A patch starts that edit at 0 |
| H.264 with B-frames copied into AVI lost one of its last frames | AVI gets two ticks a frame, and ffmpeg spaces flushed frames by one | `FlushedFrameDuration` |
| Such an AVI that was cut within an intra refresh was one frame late, and lost its last | The probe decoded no frame, so ffprobe guessed the reorder depth | It repeats without skipping frames. Without B-frames, such cuts were already right |
| Field-coded H.264 in MP4 and Matroska lost the last frame of every segment: 16 of 760 | The time range ended between the two packets of a frame | It extends by one field |
| `\h`, `\N` and `\{` were text in WebVTT | ffmpeg leaves them there too | The rule of SubRip applies |
| Stereo in 8 channels of WavPack was 9.9 dB too quiet | It did not count as a master | It does, as does TTA |
| MPEG-PS with a pause warned of missing timestamps although every frame had one | Only the pause was tested | The scan records whether one is missing |

## Options for the drop at a job's first frame

- Starting one frame earlier decodes a whole further GOP whenever a segment starts at a keyframe. Not built.
- Decoding one frame later would make a segment depend on the next keyframe's chunk. Not built.
- The Matroska search has already read the headers of 16 later blocks, and ffmpeg's own demuxers read on until the filters end. So the
  earlier job finds the drop without a further read. The later segment can be published first, but no version gets both.

My first rule for divided rates trusted the nominal rate. One late frame made ffprobe report 100 fps for 25 fps, and so excused its own drop.
The median of the first intervals decides now.

## What held

- No 410 and no new version, through the upgrade and the index, for sources over 64 MiB: phone MP4 and MOV with jitter, OBS Matroska at 29.97
  and 60 fps (also with 10% skipped frames, and truncated), DVB at 25i and 50p, ATSC, M2TS, VOB, MXF, field-coded TS, captures that are cut
  at both ends, and captures with lost or repeated packets.
- Ten sealed MPEG-TS, M2TS, VOB and MXF titles gave the same frames and audio with and without the packet index, in 8 segments each.
  With chunk 17 missing before the index pass, the segments beside it were refused and the later ones matched. Two field-coded titles then
  repeated their last frame, and the first 50 ms of the audio of one cut capture differed.
- Five looped Matroska files lost no frame. The four that were indexed kept their version.
- Start timecodes in MXF, MOV, MP4 and Matroska, also NTSC. Ten irregular timing lines. Unused channels of PCM, FLAC and SMPTE 302M.

## Left as it is

- Two faults were left at first: [stereo in lossy surround](bugs/stereo-in-surround-is-quiet.md) and [a backslash in a name](bugs/backslash-in-subrip-name.md).
- H.264 samples with only an SEI message raise the rate. That repeats frames, and loses none.
