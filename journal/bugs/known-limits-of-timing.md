# Known misses of timing and of documented behaviour

**Found by** the developers (models), who had recorded each in this journal by 97a6821. This file says what became of each.
A row with "simulated" has a new run. All others rest on the linked records, or on reading the code and the documents.

## Fixed, or not reproduced

| Miss | Record |
|---|---|
| A worker fails late in an encode | [Fixed](late-worker-failure.md) in simulation. Open on two workers |
| A silent gateway, or one that is off for 2 s | Fixed for [nginx, the player, `load`](silent-gateway-misses-deadline.md) and the [Go client](go-client-stays-on-failed-gateway.md). The two seeds with 3.44 s were not repeated |
| Repair and growth delay must segments | [Did not recur](repair-and-growth-delay-segments.md) with spare cores |
| An admitted viewer becomes costlier | [Fixed](raised-rate-stalls-everybody.md) for a higher rate or rendition |
| A store node at 55 to 80% of the others' speed sets the pace | [Fixed](moderately-slow-store-node.md) up to 65%. Above that it costs at most an eighth of the capacity |
| One worker with 30 new titles in 64 MiB chunks within 10 s | [Its reads no longer restart](saturated-source-collapses.md). The titles are still late if they need more bytes than the source delivers |
| `BANDWIDTH` is exceeded | [Fixed](replacement-exceeds-bandwidth.md) |
| P1 and P5 in `random-operator` 2011112 | [Fixed](surviving-segments-gone-after-majority-loss.md), in the gateway and in the checker |
| `busy` must windows in `destroy-minority` 4028891 | Not reproduced. After [a fix that fits it](../promise-checks.md), four runs of the seed had no violation of P5. Three missed P4, while nodes waited up to 10 s for a CPU |
| Four unexplained slow waits: beside a disk write, in a rolling restart, in a rehearsal, and on a contended host | Not reproduced, and not run again. The first took 2.5 s, which P4 allows |
| `busy` for 5 s after a restore has undone a probe | [A new probe ends it](restore-makes-health-failing.md) |

## Open, with a row in the README

The linked files and [bug-costly-segments-run-whole](costly-segments-run-whole.md) have the attempts at them.

| Miss | Expected failure |
|---|---|
| Late segments at the start of the headline runs, and with the `resident` model. The five with 64 MiB chunks and the five with 1% of S3 requests faulty were in the first 15 s too | `TestNoSegmentIsLateWhileAllViewersArrive` |
| Late segments at 89%: on 800 workers, around restarts of three roles, or with 10% of the workers paused at 80% | `TestNoSegmentIsLateJustBelowCapacity`. Simulated on 100 workers, three seeds have 8, 1 and 1 without a fault, and 1, 0 and 0 with the pause. With `--hardware fake` they have 1, 0 and 3 with the restarts, and none without. [Attempts](../taking-over-parts.md) |
| Small clusters | `TestNoSegmentIsLateOnFourWorkers`. Simulated, 3 of 6 traces have a late wait on 3 workers, 5 of 6 on 4, and 0 of 4 on 16 at up to 70%. [Attempts](../admission-real-video.md) |
| Three workers under overload | `TestOverloadOfThreeWorkersDoesNotStallPlayingViewers`. Simulated, 4 of 12 traces rebuffer 1.4 to 1.7%. [Attempts](costly-title-overloads-small-cluster.md) |
| A store leader that cannot receive | [`TestLeaderThatCannotReceiveCausesNoLatePublish`](leader-cannot-receive.md) |
| Long GOPs | `TestNoSegmentOfALongGOPIsLateBelowCapacity` |
| Four of nine store nodes die under full load | `four_dead_store_nodes` |
| A saturated gateway slows playing viewers | [Partly fixed](saturated-gateway-rebuffers.md): `TestASurgeSuspendsNoStartedSession` |
| Mild overload, and a ramp that is admitted up to 106% | See [bug-mild-overload](mild-overload.md) |
| Stock players without CMCD | `TestNoSegmentOfAStockPlayerWithoutCMCDIsLateBelowCapacity` |
| Workers that cannot reach each other | `TestAJoinLeavesTimeToReplaceThePartOfAnUnreachableWorker` |
| A source comparison delays its own title's next segment | `TestSlowComparisonMakesNoSegmentOfItsTitleLate`. After `chmod` of 2 GB in the page cache, 95% of it warm, the segment took 0.85 s instead of 0.19 s. No fix was tried: an earlier publish could mix two contents in one version. [Other titles no longer wait](source-comparison-stalls-other-titles.md) |
| Replacements in an original are not split | [Fixed](long-replacement-is-late.md) |
| A stock player gets 410 after a late change of parameter sets | `inherited_pps_before_audit`: the new version is what ends the wrong frames |

## No broken promise

| Observation | Reason |
|---|---|
| Stalls after the loss of 30 or 50% of the workers at 89% | The load then exceeds 90%, where P4 ends. Simulated with 30% of 50 workers lost, four traces rebuffer at most 0.06%. The loss of half was not repeated |
| Long must waits under `overload` | P5 lets newcomers wait. Simulated at 300% on 50 workers, admitted viewers of two traces rebuffer under 0.1%, with a seek p99 of 2.5 s |
| Waiting clients of a saturated gateway reconnect, or return 30 s late | P5 sets no time for a refused viewer's return. Their effect on playing viewers is the open issue above |
| Late waits in chaos runs that lacked CPU, where requests without a session waited up to 60 s | P4 needs the stated capacity. [None of 40 runs with 8 cores of their own missed](../fault-testing-life-cycle.md#three-series). Such requests probably counted as [bulk requests](../../docs/scheduling.md#overload), which get only spare capacity |
| P4 and P6 were not measured for 50,000 viewers | No miss is known. The README states what has run |
| Background work has 1.9%, and a title waits 183 s | The [share](../../docs/scheduling.md#background) yields to must work, and the length of a round grows with the titles |
| The limits of quality hold only as means | The documents give them as means, and state the loss for animation |
| Cold seeks in aligned renditions take 0.6 to 0.8 s longer | "Never worse than `encoded.m3u8`" is a design goal in this journal. docs/originals.md states the wait |
| A ready segment waits 1 s for a hung source, or needs a store node | P1 promises its bytes while a majority of the store runs |
| Subtitle files in a legacy encoding are refused | docs/tracks.md says so, and the warning names the remedy. A guess could give wrong text |
| Gateways of 3212737 answer 503 beside new workers | The upgrade from that release stops all nodes |
| Status advises an empty data directory | It does so only "where the disk is gone". Such a node counts among the f of P1 |
| Players stay at 360p with segments of 2 kB | It is their own estimate. docs/player.md states it, with the remedy |

## Open, in the README, without a test

No fix was tried for these, and one machine has not shown them.

| Miss | What it needs |
|---|---|
| 5,000 viewers of originals on 80 workers: 344 late, nearly all while they arrive | Many machines |
| Stored originals saturate the store | Many machines. [The fix for encodes](store-overload-stops-all-claims.md) was not measured with originals |
| 31 misses of P6 during a growth after a restart of both schedulers | The series from seed 2011110, on idle cores. The two seeds were not recorded. A later run of its first 5 of 168 seeds had no miss in 174 checks of P6 |
