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

## Fixed later

**Slower seeks beside a new original with long GOPs:** see [long-gop-fallback.md](long-gop-fallback.md).

**A gained HEVC original could cost a stored version.** One open GOP in the middle of a Matroska file superseded a version of c36299b. Its stored URLs kept their bytes, but missing ones
answered 410. In MP4 the probe found that GOP, and refused the original. The same held for any gained track that no encode can replace, such as Opus.

| Option | Result |
|---|---|
| Gain no such track | An encode for every viewer of every stored HEVC title, until a purge |
| Withdraw the track within the version | Not built: gateways and workers cache manifests, which so far only gain tracks |
| Check the packets in the scan of the index pass | Not built: a second copy of each codec's checks |
| **Build every segment with the remuxer first** | Chosen. Up to 64 MiB the upgrade's probe does that, and above it the index pass, which then reads the source again. Not timed |

A new version still samples, since it has few encoded segments to lose. `TestGainedOriginalWithAnOpenGOPKeepsTheStoredVersion` covers both sizes.

## Not tested

Browsers and devices, S3, titles over 64 MiB, and restores of the store.
