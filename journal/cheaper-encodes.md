# Quantizers without look-ahead, and less deblocking

With a [resident encoder](resident-encoder.md), libavcodec took 41% of a saturated worker and x264 35%. A change became a default only if mean
SSIM lost at most 0.001 and VMAF 0.5, bytes stayed within 5%, and the SPS and PPS stayed the same.

Figures are means of five 1080p clips (animation, pan, phone, slides, street) against CRF 23 with VBV, at 720p unless stated. VMAF samples every
seventh frame. The constants were fitted to these clips. CPU ratios are from single runs on a loaded machine.

## Rate control
CRF and VBV analyse each frame at half resolution. Constant QP omits that, but has no macroblock tree, adaptive quantization (AQ) or cap.

| x264 alone, single segments | CPU | Bytes | SSIM | VMAF |
|---|---|---|---|---|
| CRF with `me=dia` | 1.01 | 1.00 | 0.0000 | 0.0 |
| CRF with `mbtree=0:rc-lookahead=0` | 1.07 | 1.64 | +0.0030 | +2.0 |
| QP 26, keyframes 21 | 0.74 | 1.08 | +0.0003 | +1.2 |
| **QP 28, every fourth frame 24, keyframes 21** | 0.79 | 1.04 | +0.0002 | +0.7 |
| That with AQ 0.3 for each macroblock | 0.71 | 1.04 | +0.0001 | +0.4 |
| That with `partitions=none` | 0.81 | 1.02 | -0.0004 | +0.5 |
| That with `no-deblock` | 0.78 | 1.06 | -0.0014 | +1.0 |
| That with `subme=0` | 0.69 | 1.52 | -0.0010 | +0.6 |

The guess that SSIM needs AQ was wrong: a much finer keyframe recovers most of it. x264 offers AQ without the analysis only in a second
pass, here from an invented statistics file. That gained too little to keep.

- **Cap.** The quantizer rises with the fullness of a leaky bucket. Slopes of 12 and 16 cost parts of 6 frames 0.6 and 1.9 VMAF against 8. A frame
  that would overflow is discarded, and x264 restarts there with VBV and the rest of the buffer, so `BANDWIDTH` still holds. The keyframes of
  6-frame parts overflowed in three of five clips, so parts under 0.4 s use VBV from the start.
- **Contrast.** Five other clips (a gradient, grain, a 1.2 Mbit/s source, two later passages) failed in runs: SSIM -0.0013 with 0.77 of the bytes.
  One offset for each frame, from the variance of an eighth of its macroblocks, gave -0.0008 with 0.87. Those clips were then part of the fit too.
- **Failed.** An offset from the size ratio of P-frames to the keyframe raised slides from 1.14 to 1.28 of the bytes, with the same means.

## Decoder
| Frames without deblocking | Job | CPU | SSIM | VMAF |
|---|---|---|---|---|
| All of the pre-roll | Single segments, GOPs of up to 250 frames | 0.96 | -0.0013 | **-1.8**; animation -4.6 |
| The same without keyframes | The same | 0.96 | -0.0011 | -1.7 |
| B-frames of the pre-roll | The same | 0.99 | 0.0000 | 0.0 |
| **Frames that nothing refers to (chosen)** | Runs | 0.98 | 0.0000 | 0.0 |
| All B-frames | Runs | 0.97 | 0.0000 | -0.1 |

The first was expected to cost 0.2 VMAF, but the error accumulates over a long GOP. The commit "Deblock the pre-roll again" removed it. The
last row would drift in the same way in a source that has only B-frames.

Nothing exact shortened the pre-roll, which already omits the frames that nothing refers to. The decoder's profile is flat, with no function
above 14%, and `enable_er=0` and `flags2=+fast` gain nothing.

## Result
By itself, the rate control saves 15% of a run's CPU, and 11% for single segments with long GOPs. With the decoder's change:

