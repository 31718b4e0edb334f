# A scan requested a missing chunk for each block before it

**Found by** the developers (models).

**Symptom.** Matroska of 23 MB with a missing chunk started after 3.05 s, in an S3 mock with 20 ms of latency.

**Cause.** Within 128 KiB of the chunk, `container.Reader` tried its read-ahead again for each header. Each failure takes several requests.

**Fix.** The reader remembers the range of the failed read-ahead. The title starts after 0.8 s.

**Test.** `TestReadAheadIntoAMissingChunkIsNotRepeated`.
