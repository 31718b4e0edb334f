# Target duration, declared bandwidth and IDR identifiers

## Target duration
Each media playlist had its own target duration: 8 for an original beside 2 for its audio, which RFC 8216, section 6.2.4, forbids.
Also, a cold segment can take 3 s, and AVPlayer abandons a slow request with error -12889. No Apple device was available, so the
evidence is from public bug reports and source comments:

| Report | Logged timeout |
|---|---|
| The tests of SuperPlayer, iOS simulator, 2 s segments | 2 s, then a new request |
| Two clients of on-demand transcoders, with 1 s and 10 s segments | 1 s and 10 s, then error -12880: the only variant is removed |
| Silo-Server/silo-apple, issue 76: segments that take 3 to 6 s to make | Not stated. Repeated timeouts stop the item |
| Other logs | 3.003 s, 5.84 s, 9.9767 s |

Most reports attribute the timeout to the target duration. **The fractional values contradict that:** a target duration is an integer, so
at least some versions derive the timeout from `EXTINF`. No report varies one without the other. A higher target duration may therefore
not help. A closed request stays demand for 3 s, so a retry finds its encode still running.

| Option | Result |
|---|---|
| **At least 6 for the whole title (chosen)** | Twice the 3 s budget. In VOD, hls.js sizes its buffers by the mean `EXTINF`, and Shaka uses the tag only to reload live playlists |
| 10, above the gateway's 8 s timeout | Not tried. It matters only under overload, and AVPlayer would leave a dead connection later |
| Headers before the encode ends, as AetherEngine sends them | Not built. `ETag`, `Repr-Digest` and the status are unknown until then |

## Bandwidth
An original of 0.73 Mbit/s declared 2.34. It was raised above the 1.76 Mbit/s bound of 360p, so that players would prefer it, and its
copied audio counted as 576 kbit/s, the limit of AAC. Players on links of 1 to 2 Mbit/s therefore chose an encode over a better copy.

Now the original declares its measured peak. If that is under the bound of the lowest rendition:

- Listing both unchanged makes players climb to 360p.
- Always omitting 360p leaves a slow link nothing to switch to.
- Chosen: 360p declares less than the original if it has under 60% of its pixels, or a cap under 75% of its bit rate. That is an
  estimate, which RFC 8216 allows for segments that do not exist yet. Otherwise it saves nothing, and the default playlist omits it.

Five synthetic signals (noise, pulses, sweeps, bursts after silence) gave at most 153 kbit/s in 2 s of 128 kbit/s AAC. It now counts as 192.

## `idr_pic_id`
x264 starts each encode at 0, so a part of one frame and its successor were one picture to a strict parser. The last sample of a part or segment,
if it is an IDR picture, now gets an identifier whose code is 8 bits longer. The rest of the slice header then needs no parsing.
A minimum of two frames for each part would not have covered 0.5 fps, or an aligned keyframe at the end of a part.
