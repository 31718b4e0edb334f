# A store node's memory levels off

**Found by** three soaks, in which resident memory still rose at the end (fault-testing.md). It is no leak, and no code changed.

**Measurement.** The release build under `up` with three nodes, `--index-cache-size 1MiB --max-copy-size 256B --scrub-interval 60s`, on two shared cores.
`warm` published new titles without pause, and two clients read random segments through a gateway cache of 1 MiB. Memory was sampled every 30 s.

| 20 minutes, 1.67 million segments of 400 bytes, 168,000 reads | Resident MB of the three nodes |
|---|---|
| After 0.5, 2 and 3 minutes | 100-104, 160-169, 198-203 |
| After 4, 10, 17.5 and 20 minutes | 170-171, 169-172, 168, 171-177 |
| Two peaks, after 3.5 and 18.5 minutes | 254 and 348 at most. The second lasted 2 minutes |

**Cause of the rise.** Pebble's memtables start at 256 KiB and double up to 16 MiB for the index and 4 MiB for the log, and the collector's headroom doubles that.
They took 42 MB of a live heap of 56 MB after 4.5 minutes, and 41 of 53 MB after 15. The plateau came after about 300,000 segments, which a slow soak never reaches.
A second run, with segments of 150 KB and continual purges, was still in that phase after 9 minutes and 8,500 log entries: from 72 to 115 MB, with memtables
as half of the live heap and no other site above 4.2 MB.

**Not shown.** No profile was taken during a peak. Up to four index memtables and eight of the log may queue, which would explain its size. Three caches had not reached their limits:
the presence cache (400,000 blocks, 1 MB here), the open tables (43 of the index here), and the cold tier's tables, which these runs did not use.
