# What the fixes after 15d1f199 cost

Earlier fixes had made unopened titles 20 times slower, unnoticed. So these were compared with 15d1f199 on an otherwise idle virtual machine
with 32 AMD EPYC cores, in three alternating runs of each commit. Each commit ran its own `playhead-bench`. No wait was late, and no promise was violated.
**No wait has changed by more than the spread between runs.**

## Originals, at 9fd310d5

`playhead-bench originals --viewers 300 --seconds 30 --arrive-within 10s --title-duration 10m --prepare copy|none -- --original-digest-only`

| Range of three runs | 15d1f199 | 9fd310d5 |
|---|---|---|
| Indexed: p99 of the cold must wait | 0.190 to 0.193 s | 0.191 to 0.193 s |
| Unopened: the same | 0.473 to 0.606 s | 0.479 to 0.490 s |
| Unopened: p99 of the cold seek | 0.500 to 0.674 s | 0.504 to 0.518 s |
| CPU time of both modes | 409 to 460 s | 395 to 400 s |

9fd310d5 precedes the later fixes, among them the limits for stalled titles, so their cost for originals has not been measured in this way.

## Encodes, at 798398cd

`playhead-bench encodes --seconds 45 --title-duration 10m --seed 7 --prepare copy|none`, with one `--calibration` file and ffmpeg 5.1:
30 viewers on 26 slots, at a load of 0.82 with a peak of 0.87. Each p99 rests on 140 to 218 waits.

| Range of three runs | 15d1f199 | 798398cd |
|---|---|---|
| Indexed: p99 of the cold must wait | 1.69 to 2.02 s | 1.60 to 1.82 s |
| Indexed: the longest | 1.76 to 2.07 s | 1.63 to 2.00 s |
| Unopened: p99 | 1.77 to 2.00 s | 1.86 to 1.97 s |
| Unopened: the longest | 1.86 to 2.26 s | 1.91 to 2.18 s |

Indexed titles took 0.74 to 0.76 of their reference slot time, against 0.84 to 0.89. The runs of 15d1f199 also waited longer for the host's cores, and the cause was not isolated.
