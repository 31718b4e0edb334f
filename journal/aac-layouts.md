# Finding the channels of a raw AAC frame

## Problem
MP4 and Matroska state one AAC configuration. A stream copy of a broadcast keeps frames with other channels, and nothing in the container marks them.
The first element and the size of a frame distinguished only stereo from the rest, and so [wrong audio was copied](bugs/originals-copied-other-formats.md).

## Options

| Option | Result |
|---|---|
| The first element and the size | Mono, 3.0, 4.0, 5.0, 5.1 and 7.1 all start with a single channel element. 5.1 at 192 kbit/s is no larger than mono |
| The ADTS header | Only MPEG-TS has one, and encoders misstate mono and stereo in it |
| A decode | A remux has no child process. Encodes used ffprobe to tell mono from 5.1, and knew no other layout |
| Parsing the frame, with one lookup table for each codebook | Exact. 59 MB/s: the tables of up to 512 KiB miss the cache |
| The same with a first table of 9 bits | **Chosen.** 98 and 101 MB/s in two runs |

The figures are those of `go test ./internal/media/audioframes -bench ParseLayout`, for stereo at 128 kbit/s on a busy Intel Xeon virtual machine.

An element does not state its length, so the parser follows every section, scale factor and codeword. It needs only the length of each codeword, its sign bits and its
escapes. Those tables of ISO/IEC 14496-3 were derived from the arrays in the installed libavcodec, by a script that also checked that each code is complete and ordered by length.

## Consequences
- Encodes give each frame an ADTS header with its layout, and a program config element if ADTS has no code for it. The positions of such channels are a guess.
  The run of ffprobe, and the repetition of a job after a decoding error, are deleted.
- A frame that does not parse is not copied, so most damage in AAC no longer reaches a player.
- Parsing only some frames of stereo would have saved most of the cost, and missed that damage.
- The probe of a cached source of 8 to 64 MiB parses every 16th frame, so that its first play does not wait for all.
- Only ffmpeg's encoder was available for tests. A coupling channel counts as damage, and costs an encode.
- No frame states its sample rate, so a change is [inferred from timestamps](bugs/aac-change-without-configuration.md).
