# The cost of a viewer of an original

## Problem

5,000 `scatter` viewers of sealed chunks at 1.5 Mbit/s saturated 80 single-core workers. The worker process took 31 ms for each MB that it sent.

The roofline on those cores is about 5 ms for each MB sent, taken from a profile: 1.7 in the kernel to receive five bytes and send one, 0.9 for GHASH over the five,
0.9 for SHA-256, and 0.8 to decrypt and seal. The machines add the S3 stand-in (6% of a core at 62 viewers), the tunnel (14%) and the host (12%), so 150 viewers
on one of them are out of reach.

## CPU

The profile was flat. 190 viewers on three pinned workers for 90 s, one run for each row. The host's load varied from 17 to 130, so differences
under 10% mean nothing. The last column is what the profile attributes to each change alone.

| Cumulative change | CPU of a worker, s | Alone, s |
|---|---|---|
| None | 35 to 39 | |
| Authenticate through a 128 KiB buffer, in requests of 4 MiB | 33 to 40 | None visible: probes, half of those bytes, still filled the cache |
| A `sync.Pool` for each size; responses sent without a copy, in writes of 256 KiB | 30 to 45 | Writes 2.6 to 1.5 |
| One free list; probes cache no ciphertext; loads of 1 MiB; CABAC without branches | 27 to 29 | Reads 2.6 to 1.8, GHASH 2.8 to 2.1, S3 requests 1.7 to 0.8, zeroing 1.4 to 0.4, CABAC 3.6 to 3.2 |
| Blocks recycled; encoder data decoded once; one thread for each core | 25 | JSON 0.5; threads 9% on machines (8 workers against 8) |

On the machines, the process now takes 16 ms for each MB in steady state, and 23 ms over a whole run, against 31.

- Each collection empties a `sync.Pool`, and its misses cause the next collection: it missed half of the time.
- The first version never released a load's reference, so no block was recycled. A test now counts the allocations.
- The check of each keyframe's first 4 KiB is an eighth of the CPU time. 1 KiB would miss 9 of 30 changes of the picture size.
- Blocks that are idle for 12 s give their memory to the next load. The two caches of a worker that only encodes then held 125 to 160 instead of 255 MB.
- Not built: routing a whole title to one worker, which saves its reopening but concentrates popular titles. Compressed index pages, whose gain
  looped clips would overstate.

## Encodes beside remuxes

Encoders run at a low priority, and got 28% of a core. A worker whose encode is in a must window now declines remuxes, and passes the authentication of its
slices to another worker while it keeps their digests. Dedicated encode workers were rejected on paper: the other 56 would be 89% busy.

Wrong guess: that 2 s of slack should count as urgent. On 16 workers, 23% of the requests were then declined, and their bytes were read twice.
Admission also refused most encodes there: its allowance for errors used encode times that remuxes had stretched, against a capacity that already excluded remuxes.

## Arrivals

All viewers arrive within 60 s, each on a new title, which triples the rate of probes. The cores are then 91% busy before any encode.
Each row is one run, with 4 workers paused at 120 s and a gateway killed at 200 s.

| Commit | Late waits | Of those, after 115 s | Cold p99, s | Read ratio | Owners passed over |
|---|---|---|---|---|---|
| f7f9879 | 41,447 | 51 | 9.3 | 7.2 | 86,000 |
| 4f229fe | 4,648 | 12 | 2.4 | 5.4 | 259 |
| 06b21f9, with the reports of 9 of 10 load generators | 1,648 | 6 | 1.6 to 1.8 | At most 5.4 | 221 |

In the first run, a shortage of CPU time caused more work. The second has these changes, which were not measured alone:

- 0.4 s without a heartbeat took a worker off the list, which cancelled its remuxes and moved its slices. Up to 17 workers took no claims. It now takes 1.2 s.
- Nothing but memory bounded concurrent remuxes, so heartbeats and store responses could wait behind hundreds of goroutines. The limit is 64 for each core.
- Overload made gateways probe each title directly, beside its claim. A worker that mostly remuxes now refuses that, and its probes use fewer requests.
- With most workers urgent, declines only moved load: 45 for 100 remuxes. A gateway now allows 20.
- The timeout for a silent owner can grow to 2.2 instead of 0.8 s.

