# Probes collapsed on a saturated S3 source

- **Found by** a developer (a model), in a repetition of a [known miss](known-limits-of-timing.md).
- **Symptom:** one worker with three slots got 30 new titles in AES-GCM chunks of 64 MiB within 10 s, from `serve-objects` at 300 MB/s. Clients repeated their requests.
  28 titles still answered `busy` after 15 s, and in a longer run at least one after 60 s. 97a6821 served all within 9.4 s, 24 of them late.
- **Cause:** with hundreds of range requests in progress, each got less than the 2 MiB/s that its timeout assumes. It started again, and discarded its bytes.
  97a6821 collapses too at a somewhat lower bandwidth. Since [stalled jobs free their slots](stalled-source-holds-all-slots.md), more probes run at once.
- **Fix:** `attemptTimer` extends a timeout in steps of 0.5 s while the store is saturated: it receives 2 MiB/s in total, but less for each open response,
  and the responses that ended during the attempt mostly took over 0.5 s.
  It also extends it for a response that will be complete before a new attempt would time out. Any other stalled or trickling response restarts as before.
- **Result:** single runs on four cores of a shared machine, with an MP4 title of seven chunks whose index is at its end. The cells hold the longest
  wait for a title, that for its first segment, and the bytes sent. About 3.6 GB are needed. At 300 MB/s this title collapses neither of the earlier builds.

  | Source | 97a6821 | Before | After |
  |---|---|---|---|
  | 220 MB/s | 22 s, 27 s, 5.6 GB | 28 s, 33 s, 5.6 GB | 12 s, 15 s, 3.7 GB |
  | 180 MB/s | 36 s, 45 s, 6.2 GB | 37 s, 45 s, 6.3 GB | 15 s, 33 s, 3.7 GB |
  | 90 MB/s | 3 of 30 titles served | 1 of 30 titles served | 38 s, 46 s, 3.8 GB |

- **Cost:** while the store is saturated, a lost request is repeated after four timeouts instead of one, unless a hedge replaces it, and a read
  can take up to twice as long to fail. Many hung or throttled bodies look like saturation too, if 2 MiB/s arrive and the other responses are not fast.
- **Failed attempt:** d6c5e12 lacked the condition on ended responses. A tester (a model) let four titles hang in their bodies, and 3% of the other responses.
  Those were repeated after 7 s instead of 1.5 s, and 7 segments of healthy titles were late. With the condition none of 320 was, and the longest wait was 1.6 s.
- **Not built:** a bound on the requests in progress. It would serve the first titles sooner, but a throttled title would hold its permits, and a source with a high latency needs many.
- **Tests:** `TestSaturatedStoreRestartsOnlyResponsesThatDoNotEnd`, `TestSlowResponseThatKeepsArrivingIsNotRestarted`, `TestTricklingOrStalledResponseIsRestartedAtItsTimeout`,
  `TestHungOrThrottledBodiesDelayNoRetryBesideFastResponses`.
