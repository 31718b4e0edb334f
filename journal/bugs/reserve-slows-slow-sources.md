# The reserve for further titles slowed a source with a high latency

- **Found by** a developer (a model), as a cost of [the reserve](many-stalled-titles-delay-others.md).
- **Symptom:** ten viewers played distinct titles in AES-GCM chunks of 8 MiB for 75 s, on one worker with two slots, from an S3 mock that took 2.8 s for each read.
  They played fewer segments than with 938a512, and waited longer.
- **Cause:** on such a source, the memory for slices in progress sets the throughput. The reserve took a quarter of it from titles that were already reading.
- **Fix:** `SliceHolder` has its reserve in addition to that memory.
- **Result:** four rounds, each with the three builds side by side on four cores. 97a6821 played 45 and 48 segments in two other runs.

  | Build | Segments | Longest wait |
  |---|---|---|
  | 938a512, without a reserve | 212 to 236 | 22 to 30 s |
  | Reserve within the memory | 196 to 229 | 28 to 35 s |
  | Reserve in addition | 229 to 274 | 22 to 29 s |

  On two workers of one slot, with 3 s for each read, three runs showed no cost of the reserve, or of b96833c: 76 to 90 segments, against 68 to 93 with 938a512 and 19 to 21 with 97a6821.
- **Cost:** a sixteenth of `--chunk-cache-bytes` more for reads in progress, which is 8 MiB by default.
- **Tests:** `TestExtraReserveLeavesTheCapacityToBusyKeys`, `TestReserveRemainsBesideAFullSetOfSliceReads`.