Three later changes cut messages on workers that remux. Owners send a heartbeat every 425 instead of 75 ms, because reads under saturation last up to a second.
Index pages go once to a coordinator. A worker with five slice reads in progress delegates further ones. The third run (06b21f9) predates them. Its workers sent as much
as in the second during the arrivals, and 7% less in all, so the tenth generator probably ended early. Encoders had 11% of a core at the peak, against 9%.

The fourth run (345e5b4) has all three, and 344 late waits against 4,648 in the second. In the third and fourth, the stand-in's footage was read into the page cache first.

No run met "none late". At the end of the arrivals, encodes need about 17% of each core. Untried: new memory is about 3% of a core then, and socket
reads from the S3 stand-in cost three times as much as later, perhaps because of its cold page cache.

A suspicion that one thread starves heartbeats was not confirmed: three saturated local workers passed over no owner, with one thread or with three.

## One worker and chunks of 64 MiB

30 viewers, on one pinned core of a loaded host, one run each.

| Titles | Arrivals | Late | Longest wait, s |
|---|---|---|---|
| One | 10 s | 0 | |
| A new one for each | 60 s | 0 | 2.2 |
| A new one for each | 10 s | 86 | 9.3 |

The last row needs about 4 GB of chunks within 8 s, over a link of 300 MB/s.

## Quarantine

Only the gateway knows that another worker has built the segment that one failed. It tells that worker, whose next report counts as a fault, at most one a second.
So the schedulers' quarantine needed no new input from gateways. Timeouts of the store are no fault: in the first run above, they marked healthy workers as faulty.

## From 14 to 7 ms for each MB

With indexed titles the probes and chunk reads above are gone, and a worker and a gateway still took 13.6 ms for each MB. Their roofline is 2.5 ms on an
idle core: receive, GHASH, CTR, SHA-256, seal and send, then receive, open and send.

`playhead-bench originals -- --original-digest-only` for 40 s, with one worker, on four cores of a shared virtual machine. Each row is one run of 200 to 300
viewers, with the index of one title copied to all. The load of the other cores changed the cost of SHA-256 alone from 0.63 to 0.87 ms, and that of sealing
from 0.32 to 0.57, so rows that differ by under 15% say nothing. The last column compares profiles.

| Cumulative change | Worker | Gateway | Read ratio | Commits for each viewer-second | Alone, ms for each MB |
|---|---|---|---|---|---|
| None | 7.9 | 5.6 | 1.73 | 1.08 | |
| [Pairs](paired-segments.md); the digest is sealed with its segment; pooled memory, and the cache only at a second request | 7.0 | 3.2 | 1.38 | 0.36 | Not separated. The gateway loses its SHA-256 (0.8) and its new memory |
| One request for each read plan, in a cache that lives for one call | 6.8 | 3.8 | 1.18 | 0.37 | S3 client 0.28 to 0.22. The seek p50 stayed |
| The header is written before the packets; a page is skipped without building samples; three times the page cache; gRPC frames are not zeroed | 6.4 | 3.7 | 1.18 | 0.36 | Copy 0.25, decompression of pages 0.25, zeroing 0.1. Skipping gained at most 0.05 |
| HTTP/1.1 instead of gRPC for the remux | 4.7 | 2.2 | 1.18 | 0.37 | Copies 0.7, frames and system calls about 0.8. The host was also quieter |
| The end of a load stays for the next GOP | 4.7 | 2.3 | 1.09 | 0.37 | None visible |

- **gRPC** cuts a message into frames of 16 KiB, and copies each byte once on the worker and twice on the gateway. A codec without copies, a larger read buffer and
  a pool that does not zero left 0.7 ms of copies. HTTP/1.1 reads a body straight into the segment's buffer. It shares the port, the TLS handshake and the protocol number, and
  takes one connection for each call in progress. The first version passed the address as the TLS name, which gRPC takes from the credentials, so every secured remux failed.
- **The shared block cache** turned over in 2 s at 250 viewers, so the excess of each 1 MiB load was gone before the next GOP needed it.
- **The last audio frames of a GOP lie behind the next keyframe,** 130 KB further in this clip. One request must therefore read that keyframe, which the next GOP would read again.
- **A full cache can reject a new entry,** so a segment that awaits its first request is held outside it. Only the response that takes it from there recycles its memory.
- **An unsealed segment** carries a CRC-32C of its bytes and digest, in the role of the seal's tag. The gateway then hashes nothing in either case.
- Wrong guess: that page walks made the copies slow. Huge pages changed a copy of 1.5 MB from 0.13 to 0.09 ms for each MB, and nothing else.
- Wrong guess: that timeouts at 5,000 viewers were calls that hung. They were statements of demand, and [admission](admission-of-originals.md) had postponed some for 1 s,
  beyond the 0.6 s after which a client changes its gateway. That is now 0.4 s. Stalls of the host had the same effect afterwards.

