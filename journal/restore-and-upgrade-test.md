# An independent test of restores, upgrades and the proxy

The tester is a model that wrote none of [the epochs](restore-epochs.md), [the upgrade](upgrades.md) or [the protocol number](structure-first-step.md).
Clusters were separate processes on four shared cores: two gateways, one scheduler, two workers, and `deploy/nginx.conf` where noted. Every body was compared by SHA-256.

## Found and fixed
| Fault | How it showed | Fix and test |
|---|---|---|
| A rollback without `--restored`, to a snapshot of an epoch that another restore had abandoned, gave second versions although all gateways kept running | 92 second versions in 150 s of random restores. The store took an epoch outside the client's lineage for one that it had just started | A client reports every epoch that it has known. Then 0 in 170 s. `TestRunningClientReportsARollbackToAnAbandonedEpoch` |
| A gateway that could not ask the source served the plaintext of a title that was encrypted since, and let nginx serve it | All stored URLs of 5 titles answered 200 after a restart of the gateways without the source. Only a gateway's memory knew of the encryption | A marker in the store, as for a deletion. They answer 410. `TestSourceOutageServesNoPlaintextOfATitleThatAnotherGatewaySawEncrypted` |
| A digest-only original of c36299b answered 410 if an index page of its manifest was lost | A build of c36299b that publishes no page: 4 of 95 URLs. Today's pages differ, so the version was superseded | The rebuild uses a new probe, and the digest proves it. 95 of 95. `TestRebuildUsesANewProbeIfAnIndexPageIsLost` |

For the rollback, a store node could instead check whether its latest epoch is older than its own start. That also covers a client that never knew the epoch.
It was rejected by reasoning: a client that is paused through a restore and a later restart would end a second epoch, and with it URLs that have served.
So a snapshot of an abandoned epoch that no running client has known still needs the flag.

The marker's first version answered `busy`. That would have hidden the encrypted version in an outage too, since a transient error ends the listing of a title's versions.

## What held
| Mechanism | Runs | Result |
|---|---|---|
| Restores | Fake encoder, 1, 3 and 5 nodes, with and without a cold tier and digest-only originals, nginx, six viewers. 27 restores of stopped or frozen backups, in random order: `cp`, `tar`, `rsync` and `rsync --inplace`, after SIGTERM or SIGKILL, with clients that ran, paused or restarted, with and without the flag | 11,000 URLs, no second version. Each restore changed the epoch. Sampled segments of each backup had their bytes in both epochs |
| No false epoch | Restarts, SIGKILL of all nodes, an emptied node and a moved node in those runs | No URL changed |
| Upgrades | Each of the four releases played 13 or 15 titles, among them sealed ones, slides, audio, subtitles and files of up to 250 MB, with digest-only originals where it has them. It was killed. This release ran without workers, without the source, under load with `--prefer-quality`, and with empty caches. Then the old backup was restored without the flag | 507 of 507 stored URLs had their bytes. Digest-only originals were requested only with a worker and the source. 14 of 15 titles of c36299b kept their version, all but B-frames at 2 fps |
| An interrupted audit of keyframe heads | c36299b served a wrong frame (30 dB) past an in-band PPS of a 93 MB MP4 on mock S3, and was killed | A new version after 1.9 s, with 39 dB. The old URL kept its bytes, and a correct 75 MB title its version |
| The conditional commit | Two workers with different copies of 14 files, paused in turn | No version had segments of both copies |
| The protocol number | Workers, gateways and `purge` of c36299b and 3212737 against this release, and the reverse for `purge`, with and without mutual TLS | No call ran. Commands, workers and the scheduler name both numbers. An old gateway logs nothing, and fails `/readyz` |
| nginx | Encryption in place, under another name, as chunks and with the same modification time; ranges; subtitle versions; a restore. `purge --unwatched-for 30s` while a replaced and a current version played from its cache, also after a restore | The statuses of the gateways. Both versions stayed |
| The simulation | Seeds 500,001 to 502,000 and all 17 planted bugs, and 600,001 to 601,000 with the undeclared restores below | No violation, and each bug was reported |

Real power losses were not run, only SIGKILL and the simulation. Once, at a load average of 170, `store wait` exited with an error directly after a restart of all nodes.
Its message was not recorded, and dozens of later restarts did not repeat it.

## Changed tests of the consensus
| Change | Check | Result |
|---|---|---|
| A new fault changed the schedule of seed 1372 | Without `isAppliedInRaft`, that seed **passed** | `TestCompactionKeepsAPartlyAppliedBatch` is now scripted, and fails without it |
| Seed 2744 became a script | The planted bug `log-without-history` | Reported |
| An emptied node restarts after 100 ms | An immediate restart fails 1 of 40 seeds of one scenario, and none at c36299b | No safety promise went. The node had copied from a peer that then exited, and waits without serving for members that its `--peers` lacks |
| A restore that leaves a node out was always declared | That dropped the procedure of c36299b, which has no flag | It is now declared only if a member of the backup was removed since |
| The checker's test of restores | Read | Stricter: a second version is never excused |

## Promises of the deleted tests
Every successor that [upgrades](upgrades.md#tests-of-the-reviews) names exists. I read the diffs of the e2e upgrade tests and of the provenance tests, and the deleted
tests of digest records, provisional probes and duplicates. The tests of the reviews' rules were judged by their promise only.

| Deleted | Finding |
|---|---|
| The reviews' rules | Their promise was that wrong output of an earlier release is replaced. All 39 titles of the three earlier releases got a new version, and their missing segments answered 410 |
| "A right title stays warm" | Withdrawn before c36299b, on purpose, and in CHANGELOG.md. The e2e tests now compare more URLs than before |
| Provisional probes | c36299b stored them with probe revision 2, and their reviews at index 3. `Manifest.IsObsolete` covers both |
| `TestDigestRecordOfOtherBytesSupersedesTheVersion` | A rebuild still returns no other bytes. It no longer ends the version, which no document promised |
| Mixed clusters | docs/guarantees.md at c36299b promised nothing for them. Its upgrade procedure defers to CHANGELOG.md, which has the step |
| `TestMajorityOfAnEarlierReleaseServesTheNewestEntries` | **The only test of an open bug.** Its two other triggers are real, and [have a test each](bugs/newest-commits-after-quorum-loss.md) now |
