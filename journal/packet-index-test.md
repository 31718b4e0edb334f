# An independent test of the packet index

The tester is a model that wrote none of the index. The machine was heavily loaded, so nothing was timed.

## Frames 15 late after a frame without a PTS
With ffmpeg 7.1, a job that passed a removed outlier in all-intra H.264 published all its later frames 15 frames late. ffmpeg 6.1, 8.1 and 9.0 did too.

From ffmpeg 6 on, a seek in an MPEG stream gave the stream analysis no decoder, so that it fixed no aspect ratio, and set `-strict 1`. H.264 that declares no
reorder depth is then delayed by the most that its level allows. A frame without a PTS gets the DTS of the packet that releases it, the next PTS looks faulty,
and libav uses the DTS from then on. `ffmpeg -strict 1 -i FILE -vf showinfo` shows it in 5.1 too. Interlacing and the index were irrelevant.

| Option | Result |
|---|---|
| `-fflags +igndts` | No change: libav infers the DTS again |
| `-bsf:v setts=pts=PTS:dts=NOPTS` on the input | Right times with 7.1, but ffmpeg 6 has no bitstream filters for inputs |
| **Keep the analysis, and take the aspect ratio from ffprobe** | Chosen. ffmpeg 6 and 7 already ran ffprobe. With 8 and 9, a job in which ffmpeg seeks now costs that process too |

`TestUntimedFrameDelaysNoLaterFrame` fails without the change under 6.1, 7.1, 8.1 and 9.0, but not under 5.1. The changes of the aspect ratio in MPEG-TS pass with all five.
A wrong guess: the removal of orientation messages also decodes strictly, but its copy fills in the missing timestamp first.

## A cluster
Ten sealed titles of 14 to 40 s with numbered frames and a sweep, in chunks of 1 MiB, with ffmpeg 5.1 and `--audio-copy-max-bitrate 0 --source-cache-bytes 21000000`:
interlaced H.264 with LATM, and with AC-3 5.1 across a wraparound; M2TS with DTS 5.1; MP2 in long PES packets; VOB with AC-3, DTS or H.264; and MXF with D-10, long-GOP
MPEG-2 or H.264. No encoder for HE-AAC was at hand. Segments were requested in random order.

| Case | Result |
|---|---|
| Intact | All ten kept their version, with the same frame numbers. The RMS difference of the audio was at most 0.0044 |
| A chunk deleted after the pass | No wrong frame or audio. Streams outside the index can lose every segment: LATM, and H.264 in MXF. The last video segment of one VOB was refused too |
| Deleted before the first probe (seven titles) | The segments on both sides play correctly. The MPEG streams get a new version from the pass |
| Deleted between the first probe and the pass | No wrong frame or audio. The title can stay without an index, and then any seek that meets the chunk is refused |

Two faults appeared:

- **LATM never used its index.** libav maps stream type 0x11 to no codec, so each job failed, logged a warning and let ffmpeg seek. The differential test
  thus compared a seek with a seek. LATM is no longer indexed, and `TestIndexedAudioNeedsNoSecondAttempt` checks the log for each codec.
- **A new version for a chunk that had not returned.** The pass recorded the chunk as unread, and a later job found it in the worker's block cache, so the
  title's URLs answered 410. The check now has its own cache. The cache of AES-GCM ciphertext had [the same fault](s3-client.md#a-missing-chunk-in-the-ciphertext-cache).

## The differences that the differential test had found
- **Seed 224** differs in one frame of the first differing segment, 178 or a repeat of 177. All others there are equal. That fits concealment.
- **Seed 167** is an offset of one DTS frame, 10.7 ms, measured against the sweep. It starts near 2.5 s with or without the index, and lasts until a job starts
  to decode after that point. The indexed job of 4 to 6 s does, and has the offset of the intact start again. The seek starts earlier and keeps the error, as does
  a run of four segments with either input. So the author's explanation holds, and the index gives the better result.
- **Seed 211** has 255 of about 312,000 samples that differ by over 0.02, with the largest, 0.11, in the last 10 ms. Neither track has an offset that the other lacks,
  to the resolution of one period of the sweep. The RMS limit of 0.02 is sound for offsets: one sample gives at least 0.0075 in a window, and more at the sweep's higher
  frequencies. It would miss a click of a few samples, which the former limit would have found.

## Correction: seeds 50 and 224
Seed 50 has no damage. `findPacketStart` takes the PCR bytes `47 e4 7e 00` for a transport header, so `SelectStreams` erases a PES header of the played program, and
the seek loses that frame. The indexed job is right. Seed 224 had the same cause, so "concealment" above was wrong.

| Option | Result |
|---|---|
| Take the earliest candidate | Not built. By arithmetic, the previous packet's payload forms a false header before about 1 PES header in 1,400 |
| Require a neighbouring sync byte | Not built. It would lose the packets beside damage, and consecutive PCRs repeat their high bytes, so they confirm each other |
| **Among several candidates take the one with most neighbouring sync bytes, and the earliest in a tie** | Chosen. A single candidate costs nothing. Both seeds pass, as does `TestSelectStreamsIgnoresBytesThatResembleATransportHeader` |
