# A store node's file descriptors rise with its index

**Found by** a soak, in which they rose slowly. No leak was found, and no code changed.

**Measurement.** Three store nodes committed 273,000 segments of 400 bytes in 7 minutes. Every 10 s, one store node, one worker and one scheduler were killed and restarted,
and another store node, a worker or the gateway was paused for 3 s. The descriptors of the two nodes that kept running were sampled each minute.

| Kind | At the start | After 2 to 6 minutes | After 7 minutes |
|---|---|---|---|
| Sockets | 15-18 | 15-18 | 14-17 |
| Shard files | 0 | 1 | 1 |
| Pebble's tables | 0 | 4 | 7-9 |
| Others | 25 | 25 | 25 |

Only the tables rose, which Pebble keeps open in a bounded cache. No deleted file was open. The run had no cold tier and no erasure-coded segments.
