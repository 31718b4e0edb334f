# Many stalled titles delay the others (partly open)

- **Found by** a developer (a model), with the chaos scenario `hung-source`.
- **Symptom:** with 24 requests for six titles of a hung disk, on three workers of one slot, the first segments of healthy titles took up to 5.9 to 9.2 s
  in 4 of 4 runs. A tester (a model) kept six paused viewers on hung S3 titles: 9 to 19 of 30 healthy seeks were late, some by over 25 s.
- **Causes:**
  1. Released claims of stalled titles return as overdue work, ahead of all healthy work, and each holds a slot for 1 to 3 s.
  2. Hung reads held all the memory for slices in progress, so the reads of healthy titles waited for their timeouts. Four keys, one after
     another, could exhaust any `fairshare.Semaphore` of 32 permits.
- **Fix,** of cause 2 in part: the last quarter of each semaphore is for keys that hold nothing. With six paused viewers and chunks of 8 MiB,
  two runs of 30 seeks then had no wait over 1.3 s.
- **Cost:** with 3 s for each read, 10 viewers on two slots played 144 and 149 segments in 75 s. Without the reserve, they played 153 to 222 in eight runs.
  For slices, the reserve is [therefore additional memory](reserve-slows-slow-sources.md).
- **Failed attempts:**
  - A `minEvictionTime` of 1 s shortened a delay only from 8 s to 6 s.
  - f2d179d ranked stalled segments as look-ahead work, with a backoff, and let must work evict them. A tester (a model) found that viewers then waited
    14 s after an outage of S3, instead of 5 s. That is undone. Without the backoff and the preemption they waited 4.5 s, but the six paused viewers
    showed no gain over the reserve alone.
  - f2d179d also scanned a slice that got no memory within 0.3 s, instead of caching it. On the slow source above, the further reads halved the
    throughput, and some viewers got nothing in 75 s. Scanning only after 1.5 s without any acquisition was no better. That is undone too.
- **Fix** of the rest of cause 2: a slice that has waited 1 s for memory reads one byte of its chunk. If that is answered, it may also take a separate 16 MiB.
  It keeps its position in the first queue and is read once, so a slow source loses nothing but that request. Titles that hang only within a long body can still fill both.
- **Fix** of cause 1: a job reads its first packets before it starts an encoder. One that waits there has little memory, so eight for each slot can wait without a slot,
  beside the two stalled encoders. The first leaves its slot after 1 s, the second after 0.5 s, and later ones after about 0.3 s. Six titles held a slot for 8 s, and now for under 3 s.
  Jobs that get their input together are suspended beyond the bound on encoders, and not released, so a slow source is read once.
- **Result** of `chaos --scenario hung-source --workers 3 --load 0.4` on four cores, with seeds 3 and 4, in turn with 6c5b80c0: the longest wait of the
  scenario's prober fell from 7.0 and 6.4 s to 1.9 and 1.9 s. The throughput of a source that is slow for all titles was not measured again.
- **Open:** a title cannot be told from a healthy one before it has had a slot, so each still costs 0.3 s. The former rules apply beyond ten for each slot, to probes beyond
  the four that need no slot, and to a source that ffmpeg reads itself or that hangs after the first packets.
- **Tests:** `TestManyStalledTitlesDelayNoOtherTitle`, `TestJobsThatGetTheirFirstInputTogetherStartFewEncodersAndAllComplete`,
  `TestKeysThatNeverReleaseLeaveCapacityToOthers`, `TestHungReadsThatHoldAllMemoryDelayNoOtherTitle`.
