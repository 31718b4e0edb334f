# Any ordinary file: timestamps and colour

## Problem
Each segment is encoded by a process that has seen nothing else of the title, yet must continue the previous one to the frame
and the sample. To find the failures, 115 generated sources (20 s, with a clock in the picture and a tone with markers) were
encoded segment by segment and decoded again. The first version failed on 14 of them. The project's `TestTiming` keeps each kind.

## Failures and fixes
| Source | Symptom | Fix |
|---|---|---|
| TS or VOB with a jump or a splice (4 files) | 10.4 s title, or thousands of seconds of still picture | Shift PES timestamps while the source is read |
| H.264 with B-frames in AVI (2) | Video 80 ms late | AVI has no PTS: subtract the reorder depth |
| AC-3 in VOB | 64 ms dropout | One timestamp was a frame off. A small jump now needs a second frame to confirm it |
| PQ | Filter error | `lutrgb` evaluates all 65,536 inputs of a 10-bit format: clamp |
| 16 kHz WAV (found later) | Error of 0.45 at boundaries | After a seek, PCM frames start anywhere, so they must not be snapped to a grid |
| TrueHD in Matroska (found later) | Phase steps | 40-sample frames are finer than the 1 ms time base: snap to the grid of sync frames |
| MJPEG, DV | Every seek retried | The demuxer rounds to the nearest frame: seek 1 ms earlier |

Three of the 14 were faults of the generated source (two fail the checker when played directly; one changes its level). Three took longer:

| Source | Cause | Fix |
|---|---|---|
| Matroska with negative block timestamps | ffmpeg reports them as unknown and counts the audio from 0, so it was up to 3 s out of sync | The index reads the starts from the first blocks, and shifts each excerpt by whole seconds |
| Irregular PCM in Matroska | Timestamps are rounded to 1 ms, and there is no frame grid to snap to | Subtract the byte count from each timestamp in the window plus 2 s on each side, and take the middle of the range of residuals |
| DVD LPCM | A PTS belongs to the first frame that starts in the packet, up to 500 samples after its first byte. 24-bit packets also split sample blocks, so a seek decodes noise | Demultiplex in Go. The packet with the smallest residual within 6 s starts with a frame, which gives both time and alignment |

Two first guesses were wrong: that only counting from the start recovers sub-millisecond positions, and that LPCM timestamps drift
by 0.3%. The error is a sawtooth, with a period of 5.3 s for 16-bit stereo, which sets the 6 s margin. A real disc was not available.
A 36 s source then showed noise from 8 s on in 24-bit mono: every packet but the first starts in the middle of a sample pair, which
no timestamp reveals. There the alignment with the smoother high byte is chosen.

## Discontinuities
| Option | Result |
|---|---|
| ffmpeg's own correction | Needs sequential reading, and `-copyts` turns it off |
| Serve each continuous range as its own file | A segment across a splice needs two inputs |
| Patch timestamps in the byte stream | Chosen: probing, seeking and duration then need no special case |

Where two recordings were joined, their audio overlaps by the priming and still clicks once at the join.

Jumps are found by sampling 33 offsets and bisecting ranges whose duration does not fit their size. Headers are recognized by start
code and marker bits alone. The estimate of a false match was 2^-36 per audio byte, and the first 20 s file contained one: an AAC
frame can end in `00 00 01 C0`, and the next ADTS header parses as an MPEG-1 packet. Compressed data is not random. A sync word
in the length field now rejects the match.

## Frame selection
Rounding source timestamps to the nearest output frame puts every second frame of 60 fps video exactly on a tie, which Matroska's
milliseconds then break at random. Each output frame instead shows the picture at the middle of its first source frame.
Rates above 45 fps are divided to about 30, which halves the encode. Low rates are kept down to one frame per segment.

## Tone mapping
The usual `zscale` and `tonemap` chain is not available: conda-forge's ffmpeg has no `zscale`. A 3D LUT would need a file. The chain
used has only built-in filters: scale first, a per-channel curve as a 10-bit `lutrgb`, then `colorspace` for the primaries. An orange
patch encoded as BT.601, full range, BT.2020, PQ and HLG comes out within 3 of 255 levels of BT.709 with ffmpeg 5.1 and 9.0.

## Starts that ffprobe misreports, and unusual matrices
With `-skip_frame nokey`, ffprobe never learns the reorder depth of H.264 without B-frames in Matroska, and takes its start from a later
packet or another stream: 2 to 4 s were dropped. Missing decode times now make the probe repeat without skipping. Generated files with late
audio showed the same symptom for MPEG-2 in NUT and H.264 in ASF, so outside MP4 the first keyframe now defines the start.

The filters of ffmpeg 7 reject the matrices 8 and 10 to 15, which `setparams` now hides. It rejects 3 before any filter, and `-colorspace` does
not help, so that failure is retried with a bitstream filter.
