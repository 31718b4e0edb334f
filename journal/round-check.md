# An independent check of the promises

The tester is a model, and had written none of the code. It listed what the documents promise, recorded what clients of real processes sent and
received under load and faults, and judged the record with its own checker. That checker shares no code with `playhead-bench`, and is not in this repository.
The tester found five faults, and fixed them itself, so no one else has tested those fixes.

## A run
Two clusters share four cores for about six minutes. One stores originals, and the other only their digests. Each has 3 or 5 store nodes, 2 schedulers, 3 workers with one slot and
one thread, and 2 gateways. The seed selects the store's size, the order of the faults, the kind of restore, and `--require-index` for the first cluster.

Other settings that are not defaults: tokens, a revocation file, a public directory, `--encrypt-delivery`, `--insecure`, `--cache-bytes` of 16 MiB, `--capacity 4GB`, a directory as the cold tier with
`--max-unpacked-entries` of 400 and later 1,200, and `GOMAXPROCS=2`. One worker has `--prefer-quality`, so that two encodes of a segment can differ.

| Part | Content |
|---|---|
| Titles | H.264 in MP4, Matroska and MPEG-TS, HEVC, VP9, AV1 and MPEG-4 Part 2, with stereo and 5.1 AAC, Opus and PCM. Plain, an age file, age chunks and GCM chunks. One has 76 MB, one a damaged chunk, and one is text. Each frame shows its video's ID and its number, and the audio's frequency changes every 0.5 s |
| Clients | Nine viewers who seek every few segments, two for images, two that repeat URLs and ranges on any gateway, one that tries 18 kinds of token on each kind of route, and one for jobs |
| Faults of every role | Kill, SIGTERM, pause and partition. Also the loss of all schedulers and of all gateways, a worker's pause of 30 s, a gateway's of 13 s, and an unmounted source |
| Faults of the store | On f nodes: an old disk, an empty disk, flipped bits, a one-way partition, and a power loss, also during a repair. A power loss of a majority, and of all nodes with the tier's disk. An unmounted tier. These overlap with the faults of other roles |
| Power loss | Each disk is an ext4 image, which is shut down without a flush of its journal or page cache. An unsynced file must be gone afterwards |
| Clock skew | Every 2 s, one process's wall clock is set 0 s, 7 s, 1 h or 400 days ahead or behind, through its vDSO. The program is the unchanged build |
| Operator | A replaced title, `purge --unwatched-for` under skew, a purge before and after a backup, a backup while f nodes are killed, a power loss of the backup's disk, a damaged backup, and a restore in place or into empty nodes. A power loss of all nodes follows the restore |
| Audits | Before the backup and at the end: with new gateways, f store nodes dead and no worker, everything that was reported ready is fetched. Workers return only for digest-only originals |

## Promises and results
Seeds 0, 4001 and 4002 ran on 072cfc5f, and seed 3 on 181d8a7b with the same fixes. Their eight records have 164,865 requests, 30,507 ready segments and images, 83 jobs,
420 faults and 498 clock steps. **No rule was violated.** After each run, the checker changes one fact of the real record at a time, and the rule must report it.
It rejected all 65 falsifications in each record.

| Promise | Check | Facts | Falsifications |
|---|---|---|---|
| P1: what a response, `ready_until_s` or a `warm` result reported ready survives | The audits | 31,558 | 5: a lost segment for each kind of report, an excessive `ready_until_s`, a segment that needed a worker |
| P2: every byte matches its checksum | `ETag` and `Repr-Digest` against each body | 84,171 | 2: a flipped bit, a truncation |
| P2: and its range | Against the whole body | 14,134 | 2: shifted bytes, another `Content-Range` |
| P2: no partial, mixed or mistimed video | Each segment decodes alone to exactly the frames and timestamps of its playlist interval | 13,412 | 4: another time, another title, shifted timestamps, half a segment |
| P2: nor audio | Its ends to two AAC frames, and its tones to 80 ms | 13,312 | 3: another time, another title, shifted timestamps |
| P3: one version | One content for each URL, across gateways, ranges, ciphertext and the restore | 69,886 | 2: a second `ETag`, a ciphertext of other bytes |
| Originals and their paired audio are the source's packets, in its codec | Each sample's digest against the source's, except in MPEG-TS | 25,483 | 3: a changed video or audio packet, no HEVC original |
| An image shows the frame of its URL, and a thumbnail the last preview before its time | Decoded | 892 | 3: another time, a truncation, a later thumbnail |
| Encrypted delivery: playlists name only ciphertext, and each track has one key of its own | Decrypted | 23,143 | 3: plaintext, no key tag, a shared key |
| Only ciphertext and public plain titles are cacheable by others | `Cache-Control` of every response | 142,102 | 2: public plaintext, a cacheable key |
| Tokens: signature, audience, expiry, scope, and revocation within 2 s | Computed from the claims and the gateway's clock | 154,865 | 6: five accepted bad tokens, a refused valid one |
| An error has its documented code and a real cause. P5: a refusal has a retry time | Every error and busy window | 31,749 | 5: 404, 410, 422 or 502 for a ready segment, no `Retry-After` |
| The cold tier keeps bytes, and answers `busy` in an outage | The audits read packs, and 100 segments are requested without the tier | 824 | 2: 404, no read of a pack |
| A job is durable, ends, and has one right result for each title | Every response against all earlier ones | 27,560 | 5: a lost job, a lost, second or wrong result, a job that runs again |
| The index is durable, and a damaged title never has one. `--require-index` waits for it | Job results against descriptions | 1,106 | 3: a lost, a hidden and a false index |
| A purge retires URLs and erases bytes, also across a restore | Requests, and a search of all disks and the tier before and after | 1,360 | 2: a served segment, remaining bytes |
| A restore starts an epoch, which serves the backup's bytes without an encode | The last audit, under both URLs | 8,228 | 2: other bytes, the old epoch |
| A replaced title has a new version within 45 s, and the source is never written | Descriptions, and digests of its files | 49 | 2: the old version, a new file |
| No disk, pack, backup or log has an encrypted title's plaintext, and no log a secret | A search that must find the plain titles | 40 | 2: a match, a search that finds nothing |
| `store wait`, `verify`, `purge`, backup and restore succeed, and a damaged backup is refused | Exit status and output | 320 | 2: a failed `verify`, an accepted damaged backup |
| P6, without its time limit: nothing crashes, and new segments play after the faults | On each gateway, within 90 s | 728 | 2: a crash, a title that does not play |
| The run is complete | Every fault took effect, and every codec and outcome occurred | 1,260 | 3: no old disk, a power loss without loss, no AV1 |