| Variant, one run each, before the last row | Worker | Gateway | Cause of the difference |
|---|---|---|---|
| Mutual TLS and tokens | 5.3 | 2.9 | Each byte is encrypted twice. The seal stays, because store nodes have certificates too |
| Stored bytes | 7.7 | 2.6 | The store's SHA-256 of the ciphertext (0.8), its own seal (0.4), shards and their writes. The store nodes take 6.6 instead of 3 |
| Chunks of 64 MiB | 5.5 | 2.8 | None known: the reads and requests were the same |
| age files | 5.1 | 2.4 | |
| Plain files in S3 | 4.4 | 2.2 | |
| Plain files in a directory | 5.1 | 3.2 | It still had the gateway's SHA-256. The blocks of the provenance raised the read ratio to 1.56 |

The target of 6 ms was missed. In the last profile the ciphers, SHA-256 and system calls alone take about 3.4 ms, because the cores share their units with other threads. Of the rest:

- The check of each keyframe's first macroblocks takes 0.45 ms. Rebuilds now skip it. In the index pass it would also run for the GOPs that nobody plays.
- Finding the samples in a page of 8,192 takes 0.2 ms, and the S3 client 0.15.
- Not built: sending the stored ciphertext to the gateway, which saves the second seal of stored bytes, under 3% of that mode's total.

## Wake-ups and index pages

On a busy Xeon VM, where SHA-256 takes 1.1 ms for each MB, 150 viewers at 3 Mbit/s on one worker took 11.0, 10.8 and 11.3 ms for each MB. With these changes, in alternating runs
of 35 s, they took 10.1, 10.2 and 10.0. The shares are those of one `perf` profile before and after.

| Change | Share of the samples |
|---|---|
| 0.5 ms of timer slack. The runtime's monitor thread sleeps for 20 µs after each wake-up of the process | Worker 5.0 to 2.1%, gateway 8.9 to 3.8% |
| A search in an index page resumes where the previous one ended | 3.4 to about 1% |
| A packet in the latest load is copied without planning the read-ahead | 8.3 to 5.5%, with the copy |

That is 8%, so the target of 6 ms on an EPYC core remains out of reach by about a tenth (computed). What stands in the way, in percent of each role's samples:

| Role | Cost |
|---|---|
| Worker | SHA-256 16, the three passes of AES-GCM 16, socket reads and writes 14, the check of macroblocks 7, the copy and the search for zeros 7, the S3 client 5, opening titles 4 |
| Gateway | The write 19, unsealing 15, the read 10, statements of demand 5, and net/http for most of the rest |

Untried: decrypting into the segment's buffer, which would replace the copy.

Single runs of the variants: mutual TLS and tokens 10.6, chunks of 64 MiB 9.9, age files 10.4, plain files 8.7, and stored bytes 14.2, with 10 late waits.

## VAES, and what did not help

The machine was a 32-core Xeon (Ice Lake) VM at a load of 60 to 90, where the unchanged code took 10.6 to 15.6 ms for each MB from one minute to the next.
Alternating runs could not resolve a change: with 120 viewers, 10.7, 15.6 and 15.5 before, and 13.1, 14.1 and 14.2 after. In five of those six, other processes
delayed the S3 server, admission deferred viewers, and the fixed costs were spread over fewer bytes.

So two builds ran **at the same time on the same cores**, each with its own cluster and 40 to 90 viewers, for 30 to 40 s. Both then meet the same
noise. A pair counts only if both delivered the same bytes within 3%. From the second row on, the store was on tmpfs, and in the later pairs the nodes had a raised priority.

