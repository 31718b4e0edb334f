# An independent test of pairs and the new originals

The tester is a model that wrote none of this code. All runs used real processes on four shared cores, with generated clips of 24 to 90 s in a local directory.

## What held

| Run | Result |
|---|---|
| 16 titles: H.264, HEVC, VP9, AV1, Opus, surround AAC, slides, indexed MPEG-TS, two audio tracks, GOPs of 1 to 300 frames, late, short and interrupted audio | Copied video decoded to the source's frames. Copied audio had the source's packets within 1 ms, without a gap at any cut. Beside a splice the offset reached 6 ms, and 37 ms in MPEG-TS |
| 24 clients for 45 s on 48 or 49 sealed and plain titles, in each storage mode. Two gateways, mutual TLS, a 30 MB cache, and a worker killed or paused every few seconds | 6,725 bodies matched their digests and all other bodies of their segment, and 1,205 ranges matched those. 754 aborts, 685 HEAD requests and slow readers changed nothing. Two requests answered 503 |
| `ready_until_s` at split pairs, from two gateways | No segment before it waited for an encode |
| A purge | Both gateways answered 410 for video and audio, and the new version was exact |
| A digest-only store of c36299b with half of each original missing: upgraded, played, indexed and restarted | All 359 stored URLs kept their bytes. Of 263 missing ones, 235 had the bytes that c36299b gives them. The other 28 were slides, whose new version the changelog announces |
| A chunk deleted, altered or swapped after digests were committed, in H.264, HEVC and VP9 | Only its own segments answered 422, and committed ones had their bytes again after the restore |

## What was fixed

| Fault | Fix | Test |
|---|---|---|
| Five lost packets of Opus or surround AAC within 2 s superseded the version. That included H.264 titles of c36299b, which had only gained the copy | Gaps of whole frames become silence. They may follow at most a third of the frames, because half the sample rate looks the same | `TestLostPacketsOfOpusOrSurroundAudioKeepTheVersion` |
| The demand for a replacement outlasted its failure by 10 s. Three segments whose chunks were restored meanwhile became permanent encodes (42 dB) | Only a request that has ended leaves its demand | `TestDemandForAReplacementOutlastsATimeoutButNotAFailure` |
| An original with an average of 3.5 Mbit/s and a peak of 14 was listed with only 360p. At c36299b that title had every rendition | Above a peak of 8 Mbit/s, every rendition that saves bandwidth is listed | `TestOriginalWithAHighPeakKeepsTheRenditionsBelowIt` |
| `warm` omitted the encoded audio, and some renditions, that ffmpeg and televisions get instead of HEVC, slides or a high peak | Its default covers both playlists | `TestDefaultEncodesServeThePlayersThatGetNoOriginal` |

The last two were found by reading the code, and shown only in their tests.

## Open

**Slower seeks beside a new original with long GOPs.** Seconds for the cold 720p segment of the default playlist at three positions, with 10 s GOPs of 720p, one worker with four slots:

| Source | c36299b | Now |
|---|---|---|
| HEVC at 2.5 Mbit/s | 0.45, 0.44, 0.58 | 1.39, 1.43, 2.00 |
| H.264 at 12 Mbit/s | 0.64, 0.72, 0.89 | 1.89, 2.28, 2.48 |

The renditions are aligned, so one segment is five encodes. Renditions on the grid [froze a switch for 6 s](original-codecs.md#fallback), and a gateway cannot tell
whether a script will decode the original. `encoded.m3u8` is on the grid, and ffmpeg's user agent got those renditions.

**A gained HEVC original can cost a stored version.** One open GOP in the middle of a Matroska file superseded a version of c36299b. Its stored URLs kept their bytes, but missing ones
answered 410. In MP4 the probe found that GOP, and refused the original. Gaining no such original would prevent it, at the cost of an encode for every viewer of every stored HEVC title.

## Not tested

Browsers and devices, S3, titles over 64 MiB, and restores of the store.