| Job | Bytes | SSIM | VMAF | Bytes of single clips | Worst clip: SSIM, VMAF |
|---|---|---|---|---|---|
| 720p, runs | 0.99 | -0.0007 | +0.1 | 0.77-1.10 | -0.0022, -1.4 |
| 720p, single segments | 1.04 | 0.0000 | +0.5 | 0.81-1.17 | -0.0016, -1.1 |
| 720p, 4 parts | 1.02 | -0.0003 | 0.0 | 0.90-1.09 | -0.0008, -0.8 |
| 360p, single segments | 1.03 | +0.0001 | +0.4 | 0.89-1.11 | -0.0006, -0.6 |
| 1080p, single segments | 1.01 | -0.0004 | +0.3 | 0.78-1.15 | -0.0016, -1.0 |

Only the means meet the limits: animation gets fewer bytes and loses quality, and slides get more. `--prefer-quality` restores the earlier output.

## Scaler, weighted prediction and short parts
A profile with Debian's static libraries, which have symbols, gave 40% to x264, 40% to the decoder and 8% to zimg for a 720p run.
Variants shared one core of a loaded Zen 5, once each, on the five clips. Quality is against `--prefer-quality`.

| Step | Gain by itself | Bytes, SSIM, VMAF |
|---|---|---|
| Before, 720p runs | | 0.99, -0.0005, +0.1 |
| An 8-bit bicubic resizer in AVX2 | **None.** It waited for memory, and zimg uses AVX-512 | 0.99, -0.0005, +0.2 |
| It prefetches the next rows during the horizontal pass | 9.1% of the samples become 6.6% at 720p, and 11.0% become 6.3% at 360p | The same |
| It uses `VPERMB` and `VPDPBUSD`; processors without them keep zscale | A 720p luma plane takes 0.44 instead of 0.86 ms | The same |
| `weightp=0` | 5% at 720p and 1080p, 3% at 360p | 1.00, -0.0005, +0.2 |
| **All of these** | **9% at 720p** | |

Wrong guess: that constant QP had removed the analysis at half resolution. Weighted prediction keeps it. It is also a flag in the PPS of stored init
segments, so the encoder sets that flag and inserts four bits of default weights into each P slice header. A second kind of init segment would not have
helped stored titles. The animation takes 9% more bytes without weights.

Six further clips, which no constant was fitted to in this form, are re-encodes of other files of the same test media: Big Buck Bunny and five camera recordings.

| Runs | Bytes | SSIM | VMAF | Bytes of single clips | Worst clip: SSIM, VMAF |
|---|---|---|---|---|---|
| Six further clips, 720p | 0.99 | -0.0006 | +0.3 | 0.75-1.11 | -0.0011, 0.0 |
| The same, 1080p, with a quantizer lower by 0.12 | 0.96 | -0.0009 | +0.3 | 0.68-1.17 | -0.0017, 0.0 |
| The five clips, 360p, with a quantizer higher by 0.2 | 1.00 | **-0.0012** | 0.0 | 0.91-1.05 | -0.0038, -1.1 |
| The same with one base quantizer for all sizes (chosen) | 1.02 | -0.0008 | +0.1 | 0.92-1.10 | -0.0038, -1.1 |

| Failed | Result |
|---|---|
| No deblocking of P- and B-frames for 360p | 12% less CPU, but -2.4 VMAF: shrinking does not hide the drift |
| `partitions=none` | 2% less CPU, SSIM -0.0012 |
| A contrast slope of 0.9, to help animation and slides | Animation gains 0.1 VMAF, and slides lose 3% of their bytes, but the six clips fall to SSIM -0.0009 |
| Avoiding the restart with VBV: a second try at a large keyframe, and a floor on the quantizer from the last P-frame's size, from a mean of sizes, or from a steeper slope | The first 2 s of the phone clip overflow the buffer at 1080p. Their parts take twice the usual time, and two or three of four still overflowed. The clip lost another 0.004 to 0.006 of SSIM |
| The controller in parts of 6 frames, whose keyframe borrows 3/4 of the later frames' bytes (3a9ccec, reverted) | With the resizer, 103 instead of 129 ms at 720p, within the limits. But 1080p overflows in the middle of a part: SSIM -0.0026 and VMAF -0.9, and -5.1 for the street clip. Noise reached 2.18 times the nominal rate, where `BANDWIDTH` allows 2.2. Borrowing 1/4 gave SSIM -0.0013 at 720p |
