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

## After the changes at the limits

Three alternating runs of each commit on 32 cores. Each commit ran its own generator, and built its own index. Encodes had the command above, with 34 viewers at a load of 0.82 and a peak of 0.86.

| Encodes, s | 15d1f199 | 01c9fd43 |
|---|---|---|
| Indexed: p99 of the cold must wait | 1.74, 1.94, 1.64 | 1.77, 1.71, 1.83 |
| Unopened: the same | 1.97, 1.92, 1.77 | 2.14, 1.99, 1.98 |
| The longest wait | 2.28 | 2.33 |

All three unopened runs lie above the release's range, by less than its width, and they waited longer for the host's cores. A small cost is not excluded.

Originals had `originals --seed 6173 ... -- --original-digest-only`. Long titles: `--viewers 800 --seconds 40 --arrive-within 15s --title-duration 3h --cores worker=12,gateway=1,store=8,tools=4`, indexed,
with a `--clip` of 0.3 Mbit/s and 2 s GOPs. That case was chosen to show a fixed bug. Short titles: the command above with `--prepare none`.

| Range of three runs | Long: 15d1f199 | Long: 7cbaf919 | Short: 15d1f199 | Short: 7cbaf919 |
|---|---|---|---|---|
| Late waits | 894 to 1,021 | 0 | 0 | 0 |
| Cold seek p99, s | 26.9 to 27.1 | 0.17 to 0.21 | 0.46 to 0.52 | 0.49 to 0.54 |
| Cold must p99, s | 23.1 to 25.6 | 0.17 to 0.20 | 0.44 to 0.46 | 0.48 to 0.53 |
| Cold must waits | 13,761 to 14,055 | 4,784 to 4,788 | 2,682 to 2,697 | 1,042 to 1,076 |
| Median of all must waits, ms | 146 to 164 | 1 to 2 | 57 to 59 | 1 |
| Commits for each viewer-second | 0.55 to 0.58 | 0.75 | 0.70 | 0.82 |
| Read ratio | 1.70 | 1.98 | 7.12 to 7.15 | 7.22 to 7.36 |

Remuxing ahead probably causes the further commits and reads, and leaves only the slower waits cold. In these runs of 30 to 40 s, the segments that are ahead at the end weigh more than in a long one.