Two runs with [planted bugs](../docs/fault-testing.md#planted-bugs) tested the faults and the recording too, and both failed. With `acknowledge-before-sync`, among others, power losses destroyed
segments and jobs in both clusters. With `url-ignores-epoch`, `ready-off-by-one` and `purge-keeps-shards`, the digest-only cluster had 10 URLs with two contents, 22 missing segments, and purged bytes in all three searches.

Timings are only observations, because over 20 processes shared the four cores of a busy machine. Playback requests that were served had a median of 0.01 to 0.03 s. Their p99 was
0.8 to 2.5 s outside faults, and 2.4 to 4.1 s within 3 s of one. That leaves out refusals and retries, and the load was not measured.

## Findings

| Fault | Kind |
|---|---|
| [One wrong wall clock erased the results of finished jobs](bugs/job-erased-by-wall-clock.md) | Loss |
| [A finished job ran again without its results, after a restore](bugs/job-gap-after-restore.md) | Wrong answer |
| [A gateway that had been paused accepted a revoked token](bugs/token-outlives-revocation.md) | Leak |
| [An expired token lasted a minute after a jump of the clock](bugs/token-outlives-revocation.md), found by reading | Leak |
| [An indexed title was described as not indexed during a fault](bugs/is-indexed-during-store-fault.md) | Wrong answer |

Two observations are open. In one run, the oldest job, a `warm`, made no progress for 78 s while later index jobs ran, although the documents put the oldest first. The cause was not examined.
And `store wait` exits with 1 after a second if no node answers yet, as just after a start of all of them.

## After the last fixes
All on one Xeon VM with 32 cores, which these runs shared.

| Check | Commit | Result |
|---|---|---|
| This check, seed 5101 | 9e30134e | One violation in 44,409 requests: during a restore, an original that the backup lacked answered 404 instead of 410. An index pass had added that track |
| The same, with the fix | 4f36c67b | None in 42,817. The race is rare, so the evidence for the fix is `TestOriginalThatARestoreHasUndoneIsGone` |
| `chaos --seed 5201 --runs 40 --parallel 5 --safety-only` | 9e30134e | 40 of 40 |
| The 170 reproductions of earlier bugs, seven at a time on 16 cores | 9e30134e | 161 pass |

Of the other nine, `warm_gives_up_or_ends_early` is the known miss, and three passed in another run with more cores. Five failed again, all on timing, and their causes were not examined:

| Reproduction | Result |
|---|---|
| `stock_surge_stalls_playing_viewers` | 255 to 521 of 800 playing viewers stalled in three runs, and 191 in one of c36299b |
| `half_of_workers_cut_from_one_scheduler` | Six newcomers wait at a load of 0.68 |
| `worker_without_store_keeps_claims` | 4 and 12 of 14 plays were late, by up to 1.7 s |
| `colocated_worker_gets_loopback_address` | A failed set-up, and then 9 of 30 late seeks, without a failed claim |
| `sessions_charged_twice_after_link_loss` | Its set-up fails: not all 15 viewers play |

In one run of c36299b, the third and the fifth failed alike. **The second and the fourth passed, so they may be regressions.**

## What was wrong in the checker
These changed after a failure. No tolerance did.

- It required `is_indexed` in every description under `--require-index`. The API defines that as read *and recorded*, and playback starts on purpose before the pass has timed its encodes.
  The rule now requires that MPEG-TS is described only with its original, which only a pass gives, and that `is_indexed` never returns to false. docs/indexing.md was imprecise.
- The search for plaintext matched, because the generated videos shared tones and flat areas: the excerpts were also in plain titles. Each video now has its own noise and amplitude, and excerpts have 96 bytes instead of 24.
- It looked for a restored track's playlist in the wrong epoch, and for a purged title's name where `restore` prints its ID.
- The driver repeats `store wait` while no node answers, and waits for the gateways before it unmounts the tier.

## Not covered
- The time limits of P4 and P6, the order of refusals in P5, admission, seek storms and starvation. [promise-checks.md](promise-checks.md) and [peak.md](peak.md) have those.
- S3, as a source, tier or backup. Mutual TLS, plaintext on links, an identity provider, key rotation, nginx and real players.
- Subtitles, chapters, renditions above `360p`, and the replacement of an open GOP.
- Changes of the members, full disks, a retention policy and upgrades.
- A missing sync of a directory, which ext4 hides when any file is synced, and torn sectors. The power losses shortened only five of the product's files. [`playhead-bench chaos`](../docs/fault-testing.md) models lost and torn writes itself.