| Change, against the build without it | Mode | Worker, ms for each MB | Gateway | Kept |
|---|---|---|---|---|
| `MADV_HUGEPAGE` on the heap. Its effect on the mappings was not checked | Digests | 8.03 to 7.99 | 3.87 to 3.89 | No |
| AES-GCM with VAES, in batches of 8 KiB | Digests | 10.36 to 9.87 | 4.91 to 4.63 | |
| The same in batches of 1 KiB, with prefetches 4 KiB ahead | Digests | 9.58 to 9.13 | 5.08 to 4.78 | Reverted |
| Each piece is decrypted right after its check, and the seal is in place | Digests | 8.75 to 8.64 | 4.25 to 4.25 | Reverted |
| Those two rows together, twice | Digests | 7.07 to 6.69, 9.24 to 8.68 | 3.52 to 3.41, 4.44 to 4.22 | |
| gRPC write buffers of 256 instead of 32 KiB | Bytes | 16.07 to 16.60 | 6.00 to 6.20 | No |
| The same, and the store's sealed copy is recycled | Bytes | 17.63 to 17.11 | 5.63 to 5.36 | The recycling |
| All of these but the huge pages | Bytes | 16.00 to 14.79 | 5.29 to 5.14 | |
| 2 instead of 0.5 ms of timer slack, the only pair of seven that counts | Digests | 9.32 to 8.75 | 4.35 to 3.88 | No |

The result is 5% with digests and 6% with stored bytes, so 6 ms is still missed.

**VAES and the seal in place are reverted; 071826a3 has them.** They put 380 lines of our own, unaudited cryptography, 156 of them assembly, behind every key and every authenticity check.
5% does not reach the target and does not pay for that. The gain comes for free if `crypto/cipher` adopts those instructions.

- **VAES.** That commit's package `aesgcm` has two assembly loops, for the keystream and for GHASH. Its tests compare it with `crypto/cipher`, which other processors keep.
  For 1 MiB in the processor's cache, a seal takes 0.21 instead of 0.43 ms, GHASH 0.07 instead of 0.12, and the keystream 0.12 instead of 0.23.
- Wrong guess: that it would gain 10%. The ciphers went from 16 to 10% of the worker's samples, and from 11 to 8% of the gateway's. A segment exceeds the
  second-level cache of 1.25 MiB, so the first pass over it waits for memory. Short batches took uncached seals from 0.27 to 0.17 ms in the better of two rounds of a microbenchmark, and gained nothing in the cluster.
- **The seal in place** needs no room before the segment, because the header follows the tag during the transfer. Stored objects keep their layout.
- **The recycled copy** halved the worker's page faults, from 13 to 7% of its samples. The gateway's code was equal in that pair, so its 5% show the noise with stored bytes. A cancelled or disconnected
  write can still be queued, so the copy is recycled only if each write of the only attempt has a receipt.
- Wrong guess: that system calls made the writes of shards slow. The larger buffer cut the worker's writes from 17,600 to 3,900 in 15 s, and their time stayed: it is the copies.
- **Timer slack** took the monitor thread from 10 and 11% of the gateway's samples to 7 and 6%, and from 5% of the worker's to 3 or 4%. That is less than the pair suggests.
  The thread wakes so often only in a mostly idle process, so a saturated gateway would gain little, and every timer would be up to 2 ms late.
- Stored bytes are sealed twice, but all ciphers together are now 7% of that worker. The second SHA-256, of the ciphertext, is 8%, the writes of shards 8 to 10%, new memory for
  the erasure code 4%, the copy that joins a pair 2.5%, and the shards' CRC 2.3%. The first follows from the store's format. The third and fourth are untried.

What remains with digests and VAES, in percent of each role's samples at 90 viewers:

| Role | Cost |
|---|---|
| Worker | SHA-256 15, socket reads and writes 15, AES-GCM 10, the check of macroblocks 7, the copy and the search for zeros 7, the S3 client 3, the monitor thread 3 |
| Gateway | The write 17, the scheduler and the monitor thread 13, the read 10, unsealing 8. No other item has more than 2 |

The kernel zeroes each page of a socket buffer before it copies into it, which is a third to a half of a write. Rejected on paper: `splice` and `sendfile` avoid both, but
the kernel then refers to a buffer until the peer has acknowledged it, and a recycled one would send another title's bytes.

## At 1.5 Mbit/s

