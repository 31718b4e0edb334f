# How ffmpeg reads a source

## Problem
ffmpeg needs the plaintext of one source and must get nothing else. No other local user may get that plaintext, a failed
read must never look like the end of the file, and a 3-hour MP4 must not cost every encode its 15 MB `moov` box (330 ms).

## Options
| Option | Result |
|---|---|
| Temporary file, or tmpfs | Rejected: plaintext on a disk or in swap, and no random access without decrypting everything |
| Loopback HTTP with a secret URL | Rejected: the URL is in `/proc/PID/cmdline`, which every user can read |
| Loopback HTTP **proxy** with its password in `http_proxy` | Chosen for probes and unindexed containers. The environment is private. Any other HTTP URL that a file names also arrives at the proxy, which refuses it |
| Index at probe time, and pipe a small file with only the needed packets | Chosen for MP4 and Matroska. No socket, no container parsing, and constant arguments, which makes spare processes possible |
| Remux every container to one pipe format | Not built: it needs a table of every codec's private data. Writing the source's own container lets the `stsd` box or `TrackEntry` pass as raw bytes |

A demuxer allowlist excludes `hls`, `dash`, `concat` and `image2`, so a playlist is `unsupported_media` before it names anything.

## Read errors
The filters repeat the last frame and pad audio, so a broken input would produce a plausible but wrong segment. A read error
therefore cancels the process's context *before* the pipe or response closes, and output that arrives after the cancellation is
discarded. The first design recorded the error and checked it after the process exited, which is too late for a run that emits
segments as it goes.

## The indexes
- **MP4.** Pages of 8,192 samples, four varints each. Edit lists are not interpreted: the shift between the tables and ffmpeg's
  timeline is taken from the first packet that ffprobe reports. Tracks with several edits or sample descriptions, and PCM
  with one table entry per audio sample, are left to ffmpeg. mp4ff writes the output but does not parse sources, because decoding
  and encoding an `stsd` box again could change it for codecs that the library does not know.
- **Matroska.** The cues are the index. Without cues, clusters are bisected at encode time, so a probe never scans the file.
- **Anything that fails** on the indexed path is tried again with ffmpeg's demuxer and logged as a warning. The tests fail on
  that warning, so the fallback cannot hide a broken index.

## Wrong guesses
- `-nofind_stream_info` looked free: all sample files passed. They all came from x264, which declares its reorder depth. For H.264
  without that declaration, the decoder discovered the depth by dropping the second frame of every segment, and the `fps` filter
  hid the loss. `-strict 1` derives the depth from the level. `mp4_without_reorder_depth` fails without it.
- An MP4 sync sample is not always a point at which frames come out. With intra refresh the decoder withholds them, and padding
  the start showed a frame 2 s early. Only the start of a title is padded now.
- Without `-map`, ffmpeg 9 selects no H.263 stream whose size it has not analysed. ffmpeg 5.1 does.
- Treating every Matroska audio block as a keyframe gave TrueHD a phase step at segment boundaries.