Most costs are those of a request or a GOP, so a lower bit rate costs more for each MB. The clip has 4 s GOPs and 128 kbit/s of AAC. On a shared AMD EPYC VM, where SHA-256 takes 0.7 ms for each MB,
`playhead-bench originals --viewers 450 --seconds 40 --title-duration 15m --cores worker=1,gateway=1,store=2,tools=2 -- --original-digest-only` took 7.1 ms on the worker and 3.4 on the gateway,
under `perf`, after the changes below.

| Change | Alone |
|---|---|
| A table for each AAC codebook skips up to seven codewords, and the list of sections is no allocation | 0.79 to 0.43 s in a microbenchmark, but only 11.3 to 8.5% of the worker's samples. 11 instead of 10 bits gained nothing |
| The CABAC interval stays in registers, and needs no scaling | 0.93 to 0.79 s; 12.7 to 11.1%. Less without inlining, and the same with a branch on the bin. Mispredictions probably take the rest |
| Adjacent packets take one read | The reads of audio, 2.0 to 1.3% |
| The first attempt of a hedged call, a single range and a chunk with cached digests need no goroutine. The columns of a bundle reuse their memory | Not separated. With the sections, 46% less garbage (computed from a profile); marking 1.2 to 0.8% |

Both parsers gave the results of their predecessors on 465,000 damaged frames. The two profiles are from different machines.

Together they gain 2 to 5%. The builds ran at the same time on three cores each, with 300 viewers and without `perf`. In the third pair the host was busier, and both had late waits.

| Build | Worker, ms for each MB | Gateway | Sum | Late waits |
|---|---|---|---|---|
| 6c5b80c0 | 7.30, 7.46, 8.61 | 3.22, 3.28, 4.20 | 10.5, 10.7, 12.8 | 0, 0, 108 |
| These changes, and the first tiers of remuxes | 6.87, 7.20, 8.04 | 3.16, 3.31, 4.25 | 10.0, 10.5, 12.3 | 0, 0, 241 |

**6 ms is out of reach at this bit rate on such a core.** What remains, in ms for each MB:

| Cost | Worker | Gateway |
|---|---|---|
| SHA-256, the passes of AES-GCM, the copies of sockets, the copy of packets and the search for zeros | 2.5 | 1.0 |
| The checks of macroblocks, slice headers and AAC frames | 1.5 | |
| Index pages | 0.4 | |
| The S3 client | 0.5 | |
| The scheduler, the monitor thread and stacks | 0.3 | 0.5 |
| Statements, net/http, commits and the rest, with no item above 0.3 | 1.9 | 1.9 |

Not built:

- The checks in the index pass. They would leave the remux, which gains 1.4 ms, but would more than double the cost of indexing, also for the GOPs that nobody plays.
- No check of macroblocks for an indexed title, which gains 0.8 ms. The pass knows the parameter sets in packets, but not a splice that lacks them, which would then be copied.
- Profile-guided optimization, which compiles every dependency a second time. Its gain was not measured.

## A cached response of 4 KiB

97a6821 and this code shared one core, each under `wrk -t1 -c128` with 10,000 sessions, in rounds of 4 s. For the first 24 s all sessions are recent, and queue for a turn.

| CPU time over that of 97a6821 | Recent sessions | Afterwards |
|---|---|---|
| Before | 1.30 to 1.45 | 1.03, 1.10 |
| The request's context is created only after 0.1 s in that queue | 1.08 to 1.30 | 1.02 to 1.11 |

The two profiles have the same shape. The write takes 27% and the periodic update of sessions 6%. Most of the rest is net/http, so a ratio of 0.6 needs another server.

On the loaded Xeon VM above, that update took a quarter of the samples in both commits, nearly all in the first loads of each viewer's fields. Those sessions read only ready
encodes, so they have no demand, and only their next request can change that. A flag in the session now lets the update skip them. Sessions with a statement, an original or an earlier held request gain nothing.

The builds ran at the same time on one core, with `GOMAXPROCS=1`, after one connection had started the 10,000 sessions. A request took 120 to 250 µs.

| CPU time over that of 97a6821, in ten rounds of 4 s | Median | Range |
|---|---|---|
| Before | 1.06 | 0.95 to 1.16 |
| Dormant sessions are skipped | 0.94 | 0.86 to 1.06 |
| The same, in another run | 0.96 | 0.91 to 1.04 |

When 128 connections start all sessions at once, the first 24 s still cost 1.2 to 1.6 times as much. The gateway then queues them for turns, and in two runs it deferred some.
